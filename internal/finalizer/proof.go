package finalizer

import (
	"context"
	"fmt"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// proofSource is the part of *opstack.Client that serves proofs.
type proofSource interface {
	BuildProof(ctx context.Context, withdrawalHash protocol.Hash, block protocol.Uint64) (opstack.Proof, error)
}

// buildProof returns a proof that the portal accepts against game. It fails if the rollup nodes have another root.
func buildProof(
	ctx context.Context, rollup proofSource, withdrawal *opstack.Withdrawal, game l1.Game,
) (opstack.Proof, error) {
	proof, err := rollup.BuildProof(ctx, withdrawal.Hash(), game.L2BlockNumber)
	if err == nil {
		err = opstack.VerifyWithdrawal(game.Root, *withdrawal, proof)
	}
	if err != nil {
		return opstack.Proof{}, fmt.Errorf("prove against the root of L2 block %d: %w", game.L2BlockNumber, err)
	}
	return proof, nil
}
