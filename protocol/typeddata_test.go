package protocol_test

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

var typeDefinitions = map[string]string{
	"EIP712Domain":  "string name,string version,uint256 chainId,bytes32 salt",
	"Seal":          "address sender,uint64 epoch,bytes32 inputsRoot",
	"Deposit":       "address sender,bytes32 depositId,address account,uint256 amount",
	"Propose":       "address sender,bytes32 claimId,uint64 nonce",
	"ProveFault":    "address sender,Receipt receipt,bytes32[] targets",
	"ProveValidity": "address sender,bytes32 claimId,Receipt[] receipts",
	"Withdraw":      "address sender,uint64 version",
	"Receipt": "uint64 epoch,uint64 segment,bytes32 inputsRoot,bytes32 preRoot," +
		"bytes32 postRoot,address beneficiary",
	"Root":             "uint64 epoch,uint64 l2BlockNumber,bytes32 root,bytes32 claimId",
	"Statement":        "string subject,uint64 first,uint64 count,bytes32 contentHash,bytes32 nonce",
	"Batch":            "bytes32 root",
	"Challenge":        "address sender,bytes32 challenge",
	"Governance":       "address sender,bytes32 action",
	"ChangeParameters": "uint64 number,Parameters parameters",
	"CancelChange":     "uint64 number,uint64 changeNumber",
	"RevokeKeys":       "uint64 number,address[] keys,bool compromised,address[] executors,address[] vanguards",
	"Signers":          "uint64 version,address[] signers",
	"BridgeControl":    "address sender,string action,uint64 version,uint64 epoch,string note",
	"Release": "address sender,bytes32 withdrawalHash,uint64 epoch,address target,uint256 value," +
		"bool imported,uint64 nonce",
	"ReleaseBatch": "address sender,Release[] releases",
	"CombinedAction": "uint64 number,RevokeKeys[] revoke,Parameters[] change,bool withoutVanguards," +
		"Signers[] signerSets,bytes32[] revokeCertificates,bytes32[] spentWithdrawals",
	"Parameters": "uint64 windowMs,uint64 fallbackWindowMs,uint256 bond,uint64 maxExtraProposals,address sequencer," +
		"address custodian,address treasury,uint64 governorThreshold,address[] executors,address[] vanguards," +
		"address[] governors,address[] bridges,address[] monitors,address[] guardians",
	"Genesis": "uint64 chainId,bytes32 genesisRoot,uint64 blocksPerEpoch,uint64 blocksPerSegment," +
		"uint64 windowMs,uint256 bond," +
		"uint64 proverSharePercent,uint64 maxExtraProposals," +
		"address sequencer,address custodian,address treasury,address[] executors",
}

// newTypedData returns the definitions for go-ethereum's generic EIP-712 implementation.
func newTypedData(domain *protocol.Domain) apitypes.TypedData {
	types := apitypes.Types{}
	for name, definition := range typeDefinitions {
		for field := range strings.SplitSeq(definition, ",") {
			fieldType, fieldName, _ := strings.Cut(field, " ")
			types[name] = append(types[name], apitypes.Type{Name: fieldName, Type: fieldType})
		}
	}
	return apitypes.TypedData{Types: types, Domain: apitypes.TypedDataDomain{
		Name: "Arbiter", Version: "1", ChainId: math.NewHexOrDecimal256(int64(domain.ChainID)),
		Salt: domain.GenesisHash.Hex(),
	}}
}

// mergeMessage merges the JSON objects of the parts, without the fields that are not signed.
func mergeMessage(t *testing.T, parts ...any) (message map[string]any) {
	for _, part := range parts {
		data, err := json.Marshal(part)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &message))
	}
	receipts, _ := message["receipts"].([]any)
	for _, receipt := range append(receipts, message["receipt"]) {
		fields, _ := receipt.(map[string]any)
		delete(fields, "signature")
	}
	return message
}

func hashTypedData(t *testing.T, domain *protocol.Domain, primaryType string, parts ...any) protocol.Hash {
	typedData := newTypedData(domain)
	typedData.PrimaryType, typedData.Message = primaryType, mergeMessage(t, parts...)
	digest, _, err := apitypes.TypedDataAndHash(typedData)
	require.NoError(t, err, primaryType)
	return protocol.Hash(digest)
}

func TestSubmissionIDsMatchGenericEIP712(t *testing.T) {
	domain := newDomain(t, newGenesis())
	for kind, example := range signExamples(t, domain) {
		body := mergeMessage(t, example.Submission)[string(kind)]
		if propose := example.Propose; propose != nil {
			claimID := sha256.Sum256(
				slices.Concat(propose.Parent[:], propose.Checkpoints[0][:], propose.Checkpoints[1][:]),
			)
			body = map[string]any{"claimId": protocol.Hash(claimID), "nonce": propose.Nonce}
		}
		if action := example.Governance; action != nil {
			message := mergeMessage(t, map[string]any{"number": action.Number}, action.Revoke)
			structHash, err := new(newTypedData(domain)).HashStruct("RevokeKeys", message)
			require.NoError(t, err)
			body = map[string]any{"action": structHash}
		}
		if batch := example.ReleaseBatch; batch != nil {
			var releases []any
			for _, release := range batch.Releases {
				release.Proof = nil
				releases = append(releases, mergeMessage(t, map[string]any{"sender": example.Sender}, release))
			}
			body = map[string]any{"releases": releases}
		}
		primaryType := strings.ToUpper(string(kind[:1])) + string(kind[1:])
		require.Equal(
			t,
			hashTypedData(t, domain, primaryType, map[string]any{"sender": example.Sender}, body),
			example.ID,
			kind,
		)
	}
}

func TestOtherDigestsMatchGenericEIP712(t *testing.T) {
	domain := newDomain(t, newGenesis())
	receipt, root := newReceipt(
		domain,
		1,
	), protocol.Root{
		Epoch:         3,
		L2BlockNumber: 30,
		Root:          protocol.Hash{1},
		ClaimID:       protocol.Hash{2},
	}
	require.Equal(t,
		hashTypedData(t, domain, "Receipt", mergeMessage(t, protocol.ProveFault{Receipt: receipt})["receipt"]),
		domain.HashReceipt(&receipt))
	require.Equal(t, hashTypedData(t, domain, "Root", root), domain.HashRoot(root))
	statement := protocol.DescribePayouts(4, []protocol.Payout{{Number: 4}})
	statement.Nonce = protocol.Hash{5}
	require.Equal(t, hashTypedData(t, domain, "Statement", statement), domain.HashStatement(statement))
	low, high := protocol.Hash{1}, protocol.Hash{2}
	batch := map[string]any{"root": crypto.Keccak256Hash(low[:], high[:])}
	require.Equal(t, hashTypedData(t, domain, "Batch", batch), domain.HashBatch(high, []protocol.Hash{low}))
	require.Equal(
		t,
		hashTypedData(
			t,
			domain,
			"Challenge",
			map[string]any{"sender": protocol.Address{1}, "challenge": protocol.Hash{2}},
		),
		domain.HashChallenge(protocol.Address{1}, protocol.Hash{2}),
	)

	typedData := newTypedData(domain)
	genesisHash, err := typedData.HashStruct("Genesis", mergeMessage(t, domain.Genesis))
	require.NoError(t, err)
	require.Equal(t, protocol.Hash(genesisHash), domain.GenesisHash)
}
