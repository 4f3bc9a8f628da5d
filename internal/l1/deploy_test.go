package l1_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func bindGuardian(t *testing.T, d *l1test.Deployment) l1.Contract {
	return d.Client.BindContract(l1.GuardianArtifact, readValue[protocol.Address](t, d.Portal, "guardian"))
}

func TestDeployResumesAfterEveryTransaction(t *testing.T) {
	chain := l1test.StartChain(t)
	d := chain.NewDeployment(l1test.NewSigners(3)...)
	d.Options.Pausers = []protocol.Address{{1}}
	runCount := 0
	for d.Contracts == nil {
		runCount++
		ctx, cancel := context.WithCancel(chain.Context)
		callCount := 0
		d.Options.ReportCall = func(l1.Call) {
			callCount++
			if callCount == 2 {
				cancel()
			}
		}
		var err error
		d.Contracts, _, err = l1.Deploy(ctx, chain.Owner, d.Options)
		cancel()
		if err != nil {
			require.ErrorIs(t, err, context.Canceled)
		}
	}
	nonce, err := chain.Client.NonceAt(chain.Context, chain.Owner.Address(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 20, nonce)
	require.Equal(t, 20, runCount)
	require.Equal(t, l1test.Ether, chain.GetBalance(d.Portal.Address))
	chain.SendCall(d.NewTransitionsCall(d.NewTransition(1, d.Replicas...)))

	// A later run changes nothing, although the cluster has other signers and the flags differ.
	d.Options.Signers = protocol.SignerChange{Version: 2, Signers: []protocol.Address{{1}}}
	d.Options.PortalBalance = protocol.NewAmount(2e18)
	d.Options.ReportCall = func(call l1.Call) { t.Errorf("unexpected call %s", call.Description) }
	relay := d.Relay.Address
	require.Equal(t, relay, chain.Deploy(d).Relay.Address)
}

func TestDeployDoesNotRepeatAPendingDonation(t *testing.T) {
	chain := l1test.StartChain(t)
	d := chain.NewDeployment(l1test.NewSigners(3)...)
	ctx, cancel := context.WithCancel(chain.Context)
	defer cancel()
	interrupted := d.Options
	interrupted.ReportCall = func(call l1.Call) {
		if call.Value.IsZero() {
			return
		}
		chain.SetSchedule(geth.Schedule{})
		nonce, err := chain.Client.NonceAt(ctx, chain.Owner.Address(), nil)
		require.NoError(t, err)
		_, err = chain.Owner.Submit(ctx, call)
		require.NoError(t, err)
		require.NoError(t, service.WaitUntil(ctx, time.Millisecond, func() error {
			pending, err := chain.Client.PendingNonceAt(ctx, chain.Owner.Address())
			if pending <= nonce {
				return errors.Join(err, errors.New("the donation is not pending"))
			}
			return nil
		}))
		cancel()
	}
	_, _, err := l1.Deploy(ctx, chain.Owner, interrupted)
	require.ErrorIs(t, err, context.Canceled)

	// While the donation is pending, another run only waits.
	interrupted.ReportCall = func(call l1.Call) { t.Errorf("unexpected call %s", call.Description) }
	ctx, cancel = context.WithTimeout(chain.Context, time.Second)
	defer cancel()
	_, _, err = l1.Deploy(ctx, chain.Owner, interrupted)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	chain.SetSchedule(l1test.QuickBlocks)
	require.Equal(t, l1test.Ether, chain.GetBalance(chain.Deploy(d).Portal.Address))
}

func TestDeployRefusesWhatWouldLoseFunds(t *testing.T) {
	chain := l1test.StartChain(t)
	d := chain.NewDeployment(l1test.NewSigners(3)...)
	_, _, err := l1.Deploy(chain.Context, chain.NewWallet(chain.NewFundedSigner()), d.Options)
	require.ErrorContains(t, err, "cannot create the genesis's vault")

	for expected, edit := range map[string]func(*l1.DeployOptions){
		"a new portal needs a balance": func(o *l1.DeployOptions) { o.PortalBalance = protocol.Amount{} },
		"the contract is not deployed": func(o *l1.DeployOptions) { o.Portal = protocol.Address{0xaa} },
		"the L1 node has chain ID":     func(o *l1.DeployOptions) { o.Domain.Vault.L1ChainID = 1 },
		"would pay every earlier withdrawal again": func(o *l1.DeployOptions) {
			o.Domain.AnchorBlock = 60
			o.Domain.Vault = nil
		},
	} {
		options := chain.NewDeployment(d.Replicas...).Options
		edit(&options)
		_, _, err := l1.Deploy(chain.Context, chain.Owner, options)
		require.ErrorContains(t, err, expected)
	}

	// The rollup reads no deposits from L1, so the portal must reject them.
	chain.RequireRevert(l1.Call{To: chain.Deploy(d).Portal.Address, Value: l1test.Ether}, "OutOfGas")
}

func TestDeployAttachesToAnExistingPortal(t *testing.T) {
	chain, predecessor := startDeployment(t)
	chain.SendCall(predecessor.NewTransitionsCall(predecessor.NewTransition(1, predecessor.Replicas...)))

	// The successor has a custodian, and its deployer has no right over the portal.
	d := chain.NewDeployment(l1test.NewSigners(3)...)
	d.Options.Domain.Vault = nil
	d.Options.Portal = predecessor.Portal.Address
	d.Options.Pausers = []protocol.Address{{1}}
	_, remainingCalls, err := l1.Deploy(chain.Context, chain.NewWallet(chain.NewFundedSigner()), d.Options)
	require.NoError(t, err)
	require.Len(t, remainingCalls, 3)
	_, err = chain.Client.FindContracts(chain.Context, d.Options.Domain, d.Options.Portal)
	require.ErrorIs(t, err, l1.ErrNotDeployed)
	for _, call := range remainingCalls {
		require.Equal(t, chain.Owner.Address(), call.From)
		chain.SendCall(call.Call)
	}

	d.Options.Signers.Version++
	d.Options.ReportCall = func(call l1.Call) { t.Errorf("unexpected call %s", call.Description) }
	chain.Deploy(d)
	require.Equal(t, l1.GetGameType(d.Domain), readValue[uint32](t, d.Portal, "respectedGameType"))
	chain.SendCall(d.NewTransitionsCall(d.NewTransition(1, d.Replicas...))) // The predecessor had the same root.
}

func TestPausersCanOnlyPause(t *testing.T) {
	chain := l1test.StartChain(t)
	key := chain.NewFundedSigner()
	pauser := chain.NewWallet(key)
	d := chain.NewDeployment(l1test.NewSigners(3)...)
	d.Options.Pausers = []protocol.Address{pauser.Address()}
	chain.Deploy(d)

	pause := newPauseCall(t, d, key)
	chain.RequireRevert(pause, "NotPauser")
	_, err := pauser.Send(chain.Context, pause)
	require.NoError(t, err)
	require.True(t, readValue[bool](t, d.Portal, "paused"))

	unpause, err := d.NewUnpauseCall(chain.Context)
	require.NoError(t, err)
	guardian := bindGuardian(t, d)
	for _, call := range []l1.Call{
		unpause.Call,
		guardian.NewNamedCall("setPausers", []protocol.Address{}),
		guardian.NewNamedCall("setPauseCall", d.Portal.Address, []byte{}),
	} {
		_, err = pauser.Send(chain.Context, call)
		require.ErrorContains(t, err, "OwnableUnauthorizedAccount")
	}
	chain.SendCall(unpause.Call)
	require.False(t, readValue[bool](t, d.Portal, "paused"))

	d.Options.Pausers = nil
	chain.Deploy(d)
	_, err = pauser.Send(chain.Context, pause)
	require.ErrorContains(t, err, "NotPauser")
}

func TestErrorsOmitTheSecretsOfTheURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		assert.Equal(t, "secret1 /v3/secret2?key=secret3", password+" "+request.RequestURI)
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	client, err := l1.NewClient(strings.Replace(server.URL, "//", "//user:secret1@", 1) + "/v3/secret2?key=secret3")
	require.NoError(t, err)
	_, err = client.ChainID(t.Context())
	require.ErrorContains(t, err, server.URL)
	require.NotContains(t, err.Error(), "secret")
}
