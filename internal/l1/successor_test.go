package l1_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// migrationFixture is a deployment at a portal with a registry, and the locator of a service that is never restarted.
type migrationFixture struct {
	*l1test.Deployment
	t       *testing.T
	chain   *l1test.Chain
	stack   *l1test.Stack
	locator *l1.Locator
}

func newMigrationFixture(t *testing.T, chain *l1test.Chain, d *l1test.Deployment) *migrationFixture {
	f := &migrationFixture{Deployment: d, t: t, chain: chain, stack: chain.UpgradeStack(d)}
	var err error
	f.locator, err = l1.Location{L1URL: chain.URL, Portal: d.Portal.Address}.NewLocator(d.Domain)
	require.NoError(t, err)
	d.Options.Portal = d.Portal.Address
	f.requireProblems(protocol.L1FactoryMisconfigured)
	f.reattach()
	return f
}

func startMigrationFixture(t *testing.T) *migrationFixture {
	chain, d := startDeployment(t)
	return newMigrationFixture(t, chain, d)
}

func (f *migrationFixture) requireProblems(expected ...protocol.L1ProblemKind) {
	f.t.Helper()
	var err error
	f.Contracts, err = f.locator.RefreshContracts(f.chain.Context)
	require.NoError(f.t, err)
	require.Equal(f.t, f.stack.Factory, f.Factory.Address)
	require.Equal(f.t, expected, listProblemKinds(f.t, f.Deployment, protocol.Amount{}))
}

// reattach also requires that a second run sends nothing, and that the running service selects the same relay.
func (f *migrationFixture) reattach() {
	f.t.Helper()
	f.Options.Reattaches = true
	f.chain.Deploy(f.Deployment)
	f.Options.ReportCall = func(call l1.Call) { f.t.Errorf("unexpected call %s", call.Description) }
	f.chain.Deploy(f.Deployment)
	f.Options.ReportCall = func(l1.Call) {}
	f.Options.Reattaches = false
	found, err := f.locator.RefreshContracts(f.chain.Context)
	require.NoError(f.t, err)
	require.Equal(f.t, f.Relay.Address, found.Relay.Address)
}

// payWithdrawal posts a root with a new withdrawal for epoch, and returns that root.
func (f *migrationFixture) payWithdrawal(epoch protocol.Uint64) protocol.Hash {
	f.t.Helper()
	target := protocol.GenerateSigner().Address()
	withdrawal := opstack.NewWithdrawal(target, protocol.NewAmount(1), opstack.SafeGasLimit)
	proveWithdrawal(f.t, f.chain, f.Deployment, &withdrawal, epoch)
	f.chain.SendCall(waitForFinalizeCall(f.t, f.chain, f.Deployment, &withdrawal))
	require.Equal(f.t, withdrawal.Value, f.chain.GetBalance(withdrawal.Target))
	return buildProof(f.t, &withdrawal).OutputRootProof.Hash()
}

func TestSuccessorContinuesTheRootsInEachNewFactory(t *testing.T) {
	f := startMigrationFixture(t)
	ctx := f.chain.Context
	f.payWithdrawal(1)
	pending := opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(1), opstack.SafeGasLimit)
	proveWithdrawal(t, f.chain, f.Deployment, &pending, 2)

	f.stack.MigratePortal()
	f.requireProblems(protocol.L1FactoryReplaced)
	isProven, err := f.IsProven(ctx, &pending, f.chain.Owner.Address())
	require.NoError(t, err)
	require.False(t, isProven)
	_, _, err = l1.Deploy(ctx, f.chain.Owner, f.Options)
	require.ErrorIs(t, err, l1.ErrDetached)
	f.reattach()
	f.requireProblems(protocol.L1GameVoid)

	// The first game must repeat the last root, with a certificate.
	f.chain.RequireRevert(f.NewTransitionsCall(f.NewTransition(2, f.Replicas...)), "UnexpectedParentRoot")
	lastRoot := f.NewRoot(2)
	lastRoot.Root = buildProof(t, &pending).OutputRootProof.Hash()
	f.chain.RequireRevert(f.NewTransitionsCall(f.SignTransition(forgedRoot, lastRoot)), "InvalidCertificate")
	proveWithdrawal(t, f.chain, f.Deployment, &pending, 2)
	f.requireProblems()
	f.chain.SendCall(waitForFinalizeCall(t, f.chain, f.Deployment, &pending))
	require.Equal(t, pending.Value, f.chain.GetBalance(pending.Target))
	requireOneFork(f.chain, f.Deployment, 3, lastRoot.Root)

	// The second successor gets no root before the third migration, and the signers stay in the first relay.
	for range 2 {
		f.stack.MigratePortal()
		f.requireProblems(protocol.L1FactoryReplaced, protocol.L1GameVoid)
		f.reattach()
	}
	outgoing := f.Replicas
	f.Replicas = l1test.NewSigners(3)
	f.chain.SendCall(f.NewSignersCall(f.NewSignerChange(1, l1test.ListAddresses(f.Replicas...), outgoing...)))
	f.chain.RequireRevert(f.NewTransitionsCall(f.NewTransition(3, outgoing...)), "InvalidCertificate")
	f.chain.SendCall(f.NewRelayCall(3, f.NewRoot(3).Root))
	f.payWithdrawal(4)

	roots, err := f.ReadRootsOfAllFactories(ctx)
	require.NoError(t, err)
	require.Len(t, roots, 4)
}

func TestSuccessorFollowsAPredecessorThatOthersExtend(t *testing.T) {
	f := startMigrationFixture(t)
	predecessor := *f.Deployment
	f.stack.MigratePortal()
	f.reattach()
	f.chain.RequireRevert(f.NewTransitionsCall(f.SignTransition(forgedRoot, f.NewRoot(1), f.Replicas...)),
		"UnexpectedParentRoot")
	_, err := f.chain.Owner.EstimateGas(f.chain.Context, f.NewTransitionsCall(f.NewTransition(1, f.Replicas...)))
	require.NoError(t, err)

	for epoch := range protocol.Uint64(3) {
		f.chain.SendCall(predecessor.NewTransitionsCall(f.NewTransition(epoch+1, f.Replicas...)))
	}
	f.chain.RequireRevert(f.NewTransitionsCall(f.NewTransition(1, f.Replicas...)), "UnexpectedEpoch")
	f.chain.SendCall(f.NewTransitionsCall(f.NewTransition(3, f.Replicas...), f.NewTransition(4, f.Replicas...)))
	f.chain.SendCall(predecessor.NewTransitionsCall(f.NewTransition(4, f.Replicas...)))
	f.payWithdrawal(5)
}

func TestSuccessorCannotBeCreatedBeforeAMigration(t *testing.T) {
	chain, d := startDeployment(t)
	call, _ := l1.NewCreationCall(d.Domain.GenesisHash, &l1.Artifact{Bytecode: bindings.SuccessorRelayMetaData.Bin},
		bindings.Successor.PackConstructor(d.Relay.Address, d.Relay.Address, uint64(d.Domain.BlocksPerEpoch)))
	chain.RequireRevert(call, "")
	chain.UpgradeStack(d).MigratePortal()
	chain.SendCall(call)
}

// A client computes the address of each successor from this code.
func TestSuccessorHasTheCodeOfArbiter5(t *testing.T) {
	hash := sha256.Sum256([]byte(bindings.SuccessorRelayMetaData.Bin))
	require.Equal(t, "0x00824f1ac73754d6b0a55eb53255ff470fa0642478ca69535a11a8d968831f7d", hexutil.Encode(hash[:]))
}

func TestRelayOfArbiter2FollowsAMigration(t *testing.T) {
	for name, isReplacedFirst := range map[string]bool{"replaced": true, "not replaced": false} {
		t.Run(name, func(t *testing.T) {
			chain := l1test.StartChain(t)
			f := newMigrationFixture(t, chain, deployRelease2(t, chain))
			lastRoot := f.payWithdrawal(1)
			f.Options.ReplacesRelay = isReplacedFirst
			f.reattach()
			f.stack.MigratePortal()
			if !isReplacedFirst {
				f.Options.Reattaches = true
				_, _, err := l1.Deploy(chain.Context, chain.Owner, f.Options)
				require.ErrorContains(t, err, "upgrade every replica")
				f.Options.ReplacesRelay = true
			}
			f.reattach()
			if isReplacedFirst {
				chain.SendCall(f.NewRelayCall(1, lastRoot))
			}
			requireOneFork(chain, f.Deployment, 2, lastRoot)
			f.stack.MigratePortal()
			f.reattach()
			chain.SendCall(f.NewRelayCall(2, f.NewRoot(2).Root))
			f.payWithdrawal(3)
		})
	}
}

func TestDeploymentIsReattachedAfterAStockGameTypeWasRespected(t *testing.T) {
	f := startMigrationFixture(t)
	f.payWithdrawal(1)
	f.chain.SendCall(bindGuardian(t, f.Deployment).NewNamedCall("execute",
		f.stack.Registry.Address, bindings.Registry.PackSetRespectedGameType(0)))
	f.requireProblems(protocol.L1NotRespected)
	f.chain.SendCall(f.NewRelayCall(2, f.NewRoot(2).Root))
	f.requireProblems(protocol.L1NotRespected, protocol.L1GameVoid)
	_, _, err := l1.Deploy(f.chain.Context, f.chain.Owner, f.Options)
	require.ErrorIs(t, err, l1.ErrDetached)

	var descriptions []string
	f.Options.ReportCall = func(call l1.Call) { descriptions = append(descriptions, call.Description) }
	f.reattach()
	require.Equal(t, []string{
		"AnchorStateRegistry.setRespectedGameType", "AnchorStateRegistry.updateRetirementTimestamp",
	}, descriptions)
	f.payWithdrawal(3)
	f.requireProblems()
}

// detachPortal makes the owner the guardian, and selects a stock game type. createStockGame adds a game of that type.
func (f *migrationFixture) detachPortal() (createStockGame func()) {
	const stockGameType uint32 = 0
	factory := f.Factory
	f.stack.SetGuardian(f.chain.Owner.Address())
	f.stack.Registry.Call("setRespectedGameType", stockGameType)
	implementation := f.stack.CreateDouble("StockGame").Address
	f.chain.SendCall(factory.NewCall(bindings.Factory.PackSetImplementation(stockGameType, implementation)))
	return func() {
		f.chain.SendCall(factory.NewCall(bindings.Factory.PackCreate(stockGameType, forgedRoot, []byte{1})))
	}
}

func TestStockGameThatIsCreatedDuringAReattachmentIsRetired(t *testing.T) {
	f := startMigrationFixture(t)
	createStockGame := f.detachPortal()
	f.Options.Reattaches = true
	_, calls, err := l1.Deploy(f.chain.Context, f.chain.NewWallet(f.chain.NewFundedSigner()), f.Options)
	require.NoError(t, err)
	for _, call := range calls {
		if call.Description == "AnchorStateRegistry.setRespectedGameType" {
			createStockGame()
		}
		f.chain.SendCall(call.Call)
	}
	game, err := l1.Read(f.chain.Context, f.Factory,
		bindings.Factory.PackGameAtIndex(common.Big0), bindings.Factory.UnpackGameAtIndex)
	require.NoError(t, err)
	require.LessOrEqual(t, game.Timestamp, readValue[uint64](t, f.Portal, "respectedGameTypeUpdatedAt"))
}

func TestUnretiredStockGameBelowOwnGamesFailsTheVerificationUntilDeployRetiresIt(t *testing.T) {
	f := startMigrationFixture(t)
	games := &gamesFixture{Deployment: f.Deployment, t: t, chain: f.chain}
	verifyGames := func() error {
		findings, err := f.VerifyGames(f.chain.Context, l1.RootSources{Rollup: games, Arbiter: games})
		require.NoError(t, err)
		return errors.Join(findings...)
	}
	f.detachPortal()()
	require.NoError(t, verifyGames(), "a detached portal is expected to trust stock games")
	f.stack.Registry.Call("setRespectedGameType", l1.GetGameType(f.Domain))
	games.relayRoots(1, 40, 0)
	require.ErrorIs(t, verifyGames(), l1.ErrWrongGame)

	f.reattach()
	require.NoError(t, verifyGames())
}

func TestStatusOfACurrentPortalHasBothDelaysAndItsLockbox(t *testing.T) {
	f := startMigrationFixture(t)
	f.stack.Registry = f.stack.CreateRegistry(l1.GetGameType(f.Domain), 15)
	emptyLockbox := f.stack.CreateDouble("Lockbox", f.Portal.Address)
	f.stack.Portal.Call("initialize", emptyLockbox.Address, f.stack.Registry.Address)
	f.requireProblems(protocol.L1FactoryMisconfigured, protocol.L1PortalUnderfunded)
	f.reattach()
	status, err := f.GetStatus(f.chain.Context, protocol.Amount{})
	require.NoError(t, err)
	require.EqualValues(t, 15_000, status.WithdrawalDelayMs)
	require.Contains(t, status.FindProblem(protocol.L1PortalUnderfunded).Detail, "migrateLiquidity")

	f.stack.Portal.Call("setFeatures", true, false)
	f.requireProblems()
	f.stack.Portal.Call("setFeatures", false, false)
	f.stack.Portal.Call("migrateLiquidity")
	f.requireProblems()
	_, err = f.NewFinalizeCall(f.chain.Context, new(opstack.Withdrawal), protocol.Address{})
	require.ErrorContains(t, err, "OptimismPortal_Unproven")
}

func TestWithdrawalThatABridgeHookHoldsIsReportedUntilItsRelease(t *testing.T) {
	f := startMigrationFixture(t)
	ctx := f.chain.Context
	f.stack.ReplaceLockbox()
	f.stack.Portal.Call("setFeatures", false, true)
	var withdrawals []opstack.Withdrawal
	for epoch := range protocol.Uint64(2) {
		withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa, byte(epoch)}, protocol.NewAmount(1), 0)
		proveWithdrawal(t, f.chain, f.Deployment, &withdrawal, epoch+1)
		_, err := f.chain.Owner.Send(ctx, waitForFinalizeCall(t, f.chain, f.Deployment, &withdrawal))
		require.ErrorContains(t, err, "bridge hook holds it")
		withdrawals = append(withdrawals, withdrawal)
	}
	f.stack.Portal.Call("completeWithdrawalTransaction", l1.EncodeWithdrawal(&withdrawals[1]))
	for index, isPaid := range []bool{false, true} {
		state, err := f.GetWithdrawalState(ctx, withdrawals[index].Hash())
		require.NoError(t, err)
		require.Equal(t, l1.WithdrawalState{IsFinalized: true, IsPaid: &isPaid, IsHeld: !isPaid}, state)
	}
}
