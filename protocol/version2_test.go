package protocol_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func newVersion2Genesis() protocol.Genesis {
	genesis := newGenesis()
	genesis.RuleVersion = protocol.RuleVersion2
	genesis.AnchorBlock = 77
	genesis.NoticePeriodMs = 6000
	genesis.MinWindowMs = 4000
	genesis.FallbackWindowMs = 7000
	genesis.GovernorThreshold = 1
	genesis.Vanguards = []protocol.Address{{20}}
	genesis.Governors = []protocol.Address{{21}, testSigner.Address()}
	genesis.Bridges = []protocol.Address{{22}}
	genesis.Monitors = []protocol.Address{{23}}
	genesis.Guardians = []protocol.Address{{24}}
	return genesis
}

func newRevocation() *protocol.Revocation {
	return &protocol.Revocation{
		Keys: []protocol.Address{{1}}, Compromised: true, Executors: []protocol.Address{{2}},
		Vanguards: []protocol.Address{{3}},
	}
}

func TestGovernanceDigestsMatchGenericEIP712(t *testing.T) {
	domain := newDomain(t, newVersion2Genesis())
	number, parameters := map[string]any{"number": "0x5"}, domain.GetInitialParameters()
	require.Equal(t, hashTypedData(t, domain, "ChangeParameters", number, map[string]any{"parameters": parameters}),
		domain.HashGovernance(&protocol.Governance{Number: 5, Change: &parameters}))
	require.Equal(t, hashTypedData(t, domain, "CancelChange", number, map[string]any{"changeNumber": "0x4"}),
		domain.HashGovernance(&protocol.Governance{Number: 5, Cancel: 4}))
	require.Equal(t, hashTypedData(t, domain, "RevokeKeys", number, newRevocation()),
		domain.HashGovernance(&protocol.Governance{Number: 5, Revoke: newRevocation()}))
}

// A replica sends the genesis to clients that pin only its hash.
func TestNoValidGenesisFieldEscapesTheHash(t *testing.T) {
	withVault := newVersion2Genesis()
	withVault.Custodian = protocol.Address{}
	withVault.Vault = &protocol.Vault{L1ChainID: 1, Address: protocol.Address{1}}
	for _, original := range []protocol.Genesis{newGenesis(), newVersion2Genesis(), withVault} {
		for field := range reflect.TypeFor[protocol.Genesis]().Fields() {
			changed := original
			switch value := reflect.ValueOf(&changed).Elem().FieldByName(field.Name).Addr().Interface().(type) {
			case *protocol.Uint64:
				*value = max(2, 2**value)
			case *protocol.Hash:
				value[9]++
			case *protocol.Address:
				value[9]++
			case *protocol.Amount:
				*value = protocol.NewAmount(9)
			case *[]protocol.Address:
				*value = append(slices.Clip(*value), protocol.Address{9: 9})
			case **protocol.Vault:
				*value = &protocol.Vault{L1ChainID: 1, Address: protocol.Address{9}}
			}
			require.True(t, changed.Validate() != nil || changed.Hash() != original.Hash(), field.Name)
		}
	}
}

func TestClientsCannotSubmitInternalCommands(t *testing.T) {
	domain := newDomain(t, newVersion2Genesis())
	internal := &protocol.Submission{Internal: &protocol.Internal{
		FirstGovernors: &protocol.FirstGovernors{Governors: []protocol.Address{{1}}, Threshold: 1},
	}}
	_, err := domain.Identify(internal)
	require.Equal(t, protocol.ReasonMalformed, protocol.GetReason(err))

	encoded, err := internal.AppendBinary(nil)
	require.NoError(t, err)
	_, err = protocol.DecodeSubmission(encoded)
	require.Equal(t, protocol.ReasonMalformed, protocol.GetReason(err))
	decoded, err := protocol.DecodeLogCommand(encoded)
	require.NoError(t, err)
	require.Equal(t, internal, decoded)

	var fromJSON protocol.Submission
	require.NoError(t, json.Unmarshal([]byte(`{"internal": {"RuleVersion": "0x2"}, "-": {}}`), &fromJSON))
	require.Empty(t, fromJSON.Kind())
}

func TestCheckShapeRejectsMalformedVersion2Submissions(t *testing.T) {
	domain := newDomain(t, newVersion2Genesis())
	newChange := func(edit func(*protocol.Parameters)) protocol.Submission {
		parameters := domain.GetInitialParameters()
		edit(&parameters)
		return protocol.Submission{Governance: &protocol.Governance{Change: &parameters}}
	}
	newRevoke := func(edit func(*protocol.Revocation)) protocol.Submission {
		revocation := newRevocation()
		edit(revocation)
		return protocol.Submission{Governance: &protocol.Governance{Revoke: revocation}}
	}
	for expected, submission := range map[string]protocol.Submission{
		"either cancel, or any": {Governance: &protocol.Governance{Cancel: 1, Revoke: newRevocation()}},
		"windowMs is 3999":      newChange(func(p *protocol.Parameters) { p.WindowMs = 3999 }),
		"fallbackWindowMs":      newChange(func(p *protocol.Parameters) { p.FallbackWindowMs = p.WindowMs - 1 }),
		"governorThreshold":     newChange(func(p *protocol.Parameters) { p.GovernorThreshold = 3 }),
		"governors must list":   newChange(func(p *protocol.Parameters) { p.Governors = nil }),
		"twice":                 newChange(func(p *protocol.Parameters) { p.Governors[0] = p.Governors[1] }),
		"keys must list":        newRevoke(func(r *protocol.Revocation) { r.Keys = nil }),
		"as compromised":        newRevoke(func(r *protocol.Revocation) { r.Compromised = false }),
		"revoked and appointed": newRevoke(func(r *protocol.Revocation) { r.Vanguards = r.Keys }),
		"expected pause":        {BridgeControl: &protocol.BridgeControl{Action: "stop"}},
		"positive for deny":     {BridgeControl: &protocol.BridgeControl{Action: protocol.BridgeDeny}},
		"control characters": {
			BridgeControl: &protocol.BridgeControl{Action: protocol.BridgePause, Note: "\x1b[2J"},
		},
		"limit 512": {
			BridgeControl: &protocol.BridgeControl{Action: "pause", Note: strings.Repeat("x", 513)},
		},
		"zero address": {Deposit: &protocol.Deposit{Amount: protocol.NewAmount(1)}},
	} {
		err := domain.CheckShape(&submission)
		require.ErrorContains(t, err, expected)
		require.Equal(t, protocol.ReasonMalformed, protocol.GetReason(err))
	}
}

func TestConfigOfAVersion1ReplicaGetsTheRulesOfItsGenesis(t *testing.T) {
	data, err := json.Marshal(map[string]any{"genesis": newGenesis()})
	require.NoError(t, err)
	var config protocol.Config
	require.NoError(t, json.Unmarshal(data, &config))
	require.EqualValues(t, protocol.RuleVersion1, config.RuleVersion)
	require.Equal(t, newGenesis().Executors, config.Parameters.Executors)
}
