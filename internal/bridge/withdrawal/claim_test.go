package withdrawal

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/bridge"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// startRPCServer returns the URL of a server. getMember returns the JSON member "result" or "error" of a response.
func startRPCServer(t *testing.T, getMember func(method string, params gjson.Result) string) string {
	return l1test.StartProxy(t, "", func(body []byte, _ l1test.Handler) []byte {
		request := gjson.ParseBytes(body)
		member := getMember(request.Get("method").String(), request.Get("params"))
		return fmt.Appendf(nil, `{"jsonrpc": "2.0", "id": %s, %s}`, request.Get("id").Raw, member)
	})
}

// newBridgeClient returns a client whose bridge has control, and answers bridge_getRelease with releaseMember.
// Only the root of epoch 1 has passed the hold.
func newBridgeClient(t *testing.T, control, releaseMember string) *Client {
	connection, err := bridge.NewClient(startRPCServer(t, func(method string, params gjson.Result) string {
		switch {
		case method == "bridge_getStatus":
			return `"result": {"epoch": "0x2", "control": ` + control + `}`
		case method == "bridge_getRelease":
			return releaseMember
		case method == "bridge_getRoot" && params.Get("0").String() == "0x2":
			return `"result": {"epoch": "0x2", "holdLeftMs": "0x100"}`
		}
		return `"result": {"epoch": "0x1"}`
	}))
	require.NoError(t, err)
	return &Client{bridges: []*bridge.Client{connection}}
}

func TestListedReleaseThatTheBridgeHoldsHasTheStateOfItsRoot(t *testing.T) {
	const heldMember = `"error": {"code": -32002, "message": "held", "data": {"reason": "recovering", "held": true}}`
	for control, expected := range map[string]State{
		`{}`: StateHeld, `{"paused": true}`: StatePaused, `{"deniedEpoch": "0x1"}`: StateDenied,
	} {
		client := newBridgeClient(t, control, heldMember)
		for _, epoch := range []protocol.Uint64{1, 2} {
			progress, _ := client.readProgress(t.Context(), protocol.Hash{}, epoch)
			require.Equal(t, expected, progress.State, progress.Detail)
			attempts := claimant{
				client: client, claim: bridge.WithdrawalClaim{Epoch: epoch}, firstEpoch: epoch,
				report: func(Progress) {},
			}
			_, err := attempts.submitClaim(t.Context())
			require.Equal(t, newRefusal(progress), err)
		}
	}
}

func TestClaimReturnsToItsFirstEpochOnceANodeProvesIt(t *testing.T) {
	for _, control := range []string{`{}`, `{"deniedEpoch": "0x2"}`} {
		client := newBridgeClient(t, control, `"result": null`)
		var isAvailable atomic.Bool
		rollup, err := opstack.NewClient(startRPCServer(t, func(string, gjson.Result) string {
			if !isAvailable.Load() {
				return `"error": {"code": -32000, "message": "restarting"}`
			}
			return `"result": {"storageProof": [{"proof": []}]}`
		}), &client.genesis)
		require.NoError(t, err)
		t.Cleanup(rollup.Close)
		client.rollup = rollup
		attempts := claimant{
			client: client, claim: bridge.WithdrawalClaim{Epoch: 2}, firstEpoch: 1, hasProof: true,
			report: func(Progress) {},
		}
		_, err = attempts.submitClaim(t.Context())
		require.Error(t, err)
		require.NotEqual(t, protocol.ReasonRootDenied, protocol.GetReason(err))
		isAvailable.Store(true)
		release, err := attempts.submitClaim(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, release.Epoch)
	}
}

func TestHeldReleaseAgainstALaterRootHasTheStateOfThatRoot(t *testing.T) {
	client := newBridgeClient(t, `{"deniedEpoch": "0x2"}`,
		`"error": {"code": -32002, "message": "held", "data": {"reason": "recovering", "held": true, "epoch": "0x2"}}`)
	progress, _ := client.readProgress(t.Context(), protocol.Hash{}, 1)
	require.Equal(t, StateDenied, progress.State, progress.Detail)
}

func TestSilentRollupNodeDoesNotHideThatAMajorityHasPrunedAnEpoch(t *testing.T) {
	reportPruned := func(string, gjson.Result) string {
		return `"error": {"code": -32000, "message": "missing trie node"}`
	}
	silentURL := startRPCServer(t, func(string, gjson.Result) string {
		<-t.Context().Done()
		return `"result": null`
	})
	urls := []string{silentURL, startRPCServer(t, reportPruned), startRPCServer(t, reportPruned)}
	rollup, err := opstack.NewFailoverClient(urls, new(protocol.Genesis))
	require.NoError(t, err)
	defer rollup.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err = rollup.BuildProof(ctx, protocol.Hash{}, 1)
	require.ErrorContains(t, err, "missing trie node")
	require.NoError(t, ctx.Err())
}

func newPortalBridge(t *testing.T) *bridge.Client {
	connection, err := bridge.NewClient(startRPCServer(t, func(method string, _ gjson.Result) string {
		if method == "bridge_getRelease" {
			return `"result": null`
		}
		return `"result": {"epoch": "0x1", "paidOnL1": true}`
	}))
	require.NoError(t, err)
	return connection
}

func TestWithdrawalIsNotClaimableAtBridgesThatLeaveItToAPortal(t *testing.T) {
	client := &Client{bridges: []*bridge.Client{newPortalBridge(t)}}
	progress, _ := client.readProgress(t.Context(), protocol.Hash{}, 1)
	require.Equal(t, StateOutage, progress.State)
	require.Contains(t, progress.Detail, "l1 finalize")
	attempts := claimant{client: client, claim: bridge.WithdrawalClaim{Epoch: 1}, firstEpoch: 1}
	_, err := attempts.submitClaim(t.Context())
	require.Equal(t, bridge.ReasonPaidOnL1, protocol.GetReason(err))

	client.bridges = append(client.bridges, newBridgeClient(t, `{}`, `"result": null`).bridges...)
	progress, _ = client.readProgress(t.Context(), protocol.Hash{}, 1)
	require.Equal(t, StateClaimable, progress.State)
}

func TestOneBridgeThatLeavesAWithdrawalToAPortalEndsNoWait(t *testing.T) {
	portalBridge := newPortalBridge(t)
	failingBridge, err := bridge.NewClient(startRPCServer(t, func(string, gjson.Result) string {
		return `"error": {"code": -32000, "message": "starting"}`
	}))
	require.NoError(t, err)
	var reported Progress
	attempts := claimant{
		client: &Client{bridges: []*bridge.Client{portalBridge, failingBridge}}, firstEpoch: 1,
		claim: bridge.WithdrawalClaim{Epoch: 1}, report: func(progress Progress) { reported = progress },
	}
	_, err = attempts.submitClaim(t.Context())
	require.True(t, isFailure(err), "%v", err)
	require.Equal(t, StateOutage, reported.State)

	portalClass, _ := bridgeView{
		root: new(bridge.HeldRoot), status: bridge.Status{Totals: bridge.Totals{PaidOnL1: true}},
	}.getRank()
	laggingClass, _ := bridgeView{}.getRank()
	require.Greater(t, portalClass, laggingClass)
}
