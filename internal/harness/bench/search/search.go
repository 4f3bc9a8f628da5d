// Package search looks for the mix of public loads under which settlement comes closest to missing a target.
package search

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/load"
	"arbiter/internal/harness/bench"
	"arbiter/internal/harness/bench/measure"
)

const (
	// roundCount gives each mix one epoch before the restart of the agents and the bridge, one with it, and one after.
	roundCount = 3
	// The last 1/mutationDivisor of the mixes vary the worst one so far.
	mutationDivisor = 4
	// trialTimeout ends a trial in which a client cannot connect.
	trialTimeout = 3 * time.Minute
)

// Options configures a search.
type Options struct {
	// Base holds what the mixes share: the cluster's options, the seed and the load command.
	Base bench.Scenario
	// MixCount is the number of new mixes, which follow the known ones.
	MixCount int
	// Names selects the mixes that run.
	Names *regexp.Regexp
}

// Report is the result of a search.
type Report struct {
	Violations []string `json:"violations"`
	MixCount   int      `json:"mixes"`
	// MissCount is the number of mixes with a score above 1.
	MissCount int `json:"mixesOverTarget"`
	// Maxima holds the largest value of each measure in any mix.
	Maxima map[string]float64 `json:"maxima"`
	Worst  *Trial             `json:"worst"`
}

// Run tries each mix on a new cluster, and calls onTrial after each.
func Run(ctx context.Context, options Options, onTrial func(*Trial) error) (*Report, error) {
	report := &Report{Maxima: map[string]float64{}}
	var violations measure.Violations
	known := listKnownMixes()
	for index := range len(known) + options.MixCount {
		var mix Mix
		if index < len(known) {
			mix = known[index]
		} else {
			mix = options.drawMix(index-len(known), report.Worst)
		}
		if !options.Names.MatchString(mix.Name) {
			continue
		}
		trial, err := runTrial(ctx, options.Base, mix)
		if err != nil {
			return nil, fmt.Errorf("mix %s: %w", mix.Name, err)
		}
		for _, violation := range trial.Violations {
			violations.Addf("%s: %s", mix.Name, violation)
		}
		report.addTrial(trial)
		if err := onTrial(trial); err != nil {
			return nil, err
		}
	}
	if report.MixCount == 0 {
		return nil, fmt.Errorf("no mix has a name that matches %q", options.Names)
	}
	report.Violations = violations.ListMessages()
	return report, nil
}

// drawMix returns a new mix. A random one depends only on the seed and the index.
func (o *Options) drawMix(index int, worst *Trial) Mix {
	random := adversary.NewSeed(o.Base.Seed).Derive("mix", index).NewRandom()
	if worst != nil && index >= o.MixCount-o.MixCount/mutationDivisor {
		mix := worst.Mix
		mix.Name = fmt.Sprintf("mutated-%d", index+1)
		mix.Loads = load.MutateMix(random, mix.Loads)
		return mix
	}
	identityCounts := []int{1, 1, 8, 200}
	return Mix{
		Name:       fmt.Sprintf("random-%d", index+1),
		Loads:      load.DrawMix(random),
		Identities: identityCounts[random.IntN(len(identityCounts))],
	}
}

func runTrial(ctx context.Context, scenario bench.Scenario, mix Mix) (*Trial, error) {
	scenario.Directory = filepath.Join(scenario.Directory, mix.Name)
	scenario.Loads = slices.Clone(mix.Loads)
	scenario.Replicas = cmp.Or(mix.Replicas, 3)
	scenario.Identities = cmp.Or(mix.Identities, 1)
	scenario.RootsPerIdentity = 1
	scenario.FloodLead = time.Second
	scenario.Depth = 1
	scenario.Rounds = roundCount
	scenario.Entry = bench.EntryLast
	scenario.RestartAgents = true
	// The prover starts after them. The proposer runs meanwhile, because they outlast a window.
	if mix.Descendants > 0 {
		scenario.Descendants = mix.Descendants
		scenario.Depth = 2
		scenario.Rounds = 1
		scenario.Entry = bench.EntryEarly
		scenario.RestartAgents = false
	}
	trialContext, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	result, err := bench.Run(trialContext, scenario)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if trialContext.Err() != nil {
		err = fmt.Errorf("it did not finish in %s", trialTimeout)
	}
	if err != nil {
		result = &bench.Report{Violations: []string{fmt.Sprint("the trial failed: ", err)}}
	}
	trial := scoreTrial(mix, result)
	if trial.Score > 1 {
		return trial, nil
	}
	return trial, os.RemoveAll(scenario.Directory)
}

func (r *Report) addTrial(trial *Trial) {
	r.MixCount++
	if trial.Score > 1 {
		r.MissCount++
	}
	if r.Worst == nil || trial.Score > r.Worst.Score {
		r.Worst = trial
	}
	for name, value := range trial.Measures {
		r.Maxima[name] = max(r.Maxima[name], value)
	}
}
