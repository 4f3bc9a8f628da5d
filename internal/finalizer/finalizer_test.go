package finalizer_test

import (
	"flag"
	"math/big"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/finalizer"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const secondsPerDay = 86_400

var backlogCount = flag.Int("backlog", 250, "number of withdrawals in the tests that report gas")

func TestWithdrawalIsProvenInTheBlockAfterItsRootAndPaidAfterTheDelay(t *testing.T) {
	f := startFixture(t)
	instance := f.newFinalizer(f.keys[0])
	f.relayEpoch()
	f.runBlocks(2, instance)
	require.Zero(t, f.getNonce(f.keys[0]), "without a withdrawal, the batcher is not created")
	first := f.addPayments(3)
	f.relayEpoch()
	f.runUntilPaid(first, instance)

	second := f.addPayments(1)
	f.runBlocks(1, instance)
	f.relayEpoch()
	f.runBlocks(1, instance)
	require.Equal(t, 1, f.countProofs(second[0]))
	f.advanceTime(2)
	require.Equal(t, 1, f.runUntilPaid(second, instance))
	require.EqualValues(t, 5, f.getNonce(f.keys[0]))

	f.runBlocks(1, instance)
	require.Equal(t, 4, instance.CountEntries(), "a payment stays until L1 has finalized it")
	require.NoError(t, f.chain.FinalizeBlock(f.ctx, f.getHead().Number.Uint64()))
	f.runBlocks(1, instance)
	require.Zero(t, instance.CountEntries())
}

func TestBacklogUsesTheGasBudget(t *testing.T) {
	for _, budget := range []uint64{10_000_000, 30_000_000} {
		t.Run(big.NewInt(int64(budget)).String(), func(t *testing.T) {
			f := startFixture(t, createBatcher, func(f *fixture) {
				f.chain.SendCall(l1.Call{To: f.keys[0].Address(), Value: protocol.NewAmount(10 * params.Ether)})
			})
			withdrawals := f.addPayments(*backlogCount)
			f.relayEpoch()
			start := f.getHead()
			f.runUntilPaid(withdrawals, f.newFinalizer(f.keys[0], func(c *finalizer.Config) {
				c.GasPerBlock, c.DailyFeeLimit = budget, config.Amount(protocol.NewAmount(10*params.Ether))
			}))
			gas := f.listGasByBlock(start)
			total := sumGas(gas)
			t.Logf("%d blocks, %d gas for each withdrawal, %.1f%% of the budget", len(gas),
				total/uint64(len(withdrawals)), float64(100*total)/float64(budget)/float64(len(gas)))
			require.LessOrEqual(t, slices.Max(gas), budget)
			// The block of the last proof is not full, and its payments take three more because of the portal's delay.
			require.GreaterOrEqual(t, slices.Min(gas[:len(gas)-4]), budget*9/10, "gas by block: %v", gas)
		})
	}
}

func TestTwoFinalizersProveEachWithdrawalOnce(t *testing.T) {
	f := startFixture(t, createBatcher)
	withdrawals := f.addPayments(*backlogCount / 5)
	f.relayEpoch()
	start := f.getHead()
	f.runUntilPaid(withdrawals, f.newFinalizer(f.keys[0]), f.newFinalizer(f.keys[1]))
	for _, withdrawal := range withdrawals {
		require.Equal(t, 1, f.countProofs(withdrawal))
	}
	gas := f.listGasByBlock(start)
	t.Logf("%d gas for each withdrawal", sumGas(gas)/uint64(len(withdrawals)))
}

func sumGas(gasByBlock []uint64) (total uint64) {
	for _, gas := range gasByBlock {
		total += gas
	}
	return total
}

func TestFinalizerThatCrashesInEveryRoundPaysEverything(t *testing.T) {
	for _, name := range []string{"saved", "lost", "damaged"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			directory := t.TempDir()
			runProcess := func() {
				instance := f.newFinalizer(f.keys[0], func(c *finalizer.Config) { c.DataDir = config.Path(directory) })
				require.NoError(t, f.runRounds(instance))
				switch name {
				case "saved":
					require.NoError(t, instance.SaveProgress())
				case "lost":
					require.NoError(t, os.RemoveAll(instance.GetProgressPath()))
				default:
					require.NoError(t, os.WriteFile(instance.GetProgressPath(), []byte(`{"Cursor": {`), 0o600))
				}
			}
			var withdrawals []opstack.Withdrawal
			for index := range 10 {
				runProcess()
				if index < 3 {
					runProcess() // This one finds the transactions of the previous one pending.
					withdrawals = append(withdrawals, f.addPayments(5)...)
					f.relayEpoch()
				} else {
					f.chain.IncludePending()
				}
			}
			require.Zero(t, f.runUntilPaid(withdrawals))
			for _, withdrawal := range withdrawals {
				require.Equal(t, 1, f.countProofs(withdrawal))
			}
		})
	}
}

func TestRestartedFinalizerPaysWhileTheRollupIsDown(t *testing.T) {
	f := startFixture(t, createBatcher)
	withdrawals := f.addPayments(2)
	f.relayEpoch()
	first := f.newFinalizer(f.keys[0])
	f.runBlocks(1, first)
	require.NoError(t, first.SaveProgress())

	f.isRollupDown.Store(true)
	later := f.addPayments(1)
	f.relayEpoch()
	f.advanceTime(2)
	second := f.newFinalizer(f.keys[0], func(c *finalizer.Config) { c.DataDir = first.GetConfig().DataDir })
	require.ErrorIs(t, f.runRounds(second), opstack.ErrUnknown)
	f.chain.IncludePending()
	require.Zero(t, f.runUntilPaid(withdrawals))
	f.isRollupDown.Store(false)
	f.runUntilPaid(later, second)
}

func TestReorganizationOfProofsAndPaymentsLosesNothing(t *testing.T) {
	f := startFixture(t)
	withdrawals := f.addPayments(3)
	f.relayEpoch()
	start := f.getHead().Number.Uint64()
	instance := f.newFinalizer(f.keys[0])
	f.runUntilPaid(withdrawals, instance)
	f.runBlocks(1, instance)

	// Other transactions take the nonces, so that the node cannot include the removed ones again.
	require.NoError(t, f.chain.RewindToBlock(f.ctx, start))
	l1test.ConsumeNonces(t, f.chain.L1Chain, f.keys[0], 3)
	require.Zero(t, f.countProofs(withdrawals[0]))
	f.runUntilPaid(withdrawals, instance)
}

func TestVoidProofIsReplacedAndValidProofIsNot(t *testing.T) {
	f := startFixture(t, createBatcher)
	withdrawals := f.addPayments(1)
	instance := f.newFinalizer(f.keys[0], func(c *finalizer.Config) { c.GracePeriod = 0 })
	for index, newVoidingCall := range []func(game protocol.Address) []byte{
		bindings.Portal.PackBlacklistDisputeGame,
		func(protocol.Address) []byte {
			return bindings.Portal.PackSetRespectedGameType(l1.GetGameType(f.Domain))
		},
	} {
		gameAddress := f.relayEpoch()
		f.runBlocks(1, instance)
		require.Equal(t, index+1, f.countProofs(withdrawals[0]))

		game, proof := f.buildProof(withdrawals[0])
		proven := []l1.ProvenWithdrawal{{Withdrawal: &withdrawals[0], Proof: proof}}
		repetition := f.BindBatcher().NewProveCall(game, proven)
		repetition.MinimumGas = params.MaxTxGas / 2
		f.includeCall(f.chain.Owner, repetition)
		require.Equal(t, index+1, f.countProofs(withdrawals[0]), "an outsider has restarted the delay")

		f.callAsGuardian(f.Portal.NewCall(newVoidingCall(gameAddress)))
		nonce := f.getNonce(f.keys[0])
		f.runBlocks(3, instance)
		require.Equal(t, nonce, f.getNonce(f.keys[0]), "nothing is sent against a void game")
	}
	f.relayEpoch()
	f.runUntilPaid(withdrawals, instance)
}

func TestCurrentPortalPaysThroughALockboxAndAFactoryMigration(t *testing.T) {
	var stack *l1test.Stack
	f := startFixture(t, createBatcher, func(f *fixture) {
		stack = f.chain.UpgradeStack(f.Deployment)
		stack.ReplaceLockbox()
		f.chain.Deploy(f.Deployment)
	})
	rejected := f.addWithdrawal(opstack.NewWithdrawal(f.createTarget(revertCode), usualValue, opstack.SafeGasLimit))
	withdrawals := f.addPayments(2)
	instance := f.newFinalizer(f.keys[0])
	// This portal accepts no proof with its game's timestamp, and here every block has a new game.
	for range 8 {
		f.relayEpoch()
		require.NoError(t, f.runRounds(instance))
	}
	require.Zero(t, f.runUntilPaid(withdrawals))

	withdrawals = f.addPayments(1)
	f.relayEpoch()
	f.runBlocks(2, instance)
	require.Equal(t, 1, f.countProofs(withdrawals[0]))
	f.chain.SetSchedule(l1test.QuickBlocks)
	stack.MigratePortal()
	f.Options.Reattaches = true
	f.chain.Deploy(f.Deployment)
	f.chain.SetSchedule(geth.Schedule{})
	f.epoch-- // A successor's first game repeats the last root.
	f.relayEpoch()
	f.runUntilPaid(withdrawals, instance)
	require.Equal(t, 2, f.countProofs(withdrawals[0]))
	require.False(t, f.isFinalized(rejected))
}

func TestNothingIsSentDuringAPauseOrABacklogOfRoots(t *testing.T) {
	f := startFixture(t, createBatcher)
	instance := f.newFinalizer(f.keys[0])
	f.relayEpoch()
	f.runBlocks(1, instance)
	withdrawals := f.addPayments(1)
	var transitions []protocol.Transition
	for parent := getOutput(f.states[f.Domain.EpochEndBlock(1)], f.Domain.EpochEndBlock(1)).Hash(); len(transitions) <
		finalizer.BacklogEpochCount; {
		hash := f.sealEpoch()
		root := f.NewRoot(f.epoch)
		root.Root = hash
		transitions = append(transitions, f.SignTransition(parent, root, f.Replicas...))
		parent = hash
	}
	f.includeCall(f.chain.Owner, f.NewTransitionsCall(transitions...))
	f.runBlocks(1, instance)
	require.Zero(t, f.getNonce(f.keys[0]))
	f.runBlocks(1, instance)
	require.Equal(t, 1, f.countProofs(withdrawals[0]))

	superchain := f.getSuperchainConfig()
	f.callAsGuardian(l1.Call{To: superchain, Data: bindings.Superchain.PackPause("test")})
	f.runBlocks(3, instance)
	require.EqualValues(t, 1, f.getNonce(f.keys[0]))
	f.callAsGuardian(l1.Call{To: superchain, Data: bindings.Superchain.PackUnpause()})
	require.Equal(t, 1, f.runUntilPaid(withdrawals, instance))
}

func TestLargestBudgetLeavesRoomForARootAndAPause(t *testing.T) {
	f := startFixture(t, createBatcher)
	f.addPayments(150)
	f.relayEpoch()
	start := f.getHead()
	instance := f.newFinalizer(f.keys[0], func(c *finalizer.Config) { c.GasPerBlock = 100_000_000 })
	require.NoError(t, f.runRounds(instance))

	// Both are sent after the finalizer's transactions, with the same tip.
	root := f.sealEpoch()
	_, err := f.chain.Owner.Submit(f.ctx, f.NewRelayCall(f.epoch, root))
	require.NoError(t, err)
	f.callAsGuardian(l1.Call{To: f.getSuperchainConfig(), Data: bindings.Superchain.PackPause("test")})
	game, err := f.FindGame(f.ctx, 1)
	require.NoError(t, err)
	require.Equal(t, root, game.Root)
	gas := f.listGasByBlock(start)
	require.Len(t, gas, 1)
	require.InDelta(t, start.GasLimit/2, gas[0], 2_000_000)
}

func (f *fixture) getSuperchainConfig() protocol.Address {
	address, err := l1.Read(f.ctx, f.Portal,
		bindings.Portal.PackSuperchainConfig(), bindings.Portal.UnpackSuperchainConfig)
	require.NoError(f.t, err)
	return address
}

func TestWithdrawalIsNotProvenAgainstARootThatTheRollupLacks(t *testing.T) {
	f := startFixture(t, createBatcher)
	f.addPayments(1)
	f.sealEpoch()
	f.includeCall(f.chain.Owner, f.NewRelayCall(1, protocol.Hash{0xba, 0xd}))
	require.ErrorIs(t, f.runRounds(f.newFinalizer(f.keys[0])), opstack.ErrInvalidOutputRootProof)
	f.chain.IncludePending()
	require.Zero(t, f.getNonce(f.keys[0]))
}

func TestUserWhoHasProvenAWithdrawalGetsTimeToFinalizeIt(t *testing.T) {
	f := startFixture(t, createBatcher)
	withdrawals := f.addPayments(2)
	f.relayEpoch()
	game, proof := f.buildProof(withdrawals[0])
	instance := f.newFinalizer(f.keys[0], func(c *finalizer.Config) { c.GracePeriod = config.Duration(time.Hour) })
	f.runBlocks(1, instance)
	f.includeCall(f.chain.Owner, f.NewProveCall(&withdrawals[0], game, proof))
	f.runUntilPaid(withdrawals[1:], instance)
	f.runBlocks(2, instance)
	require.False(t, f.isFinalized(withdrawals[0]))

	f.advanceTime(3600)
	f.includeCall(f.chain.Owner, f.NewProveCall(&withdrawals[0], game, proof)) // This restarts only the user's delay.
	require.Equal(t, 1, f.runUntilPaid(withdrawals, instance))
}

func TestDailyFeeLimitHoldsAcrossRestartsUntilTheNextDay(t *testing.T) {
	f, withdrawals, allowance := startFeeLimitFixture(t)
	var err error
	directory := t.TempDir()
	var instance *finalizer.Finalizer
	for blockCount := 0; err == nil; blockCount++ {
		require.Less(t, blockCount, 30)
		instance = f.newLimitedFinalizer(allowance, directory)
		err = f.runRounds(instance)
		f.chain.IncludePending()
	}
	require.ErrorContains(t, err, "daily_fee_limit")
	spent := l1test.Ether.Sub(f.chain.GetBalance(f.keys[0].Address()))
	require.LessOrEqual(t, spent.Cmp(allowance), 0, "spent %s of %s", spent, allowance)
	require.Greater(t, f.readMetric(instance, "daily_fee_ratio", ""), 0.5)
	require.False(t, f.isFinalized(withdrawals[len(withdrawals)-1]))

	nonce := f.getNonce(f.keys[0])
	f.advanceTime(secondsPerDay)
	_ = f.runRounds(instance) // The new day's allowance does not cover the whole plan either.
	f.chain.IncludePending()
	require.Greater(t, f.getNonce(f.keys[0]), nonce)
}

// startFeeLimitFixture returns a backlog that needs about twice the allowance.
func startFeeLimitFixture(t *testing.T) (f *fixture, withdrawals []opstack.Withdrawal, allowance protocol.Amount) {
	f = startFixture(t, createBatcher)
	withdrawals = f.addPayments(40)
	f.relayEpoch()
	return f, withdrawals, f.computeAllowance()
}

// computeAllowance lets the base fee fall, and returns the price of 15,000,000 gas.
func (f *fixture) computeAllowance() protocol.Amount {
	fees, err := f.Client.SuggestFees(f.ctx, f.getHead())
	require.NoError(f.t, err)
	for f.getHead().BaseFee.Int64() > fees.Tip.Int64()/10 {
		f.chain.IncludePending()
	}
	return l1.ToAmount(new(big.Int).Mul(fees.Tip, big.NewInt(15_000_000)))
}

func (f *fixture) newLimitedFinalizer(allowance protocol.Amount, directory string) *finalizer.Finalizer {
	return f.newFinalizer(f.keys[0], func(c *finalizer.Config) {
		dailyLimit, _ := allowance.Add(allowance)
		c.DataDir, c.DailyFeeLimit = config.Path(directory), config.Amount(dailyLimit)
	})
}

// runUntilFeeLimit runs a finalizer with an empty data directory, and returns all that its key has spent.
func (f *fixture) runUntilFeeLimit(allowance protocol.Amount, afterBlock func(index int)) protocol.Amount {
	instance := f.newLimitedFinalizer(allowance, f.t.TempDir())
	var err error
	for index := range 12 {
		err = f.runRounds(instance)
		f.chain.IncludePending()
		afterBlock(index)
	}
	require.ErrorContains(f.t, err, "daily_fee_limit")
	return l1test.Ether.Sub(f.chain.GetBalance(f.keys[0].Address()))
}

func TestDailyFeeLimitHoldsAcrossAReorganization(t *testing.T) {
	f, _, allowance := startFeeLimitFixture(t)
	start := f.getHead().Number.Uint64()
	spent := f.runUntilFeeLimit(allowance, func(index int) {
		if index == 1 {
			require.NoError(t, f.chain.RewindToBlock(f.ctx, start))
		}
	})
	require.False(t, spent.IsZero())
	require.LessOrEqual(t, spent.Cmp(allowance), 0, "spent %s of %s", spent, allowance)
}

func TestDailyFeeLimitHoldsAfterTheLossOfTheDataDirectory(t *testing.T) {
	f, _, allowance := startFeeLimitFixture(t)
	require.LessOrEqual(t, f.runUntilFeeLimit(allowance, func(int) {}).Cmp(allowance), 0)
	for _, idleBlockCount := range []int{0, finalizer.ReplayedBlockCount} {
		for range idleBlockCount {
			f.chain.IncludePending()
		}
		spent := f.runUntilFeeLimit(allowance, func(int) {})
		require.LessOrEqual(t, spent.Cmp(allowance), 0, "spent %s of %s", spent, allowance)
	}
}

func TestNoPeriodOf24HoursCostsMoreThanTheDailyFeeLimit(t *testing.T) {
	const stepCount, stepSeconds = 2, secondsPerDay/2 - 1000
	for name, losesRecord := range map[string]bool{"saved": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			f, _, allowance := startFeeLimitFixture(t)
			f.addPayments(40)
			f.relayEpoch()
			directory := t.TempDir()
			for step := range stepCount + 1 {
				if step > 0 {
					f.advanceTime(stepSeconds)
				}
				if losesRecord {
					directory = t.TempDir()
				}
				instance := f.newLimitedFinalizer(allowance, directory)
				start := f.getHead().Number.Uint64()
				for index := range 4 {
					_ = f.runRounds(instance) // It fails once the allowance is used up.
					f.chain.IncludePending()
					if index == 1 && step == 0 {
						require.NoError(t, f.chain.RewindToBlock(f.ctx, start))
					}
				}
				require.NoError(t, instance.SaveProgress())
				for range finalizer.ReplayedBlockCount {
					f.chain.IncludePending()
				}
			}
			spent := l1test.Ether.Sub(f.chain.GetBalance(f.keys[0].Address()))
			dailyLimit, _ := allowance.Add(allowance)
			require.LessOrEqual(t, spent.Cmp(dailyLimit), 0, "spent %s of %s", spent, dailyLimit)
			require.True(t, losesRecord || spent.Cmp(allowance) > 0, "spent only %s of %s", spent, dailyLimit)
		})
	}
}

func TestDepositThatAReorganizationRemovesDoesNotStopPaymentsUntilMidnight(t *testing.T) {
	f := startFixture(t, createBatcher)
	f.advanceTime(secondsPerDay - f.getHead().Time%secondsPerDay)
	instance := f.newFinalizer(f.keys[0])
	start := f.getHead().Number.Uint64()
	depositor := protocol.GenerateSigner()
	deposit := protocol.NewAmount(5 * params.Ether)
	funds, _ := deposit.Add(l1test.Ether)
	f.includeCall(f.chain.Owner, l1.Call{To: depositor.Address(), Value: funds})
	f.includeCall(f.chain.NewWallet(depositor), l1.Call{To: f.keys[0].Address(), Value: deposit})
	require.NoError(t, f.runRounds(instance))
	require.NoError(t, f.chain.RewindToBlock(f.ctx, start+1))
	l1test.ConsumeNonces(t, f.chain.L1Chain, depositor, 1)

	withdrawals := f.addPayments(1)
	f.relayEpoch()
	require.ErrorContains(t, f.runRounds(instance), "daily_fee_limit")
	f.advanceTime(secondsPerDay / 24)
	f.runUntilPaid(withdrawals, instance)
}

func TestFinalizerIsNotReadyWithoutFundsOrProgress(t *testing.T) {
	f := startFixture(t, createBatcher)
	assert.ErrorIs(t, f.runRounds(f.newFinalizer(protocol.GenerateSigner())), l1.ErrInsufficientFunds)
	assert.ErrorContains(t, f.runRounds(f.newFinalizer(f.keys[0], func(c *finalizer.Config) {
		c.MaxFeePerGas = config.Amount(protocol.NewAmount(1))
	})), "exceeds the maximum fee")

	instance := f.newFinalizer(f.keys[0])
	instance.ExpireProgressTime()
	require.NoError(t, f.runRounds(instance), "without work, nothing stalls")
	f.addPayments(1)
	f.relayEpoch()
	require.NoError(t, f.runRounds(instance))
	instance.ExpireProgressTime()
	require.ErrorContains(t, f.runRounds(instance), "L1 has included no proof")
	f.chain.IncludePending()
	require.NoError(t, f.runRounds(instance))
}
