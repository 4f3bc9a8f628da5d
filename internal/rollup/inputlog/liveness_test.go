package inputlog

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const slowSync = 1500 * time.Millisecond

func runSimulation(t *testing.T, seed uint64, size int, scenario func(*simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, seed, size)
		defer s.close()
		s.requireRecovery(time.Minute)
		scenario(s)
	})
}

func (s *simulation) wipeNode(name string) {
	s.crashNode(name)
	s.startNode(name, s.newEmptyContent(name))
}

func TestEmptyMemberRegainsItsVoteWithSlowDisks(t *testing.T) {
	for _, slowIndexes := range [][]int{{0}, {1}, {0, 1}, {1, 2}, {0, 1, 2}} {
		t.Run(fmt.Sprint(slowIndexes), func(t *testing.T) {
			runSimulation(t, 1, 3, func(s *simulation) {
				for _, index := range slowIndexes {
					s.setDelay(s.syncDelays, s.names[index], slowSync)
				}
				s.wipeNode(s.names[0])
				s.requireRecovery(2 * time.Minute)
			})
		})
	}
}

func TestEmptyMemberRegainsItsVoteAlthoughItsExecutionTrails(t *testing.T) {
	runSimulation(t, 1, 3, func(s *simulation) {
		s.setDelay(s.executionDelays, s.names[0], slowSync)
		require.NoError(s.t, s.getProcess(s.names[1]).log.Promote(s.t.Context(), Promotion{}))
		s.wipeNode(s.names[0])
		s.requireRecovery(2 * time.Minute)
	})
}

// As the sequencer, the node would stop the chain until it had executed its backlog.
func TestMemberWithALongBacklogStartsNoElection(t *testing.T) {
	runSimulation(t, 1, 3, func(s *simulation) {
		s.setDelay(s.executionDelays, s.names[0], time.Minute)
		s.wipeNode(s.names[0])
		time.Sleep(90 * time.Second)
		require.ErrorContains(s.t, s.getProcess(s.names[0]).log.CheckTrusted(), "has executed")
	})
}

func TestLeaderWithoutAMajorityDoesNotBlockAnElection(t *testing.T) {
	type topology struct {
		size    int
		canCall func(from, to string) bool
	}
	for name, network := range map[string]topology{
		"no outgoing connections": {3, func(from, _ string) bool { return from != "node-0" }},
		"one follower of four": {5, func(from, to string) bool {
			return (from != "node-0" && to != "node-0") || from == "node-1" || to == "node-1"
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, network.size, func(s *simulation) {
				require.NoError(s.t, s.getProcess("node-0").log.Promote(s.t.Context(), Promotion{}))
				s.crashNode(s.names[network.size-1])
				s.restrictCalls(network.canCall)
				require.NoError(s.t, s.submitTransaction("node-1", "after the partition", 2*time.Minute))
			})
		})
	}
}

func TestSlowDisksPowerLossAndOneWayPartitionsChangeNoCommittedBlock(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, 3+int(seed%3), func(s *simulation) {
				backups := map[string]content{}
				for step := range 60 {
					name := s.names[s.drawIndex(len(s.names))]
					s.group.Go(func() { _ = s.submitTransaction(name, fmt.Sprint(step), 2*time.Second) })
					s.injectEnvironmentFault(name, backups)
					time.Sleep(time.Duration(s.drawIndex(2000)) * time.Millisecond)
				}
				s.restrictCalls(nil)
				s.setNetwork(1, 20*time.Millisecond)
				s.requireRecovery(5 * time.Minute)
			})
		})
	}
}

func (s *simulation) injectEnvironmentFault(name string, backups map[string]content) {
	switch s.drawIndex(12) {
	case 0, 1:
		s.setDelay(s.syncDelays, name, slowSync>>s.drawIndex(8))
	case 2:
		s.restrictCalls(func(from, _ string) bool { return from != name })
	case 3:
		s.restrictCalls(func(_, to string) bool { return to != name })
	case 4, 5:
		s.restrictCalls(nil)
	case 6:
		for _, crashed := range s.names {
			backups[crashed] = s.crashNode(crashed)
		}
		for _, restarted := range s.names {
			s.startNode(restarted, backups[restarted])
		}
	default:
		s.injectFault(backups)
	}
}
