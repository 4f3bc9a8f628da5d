package l1_test

import (
	"encoding/hex"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// installExpiringPause upgrades the portal's SuperchainConfig to one whose pauses last 91.25 days.
func installExpiringPause(t *testing.T, chain *l1test.Chain, d *l1test.Deployment) {
	guardian := bindGuardian(t, d)
	artifact := l1test.LoadArtifact(t, "ExpiringPause")
	creation, implementation := l1.NewCreationCall(protocol.Hash{}, artifact, artifact.PackNamed("", guardian.Address))
	chain.SendCall(creation)
	proxy := readValue[protocol.Address](t, d.Portal, "superchainConfig")
	upgrade := bindings.AdminProxy.PackUpgradeToAndCall(implementation, artifact.PackNamed("guardian"))
	chain.SendCall(l1.Call{To: proxy, Data: upgrade})
}

func TestMonitorLetsNoPauseExpire(t *testing.T) {
	f := startPauserFixture(t)
	ctx := f.chain.Context
	f.chain.SetSchedule(l1test.QuickBlocks)
	installExpiringPause(t, f.chain, f.Deployment)
	f.chain.SetSchedule(geth.Schedule{})
	pauser := f.newPauser(f.chain.URL)
	getStatusAfterDays := func(dayCount uint64) protocol.L1Status {
		f.chain.IncludePending()
		head, err := f.Client.GetHead(ctx)
		require.NoError(t, err)
		_, err = f.chain.BuildBlockAt(ctx, head.Time+dayCount*24*60*60)
		require.NoError(t, err)
		status, err := f.GetStatus(ctx, protocol.Amount{})
		require.NoError(t, err)
		return status
	}

	require.NoError(t, pauser.RunPauseRound(ctx))
	for range 4 {
		status := getStatusAfterDays(35)
		require.True(t, status.HasProblem(protocol.L1PortalPaused))
		require.False(t, status.HasProblem(protocol.L1PauseExpiring))
		require.NoError(t, pauser.RunIdleRound(ctx))
	}
	require.True(t, getStatusAfterDays(80).HasProblem(protocol.L1PauseExpiring), "every monitor is down")
	transactionCount, err := f.Client.NonceAt(ctx, f.key.Address(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 3, transactionCount, "a pause, and extensions after 70 and 140 days")

	require.False(t, getStatusAfterDays(12).HasProblem(protocol.L1PortalPaused))
	require.NoError(t, pauser.RunIdleRound(ctx))
	require.False(t, getStatusAfterDays(1).HasProblem(protocol.L1PortalPaused), "a new pause needs a reason")
	require.NoError(t, pauser.RunPauseRound(ctx))
	require.True(t, getStatusAfterDays(1).HasProblem(protocol.L1PortalPaused))
}

func TestFailedPaymentIsRecognizedAtACurrentPortal(t *testing.T) {
	chain, d := startDeployment(t)
	// PUSH4 selector, PUSH0, MSTORE, PUSH1 4, PUSH1 28, REVERT
	selector := crypto.Keccak256([]byte("OptimismPortal_GasEstimation()"))[:4]
	d.Portal.Address = createTarget(chain, "63"+hex.EncodeToString(selector)+"5f526004601cfd")
	_, err := d.NewFinalizeCall(chain.Context, new(opstack.Withdrawal), protocol.Address{})
	require.ErrorIs(t, err, l1.ErrPaymentFails)
}

func TestGameInTheBlockOfARetirementIsVoid(t *testing.T) {
	chain, d := startDeployment(t)
	selectType := bindings.Portal.PackSetRespectedGameType(l1.GetGameType(d.Domain))
	retirement := bindGuardian(t, d).NewCall(bindings.Guardian.PackExecute(d.Portal.Address, selectType))
	chain.SetSchedule(geth.Schedule{})
	nonce, err := chain.Client.NonceAt(chain.Context, chain.Owner.Address(), nil)
	require.NoError(t, err)
	fees := l1.Fees{Tip: big.NewInt(params.GWei), Cap: big.NewInt(10 * params.GWei)}
	chain.Broadcast(chain.Owner, retirement, nonce, 2_000_000, fees)
	chain.Broadcast(chain.Owner, d.NewTransitionsCall(d.NewTransition(1, d.Replicas...)), nonce+1, 2_000_000, fees)
	chain.IncludePending()
	_, err = d.FindGame(chain.Context, 1)
	require.ErrorContains(t, err, "void")
}
