package protocol_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestCheckShapeRejectsMalformedSubmissions(t *testing.T) {
	domain := newDomain(t, newGenesis())
	for name, submission := range map[string]protocol.Submission{
		"no body":              {},
		"two bodies":           {Seal: &protocol.Seal{}, Withdraw: &protocol.Withdraw{}},
		"too few checkpoints":  {Propose: &protocol.Propose{Checkpoints: make([]protocol.Hash, 1)}},
		"too many checkpoints": {Propose: &protocol.Propose{Checkpoints: make([]protocol.Hash, 3)}},
		"too many targets": {
			ProveFault: &protocol.ProveFault{Targets: make([]protocol.Hash, protocol.MaxTargets+1)},
		},
		"too few receipts": {ProveValidity: &protocol.ProveValidity{Receipts: make([]protocol.Receipt, 1)}},
		"zero deposit":     {Deposit: &protocol.Deposit{}},
	} {
		_, err := domain.Identify(&submission)
		require.Equal(t, protocol.ReasonMalformed, protocol.GetReason(err), name)
	}
	require.NoError(
		t,
		domain.CheckShape(
			&protocol.Submission{ProveFault: &protocol.ProveFault{Targets: make([]protocol.Hash, protocol.MaxTargets)}},
		),
	)
}

func TestSenderNeedsItsSignatureAndRole(t *testing.T) {
	domain, stranger := newDomain(t, newGenesis()), protocol.GenerateSigner()
	for kind, example := range signExamples(t, domain) {
		require.NoError(t, domain.VerifySignature(example), kind)
		example.Signature[64] -= 27
		require.NoError(t, domain.VerifySignature(example), "%s with v of 0 or 1", kind)
		for _, forged := range []protocol.Signature{{}, {0: 1, 32: 1, 64: 29}, stranger.SignDigest(example.ID)} {
			example.Signature = forged
			require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(domain.VerifySignature(example)), kind)
		}

		signed, err := domain.Sign(example.Submission, stranger)
		require.NoError(t, err)
		needsRole := slices.Contains(
			[]protocol.Kind{"seal", "deposit", "release", "releaseBatch", "bridgeControl"}, kind)
		err = new(domain.GetInitialParameters()).CheckSender(signed.Submission)
		require.Equal(t, needsRole, protocol.GetReason(err) == protocol.ReasonUnauthorized, kind)
	}
}

func isFromTestSigner(domain *protocol.Domain, receipt protocol.Receipt) bool {
	signer, err := domain.RecoverReceiptSigner(&receipt)
	return err == nil && signer == testSigner.Address()
}

func TestFailureCaseMessageFromAnotherDeployment(t *testing.T) {
	otherGenesis := newGenesis()
	otherGenesis.WindowMs++
	domain, other := newDomain(t, newGenesis()), newDomain(t, otherGenesis)
	for kind, example := range signExamples(t, other) {
		identified, err := domain.Identify(example.Submission)
		require.NoError(t, err)
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(domain.VerifySignature(identified)), kind)
	}
	require.False(t, isFromTestSigner(domain, newReceipt(other, 0)))
}

func TestFailureCaseChangedOrOutOfRangeReceipt(t *testing.T) {
	domain := newDomain(t, newGenesis())
	require.True(t, isFromTestSigner(domain, newReceipt(domain, 1)))
	for name, change := range map[string]func(*protocol.Receipt){
		"epoch":       func(r *protocol.Receipt) { r.Epoch++ },
		"segment":     func(r *protocol.Receipt) { r.Segment-- },
		"seal":        func(r *protocol.Receipt) { r.InputsRoot[0] ^= 0x80 },
		"pre-root":    func(r *protocol.Receipt) { r.PreRoot[0] ^= 0x80 },
		"post-root":   func(r *protocol.Receipt) { r.PostRoot[0] ^= 0x80 },
		"beneficiary": func(r *protocol.Receipt) { r.Beneficiary[0]++ },
		"other executor": func(r *protocol.Receipt) {
			r.Signature = protocol.GenerateSigner().SignDigest(domain.HashReceipt(r))
		},
		"segment index S": func(r *protocol.Receipt) { *r = newReceipt(domain, 2) },
	} {
		receipt := newReceipt(domain, 1)
		change(&receipt)
		require.False(t, isFromTestSigner(domain, receipt), name)
	}
}

func TestVerifyCertificateNeedsAMajorityOfDistinctSigners(t *testing.T) {
	domain, root := newDomain(t, newGenesis()), protocol.Root{Epoch: 1, L2BlockNumber: 10, Root: protocol.Hash{1}}
	var signers []protocol.Address
	var signatures []protocol.Signature
	for range 4 {
		signer := protocol.GenerateSigner()
		signers, signatures = append(
			signers,
			signer.Address(),
		), append(
			signatures,
			signer.SignDigest(domain.HashRoot(root)),
		)
	}
	verifySignatures := func(certificate ...protocol.Signature) error {
		root.Signatures = certificate
		return domain.VerifyCertificate(root, signers[:3])
	}
	reencoded := signatures[0]
	reencoded[64] -= 27

	require.NoError(t, verifySignatures(protocol.Signature{}, signatures[3], signatures[2], signatures[0]))
	require.ErrorIs(t, verifySignatures(), protocol.ErrInvalidCertificate)
	require.ErrorIs(t, verifySignatures(signatures[0], reencoded, signatures[0], signatures[3]),
		protocol.ErrInvalidCertificate)
	require.ErrorIs(t, domain.VerifyCertificate(root, nil), protocol.ErrInvalidCertificate)
	root.Root[31]++
	require.ErrorIs(t, verifySignatures(signatures...), protocol.ErrInvalidCertificate)
}

func TestNewDomainRejectsInvalidGenesis(t *testing.T) {
	for name, change := range map[string]func(*protocol.Genesis){
		"no chain ID":        func(g *protocol.Genesis) { g.ChainID = 0 },
		"empty epoch":        func(g *protocol.Genesis) { g.BlocksPerEpoch = 0 },
		"largest epoch":      func(g *protocol.Genesis) { g.BlocksPerEpoch = math.MaxUint64 },
		"empty segment":      func(g *protocol.Genesis) { g.BlocksPerSegment = 0 },
		"partial segment":    func(g *protocol.Genesis) { g.BlocksPerSegment = 3 },
		"too many segments":  func(g *protocol.Genesis) { g.BlocksPerEpoch = 5 * (protocol.MaxSegmentCount + 1) },
		"no window":          func(g *protocol.Genesis) { g.WindowMs = 0 },
		"overflowing window": func(g *protocol.Genesis) { g.WindowMs = math.MaxUint64 },
		"no bond":            func(g *protocol.Genesis) { g.Bond = protocol.Amount{} },
		"full prover share":  func(g *protocol.Genesis) { g.ProverSharePercent = 100 },
		"no sequencer":       func(g *protocol.Genesis) { g.Sequencer = protocol.Address{} },
		"no custodian":       func(g *protocol.Genesis) { g.Custodian = protocol.Address{} },
		"no treasury":        func(g *protocol.Genesis) { g.Treasury = protocol.Address{} },
		"no executor":        func(g *protocol.Genesis) { g.Executors = nil },
	} {
		genesis := newGenesis()
		change(&genesis)
		_, err := protocol.NewDomain(genesis)
		require.Error(t, err, name)
	}
}

func TestBlockNumbersAtEpochBoundaries(t *testing.T) {
	genesis := newGenesis()
	expectedEpochs := map[protocol.Uint64]protocol.Uint64{
		0:              0,
		1:              1,
		10:             1,
		11:             2,
		math.MaxUint64: math.MaxUint64/10 + 1,
	}
	for block, expected := range expectedEpochs {
		require.Equal(t, expected, genesis.EpochOfBlock(block), "block %d", block)
	}
	require.EqualValues(t, 15, genesis.SegmentEndBlock(2, 0))
	require.Equal(t, genesis.EpochEndBlock(2), genesis.SegmentEndBlock(2, 1))
}
