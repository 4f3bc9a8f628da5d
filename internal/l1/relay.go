package l1

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// Progress is how much of the arbiter's state the contracts have in one L1 block.
type Progress struct {
	// NextEpoch is the first epoch that has no game.
	NextEpoch     uint64             `json:"nextEpoch"`
	SignerVersion uint64             `json:"signerVersion"`
	Signers       []protocol.Address `json:"signers"`
	// PayoutCount is the number of payouts that the vault has credited, or 0 without a vault.
	PayoutCount uint64 `json:"payoutCount"`
}

// GetProgress reads the progress after an L1 block, or after the latest one if block is nil.
func (c *Contracts) GetProgress(ctx context.Context, block *big.Int) (Progress, error) {
	var progress Progress
	signerSet := c.SignerSet.AtBlock(block)
	var group errgroup.Group
	group.Go(newReadTask(ctx, &progress.NextEpoch, c.Relay.AtBlock(block),
		bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch))
	group.Go(newReadTask(ctx, &progress.SignerVersion, signerSet,
		bindings.Relay.PackSignerVersion(), bindings.Relay.UnpackSignerVersion))
	group.Go(newReadTask(ctx, &progress.Signers, signerSet,
		bindings.Relay.PackGetSigners(), bindings.Relay.UnpackGetSigners))
	if c.Domain.Vault != nil {
		group.Go(newReadTask(ctx, &progress.PayoutCount, c.Vault.AtBlock(block),
			bindings.Vault.PackPayoutCount(), bindings.Vault.UnpackPayoutCount))
	}
	err := group.Wait()
	return progress, err
}

// CheckSignersFinalized returns an error unless both the finalized and the latest block have the expected signers.
func (c *Contracts) CheckSignersFinalized(ctx context.Context, expected []protocol.Address) error {
	calldata := bindings.Relay.PackGetSigners()
	latest, latestError := Read(ctx, c.SignerSet, calldata, bindings.Relay.UnpackGetSigners)
	finalized, finalizedError := Read(ctx, c.SignerSet.AtBlock(finalizedBlock), calldata,
		bindings.Relay.UnpackGetSigners)
	switch err := errors.Join(latestError, finalizedError); {
	case err != nil:
		return err
	case !protocol.AreSignersEqual(latest, expected):
		return fmt.Errorf("the latest L1 block has the signers %v, expected %v: send the change again",
			latest, expected)
	case !protocol.AreSignersEqual(finalized, expected):
		return errors.New("L1 has the change of the signers, but has not finalized it")
	}
	return nil
}

// NewTransitionsCall returns the call that creates a game for each of the consecutive, certified transitions.
func (c *Contracts) NewTransitionsCall(transitions ...protocol.Transition) Call {
	arguments := make([]bindings.RootChainTransition, len(transitions))
	for index, t := range transitions {
		arguments[index] = bindings.RootChainTransition{
			Epoch: uint64(t.Epoch), L2BlockNumber: uint64(t.L2BlockNumber), ParentRoot: t.ParentRoot, Root: t.Root,
			ClaimId: t.ClaimID, Signatures: encodeSignatures(t.Signatures),
		}
	}
	return c.Relay.NewCall(bindings.Relay.PackRelayTransitions(arguments))
}

// NewSignersCall returns the call that applies a certified signer change.
func (c *Contracts) NewSignersCall(change protocol.SignerChange) Call {
	signatures := encodeSignatures(change.Signatures)
	return c.SignerSet.NewCall(bindings.Relay.PackChangeSigners(uint64(change.Version), change.Signers, signatures))
}

func encodeSignatures(signatures []protocol.Signature) [][]byte {
	encoded := make([][]byte, len(signatures))
	for index := range signatures {
		encoded[index] = signatures[index][:]
	}
	return encoded
}
