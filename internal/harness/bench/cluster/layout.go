package cluster

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"arbiter/internal/fleet/cost"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
)

// ListHosts returns loopback addresses for which a deployment serves its public API over TLS, or nil for the default.
func (o *Options) ListHosts() (hosts []string) {
	if o.Hosts > 1 || o.HasTLS {
		for index := range max(1, o.Hosts) {
			hosts = append(hosts, fmt.Sprint("127.0.0.", 2+index))
		}
	}
	return hosts
}

// GetBlocksPerEpoch returns BlocksPerEpoch if it is set. The default is one block per segment, except at full size.
func (o *Options) GetBlocksPerEpoch() int {
	if o.IsFullSize || o.OpGeth != nil {
		return FullBlocksPerEpoch
	}
	return cmp.Or(o.BlocksPerEpoch, o.Segments)
}

// listInitFlags uses a flag that the previous version lacks only for a value that differs from its default.
func (o *Options) listInitFlags() map[string]any {
	defaults := devnet.DefaultOptions()
	flags := map[string]any{
		"hosts": strings.Join(o.ListHosts(), ","), "replicas": o.Replicas,
		"hold":           defaults.Bridge.Hold + config.Duration(o.ExtraHold),
		"executor-slots": o.ExecutorSlots, "proof-cost": o.ProofCost, "validity": o.ProvesValidity,
		"window": o.Window, "vanguards": o.Vanguards, "epoch-interval": o.EpochInterval,
		"blocks-per-epoch": o.GetBlocksPerEpoch(), "blocks-per-segment": o.GetBlocksPerEpoch() / o.Segments,
		"max-extra-proposals": max(defaults.Genesis.MaxExtraProposals, uint64(o.MaxExtraProposals)),
	}
	if !o.HasAgents {
		flags["vanguards"] = config.NewAddressList()
		flags["executor-slots"] = 1
	}
	counts := map[string]int{"executors": o.Executors, "provers": o.Provers, "rollup-nodes": o.RollupNodes}
	for name, count := range counts {
		if count > 0 {
			flags[name] = count
		}
	}
	if o.FallbackWindow > 0 {
		flags["fallback-window"] = o.FallbackWindow
	}
	if o.OpGeth == nil {
		flags["seed"] = o.Seed
	}
	if o.ProofProfile == cost.Expensive {
		flags["proof-profile"] = o.ProofProfile
	}
	if o.IsFullSize {
		flags["accounts"] = fullAccountCount
		flags["tx-per-block"] = fullTransfersPerBlock
	}
	return flags
}

// confineHosts gives the processes of each host coreCount CPUs of their own, unless that is 0.
func (c *Cluster) confineHosts(hosts []string, coreCount int) {
	if coreCount == 0 {
		return
	}
	for _, process := range c.Processes {
		firstCore := slices.Index(hosts, process.Host) * coreCount
		cores := fmt.Sprintf("%d-%d", firstCore, firstCore+coreCount-1)
		process.Command = append([]string{"taskset", "--cpu-list", cores}, process.Command...)
	}
}

// usePublicListeners makes every service connect to the replicas as an outside party must, so that a private listener
// cannot hide what a load does to such a party.
func (c *Cluster) usePublicListeners() error {
	var replacements []string
	for _, replica := range c.Replicas {
		if replica.PrivateAddress != "" {
			replacements = append(replacements, "http://"+replica.PrivateAddress, replica.GetRPCURL())
		}
	}
	for _, process := range c.Processes {
		text, err := os.ReadFile(process.GetConfigPath())
		if err != nil {
			return err
		}
		replaced := strings.NewReplacer(replacements...).Replace(string(text))
		if err := os.WriteFile(process.GetConfigPath(), []byte(replaced), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// editConfig changes a configuration file without this version's types, so that it gains no key that the measured
// binary does not know.
func editConfig(process *devnet.Process, edit func(keys map[string]any)) error {
	var keys map[string]any
	if err := config.Decode(process.GetConfigPath(), &keys); err != nil {
		return err
	}
	edit(keys)
	return config.Save(process.GetConfigPath(), "Written by arbiter-bench.", keys)
}
