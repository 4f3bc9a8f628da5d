package rollup

import (
	"context"
	"errors"
	"fmt"

	"arbiter/protocol"
)

// compareChain records whether the chain contradicts the seals. A disagreement ends only once every seal has matched.
func (s *sealer) compareChain(ctx context.Context, summary protocol.Summary) error {
	// An output root commits to all earlier blocks, but an inputs root only to those of its epoch.
	if resolved := s.getResolvedOutput(summary); s.store.hasOutput(resolved) {
		s.store.matchedBlock.Store(uint64(resolved.block))
		s.checkedEpoch = max(s.checkedEpoch, min(summary.ResolvedEpoch, summary.SealedEpoch))
	}
	result := s.checkSeals(ctx)
	hasMismatch := errors.Is(result, ErrChainMismatch)
	if !hasMismatch && (result != nil || s.checkedEpoch < s.sealedEpoch) {
		return result
	}
	return errors.Join(s.saveMismatch(summary, hasMismatch), s.disagreements.withSeals.recordResult(result))
}

func (s *sealer) getResolvedOutput(summary protocol.Summary) resolvedOutput {
	return resolvedOutput{block: s.domain.EpochEndBlock(summary.ResolvedEpoch), root: summary.ResolvedRoot}
}

// hasOutput reports whether the chain has output.block with output.root.
func (s *store) hasOutput(output resolvedOutput) bool {
	block, err := s.getBlock(output.block)
	return err == nil && block.ComputeOutputRoot() == output.root
}

// checkSeals returns an ErrChainMismatch if the chain contradicts a seal or ends before the last one. checkedEpoch
// then stays before that seal, so the node seals nothing after it, and compares it again in each round.
func (s *sealer) checkSeals(ctx context.Context) error {
	sealedBlock := s.domain.EpochEndBlock(s.sealedEpoch)
	if s.sealedEpoch > 0 && s.log.GetView().CommittedBlock < sealedBlock {
		// The round's own timeout grows to minutes, and an election may depend on the next round's summary.
		readContext, cancel := context.WithTimeout(ctx, roundTimeout)
		committedBlock, err := s.log.ReadCommittedBlock(readContext)
		cancel()
		if err != nil {
			return err
		}
		if committedBlock < sealedBlock {
			return fmt.Errorf(
				"%w: the arbiter has sealed epoch %d, which ends with block %d, and the chain has %d blocks",
				ErrChainMismatch, s.sealedEpoch, sealedBlock, committedBlock)
		}
	}
	lastEpoch := min(s.sealedEpoch, s.store.getCompletedEpoch())
	for s.checkedEpoch < lastEpoch {
		count := int(min(lastEpoch-s.checkedEpoch, maxChecksPerPage))
		page, err := s.arbiter.GetEpochs(ctx, s.checkedEpoch+1, count)
		if err != nil || len(page.Items) == 0 {
			return err
		}
		for _, sealed := range page.Items {
			if sealed.Epoch != s.checkedEpoch+1 || (sealed.InputsRoot == nil && sealed.Root == nil) {
				return nil // The replica lags behind the summary.
			}
			if err := s.checkSeal(sealed); err != nil {
				return err
			}
			s.checkedEpoch = sealed.Epoch
		}
	}
	return nil
}

func (s *sealer) checkSeal(sealed protocol.Epoch) error {
	epoch := sealed.Epoch
	seal, err := s.store.getSeal(epoch)
	if err != nil {
		return err
	}
	block, err := s.store.getBlock(s.domain.EpochEndBlock(epoch))
	if err != nil {
		return err
	}
	root := block.ComputeOutputRoot()
	if sealed.Root != nil && *sealed.Root == root {
		s.store.matchedBlock.Store(uint64(block.Number))
		return nil // The seal of a resolved epoch is never voided, and no longer matters.
	}
	if sealed.InputsRoot != nil && *sealed.InputsRoot != seal.InputsRoot {
		return fmt.Errorf("%w: epoch %d is sealed with inputs root %s, data_dir has %s",
			ErrChainMismatch, epoch, sealed.InputsRoot, seal.InputsRoot)
	}
	// A restored arbiter can have an epoch's root without its seal.
	if sealed.InputsRoot == nil && sealed.Root != nil {
		return fmt.Errorf("%w: epoch %d resolved to %s, data_dir has %s", ErrChainMismatch, epoch, sealed.Root, root)
	}
	return nil
}
