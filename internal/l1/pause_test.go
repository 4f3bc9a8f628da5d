package l1_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// stackFixture is a pauserFixture with the doubles of the current OP Stack, on a chain that builds its own blocks.
type stackFixture struct {
	*pauserFixture
	stack  *l1test.Stack
	pauser *l1.Pauser
	// wallet has the pauser's key.
	wallet *l1.Wallet
}

func startStackFixture(t *testing.T) *stackFixture {
	f := &stackFixture{pauserFixture: startPauserFixture(t)}
	f.chain.SetSchedule(l1test.QuickBlocks)
	f.stack = f.chain.UpgradeStack(f.Deployment)
	f.chain.Deploy(f.Deployment)
	f.pauser = f.newPauser(f.chain.URL)
	f.wallet = f.chain.NewWallet(f.key)
	return f
}

// requirePause runs one round with a reason, and includes its transaction.
func (f *stackFixture) requirePause() {
	f.t.Helper()
	require.False(f.t, readValue[bool](f.t, f.Portal, "paused"))
	f.chain.SetSchedule(geth.Schedule{})
	require.NoError(f.t, f.pauser.RunPauseRound(f.chain.Context))
	f.chain.IncludePending()
	f.chain.SetSchedule(l1test.QuickBlocks)
	require.True(f.t, readValue[bool](f.t, f.Portal, "paused"))
}

func (f *stackFixture) requireReady() {
	f.t.Helper()
	require.NoError(f.t, f.pauser.RunIdleRound(f.chain.Context))
	require.True(f.t, f.pauser.CanPause())
}

func (f *stackFixture) requireNotReady(expected string) {
	f.t.Helper()
	require.ErrorContains(f.t, f.pauser.RunIdleRound(f.chain.Context), expected)
	require.False(f.t, f.pauser.CanPause())
}

func (f *stackFixture) getUnpauseCall() l1.Call {
	call, err := f.NewUnpauseCall(f.chain.Context)
	require.NoError(f.t, err)
	return call.Call
}

func TestPauseFollowsEachNewLockbox(t *testing.T) {
	f := startStackFixture(t)
	for range 2 {
		f.requireReady()
		f.stack.ReplaceLockbox()
		f.requireReady()
		require.Empty(t, listProblemKinds(t, f.Deployment, protocol.Amount{}))
		f.requirePause()
		f.chain.SendCall(f.getUnpauseCall())
	}

	// An upgrade can also end a pause, which the monitor then repeats.
	f.requirePause()
	require.NoError(t, f.pauser.RunPauseRound(f.chain.Context))
	f.stack.ReplaceLockbox()
	f.requirePause()
}

func TestStoredPauseCallIsDetectedAndRepaired(t *testing.T) {
	for name, isArbiter4 := range map[string]bool{"fourth version": true, "custom call": false} {
		t.Run(name, func(t *testing.T) {
			f := startStackFixture(t)
			ctx := f.chain.Context
			stored := bindings.ExpiringPause.PackPause(f.Portal.Address)
			if isArbiter4 {
				guardian := f.stack.CreateDouble("869c424/PortalGuardian",
					f.chain.Owner.Address(), f.stack.SuperchainConfig, stored)
				f.stack.SetGuardian(guardian.Address)
			} else {
				guardian := bindGuardian(t, f.Deployment)
				f.chain.SendCall(guardian.NewNamedCall("setPauseCall", f.stack.SuperchainConfig, stored))
			}
			f.chain.Deploy(f.Deployment)
			f.requireReady()

			f.stack.ReplaceLockbox()
			f.requireNotReady("PortalNotPaused")
			f.requireNotReady("runs `arbiter l1 deploy`")
			require.ErrorIs(t, f.pauser.RunPauseRound(ctx), l1.ErrPauseIneffective)
			require.Equal(t, []protocol.L1ProblemKind{protocol.L1PauseMisconfigured},
				listProblemKinds(t, f.Deployment, protocol.Amount{}))
			receipt, err := f.wallet.Send(ctx, newPauseCall(t, f.Deployment, f.key))
			if isArbiter4 {
				require.NoError(t, err)
				require.ErrorContains(t, f.CheckPaused(ctx, receipt, true), "is not paused")
			} else {
				require.ErrorContains(t, err, "PortalNotPaused")
			}

			f.chain.Deploy(f.Deployment)
			require.Empty(t, listProblemKinds(t, f.Deployment, protocol.Amount{}))
			f.requirePause()
			require.NoError(t, f.CheckPaused(ctx, f.chain.SendCall(f.getUnpauseCall()), false))
			f.stack.ReplaceLockbox()
			require.Equal(t, isArbiter4, f.pauser.RunIdleRound(ctx) != nil)
		})
	}
}

func TestGuardianOfArbiter4IsRepairedOnceThePauseHasIdentifiers(t *testing.T) {
	f := startStackFixture(t)
	guardian := f.stack.CreateDouble("869c424/PortalGuardian",
		f.chain.Owner.Address(), f.stack.SuperchainConfig, bindings.Superchain.PackPause("arbiter"))
	f.stack.SetGuardian(guardian.Address)
	guardian.Call("setPausers", f.Options.Pausers)
	f.requireNotReady("runs `arbiter l1 deploy`")
	f.chain.Deploy(f.Deployment)
	f.requirePause()
}

func TestMonitorPausesThroughADeputyPauseModule(t *testing.T) {
	f := startStackFixture(t)
	ctx := f.chain.Context
	f.stack.SetGuardian(protocol.Address{0xaa})
	f.requireNotReady("no DeputyPauseModule with that deputy")
	f.stack.InstallSafe(f.chain.Owner)
	f.requireNotReady("no DeputyPauseModule with that deputy")
	safe := f.stack.InstallSafe(f.chain.Owner, f.wallet)
	unpause := func() {
		call := f.getUnpauseCall()
		safe.Call("execute", call.To, []byte(call.Data))
	}

	for range 2 {
		f.requireReady()
		f.requirePause()
		require.NoError(t, f.pauser.RunPauseRound(ctx))
		f.requireReady()
		unpause()
		f.stack.ReplaceLockbox()
	}

	// A deputy cannot extend a pause, and an expired one blocks the next.
	f.requirePause()
	f.chain.SetSchedule(geth.Schedule{})
	advanceDays := func(dayCount uint64) {
		head, err := f.Client.GetHead(ctx)
		require.NoError(t, err)
		_, err = f.chain.BuildBlockAt(ctx, head.Time+dayCount*24*60*60)
		require.NoError(t, err)
	}
	advanceDays(80)
	f.requireReady()
	require.Contains(t, listProblemKinds(t, f.Deployment, protocol.Amount{}), protocol.L1PauseExpiring)
	advanceDays(12)
	f.requireNotReady("the guardian must first call unpause")
	f.chain.SetSchedule(l1test.QuickBlocks)
	unpause()
	f.requirePause()
}

// The guardian can end a pause of all chains at any time, and it must not take this portal's pause with it.
func TestPauseOfAllChainsDoesNotReplaceThePortalsOwn(t *testing.T) {
	f := startStackFixture(t)
	ctx := f.chain.Context
	safe := f.stack.InstallSafe(f.wallet)
	safe.Call("execute", f.stack.SuperchainConfig, bindings.ExpiringPause.PackPause(protocol.Address{}))
	f.requireReady()
	f.chain.SetSchedule(geth.Schedule{})
	require.NoError(t, f.pauser.RunPauseRound(ctx))
	f.chain.IncludePending()
	f.chain.SetSchedule(l1test.QuickBlocks)
	safe.Call("execute", f.stack.SuperchainConfig, bindings.ExpiringPause.PackUnpause(protocol.Address{}))
	require.True(t, readValue[bool](t, f.Portal, "paused"))

	safe.Call("execute", f.stack.SuperchainConfig, bindings.ExpiringPause.PackPause(protocol.Address{}))
	f.stack.SetGuardian(f.chain.Owner.Address())
	require.ErrorContains(t, f.CheckPaused(ctx, f.chain.SendCall(f.getUnpauseCall()), false), "is still paused")
}

// The portal is paused after any call then, so a simulation proves nothing.
func TestPauseOfAllChainsHidesNoOutdatedGuardian(t *testing.T) {
	f := startStackFixture(t)
	ctx := f.chain.Context
	guardian := f.stack.CreateDouble("869c424/PortalGuardian",
		f.chain.Owner.Address(), f.stack.SuperchainConfig, bindings.ExpiringPause.PackPause(f.Portal.Address))
	f.stack.SetGuardian(guardian.Address)
	guardian.Call("setPausers", f.Options.Pausers)
	f.stack.ReplaceLockbox()
	guardian.Call("execute", f.stack.SuperchainConfig, bindings.ExpiringPause.PackPause(protocol.Address{}))

	assert.ErrorIs(t, f.pauser.RunIdleRound(ctx), l1.ErrPauseIneffective)
	assert.ErrorIs(t, f.pauser.RunPauseRound(ctx), l1.ErrPauseIneffective)
	f.chain.WaitForPool()
	nonce, err := f.Client.PendingNonceAt(ctx, f.key.Address())
	require.NoError(t, err)
	require.Zero(t, nonce)
}

func TestCustomPauseCallIsNotRepeatedWhileThePortalIsPaused(t *testing.T) {
	f := startStackFixture(t)
	ctx := f.chain.Context
	safe := f.stack.CreateDouble("GuardianSafe")
	guardian := bindGuardian(t, f.Deployment)
	f.chain.SendCall(guardian.NewNamedCall("execute",
		f.stack.SuperchainConfig, bindings.ExpiringPause.PackPause(protocol.Address{})))
	// This call succeeds any number of times, and never sets the expiry of the portal's identifier.
	f.chain.SendCall(guardian.NewNamedCall("setPauseCall",
		safe.Address, bindings.Safe.PackGetModulesPaginated(protocol.Address{19: 1}, common.Big1)))

	require.NoError(t, f.pauser.RunPauseRound(ctx))
	f.chain.WaitForPool()
	nonce, err := f.Client.PendingNonceAt(ctx, f.key.Address())
	require.NoError(t, err)
	require.Zero(t, nonce)
}

func TestDeputysSimulationGivesTheNodeNoValidSignature(t *testing.T) {
	f := startStackFixture(t)
	f.stack.InstallSafe(f.wallet)
	var mutex sync.Mutex
	var simulated []ethereum.CallMsg
	f.pauser = f.newPauser(l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if message := gjson.GetBytes(request, "params.0"); bytes.Contains(request, []byte("eth_estimateGas")) {
			mutex.Lock()
			simulated = append(simulated, ethereum.CallMsg{
				To: new(common.HexToAddress(message.Get("to").Str)), Data: common.FromHex(message.Get("data").Str),
			})
			mutex.Unlock()
		}
		return forward(request)
	}))
	f.requireReady()
	mutex.Lock()
	defer mutex.Unlock()
	require.NotEmpty(t, simulated)
	for _, message := range simulated {
		f.chain.RequireRevert(l1.Call{To: *message.To, Data: message.Data}, "DeputyPauseModule_Unauthorized")
	}
}

func TestDeputyOfAnotherSuperchainConfigIsNotReady(t *testing.T) {
	f := startStackFixture(t)
	safe := f.stack.InstallSafe()
	otherConfig := f.stack.CreateDouble("ExpiringPause", safe.Address)
	module := f.stack.CreateDouble("DeputyPause", safe.Address, otherConfig.Address)
	consent, err := f.wallet.SignDeputyConsent(f.chain.Context, module.Address)
	require.NoError(t, err)
	module.Call("setDeputy", f.key.Address(), consent[:])
	safe.Call("setModules", []protocol.Address{module.Address})
	f.requireNotReady("PortalNotPaused")
}

func TestGuardianWithAPlainKeyPausesDirectly(t *testing.T) {
	f := startStackFixture(t)
	f.stack.SetGuardian(f.key.Address())
	f.requirePause()
	f.requireReady()
}

// Portal 3.10.0 and the current one both let only their guardian pause.
func TestMonitorReportsThatItCannotPauseForAnotherPlainGuardian(t *testing.T) {
	f := startPauserFixture(t)
	guardianQuery := []byte(hexutil.Encode(bindings.Portal.PackGuardian()))
	url := l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if bytes.Contains(request, guardianQuery) {
			return fmt.Appendf(nil, `{"jsonrpc": "2.0", "id": 1, "result": "0x%064x"}`, 0xaaaa)
		}
		return forward(request)
	})
	requireNoPause := func(pauser *l1.Pauser) {
		require.ErrorContains(t, pauser.RunPauseRound(f.chain.Context), "no DeputyPauseModule with that deputy")
		require.False(t, pauser.CanPause())
		f.chain.IncludePending()
		nonce, err := f.Client.NonceAt(f.chain.Context, f.key.Address(), nil)
		require.NoError(t, err)
		require.Zero(t, nonce)
	}
	requireNoPause(f.newPauser(url))

	f.chain.SetSchedule(l1test.QuickBlocks)
	stack := f.chain.UpgradeStack(f.Deployment)
	f.chain.Deploy(f.Deployment)
	stack.SetGuardian(protocol.Address{0xaa})
	f.chain.SetSchedule(geth.Schedule{})
	requireNoPause(f.newPauser(f.chain.URL))
}

func TestNodeThatIgnoresOverridesLeavesThePauserUnreadyButGetsItsPause(t *testing.T) {
	f := startStackFixture(t)
	f.pauser = f.newPauser(l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		var message map[string]any
		assert.NoError(t, json.Unmarshal(request, &message))
		if parameters, _ := message["params"].([]any); message["method"] == "eth_call" {
			message["params"] = parameters[:2]
			request, _ = json.Marshal(message)
		}
		return forward(request)
	}))
	f.requireNotReady("ignores the state overrides")
	f.chain.SetSchedule(geth.Schedule{})
	require.Error(t, f.pauser.RunPauseRound(f.chain.Context))
	f.chain.IncludePending()
	require.True(t, readValue[bool](t, f.Portal, "paused"))
}

func TestTrialShowsWhetherAMonitorCouldPauseAndNeverPauses(t *testing.T) {
	f := startStackFixture(t)
	trial := f.chain.NewDeployment(f.Replicas...)
	trial.Options.Portal = f.Portal.Address
	trial.Options.IsTrial = true
	f.Deployment = f.chain.Deploy(trial)
	pauser := f.newPauser(f.chain.URL)
	for _, deputies := range [][]*l1.Wallet{nil, {f.wallet}} {
		f.stack.InstallSafe(deputies...)
		require.NoError(t, pauser.RunPauseRound(f.chain.Context))
		require.Equal(t, deputies != nil, pauser.CanPause())
	}
	nonce, err := f.Client.PendingNonceAt(f.chain.Context, f.key.Address())
	require.NoError(t, err)
	require.Zero(t, nonce)
}

func TestPauseIsSentThroughAQuotaThatIsSmallerThanARound(t *testing.T) {
	const acceptedCount, refusedCount = 5, 40
	f := startStackFixture(t)
	var requestCount atomic.Int64
	pauser := f.newPauser(l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if requestCount.Add(1)%(acceptedCount+refusedCount) >= acceptedCount {
			return geth.NewErrorResponse(-32005, "rate limit exceeded")
		}
		return forward(request)
	}))
	pauser.DisableRetryDelay()
	ctx, cancel := context.WithCancel(f.chain.Context)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { pauser.Run(ctx, func() string { return "wrong root" }) })
	require.NoError(t, service.WaitUntil(ctx, l1test.QuickBlocks.Interval, func() error {
		if !readValue[bool](t, f.Portal, "paused") {
			return errors.New("the portal is not paused")
		}
		return nil
	}))
}
