package api_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/docs"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// newStrictValidator returns a check of a value against the schema at a JSON pointer into the description. Unlike a
// client, it refuses a field that the description lacks.
func newStrictValidator(t *testing.T, description string) func(pointer, value string) error {
	const location = "urn:arbiter:openrpc"
	parsed, err := jsonschema.UnmarshalJSON(strings.NewReader(
		strings.ReplaceAll(description, `"properties":`, `"additionalProperties":false,"properties":`)))
	require.NoError(t, err)
	compiler := jsonschema.NewCompiler()
	compiler.DefaultDraft(jsonschema.Draft7)
	require.NoError(t, compiler.AddResource(location, parsed))
	return func(pointer, value string) error {
		schema, err := compiler.Compile(location + "#" + pointer)
		require.NoError(t, err)
		instance, err := jsonschema.UnmarshalJSON(strings.NewReader(value))
		require.NoError(t, err)
		return schema.Validate(instance)
	}
}

// createHistory gives the chain a root, an elimination, a governance action and a pending claim. It returns
// the parameters of one call of each method that requires any.
func createHistory(t *testing.T, chain *nodetest.Chain, challenge protocol.Hash) map[string][]any {
	chain.ResolveEpochs(t, 1)
	correct, faulty := chain.ComputeChild(chain.Head), chain.GenerateFaultyChild(chain.Head)
	attacker := protocol.GenerateSigner()
	chain.Submit(t, chain.SignSeal(2), chain.SignBond(attacker.Address()))
	chain.Submit(t, chain.SignProposal(attacker, faulty, 0), chain.SignProposal(chain.Prover, correct, 0))
	proof := chain.SignFaultProof(chain.Prover, correct, faulty.ID)
	result, err := chain.Client.Submit(t.Context(), proof)
	require.NoError(t, err)
	chain.Submit(t, chain.SignGovernance(
		protocol.Governance{Number: 1, Change: new(chain.Domain.GetInitialParameters())}))
	prover := chain.Prover.Address()
	subscription := []any{protocol.TopicRoots, "0xff", protocol.StreamOptions{}}
	return map[string][]any{
		"submit":          {proof},
		"authenticate":    {prover, chain.Prover.SignDigest(chain.Domain.HashChallenge(prover, challenge))},
		"getRoot":         {"latest", "0x1"},
		"getEpoch":        {"0x2"},
		"getRootForBlock": {"0x1"},
		"getAccount":      {prover},
		"getClaim":        {correct.ID},
		"getBackers":      {correct.ID},
		"getCheckpoints":  {correct.ID},
		"getDivergences":  {correct.ID, []protocol.Hash{faulty.ID, correct.ID}},
		"getTournament":   {chain.Head.ID},
		"getSubmission":   {result.ID},
		"getEvidence":     {"0x1"},
		"getRelease":      {protocol.Hash{1}},
		"getTransitions":  {"0x1"},
		"subscribe":       subscription,
		"unsubscribe":     {"0x0"},

		"certifyStatement":     {protocol.DescribeDeposits(1<<20, nil), chain.Replica.GetSigners()},
		"getPayoutCertificate": {"0x1"},
	}
}

func TestDescriptionMatchesTheParametersAndTheResultOfEveryMethod(t *testing.T) {
	chain := nodetest.StartChain(t, protocoltest.WithLatestRules)
	description := postMessage(t, chain.URL, formatRequest("rpc.discover")).Get("result")
	require.JSONEq(t, string(docs.OpenRPC), description.Raw)
	validate := newStrictValidator(t, description.Raw)
	socket := dialSocket(t, chain.URL)
	callMethod := func(name string, params ...any) gjson.Result {
		response := socket.exchangeText(formatRequest(name, params...))
		require.True(t, response.Get("result").Exists(), "%s: %s", name, response)
		return response.Get("result")
	}
	var challenge protocol.Hash
	require.NoError(t, challenge.UnmarshalText([]byte(callMethod("arbiter_getChallenge").Str)))
	paramsByName := createHistory(t, chain, challenge)

	described := map[string]bool{"rpc.discover": true}
	for index, method := range description.Get("methods").Array() {
		name := method.Get("name").Str
		described[name] = true
		_, shortName, _ := strings.Cut(name, "_")
		for paramIndex, param := range paramsByName[shortName] {
			encoded, err := json.Marshal(param)
			require.NoError(t, err)
			pointer := fmt.Sprintf("/methods/%d/params/%d/schema", index, paramIndex)
			require.NoError(t, validate(pointer, string(encoded)), name)
		}
		result := callMethod(name, paramsByName[shortName]...)
		pointer := fmt.Sprintf("/methods/%d/result/schema", index)
		require.NoError(t, validate(pointer, result.Raw), name)
		require.Error(t, validate(pointer, `{"unknown":1}`), name)
	}
	_, releases := protocoltest.NewReleases(1, 2, protocol.Address{1}, protocol.NewAmount(1))
	batch, err := json.Marshal(protocol.Submission{ReleaseBatch: &protocol.ReleaseBatch{Releases: releases}})
	require.NoError(t, err)
	require.NoError(t, validate("/components/schemas/Submission", string(batch)))
	var registered []string
	for _, method := range api.ListMethods() {
		registered = append(registered, method.Name)
	}
	require.Equal(t, registered, slices.Sorted(maps.Keys(described)), "run scripts/generate")
}
