package protocol_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// testSigner holds every genesis role.
var testSigner = protocol.GenerateSigner()

func newGenesis() protocol.Genesis {
	return protocol.Genesis{
		ChainID:          901,
		GenesisRoot:      protocol.Hash{1},
		BlocksPerEpoch:   10,
		BlocksPerSegment: 5,
		WindowMs:         5000,
		Bond: protocol.NewAmount(
			1000,
		),
		ProverSharePercent: 50,
		MaxExtraProposals:  4096,
		Sequencer:          testSigner.Address(),
		Custodian:          testSigner.Address(),
		Treasury:           protocol.Address{2},
		Executors:          []protocol.Address{{3}, testSigner.Address()},
	}
}

func newDomain(t testing.TB, genesis protocol.Genesis) *protocol.Domain {
	domain, err := protocol.NewDomain(genesis)
	require.NoError(t, err)
	return domain
}

func newReceipt(domain *protocol.Domain, segment byte) protocol.Receipt {
	receipt := protocol.Receipt{
		Epoch: 7, Segment: protocol.Uint64(segment), InputsRoot: protocol.Hash{4},
		PreRoot: protocol.Hash{5, segment}, PostRoot: protocol.Hash{5, segment + 1}, Beneficiary: protocol.Address{6},
	}
	receipt.Signature = testSigner.SignDigest(domain.HashReceipt(&receipt))
	return receipt
}

// signExamples returns one signed submission of each kind.
func signExamples(t testing.TB, domain *protocol.Domain) map[protocol.Kind]protocol.Identified {
	receipts := []protocol.Receipt{newReceipt(domain, 0), newReceipt(domain, 1)}
	examples := map[protocol.Kind]protocol.Identified{}
	for _, submission := range []protocol.Submission{
		{Seal: &protocol.Seal{Epoch: 7, InputsRoot: protocol.Hash{4}}},
		{Deposit: &protocol.Deposit{
			DepositID: protocol.Hash{8}, Account: protocol.Address{9},
			Amount: protocol.AmountFromBytes([32]byte{0xff, 31: 1}),
		}},
		{Propose: &protocol.Propose{
			Parent: protocol.Hash{10}, Checkpoints: []protocol.Hash{{11}, {12}}, Nonce: math.MaxUint64,
		}},
		{ProveFault: &protocol.ProveFault{Receipt: receipts[1], Targets: []protocol.Hash{{13}, {14}}}},
		{ProveValidity: &protocol.ProveValidity{ClaimID: protocol.Hash{15}, Receipts: receipts}},
		{Withdraw: &protocol.Withdraw{Version: 16}},
		{Governance: &protocol.Governance{Number: 17, Revoke: newRevocation(), Signatures: []protocol.Signature{{18}}}},
		{Release: &protocol.Release{
			WithdrawalHash: protocol.Hash{19}, Epoch: 20, Target: protocol.Address{21}, Value: protocol.NewAmount(22),
			Imported: true, Nonce: 23,
		}},
		{ReleaseBatch: &protocol.ReleaseBatch{Releases: newPackableReleases()}},
		{BridgeControl: &protocol.BridgeControl{Action: protocol.BridgeDeny, Version: 24, Epoch: 25, Note: "é"}},
	} {
		identified, err := domain.Sign(&submission, testSigner)
		require.NoError(t, err)
		examples[submission.Kind()] = identified
	}
	require.Len(t, examples, len(protocol.ListKinds()))
	return examples
}
