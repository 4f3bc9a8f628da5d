package l1admin

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// ChangeSigners moves the contracts to signers, with the signatures of outgoing. The receipt is nil if they already
// have those signers.
func (s *Session) ChangeSigners(
	ctx context.Context, contracts *l1.Contracts, signers []protocol.Address, outgoing []protocol.DigestSigner,
) (call l1.Call, _ *types.Receipt, _ error) {
	progress, err := contracts.GetProgress(ctx, nil)
	if err != nil || protocol.AreSignersEqual(signers, progress.Signers) {
		return call, nil, err
	}
	change, err := s.signSignerChange(ctx, progress, signers, outgoing)
	if err != nil {
		return call, nil, err
	}
	call = contracts.NewSignersCall(change)
	receipt, err := s.Wallet.Send(ctx, call)
	return call, receipt, err
}

// signSignerChange returns the change from the contracts' signers in progress to signers, with the signatures of
// outgoing.
func (s *Session) signSignerChange(
	ctx context.Context, progress l1.Progress, signers []protocol.Address, outgoing []protocol.DigestSigner,
) (protocol.SignerChange, error) {
	// The next version is far below those of a restored cluster, whose own changes therefore remain acceptable.
	change := protocol.SignerChange{Version: protocol.Uint64(progress.SignerVersion + 1), Signers: signers}
	digest := s.Domain.HashSigners(change.Version, change.Signers)
	for _, signer := range outgoing {
		signature, err := signer.SignDigestContext(ctx, digest)
		if err != nil {
			return change, fmt.Errorf("sign the change with %s: %w", signer.Address(), err)
		}
		change.Signatures = append(change.Signatures, signature)
	}
	if !s.Domain.IsSignerChangeCertified(change, progress.Signers) {
		return change, fmt.Errorf("--old-key names no majority of the contracts' signers %v", progress.Signers)
	}
	return change, nil
}
