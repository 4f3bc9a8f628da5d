package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"

	"arbiter/client"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

type answerFunc func(method string, params []json.RawMessage) any

// openScriptedClient returns a client of a replica that reports signer as its only voter, and answers with getResult.
func openScriptedClient(
	t *testing.T, domain *protocol.Domain, signer protocol.Address, options client.Options, getResult answerFunc,
) *client.Client {
	config := protocol.Config{Genesis: domain.Genesis, Signers: []protocol.Address{signer}}
	return openClientWithConfig(t, config, options, getResult)
}

// openClientWithConfig is openScriptedClient for a replica that reports config.
func openClientWithConfig(
	t *testing.T, config protocol.Config, options client.Options, getResult answerFunc,
) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(writer, request, nil)
		if err != nil {
			return
		}
		defer conn.Close()
		var call struct {
			ID     uint64
			Method string
			Params []json.RawMessage
		}
		for err == nil && conn.ReadJSON(&call) == nil {
			var result any = config
			if call.Method != "arbiter_getConfig" {
				result = getResult(call.Method, call.Params)
			}
			err = conn.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": result})
			if call.Method == "arbiter_subscribe" && err == nil {
				params := map[string]any{"subscription": "0x1", "result": result}
				err = conn.WriteJSON(map[string]any{"method": "arbiter_subscription", "params": params})
			}
		}
	}))
	t.Cleanup(server.Close)
	options.Endpoints = []string{server.URL}
	c := requireValue(client.New(options))
	t.Cleanup(c.Close)
	return c
}

func TestRootsNeedPinnedSigners(t *testing.T) {
	domain, forger := nodetest.NewDeployment(t).Domain, protocol.GenerateSigner()
	forged := protocol.Root{Epoch: 1, L2BlockNumber: domain.EpochEndBlock(1), Root: protocol.Hash{1}}
	forged.Signatures = []protocol.Signature{forger.SignDigest(domain.HashRoot(forged))}
	readRoot := func(options client.Options) error {
		getResult := func(string, []json.RawMessage) any { return forged }
		_, err := openScriptedClient(t, domain, forger.Address(), options, getResult).GetRoot(t.Context(), 1)
		return err
	}
	assert.ErrorIs(t, readRoot(client.Options{GenesisHash: domain.GenesisHash}), client.ErrSignersNotPinned)
	assert.NoError(t, readRoot(client.Options{TrustReportedSigners: true}))
	assert.ErrorIs(t, readRoot(client.Options{TrustReportedSigners: true, Signers: []protocol.Address{{1}}}),
		protocol.ErrInvalidCertificate)
}

func TestClientWithPreviousSignersWaitsForALateSignature(t *testing.T) {
	domain := nodetest.NewDeployment(t).Domain
	root := protocol.Root{Epoch: 1, L2BlockNumber: domain.EpochEndBlock(1), Root: protocol.Hash{1}}
	config := protocol.Config{Genesis: domain.Genesis}
	for range 3 {
		voter := protocol.GenerateSigner()
		config.Signers = append(config.Signers, voter.Address())
		root.Signatures = append(root.Signatures, voter.SignDigest(domain.HashRoot(root)))
	}
	readRoot := func(pinned ...protocol.Address) error {
		var requestCount atomic.Int32
		c := openClientWithConfig(t, config, client.Options{Signers: pinned}, func(string, []json.RawMessage) any {
			served := root
			if requestCount.Add(1) < 5 {
				served.Signatures = root.Signatures[:2]
			}
			return served
		})
		_, err := c.GetRoot(t.Context(), 1)
		return err
	}
	assert.NoError(t, readRoot(protocol.Address{1}, config.Signers[1], config.Signers[2]))
	assert.ErrorIs(t, readRoot(protocol.Address{1}, protocol.Address{2}, config.Signers[1]),
		protocol.ErrInvalidCertificate)
}

func TestEpochMustAnswerTheRequest(t *testing.T) {
	domain := nodetest.NewDeployment(t).Domain
	block, root := domain.EpochEndBlock(2), &protocol.Hash{1}
	for name, answer := range map[string]protocol.Epoch{
		"other epoch": {Epoch: 1, State: protocol.EpochResolved, L2BlockNumber: block, Root: root},
		"other block": {Epoch: 2, State: protocol.EpochResolved, L2BlockNumber: block + 1, Root: root},
		"no root":     {Epoch: 2, State: protocol.EpochResolved, L2BlockNumber: block},
		"early root":  {Epoch: 2, State: protocol.EpochPending, L2BlockNumber: block, Root: root},
	} {
		getResult := func(string, []json.RawMessage) any { return answer }
		c := openScriptedClient(t, domain, protocol.Address{1}, client.Options{}, getResult)
		_, err := c.GetRootForBlock(t.Context(), block)
		assert.ErrorIs(t, err, client.ErrInvalidResponse, name)
		_, err = c.GetEpoch(t.Context(), 2)
		assert.ErrorIs(t, err, client.ErrInvalidResponse, name)
	}
}

func TestRecentRootIsNotOlderThanAnyResult(t *testing.T) {
	domain, ctx := nodetest.NewDeployment(t).Domain, t.Context()
	epoch := protocol.Epoch{
		Epoch: 2, State: protocol.EpochResolved, L2BlockNumber: domain.EpochEndBlock(2), Root: &protocol.Hash{1},
	}
	events := protocol.Page[protocol.Event]{
		Items: []protocol.Event{{Number: 1, Kind: protocol.EventResolved, Epoch: 2}},
	}
	readSummary := func(c *client.Client) { requireValue(c.GetSummary(ctx)) }
	for name, test := range map[string]struct {
		result any
		read   func(*client.Client)
	}{
		"summary":       {protocol.Summary{ResolvedEpoch: 2}, readSummary},
		"false summary": {protocol.Summary{ResolvedEpoch: 1 << 60}, readSummary},
		"epoch":         {epoch, func(c *client.Client) { requireValue(c.GetEpoch(ctx, 2)) }},
		"block":         {epoch, func(c *client.Client) { requireValue(c.GetRootForBlock(ctx, epoch.L2BlockNumber)) }},
		"events":        {events, func(c *client.Client) { requireValue(c.GetEvents(ctx, 1, 0)) }},
		"epochs": {
			protocol.Page[protocol.Epoch]{Items: []protocol.Epoch{epoch}},
			func(c *client.Client) { requireValue(c.GetEpochs(ctx, 2, 0)) },
		},
		"claim": {
			protocol.Claim{Epoch: 2, Status: protocol.StatusResolved},
			func(c *client.Client) { requireValue(c.GetClaim(ctx, protocol.Hash{})) },
		},
		"event stream": {events, func(c *client.Client) {
			c.StreamEvents(ctx, 1)(func(protocol.Update[protocol.Event], error) bool { return false })
		}},
	} {
		// The replica has applied epoch 1, and reaches epoch 2 only through a read barrier.
		getResult := func(method string, params []json.RawMessage) any {
			if method != "arbiter_getRoot" {
				return test.result
			}
			var seenEpoch protocol.Uint64
			assert.NoError(t, json.Unmarshal(params[1], &seenEpoch))
			return protocol.Root{Epoch: min(max(seenEpoch, 1), 2)}
		}
		options := client.Options{SkipCertificateVerification: true}
		c := openScriptedClient(t, domain, protocol.Address{1}, options, getResult)
		assert.EqualValues(t, 1, requireValue(c.GetRecentRoot(ctx)).Epoch, name)
		test.read(c)
		assert.EqualValues(t, 2, requireValue(c.GetRecentRoot(ctx)).Epoch, name)
	}
}
