package main

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench"
	"arbiter/internal/harness/bench/cluster"
)

const derivedDefault = "derived from the attack"

func newRunCommand() *cli.Command {
	var scenario bench.Scenario
	return &cli.Command{
		Name:  "run",
		Usage: "settle epochs under an attack, and report delays and costs",
		Flags: slices.Concat(newClusterFlags(&scenario.Options), newDeploymentFlags(&scenario), newAttackFlags(&scenario), newObserverFlags(&scenario)),
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, space workspace) error {
			scenario.Binary, scenario.Directory, scenario.Logger = space.binary, space.directory, space.logger
			report, err := bench.Run(ctx, scenario)
			if err != nil {
				return err
			}
			return errors.Join(writeReport(command, report), failOnViolations(len(report.Violations)))
		}),
	}
}

func newClusterFlags(options *cluster.Options) []cli.Flag {
	return []cli.Flag{
		&cli.IntFlag{Name: "replicas", Value: 3, Destination: &options.Replicas, Usage: "number of replicas"},
		&cli.IntFlag{Name: "segments", Value: 60, Destination: &options.Segments, Usage: "checkpoints per epoch"},
	}
}

func newDeploymentFlags(s *bench.Scenario) []cli.Flag {
	return []cli.Flag{
		&cli.Uint64Flag{Name: "seed", Value: 1, Destination: &s.Seed, Usage: "seed of the rollup's traffic and of the attack"},
		&cli.DurationFlag{Name: "window", Destination: &s.Window, DefaultText: derivedDefault, Usage: "challenge window"},
		&cli.DurationFlag{Name: "proof-cost", Destination: &s.ProofCost, DefaultText: derivedDefault, Usage: "CPU time of one proof"},
		&cli.IntFlag{Name: "executor-slots", Value: min(8, max(1, runtime.NumCPU()/2)), Destination: &s.ExecutorSlots, Usage: "proofs computed at once"},
		&cli.DurationFlag{Name: "replica-rtt", Destination: &s.ReplicaRoundTrip, Usage: "round-trip time added between replicas"},
		&cli.IntFlag{Name: "depth", Value: 1, Destination: &s.Depth, Usage: "epochs that are sealed at once"},
		&cli.IntFlag{Name: "rounds", Value: 1, Destination: &s.Rounds, Usage: "repetitions of the scenario on one cluster, with new identities"},
		&cli.BoolFlag{Name: "no-proposer", Destination: &s.NoProposer, Usage: "make the prover the only honest party"},
	}
}

func newAttackFlags(s *bench.Scenario) []cli.Flag {
	return []cli.Flag{
		&cli.IntFlag{Name: "identities", Destination: &s.Identities, Usage: "bonded attackers"},
		&cli.IntFlag{Name: "roots-per-identity", Value: 1, Destination: &s.RootsPerIdentity, Usage: "wrong roots of each attacker in the first epoch"},
		&cli.StringFlag{Name: "entry", Value: string(bench.EntryLast), Destination: (*string)(&s.Entry), Usage: "when attackers post: early, last or serial"},
		&cli.DurationFlag{Name: "flood-lead", Destination: &s.FloodLead, DefaultText: "measured", Usage: "time before the deadline at which a flood starts"},
		&cli.IntFlag{Name: "decoys", Destination: &s.Decoys, Usage: "further attackers, with one wrong root each in the later epochs"},
		&cli.BoolFlag{Name: "self-eliminate", Destination: &s.SelfEliminate, Usage: "serial attackers convict themselves just before the prover does"},
		&cli.IntFlag{Name: "junk-per-minute", Destination: &s.JunkPerMinute, Usage: "open-loop rate of junk messages"},
		&cli.BoolFlag{Name: "kill-leader", Destination: &s.KillLeader, Usage: "send SIGKILL to the leader just before the first deadline"},
	}
}

func newObserverFlags(s *bench.Scenario) []cli.Flag {
	return []cli.Flag{
		&cli.BoolFlag{Name: "no-probe", Destination: &s.NoProbe, Usage: "send no honest requests besides the seals and the agents' own"},
		&cli.BoolFlag{Name: "unbonded-proof", Destination: &s.UnbondedProof, Usage: "time a valid proof from an unbonded sender against one more attacker"},
		&cli.IntFlag{Name: "reads-per-second", Destination: &s.ReadsPerSecond, Usage: "open-loop rate of anonymous root reads"},
		&cli.IntFlag{Name: "subscribers", Destination: &s.Subscribers, Usage: "root subscribers, each on its own connection"},
		&cli.DurationFlag{Name: "cooldown", Destination: &s.Cooldown, Usage: "time for which measurement continues after the last root"},
	}
}
