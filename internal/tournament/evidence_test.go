package tournament

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// toHighS returns the other valid encoding of a signature, with v 0 or 1.
func toHighS(signature protocol.Signature) protocol.Signature {
	scalar := signature[32:64]
	new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	signature[64] = (signature[64] - 27) ^ 1
	return signature
}

func TestEvidenceHasCanonicalSignatures(t *testing.T) {
	h := newBondedHarness(t, "a0")
	wrong, signer := h.makeWrong(h.genesis, 0, "x"), protocol.GenerateSigner()
	proposal, proof := h.makeProposal("a0", wrong), h.makeConviction(0, wrong)
	canonical := signer.SignDigest(proposal.ID)
	proposal.Signature = toHighS(canonical)
	proof.ProveFault.Receipt.Signature = toHighS(canonical)
	recovered, err := proposal.Signature.RecoverSigner(proposal.ID)
	require.NoError(t, err)
	require.Equal(t, signer.Address(), recovered)
	proposal.Encoded, err = proposal.AppendBinary(nil)
	require.NoError(t, err)

	h.requireAccepted(proposal, proof)
	require.Equal(t, canonical, h.GetEvidence(1).Proposal.Signature)
	require.Equal(t, canonical, h.GetEvidence(1).Receipt.Signature)
}

func TestStatusNeverRevertsToThatOfAnEarlierInstance(t *testing.T) {
	h := newBondedHarness(t, "alice", "a0", "a1")
	first, firstWrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	second, secondWrong, c := h.makeCorrect(first), h.makeWrong(first, 0, "x"), h.makeWrong(first, 1, "y")
	h.requireAccepted(h.makeProposal("a0", first), h.makeProposal("a1", c), h.makeProposal("a0", firstWrong),
		h.makeConviction(0, firstWrong))
	h.drainGarbage()
	require.Equal(t, protocol.StatusOrphaned, h.getStatus(c))

	commands := []Command{h.makeProposal("alice", first), h.makeProposal("alice", second), h.makeProposal("a1", c)}
	for range commandBudget { // These claims use up the budget that would delete the tombstone.
		commands = append(commands, h.makeProposal("a1", h.makeWrong(first, 1, h.makeUniqueName())))
	}
	h.requireAccepted(append(commands, h.makeProposal("a1", secondWrong))...)
	h.timeMs = testWindowMs
	h.requireAccepted(h.makeConviction(0, secondWrong))
	require.Equal(t, protocol.StatusCancelled, h.getStatus(c))
	h.requireAccepted(h.makeSeal(4))
	require.Nil(t, h.GetClaim(c.id))
}
