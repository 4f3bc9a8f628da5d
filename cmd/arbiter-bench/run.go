package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
)

const derivedDefault = "derived from the attack"

// localFlagNames need processes that the benchmark has started itself.
var localFlagNames = []string{
	"replicas", "segments", "window", "vanguards", "fallback-window", "replica-processors", "replica-rtt", "tls",
	"full-size", "depth", "rounds", "no-proposer", "kill-leader", "restart-agents", "chain",
	"hosts", "host-cores", "lose-host", "lost-host", "host-loss-delay",
	"blocks-per-epoch", "live-blocks", "chain-cache", "executors", "provers", "rollup-nodes", "late-prover",
	"workers", "worker-slots", "sleeping-workers", "lying-workers", "late-workers", "slow-workers", "churn-percent",
	"kill-scheduler", "kill-prover", "withdrawals",
}

func newRunCommand() *cli.Command {
	var scenario bench.Scenario
	return &cli.Command{
		Name:  "run",
		Usage: "settle epochs under an attack, and report delays and costs",
		Flags: slices.Concat(
			newClusterFlags(&scenario.Options), newEnvironmentFlags(&scenario), newDeploymentFlags(&scenario),
			newAttackFlags(&scenario), newObserverFlags(&scenario), newChainFlags(), newFleetFlags(&scenario),
		),
		Action: withWorkspace(func(ctx context.Context, command *cli.Command, space workspace) error {
			err := errors.Join(space.completeScenario(&scenario), readMixFlag(command, &scenario))
			if scenario.Deployment != "" {
				err = errors.Join(err, cliutil.RejectFlags(command, "--deployment", localFlagNames...))
			}
			if err == nil {
				err = readChainFlags(ctx, command, &scenario)
			}
			if err != nil {
				return err
			}
			report, err := bench.Run(ctx, scenario)
			if err != nil {
				return err
			}
			return errors.Join(writeRunReport(command, report), failOnViolations(len(report.Violations)))
		}),
	}
}

func (w workspace) completeScenario(scenario *bench.Scenario) error {
	executable, err := os.Executable()
	scenario.LoadCommand = []string{executable, loadCommandName}
	scenario.Binary, scenario.BenchBinary = w.binary, executable
	scenario.Directory = w.directory
	scenario.Logger = w.logger
	return err
}

func readMixFlag(command *cli.Command, scenario *bench.Scenario) error {
	if !command.IsSet("mix") {
		return nil
	}
	text, err := config.ReadText(command.String("mix"))
	if err != nil {
		return fmt.Errorf("--mix: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&scenario.Loads); err != nil {
		return fmt.Errorf("--mix: expected a JSON array of loads: %w", err)
	}
	return nil
}

func newCountFlag(name string, target *int, value int, usage string) cli.Flag {
	return &cli.IntFlag{Name: name, Destination: target, Value: value, Usage: usage}
}

func newSwitchFlag(name string, target *bool, usage string) cli.Flag {
	return &cli.BoolFlag{Name: name, Destination: target, Usage: usage}
}

func newTimeFlag(name string, target *time.Duration, defaultText, usage string) cli.Flag {
	return &cli.DurationFlag{Name: name, Destination: target, DefaultText: defaultText, Usage: usage}
}

func newClusterFlags(options *cluster.Options) []cli.Flag {
	return []cli.Flag{
		newCountFlag("replicas", &options.Replicas, 3, "number of replicas"),
		newCountFlag("segments", &options.Segments, 60, "checkpoints per epoch"),
		newCountFlag("blocks-per-epoch", &options.BlocksPerEpoch, 0,
			"blocks of a small epoch; 0 is one per segment, whose proof cannot be split"),
	}
}

// newEnvironmentFlags returns the flags that run and search share.
func newEnvironmentFlags(s *bench.Scenario) []cli.Flag {
	halfCoreCount := max(1, runtime.NumCPU()/2)
	return []cli.Flag{
		&cli.Uint64Flag{Name: "seed", Value: 1, Destination: &s.Seed, Usage: "seed of the traffic and the attack"},
		newTimeFlag("window", &s.Window, derivedDefault, "challenge window"),
		cliutil.NewTextFlag("vanguards", "`ADDRESSES` instead of the agents' own, or none", &s.Vanguards),
		cliutil.NewTextFlag("fallback-window", "window of an unendorsed claim, as a `DURATION`", &s.FallbackWindow),
		newTimeFlag("proof-cost", &s.ProofCost, derivedDefault, "CPU time of one proof"),
		cliutil.NewTextFlag("proof-profile", "`NAME` of the cost model: default or expensive", &s.ProofProfile),
		newCountFlag("executor-slots", &s.ExecutorSlots, min(8, halfCoreCount),
			"proofs that each executor computes at once; 0 uses the spare cores"),
		newCountFlag("replica-processors", &s.ReplicaProcessors, 0, "GOMAXPROCS of each replica; 0 is its default"),
		newCountFlag("load-processors", &s.LoadProcessors, halfCoreCount, "GOMAXPROCS of the sender of a mix"),
		newSwitchFlag("shared-address", &s.SharesAddress, "send a mix from the honest clients' source address"),
	}
}

func newDeploymentFlags(s *bench.Scenario) []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{
			Name: "deployment", Destination: &s.Deployment, TakesFile: true,
			Usage: "attack the next epochs of the running test deployment that arbiter init wrote to `DIR`",
		},
		newSwitchFlag("pending-epochs", &s.AttacksPending,
			"attack the oldest unresolved epochs of --deployment, which may be sealed already"),
		newSwitchFlag("full-size", &s.IsFullSize, "4,000,000 accounts, and 3,600 blocks of 30,000 transfers per epoch"),
		newSwitchFlag("tls", &s.HasTLS, "serve the public API over TLS"),
		newTimeFlag("replica-rtt", &s.ReplicaRoundTrip, "", "round-trip time added between replicas"),
		newCountFlag("depth", &s.Depth, 1, "epochs that are sealed at once"),
		newCountFlag("rounds", &s.Rounds, 1, "repetitions of the scenario on one cluster, with new identities"),
		newSwitchFlag("validity", &s.ProvesValidity, "prove every segment"),
		newCountFlag("hosts", &s.Hosts, 1,
			"loopback hosts; 3 or more have the layout of init --hosts, and seal their own epochs"),
		newCountFlag("host-cores", &s.HostCores, 0, "CPUs to which taskset confines each of --hosts; 0 is all"),
		&cli.DurationFlag{
			Name: "epoch-interval", Value: 10 * time.Second, Destination: &s.EpochInterval,
			Usage: "time in which several --hosts, or --deployment, produce an epoch",
		},
		newCountFlag("live-blocks", &s.LiveBlocks, 0,
			"last blocks that several --hosts produce themselves, after one node has produced the others; 0 is all"),
		&cli.StringFlag{
			Name: "chain-cache", Destination: &s.ChainCache, TakesFile: true,
			Usage: "keep the blocks before --live-blocks in `DIR`, and reuse them",
		},
		newCountFlag("withdrawals", &s.Withdrawals, 0, "withdrawals in the first epoch, which the bridges must pay"),
		newSwitchFlag("no-proposer", &s.NoProposer, "make the prover the only honest party"),
	}
}

func newAttackFlags(s *bench.Scenario) []cli.Flag {
	return []cli.Flag{
		newCountFlag("identities", &s.Identities, 0, "bonded attackers of each attacked epoch"),
		newCountFlag("attacked-epochs", &s.AttackedEpochs, 1, "epochs that are pending together, and attacked at once"),
		newSwitchFlag("uneven", &s.IsUneven, "give a few --attacked-epochs most of all attackers, in random segments"),
		newCountFlag("undisputed-epochs", &s.UndisputedEpochs, 0, "epochs of --depth that precede the attacked ones"),
		newCountFlag("roots-per-identity", &s.RootsPerIdentity, 1, "wrong roots of each attacker in its epoch"),
		&cli.StringFlag{
			Name: "entry", Value: string(bench.EntryLast), Destination: (*string)(&s.Entry),
			Usage: "when attackers post: early, seal, last or serial",
		},
		newTimeFlag("flood-lead", &s.FloodLead, "measured", "time before the deadline at which a flood starts"),
		newCountFlag("decoys", &s.Decoys, 0, "further attackers, with one wrong root each in the later epochs"),
		newCountFlag("descendants", &s.Descendants, 0, "claims below one wrong root, whose backers forfeit nothing"),
		newSwitchFlag("self-eliminate", &s.SelfEliminate, "serial attackers convict themselves before the prover does"),
		newSwitchFlag("back-claims", &s.BackClaims,
			"the first serial attacker posts all roots, and the others back them"),
		newCountFlag("junk-per-minute", &s.JunkPerMinute, 0, "open-loop rate of junk messages"),
		&cli.StringFlag{Name: "mix", TakesFile: true, Usage: "JSON `FILE` with loads, as search reports them"},
		&cli.StringSliceFlag{
			Name: "junk-url", Destination: &s.JunkURLs, Usage: "send the junk and the mix only to this replica `URL`",
		},
		newSwitchFlag("kill-leader", &s.KillLeader, "send SIGKILL to the leader just before the first deadline"),
		newSwitchFlag("lose-host", &s.LoseHost, "freeze all processes of one of --hosts"),
		newCountFlag("lost-host", &s.LostHost, 0, "number of that host, from 1; 0 is the leader's"),
		newTimeFlag("host-loss-delay", &s.HostLossDelay, "about a second before the seal",
			"time from the start of the flood until the host is lost"),
		newSwitchFlag("restart-agents", &s.RestartAgents,
			"in the middle round, restart the agents and the bridge after the attackers have posted"),
	}
}

func newObserverFlags(s *bench.Scenario) []cli.Flag {
	return []cli.Flag{
		newSwitchFlag("no-probe", &s.NoProbe, "send no honest requests besides the seals and the agents' own"),
		newSwitchFlag("unbonded-proof", &s.UnbondedProof, "time an unbonded sender's proof against one more attacker"),
		newCountFlag("reads-per-second", &s.ReadsPerSecond, 0, "open-loop rate of anonymous root reads"),
		newCountFlag("subscribers", &s.Subscribers, 0, "root subscribers, each on its own connection"),
		newTimeFlag("cooldown", &s.Cooldown, "", "time for which measurement continues after the last root"),
	}
}
