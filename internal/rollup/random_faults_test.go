package rollup_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

var (
	seedCount  = flag.Uint64("seeds", 2, "number of random fault schedules")
	faultCount = flag.Int("faults", 12, "number of faults in a schedule")
)

// injectRandomFault returns the description of the fault. Faults overlap until removeFaults is selected.
func (g *faultGroup) injectRandomFault(random *rand.Rand, m *member) string {
	switch random.IntN(13) {
	case 0:
		g.disks[m].logFS.SetConditions(faultfs.Conditions{SyncLatency: 1500 * time.Millisecond >> random.IntN(8)})
		return "slow disk"
	case 1:
		g.disks[m].logFS.SetConditions(faultfs.Conditions{Stalled: true})
		return "stalled disk"
	case 2:
		g.disks[m].logFS.SetConditions(faultfs.Conditions{Full: true})
		return "full disk"
	case 3, 4:
		direction := random.IntN(3)
		for _, l := range g.links {
			l.proxy.SetBlocked((l.caller == m && direction != 0) || (l.server == m && direction != 1))
		}
		return []string{"no incoming connections", "no outgoing connections", "partition"}[direction]
	case 5:
		delay := 10 * time.Millisecond << random.IntN(6)
		for _, l := range g.links {
			l.proxy.SetDelay(delay)
		}
		return "delay of all links"
	case 6:
		g.losePower(rand.New(rand.NewPCG(random.Uint64(), 0)), m)
		g.startNodes(m)
		return "power loss"
	case 7:
		g.losePower(rand.New(rand.NewPCG(random.Uint64(), 0)), g.members...)
		g.startNodes(g.members...)
		return "power loss of all nodes"
	case 8, 9:
		return g.loseDirectory(rand.New(rand.NewPCG(random.Uint64(), 0)), m)
	case 10:
		ctx, cancel := context.WithTimeout(g.t.Context(), 500*time.Millisecond)
		defer cancel()
		promotion := group.Command{Promotion: &group.Promotion{}}
		_, err := group.RunCommand(ctx, m.Config.Replication.Listen, g.issueIdentity(pki.RoleOperator), promotion)
		return fmt.Sprint("promotion with error ", err)
	default:
		g.removeFaults()
		return "end of all faults"
	}
}

// collectAnswers repeats sendRequest until ctx ends, and returns the answers that no power cut overlaps.
func collectAnswers[T any](ctx context.Context, g *faultGroup, sendRequest func(context.Context) (T, error)) []T {
	var answers []T
	for service.Sleep(ctx, 50*time.Millisecond) {
		phase := g.powerPhase.Load()
		requestContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		answer, err := sendRequest(requestContext)
		cancel()
		if err == nil && phase%2 == 0 && phase == g.powerPhase.Load() {
			answers = append(answers, answer)
		}
	}
	return answers
}

// startClients withdraws at each node and reads its head. stop fills g.acknowledged, and returns the served heads.
func (g *faultGroup) startClients() (stop func() map[opstack.BlockID]bool) {
	ctx, cancel := context.WithCancel(g.t.Context())
	var clients sync.WaitGroup
	var mutex sync.Mutex
	heads := map[opstack.BlockID]bool{}
	for _, m := range g.members {
		clients.Go(func() {
			withdrawals := collectAnswers(ctx, g, func(ctx context.Context) (*opstack.IncludedWithdrawal, error) {
				return m.Client.StartWithdrawal(ctx, m.User, target, protocol.NewAmount(7))
			})
			mutex.Lock()
			defer mutex.Unlock()
			g.acknowledged = append(g.acknowledged, withdrawals...)
		})
		connection := dialNode(g.t, m.Node)
		clients.Go(func() {
			statuses := collectAnswers(ctx, g, func(ctx context.Context) (*opstack.SyncStatus, error) {
				status := new(opstack.SyncStatus)
				return status, connection.CallContext(ctx, status, "optimism_syncStatus")
			})
			mutex.Lock()
			defer mutex.Unlock()
			for _, status := range statuses {
				heads[opstack.BlockID{Hash: status.FinalizedL2.Hash, Number: status.FinalizedL2.Number}] = true
			}
		})
	}
	return func() map[opstack.BlockID]bool {
		cancel()
		clients.Wait()
		return heads
	}
}

func TestRandomFaultsNeverChangeACommittedBlock(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			node := newLightNode(t)
			if seed%2 == 0 {
				node.Config.RetainedEpochs = node.Config.EpochLimit
				attachArbiter(t, node)
			}
			g := startFaultGroup(t, node, 3+int(seed%3))
			g.withdrawAt(g.members[0])
			stopClients := g.startClients()
			random := rand.New(rand.NewPCG(seed, 0))
			for range *faultCount {
				m := g.members[random.IntN(len(g.members))]
				t.Log(m.name, g.injectRandomFault(random, m))
				time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond)
			}
			g.removeFaults()
			g.waitUntilReady(g.members...)
			heads := stopClients()
			t.Logf("%d acknowledged withdrawals, %d served heads", len(g.acknowledged), len(heads))

			for _, m := range g.members {
				waitUntil(t, func() error { // An abandoned transaction can still take the nonce.
					included, err := m.Client.StartWithdrawal(t.Context(), m.User, target, protocol.NewAmount(7))
					if err == nil {
						g.acknowledged = append(g.acknowledged, included)
					}
					return err
				})
			}
			g.requireHistory(g.members...)
			for _, m := range g.members {
				connection := dialNode(t, m.Node)
				for head := range heads {
					number := protocol.Uint64(head.Number)
					output := callMethod[opstack.Output](t, connection, "optimism_outputAtBlock", number)
					require.Equal(t, head.Hash, output.BlockRef.Hash, "block %d of %s", number, m.name)
				}
			}
		})
	}
}

func TestSequencerWithAStalledDiskIsReplaced(t *testing.T) {
	t.Parallel()
	g := startFaultGroup(t, newLightNode(t), 3)
	stalled := g.members[0]
	g.promoteNode(stalled, group.Promotion{})
	g.disks[stalled].logFS.SetConditions(faultfs.Conditions{Stalled: true})
	g.withdrawAt(g.members[1:]...)
	require.Eventually(t, func() bool {
		const name = "arbiter_rollup_sequencer"
		return sumGauges(t, g.members[1].runtime, name)+sumGauges(t, g.members[2].runtime, name) > 0
	}, rolluptest.Timeout, 50*time.Millisecond)
	g.withdrawAt(g.members[1:]...)
	g.removeFaults()
	g.waitUntilReady(stalled)
	g.requireHistory(g.members...)
}
