package inputlog

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/service"
)

var seedCount = flag.Uint64("seeds", 12, "number of random fault schedules")

// submitTransaction checks that an acknowledged transaction is in the block that the node named.
func (s *simulation) submitTransaction(name, transaction string, timeout time.Duration) error {
	target := s.getProcess(name)
	ctx, cancel := context.WithTimeout(target.ctx, timeout)
	defer cancel()
	block, err := target.log.Submit(ctx, []byte(transaction))
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		assert.Contains(s.t, s.committed[block], []byte(transaction))
	}
	return err
}

func (s *simulation) checkAllTrusted() error {
	for _, name := range s.names {
		if view := s.getProcess(name).log.GetView(); !view.IsTrusted || len(view.Accepted.Members) < len(s.names) {
			return fmt.Errorf("%s has record %+v", name, view.Record)
		}
	}
	return nil
}

// changeMembers sends a change to every node, of which only a leader accepts it.
func (s *simulation) changeMembers(change MemberChange) {
	for _, name := range s.names {
		target := s.getProcess(name)
		s.group.Go(func() { _ = target.log.ChangeMembers(target.ctx, change) })
	}
}

func (s *simulation) requireRecovery(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	require.NoError(s.t, service.WaitUntil(ctx, time.Second, func() error {
		s.changeMembers(MemberChange{Name: s.names[0], Address: s.names[0]})
		return s.checkAllTrusted()
	}))
	for _, name := range s.names {
		require.NoError(s.t, s.submitTransaction(name, "check at "+name, timeout))
	}
}

func (s *simulation) injectFault(backups map[string]content) {
	name := s.names[s.drawIndex(len(s.names))]
	switch s.drawIndex(7) {
	case 0:
		s.setNetwork(2, 20*time.Millisecond<<s.drawIndex(6))
	case 1, 2:
		s.setNetwork(1, 20*time.Millisecond<<s.drawIndex(6))
	case 3:
		backups[name] = s.crashNode(name)
		s.startNode(name, backups[name])
	case 4:
		if s.checkAllTrusted() != nil {
			return // Only a minority may lose its directory.
		}
		s.crashNode(name)
		restored, hasBackup := backups[name]
		restored.record.IsTrusted = false
		if !hasBackup || s.drawIndex(2) == 0 {
			restored = s.newEmptyContent(name)
		}
		s.setNetwork(2, 20*time.Millisecond) // The node may now reach only members that have missed its last states.
		s.startNode(name, restored)
	case 5:
		target := s.getProcess(name)
		ctx, cancel := context.WithTimeout(target.ctx, 2*time.Second)
		s.group.Go(func() {
			defer cancel()
			_ = target.log.Promote(ctx, Promotion{})
		})
	case 6:
		s.changeMembers(MemberChange{Name: s.names[0], Address: []string{"", s.names[0], s.names[0]}[s.drawIndex(3)]})
	}
}

func TestRandomFaultsNeverChangeACommittedBlock(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, seed, 3+int(seed%3))
				defer s.close()
				s.requireRecovery(time.Minute)
				backups := map[string]content{}
				for step := range 600 {
					name := s.names[s.drawIndex(len(s.names))]
					s.group.Go(func() { _ = s.submitTransaction(name, fmt.Sprint(step), time.Second) })
					if s.drawIndex(10) == 0 {
						s.injectFault(backups)
					}
					time.Sleep(100 * time.Millisecond)
				}
				s.setNetwork(1, 20*time.Millisecond)
				s.requireRecovery(3 * time.Minute)
			})
		})
	}
}

func TestElectionFinishesWhenCallsTakeLongerThanItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 1, 3)
		defer s.close()
		s.setNetwork(1, 3*time.Second)
		s.requireRecovery(10 * time.Minute)
	})
}

// It runs on the real clock, because the simulated one stops while a goroutine waits for a mutex.
func TestLeaderWithAStalledDiskIsReplaced(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	defer s.close()
	s.requireRecovery(time.Minute)
	stalled, other := s.names[0], s.names[1]
	require.NoError(t, s.getProcess(stalled).log.Promote(t.Context(), Promotion{}))
	s.disks[stalled].stall.Lock()
	defer s.disks[stalled].stall.Unlock()
	require.NoError(t, s.submitTransaction(other, "after the stall", time.Minute))
}

// A rollback of a whole volume leaves the marker intact, so only the other members' states reveal it.
func TestRolledBackMemberIsRecognizedByTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 1, 3)
		defer s.close()
		s.requireRecovery(time.Minute)
		backup := s.crashNode(s.names[0])
		s.startNode(s.names[0], backup)
		time.Sleep(10 * time.Second)
		s.crashNode(s.names[0])
		s.crashNode(s.names[1])
		s.startNode(s.names[0], backup)
		time.Sleep(time.Second)
		require.Error(t, s.submitTransaction(s.names[2], "refused", 20*time.Second))
		require.Error(t, s.getProcess(s.names[0]).log.CheckTrusted())
	})
}
