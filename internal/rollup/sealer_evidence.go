package rollup

import (
	"context"
	"sync"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

var errSealMismatch = &protocol.Error{
	Reason:  protocol.ReasonOverloaded,
	Message: "the node's chain lacks or contradicts blocks that the arbiter settles, so it takes no transactions",
}

// sealIdentity identifies a list of seals. Voiding seals changes ConfigVersion.
type sealIdentity struct {
	GenesisHash   protocol.Hash   `json:"genesisHash"`
	ConfigVersion protocol.Uint64 `json:"configVersion"`
	SealedEpoch   protocol.Uint64 `json:"sealedEpoch"`
}

// sealMismatch is the stored record of seals that the chain contradicts. It is zero if there are none.
type sealMismatch struct {
	sealIdentity
	// CommittedBlock is the end of the chain at the first comparison.
	CommittedBlock protocol.Uint64 `json:"committedBlock"`
	// IsResolved is set if one of those seals belongs to a resolved epoch, so that the governors cannot void it.
	IsResolved bool `json:"isResolved"`
}

func (s *sealer) identifySeals(summary protocol.Summary) sealIdentity {
	return sealIdentity{s.domain.GenesisHash, summary.ConfigVersion, summary.SealedEpoch}
}

// publishSeals sets the blocks that the log must have. Seals that the group has contradicted prove no rollback.
func (s *sealer) publishSeals(summary protocol.Summary) {
	sealedBlock := s.domain.EpochEndBlock(summary.SealedEpoch)
	if mismatch := s.mismatch.Load(); mismatch.sealIdentity == s.identifySeals(summary) {
		sealedBlock = min(sealedBlock, mismatch.CommittedBlock)
	}
	resolvedBlock := min(sealedBlock, s.domain.EpochEndBlock(summary.ResolvedEpoch))
	s.seals.Store(&group.Seals{SealedBlock: uint64(sealedBlock), ResolvedBlock: uint64(resolvedBlock)})
}

// watchReplicas reads each replica's local state until the first summary, which needs a majority of them.
func (s *sealer) watchReplicas(ctx context.Context) error {
	arbiter, err := s.newClient(nil)
	if err != nil {
		return err
	}
	defer arbiter.Close()
	var mutex sync.Mutex
	var readers sync.WaitGroup
	for index := range s.settings.Sequencer.Endpoints {
		replica := arbiter.SingleAttempt(index)
		readers.Go(func() {
			for service.Sleep(ctx, pollInterval) && s.seals.Load() == nil {
				requestContext, cancel := context.WithTimeout(ctx, roundTimeout/2)
				status, err := replica.GetStatus(requestContext)
				cancel()
				if err == nil {
					mutex.Lock()
					block := uint64(s.domain.EpochEndBlock(status.SealedEpoch))
					s.reportedBlock.Store(max(s.reportedBlock.Load(), block))
					mutex.Unlock()
				}
			}
		})
	}
	readers.Wait()
	return nil
}

// saveMismatch stores the result of the comparison with the seals of summary.
func (s *sealer) saveMismatch(summary protocol.Summary, hasMismatch bool) error {
	previous := s.mismatch.Load()
	var current sealMismatch
	if hasMismatch {
		current = sealMismatch{
			sealIdentity: s.identifySeals(summary), CommittedBlock: s.log.GetView().CommittedBlock,
			IsResolved: s.checkedEpoch < summary.ResolvedEpoch,
		}
	}
	if current.sealIdentity == previous.sealIdentity && current.IsResolved == previous.IsResolved {
		return nil
	}
	if err := s.store.writeJSON(prefixSealMismatch, current); err != nil {
		return err
	}
	s.mismatch.Store(&current)
	return nil
}

// checkCanSettle returns an error if the arbiter settles another chain. Any goroutine may call it.
//
// Several members outweigh unresolved seals, which a stolen key can send. A sole member has no other witness that it
// runs the deployment's chain.
func (s *sealer) checkCanSettle() error {
	mismatch := *s.mismatch.Load()
	if mismatch.IsResolved || (mismatch != sealMismatch{} && s.log.HasSoleMember()) ||
		s.log.GetView().CommittedBlock < s.domain.AnchorBlock {
		return errSealMismatch
	}
	return nil
}
