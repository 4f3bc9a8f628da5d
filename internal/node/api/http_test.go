package api_test

import (
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/client"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/metricstest"
	"arbiter/protocol"
)

func TestDocumentedResultShapes(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	getResult := func(method string, params ...any) gjson.Result {
		return postMessage(t, chain.URL, formatRequest(method, params...)).Get("result")
	}
	expected := fmt.Sprintf(
		`{"epoch":"0x1","root":"%s","claimId":"%s","l2BlockNumber":"0x28"}`,
		chain.Head.GetRoot(),
		chain.Head.ID,
	)
	require.JSONEq(t, expected, getResult("arbiter_getRoot", "latest").Get("{epoch,root,claimId,l2BlockNumber}").Raw)
	require.Equal(t, chain.Domain.GenesisRoot.Hex(), getResult("arbiter_getRoot", "0x0").Get("root").Str)
	require.Equal(t, "null", getResult("arbiter_getRoot", "0x2").Raw)
	require.JSONEq(
		t,
		`{"deposited":"0x3e8","held":"0x3e8","paid":"0x0","eliminatedCount":"0x0"}`,
		getResult("arbiter_getLedger").Raw,
	)
	require.Equal(t, "resolved", getResult("arbiter_getRootForBlock", "0x28").Get("state").Str)
	require.Equal(t, "unsealed", getResult("arbiter_getRootForBlock", "0x29").Get("state").Str)
	upperCaseAddress := "0x" + strings.ToUpper(chain.Prover.Address().Hex()[2:])
	require.Equal(t, "0x3e8", getResult("arbiter_getAccount", upperCaseAddress).Get("balance").Str)

	first := getResult("arbiter_submit", chain.SignSeal(2))
	require.Equal(t, "seal", first.Get("kind").Str)
	require.Equal(t, first.Raw, getResult("arbiter_submit", chain.SignSeal(2)).Raw)
}

func TestLargestQuantityOverflowsNothing(t *testing.T) {
	chain, largest := nodetest.StartChain(t), protocol.Uint64(math.MaxUint64)
	const listNames = "Roots Epochs Claims Tournaments Accounts Deposits Payouts Eliminations Submissions Events"
	for name := range strings.FieldsSeq(listNames) {
		response := postMessage(t, chain.URL, formatRequest("arbiter_get"+name, largest, largest))
		require.JSONEq(t, `{"items":[],"next":null}`, response.Get("result").Raw, name)
	}
	for name := range strings.FieldsSeq("Root RootForBlock Epoch Evidence") {
		require.True(
			t,
			postMessage(t, chain.URL, formatRequest("arbiter_get"+name, largest)).Get("result").Exists(),
			name,
		)
	}
}

func formatBatch(requests ...string) string { return "[" + strings.Join(requests, ",") + "]" }

func TestMalformedMessagesGetStableErrors(t *testing.T) {
	chain := nodetest.StartChain(t)
	socket := dialSocket(t, chain.URL)
	for name, test := range map[string]struct {
		message string
		code    int64
	}{
		"empty":       {"", -32700},
		"truncated":   {`{"jsonrpc":"2.0"`, -32700},
		"scalar":      {"1", -32600},
		"no version":  {`{"id":1,"method":"arbiter_ping"}`, -32600},
		"object ID":   {`{"jsonrpc":"2.0","id":{},"method":"arbiter_ping"}`, -32600},
		"empty batch": {"[]", -32600},
		"long batch": {
			formatBatch(slices.Repeat([]string{formatRequest("arbiter_ping")}, api.MaxBatchLength+1)...), -32600,
		},
		"deep nesting":       {strings.Repeat("[", 1<<20), -32600},
		"oversized message":  {strings.Repeat(" ", api.MaxMessageBytes+1), -32600},
		"unknown method":     {formatRequest("arbiter_<script>"), -32601},
		"named parameters":   {`{"jsonrpc":"2.0","id":1,"method":"arbiter_getRoot","params":{}}`, -32602},
		"missing parameter":  {formatRequest("arbiter_getRoot"), -32602},
		"surplus parameter":  {formatRequest("arbiter_getLedger", 1), -32602},
		"null parameter":     {formatRequest("arbiter_submit", nil), -32602},
		"decimal quantity":   {formatRequest("arbiter_getRoot", "12"), -32602},
		"oversized quantity": {formatRequest("arbiter_getRoot", "0x10000000000000000"), -32602},
		"no body":            {formatRequest("arbiter_submit", struct{}{}), -32602},
		"unknown field": {
			formatRequest("arbiter_submit", map[string]any{"withdraw": map[string]any{"amount": "0x1"}}), -32602,
		},
		"oversized request": {formatRequest("arbiter_submit", strings.Repeat("a", 1<<20)), -32602},
	} {
		for _, response := range []gjson.Result{
			postMessage(t, chain.URL, test.message), socket.exchangeText(test.message),
		} {
			require.Equal(t, test.code, response.Get("error.code").Int(), "%s: %s", name, response.Raw)
			require.Equal(t, protocol.ReasonMalformed, getReason(response), name)
		}
	}
}

func TestBatchKeepsOrderAndOmitsNotifications(t *testing.T) {
	chain := nodetest.StartChain(t)
	const notification = `{"jsonrpc":"2.0","method":"arbiter_ping"}`
	response := postMessage(t, chain.URL, formatBatch(
		formatRequest(
			"arbiter_submit",
			chain.SignSeal(1),
		),
		notification,
		formatRequest("arbiter_submit", chain.SignSeal(2)),
		"5",
		`{"jsonrpc":"2.0","id":"a\"b","method":"arbiter_subscribe"}`,
	))
	require.JSONEq(t, `[7,7,null,"a\"b"]`, response.Get("#.id").Raw)
	require.JSONEq(t, `["0x1","0x2"]`, response.Get("#.result.epoch").Raw)
	require.JSONEq(t, `[-32600,-32601]`, response.Get("#.error.code").Raw)
	status, _, _ := sendHTTP(t, http.MethodPost, chain.URL, formatBatch(notification))
	require.Equal(t, http.StatusNoContent, status)
}

func TestBatchResultsAreBounded(t *testing.T) {
	chain := nodetest.StartChain(
		t,
		func(genesis *protocol.Genesis) { genesis.BlocksPerEpoch, genesis.BlocksPerSegment = 3600, 1 },
	)
	claim := chain.ComputeChild(chain.Head)
	chain.Submit(t, chain.SignSeal(1))
	chain.Submit(t, chain.SignProposal(chain.Prover, claim, 0))
	response := postMessage(
		t,
		chain.URL,
		formatBatch(slices.Repeat([]string{formatRequest("arbiter_getCheckpoints", claim.ID)}, 1000)...),
	)
	require.Less(t, len(response.Raw), 2*api.MaxBatchResultBytes)
	require.EqualValues(t, 3600, response.Get("0.result.#").Int())
	require.Equal(t, protocol.ReasonOverloaded, getReason(response.Get("999")))
}

func TestRoutes(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 10)
	dashboard := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.URL.Path)
	})
	url := nodetest.ServeAPI(t, api.Options{Replica: chain.Replica, Dashboard: dashboard})
	for path, expected := range map[string]struct {
		status             int
		cacheControl, body string
	}{
		"/v1/roots/10":     {http.StatusOK, "max-age=10", `"epoch":"0xa"`},
		"/v1/roots/0xa":    {http.StatusOK, "max-age=10", `"epoch":"0xa"`},
		"/v1/roots/latest": {http.StatusOK, "no-store", `"epoch":"0xa"`},
		"/v1/roots/11":     {http.StatusNotFound, "no-store", "null"},
		"/v1/roots/-1":     {http.StatusBadRequest, "no-store", `"reason":"malformed"`},
		"/healthz":         {http.StatusOK, "no-store", "ok"},
		"/readyz":          {http.StatusOK, "no-store", "ok"},
		"/app.js":          {http.StatusOK, "", "/app.js"},
	} {
		status, header, body := sendHTTP(t, http.MethodGet, url+path, "")
		require.Equal(t, expected.status, status, path)
		require.Contains(t, header.Get("Cache-Control"), expected.cacheControl, path)
		require.Contains(t, body, expected.body, path)
		require.Equal(t, "*", header.Get("Access-Control-Allow-Origin"), path)
	}
	_, header, _ := sendHTTP(t, http.MethodOptions, url, "")
	require.Contains(t, header.Get("Access-Control-Allow-Methods"), http.MethodPost)
}

func TestPartitionedReplicaServesOnlyResolvedRoots(t *testing.T) {
	chain := nodetest.StartChain(t)
	endpoint := chain.AddEndpoint(t)
	expected := postMessage(t, endpoint.URL, formatRequest("arbiter_getRoot", "0x0")).Raw
	endpoint.IsPartitioned.Store(true)
	require.Equal(t, expected, postMessage(t, endpoint.URL, formatRequest("arbiter_getRoot", "0x0")).Raw)
	for _, request := range []string{
		formatRequest("arbiter_getRoot", "0x1"), formatRequest("arbiter_getRoot", "latest"),
		formatRequest("arbiter_getRoot", "latest", "0x0"),
		formatRequest("arbiter_getRoots"), formatRequest("arbiter_getLedger"), formatRequest("arbiter_getPayouts"),
		formatRequest("arbiter_ping"),
	} {
		require.Equal(t, protocol.ReasonNoQuorum, getReason(postMessage(t, endpoint.URL, request)), request)
	}
	for _, path := range []string{"/readyz", "/v1/roots/latest"} {
		status, _, _ := sendHTTP(t, http.MethodGet, endpoint.URL+path, "")
		require.Equal(t, http.StatusServiceUnavailable, status)
	}
}

type restoredReplica struct{ api.Replica }

func (restoredReplica) IsRestored() bool { return true }

func TestRestoredClusterGivesNoRootBeforeTheSeenEpoch(t *testing.T) {
	chain := nodetest.StartChain(t)
	restoredURL := nodetest.ServeAPI(t, api.Options{Replica: restoredReplica{chain.Replica}})
	claim := chain.ComputeChild(chain.Head)
	chain.Submit(t, chain.SignSeal(1))
	request := formatRequest("arbiter_getRoot", "latest", "0x1")
	require.Equal(t, protocol.ReasonRecovering, getReason(postMessage(t, restoredURL, request)))
	require.Equal(t, "0x0", postMessage(t, chain.URL, request).Get("result.epoch").String())
	unsealed := postMessage(t, restoredURL, formatRequest("arbiter_getRoot", "latest", "0x2"))
	require.Equal(t, "0x0", unsealed.Get("result.epoch").String())

	chain.Submit(t, chain.SignProposal(chain.Prover, claim, 0))
	chain.Submit(t, chain.SignValidityProof(chain.Prover, claim))
	require.Equal(t, "0x1", postMessage(t, restoredURL, request).Get("result.epoch").String())
}

func TestIdleConnectionsDoNotLockOutNewcomer(t *testing.T) {
	chain, registry := nodetest.StartChain(t), prometheus.NewRegistry()
	url := nodetest.ServeAPI(t, api.Options{Replica: chain.Replica, MaxConnections: 16, Registerer: registry})
	for range 100 {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
	}
	require.True(t, postMessage(t, url, formatRequest("arbiter_ping")).Get("result").Bool())
	require.InDelta(t, 16, metricstest.SumValues(t, registry, "arbiter_api_connections"), 0)
}

func TestTLS(t *testing.T) {
	chain, certificateSource := nodetest.StartChain(t), httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	url := nodetest.ServeAPI(t, api.Options{Replica: chain.Replica, TLS: certificateSource.TLS})
	trust := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	_, err := nodetest.OpenClient(t, client.Options{Endpoints: []string{url}, TLS: trust}).
		SingleAttempt(0).
		Submit(t.Context(), chain.SignSeal(1))
	require.NoError(t, err)
	_, err = nodetest.OpenClient(t, client.Options{Endpoints: []string{url}}).SingleAttempt(0).GetLedger(t.Context())
	require.ErrorIs(t, err, client.ErrUnreachable)
}

// The majority may have undone a seal or a proof by a revocation, but never a deposit.
func TestPartitionedReplicaConfirmsNoRetryThatARevocationCanUndo(t *testing.T) {
	chain := nodetest.StartChain(t)
	endpoint := chain.AddEndpoint(t)
	first := chain.ComputeChild(chain.Head)
	second := chain.ComputeChild(first)
	seal, proof := chain.SignSeal(2), chain.SignValidityProof(chain.Prover, second)
	deposit := chain.SignBond(protocol.Address{1})
	chain.Submit(t, deposit, chain.SignSeal(1), seal)
	chain.Submit(t, chain.SignProposal(chain.Prover, first, 0), chain.SignProposal(chain.Prover, second, 0))
	chain.Submit(t, proof)

	endpoint.IsPartitioned.Store(true)
	for submission, expected := range map[*protocol.Submission]protocol.Reason{
		seal: protocol.ReasonNoQuorum, proof: protocol.ReasonNoQuorum, deposit: "",
	} {
		require.Equal(t, expected, getReason(postMessage(t, endpoint.URL, formatRequest("arbiter_submit", submission))))
	}
}
