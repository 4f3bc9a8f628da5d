package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func newCombinedAction(domain *protocol.Domain) *protocol.Governance {
	return &protocol.Governance{
		Number: 5, Change: new(domain.GetInitialParameters()),
		Revoke: &protocol.Revocation{
			Keys: []protocol.Address{{99}}, Executors: []protocol.Address{}, Vanguards: []protocol.Address{},
		},
		SignerSets: []protocol.SignerSet{
			{Version: 1, Signers: []protocol.Address{{1}}}, {Version: 4, Signers: []protocol.Address{{1}, {2}}},
		},
		RevokeCertificates: []protocol.Hash{{7}}, SpentWithdrawals: []protocol.Hash{{8}},
		Signatures: []protocol.Signature{},
	}
}

func TestCombinedActionMatchesGenericEIP712AndSurvivesEncoding(t *testing.T) {
	domain := newDomain(t, newVersion2Genesis())
	action := newCombinedAction(domain)
	require.NoError(t, action.Validate(&domain.Genesis))
	number := map[string]any{"number": action.Number}
	expected := hashTypedData(t, domain, "CombinedAction", number, map[string]any{
		"revoke": []any{mergeMessage(t, number, action.Revoke)}, "change": []any{action.Change},
		"withoutVanguards": false, "signerSets": action.SignerSets, "revokeCertificates": action.RevokeCertificates,
		"spentWithdrawals": action.SpentWithdrawals,
	})
	require.Equal(t, expected, domain.HashGovernance(action))

	encoded, err := (&protocol.Submission{Governance: action}).AppendBinary(nil)
	require.NoError(t, err)
	decoded, err := protocol.DecodeSubmission(encoded)
	require.NoError(t, err)
	require.Equal(t, action, decoded.Governance)
}

// During a rolling upgrade, a replica of the previous version would fail on such a log entry.
func TestVersion2ActionWithTheCombinedEncodingIsMalformed(t *testing.T) {
	const flagsOffset = 1 + len(protocol.Address{}) + len(protocol.Signature{}) + 8
	const emptyCombinedSize = 1 + 4 + 4 + 4
	encoded, err := (&protocol.Submission{Governance: &protocol.Governance{Number: 2, Cancel: 1}}).AppendBinary(nil)
	require.NoError(t, err)
	encoded[flagsOffset] = 2
	_, err = protocol.DecodeSubmission(append(encoded, make([]byte, emptyCombinedSize)...))
	require.ErrorContains(t, err, "has flags 2, expected 0")
}

func TestValidateRejectsMalformedCombinedActions(t *testing.T) {
	domain := newDomain(t, newVersion2Genesis())
	for expected, edit := range map[string]func(*protocol.Governance){
		"either cancel":         func(g *protocol.Governance) { g.Cancel = 1 },
		"lists no vanguards":    func(g *protocol.Governance) { g.WithoutVanguards = true },
		"the action revokes":    func(g *protocol.Governance) { g.Revoke.Keys = g.Change.Bridges },
		"serial number 0":       func(g *protocol.Governance) { g.RevokeCertificates[0] = protocol.Hash{} },
		"version 1, expected 2": func(g *protocol.Governance) { g.SignerSets[1].Version = 1 },
		"version 9223372":       func(g *protocol.Governance) { g.SignerSets[1].Version = 1 << 63 },
		"has 0 signers":         func(g *protocol.Governance) { g.SignerSets[0].Signers = nil },
		"twice":                 func(g *protocol.Governance) { g.SignerSets[1].Signers[1] = protocol.Address{1} },
	} {
		action := newCombinedAction(domain)
		edit(action)
		require.ErrorContains(t, action.Validate(&domain.Genesis), expected)
	}
}

func TestCancellationWithdrawsOnlyItsActionsApprovalOfSigners(t *testing.T) {
	sets := []protocol.SignerSet{{Version: 1}, {Version: 2}}
	for cancelled, expected := range map[protocol.Uint64][]protocol.SignerSet{1: sets[1:], 2: nil} {
		require.Equal(t, expected, protocol.ListApprovedSigners([]protocol.GovernanceRecord{
			{Governance: protocol.Governance{Number: 1, SignerSets: sets[:1]}},
			{Governance: protocol.Governance{Number: 2, SignerSets: sets[1:]}},
			{Governance: protocol.Governance{Number: 3, Cancel: cancelled}},
		}))
	}
}
