package backup

import (
	"context"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// modelVault holds the first payoutCount payouts of a random ledger.
type modelVault struct {
	protocol.BridgeRecord
	payoutCount int
}

func (v *modelVault) GetProgress(context.Context, *big.Int) (l1.Progress, error) {
	return l1.Progress{}, nil
}

func (v *modelVault) GetVaultState(context.Context) (l1.VaultState, error) {
	state := l1.VaultState{PayoutCount: uint64(v.payoutCount)}
	for _, payout := range v.Payouts[:v.payoutCount] {
		state.PayoutHash = protocol.ChainPayout(state.PayoutHash, payout)
	}
	return state, nil
}

func (v *modelVault) ListFinalizedDeposits(_ context.Context, skipCount protocol.Uint64) (list []l1.Deposit, _ error) {
	for _, record := range v.Deposits[skipCount:] {
		deposit := protocol.VaultDeposit{Number: record.Number, Account: record.Account, Amount: record.Amount}
		list = append(list, l1.Deposit{VaultDeposit: deposit})
	}
	return list, nil
}

func (v *modelVault) ListCreditedPayouts(_ context.Context, first, last protocol.Uint64) ([]protocol.Payout, error) {
	list := slices.Clone(v.Payouts[min(first-1, last):last])
	for index := range list {
		list[index].Sequence = 0
	}
	return list, nil
}

func generateLedger(domain *protocol.Domain, random *rand.Rand) *modelVault {
	v := new(modelVault)
	balances := map[protocol.Address]uint64{}
	isEliminated := map[protocol.Address]bool{}
	for sequence := protocol.Uint64(1); sequence <= 40; sequence++ {
		account := protocol.Address{1, byte(random.IntN(5))}
		appendPayout := func(kind protocol.PayoutKind, recipient protocol.Address, wei uint64) {
			if wei > 0 {
				balances[account] -= wei
				v.Payouts = append(v.Payouts, protocol.Payout{
					Number: protocol.Uint64(len(v.Payouts) + 1), Kind: kind, Source: account, Recipient: recipient,
					Amount: protocol.NewAmount(wei), Sequence: sequence,
				})
			}
		}
		switch action := random.IntN(6); {
		case balances[account] == 0 || action < 3:
			wei := 1 + random.Uint64N(3)
			number := protocol.Uint64(len(v.Deposits) + 1)
			deposit := protocol.VaultDeposit{Number: number, Account: account, Amount: protocol.NewAmount(wei)}
			record := protocol.DepositRecord{Number: number, Deposit: deposit.ToDeposit(), Sequence: sequence}
			v.Deposits = append(v.Deposits, record)
			balances[account] += wei
			if isEliminated[account] {
				appendPayout(protocol.PayoutRefund, account, wei)
			}
		case action < 5:
			appendPayout(protocol.PayoutWithdrawal, account, balances[account])
		default:
			isEliminated[account] = true
			appendPayout(protocol.PayoutReward, protocol.Address{2}, balances[account]/2)
			appendPayout(protocol.PayoutTreasury, domain.Treasury, balances[account])
		}
	}
	v.payoutCount = random.IntN(len(v.Payouts) + 1)
	return v
}

func TestRestoredLedgerHasEveryPayoutOfTheVault(t *testing.T) {
	role := protocol.Address{3}
	domain, err := protocol.NewDomain(protocol.Genesis{
		RuleVersion: protocol.RuleVersion2, ChainID: 1, BlocksPerEpoch: 1, BlocksPerSegment: 1, WindowMs: 1,
		Bond: protocol.NewAmount(1), ProverSharePercent: 50, Sequencer: role, Treasury: role,
		Executors: []protocol.Address{role}, Vault: &protocol.Vault{L1ChainID: 1, Address: role},
	})
	require.NoError(t, err)
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		vault := generateLedger(domain, random)
		// The bridge stopped at any point. It saves deposits before the payouts that follow them.
		record := protocol.BridgeRecord{GenesisHash: domain.GenesisHash}
		lastSequence := protocol.Uint64(random.IntN(41))
		isLostDeposit := func(deposit protocol.DepositRecord) bool { return deposit.Sequence > lastSequence }
		isLostPayout := func(payout protocol.Payout) bool { return payout.Sequence > lastSequence }
		record.Deposits = slices.DeleteFunc(slices.Clone(vault.Deposits), isLostDeposit)
		record.Payouts = slices.DeleteFunc(slices.Clone(vault.Payouts), isLostPayout)
		record.Payouts = record.Payouts[:random.IntN(len(record.Payouts)+1)]
		recordedDeposits := slices.Clone(record.Deposits)

		store := tournament.NewMemoryStore()
		machine := tournament.Open(domain, store)
		plan := RestorePlan{Archive: tournament.NewArchive(domain, store), Summary: machine.Summary()}
		require.NoError(t, NewVaultExtender(t.Context(), domain, vault)(&record, plan), "seed %d", seed)
		require.NoError(t, machine.Reconcile(&record, 1<<20), "seed %d", seed)
		state, _ := vault.GetVaultState(t.Context())
		require.Equal(t, &state.PayoutHash, plan.Archive.GetPayoutHash(protocol.Uint64(state.PayoutCount)), "seed %d",
			seed)
		require.Subset(t, appendRemainingItems(nil, plan.Archive.GetDeposits), recordedDeposits, "seed %d", seed)

		// A bridge that this restore omitted has other sequences, and a later restore accepts its record.
		plan.Summary = machine.Summary()
		record.Deposits = slices.Clone(vault.Deposits[:plan.Summary.DepositCount])
		record.Payouts = slices.Clone(vault.Payouts[:vault.payoutCount])
		require.NoError(t, NewVaultExtender(t.Context(), domain, vault)(&record, plan), "seed %d", seed)
		require.NoError(t, machine.Reconcile(&record, 1<<21), "seed %d", seed)
	}
}

func TestLostForfeitFollowsTheChangeThatAppointedItsTreasury(t *testing.T) {
	domain := protocoltest.NewDeployment(t, protocoltest.WithLatestRules).Domain
	parameters := domain.GetInitialParameters()
	parameters.Treasury = protocol.Address{7}
	record := protocol.BridgeRecord{Governance: []protocol.GovernanceRecord{{
		Governance: protocol.Governance{Number: 1, Change: &parameters},
		Effect:     &protocol.GovernanceEffect{Parameters: parameters, FromSequence: 20, ConfigVersion: 2},
	}}}
	deposit := protocol.VaultDeposit{Number: 1, Account: protocol.Address{1}, Amount: protocol.NewAmount(1)}
	forfeit := protocol.Payout{
		Kind: protocol.PayoutTreasury, Source: deposit.Account, Recipient: parameters.Treasury, Amount: deposit.Amount,
	}
	err := appendLostPayouts(domain, &record, 0, []l1.Deposit{{VaultDeposit: deposit}}, []protocol.Payout{forfeit})
	require.NoError(t, err)
	require.EqualValues(t, 20, record.Payouts[0].Sequence)
}

func TestVaultRestoreRefusesTheKeysOfAnEarlierRestore(t *testing.T) {
	plan := RestorePlan{
		NewVoters: []replica.Member{{Signer: protocol.Address{1}}}, UsedSigners: []protocol.Address{{1}},
	}
	require.ErrorContains(t, checkOldCertificatesAreVoid(t.Context(), new(modelVault), plan), "an earlier restore")
}

func TestVaultRestoreTakesOnlyTheKeysOfReplaceSignersAsNew(t *testing.T) {
	options := deployment.DefaultOptions()
	options.SetL1(1, "http://l1.invalid")
	d, err := deployment.Create(t.TempDir(), options)
	require.NoError(t, err)
	checkKeys := func() error {
		loaded, err := deployment.Load(d.Directory)
		require.NoError(t, err)
		plan := RestorePlan{OldVoters: []replica.Member{{Signer: protocol.Address{1}}}}
		for _, voter := range loaded.GetInstances(deployment.Node) {
			plan.NewVoters = append(plan.NewVoters, voter.GetMember())
		}
		plan.UsedSigners, err = loadUsedSigners(&RestoreOptions{Domain: d.Domain, Deployment: loaded}, nil)
		require.NoError(t, err)
		return checkOldCertificatesAreVoid(t.Context(), new(modelVault), plan)
	}
	require.ErrorContains(t, checkKeys(), "payout certificates are still valid")
	_, _, err = d.ReplaceSigners()
	require.NoError(t, err)
	require.ErrorContains(t, checkKeys(), "run `arbiter l1 signers` with the new keys")
}
