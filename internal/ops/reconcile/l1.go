package reconcile

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/relayer"
	"arbiter/protocol"
)

// gasReserve is the gas that an online key must be able to buy at the current fee cap: ten pauses of a deputy.
const gasReserve = 3_000_000

// finalizerReserve buys the creation of the finalizers' contract at their default max_fee_per_gas.
var finalizerReserve = protocol.NewAmount(params.Ether / 5)

// gasAccount is a key that sends L1 transactions.
type gasAccount struct {
	name    string
	address protocol.Address
	// isForeign marks a key that the files lack, which Apply does not fund.
	isForeign bool
	balance   protocol.Amount
	// minimum is the balance that the service needs at any price of gas.
	minimum protocol.Amount
}

func (r *Reconciler) compareL1(ctx context.Context, cluster *governance.Cluster, found *Differences) error {
	progress, progressError := r.Contracts.GetProgress(ctx, nil)
	pausers, pausersError := r.Contracts.GetPausers(ctx)
	underfunded, gasError := r.listUnderfunded(ctx, cluster, nil)
	if err := errors.Join(progressError, pausersError, gasError); err != nil {
		return err
	}
	if signers := cluster.ListSigners(); !protocol.AreSignersEqual(progress.Signers, signers) {
		found.addf(SubjectSigners, "L1 has %v, but the cluster has %v", progress.Signers, signers)
	}
	// Only a PortalGuardian has pausers, and only once the portal respects the deployment's games.
	if pausers != nil {
		for _, address := range governance.Subtract(cluster.ListPausers(), pausers) {
			found.addf(SubjectPausers, "the monitor or guardian %s cannot pause the portal", address)
		}
	}
	for _, address := range governance.Subtract(pausers, cluster.ListPausers()) {
		found.addf(SubjectPausers, "%s can pause the portal, but is no monitor or guardian", address)
	}
	for _, account := range underfunded {
		found.addf(SubjectGas, "%s %s has %s, expected at least %s",
			account.name, account.address, account.balance, account.minimum)
	}
	return r.compareDeputies(ctx, cluster, found)
}

// compareDeputies does nothing unless the portal's guardian is a Safe. That can have deputies of its own, and a
// guardian's key needs no module.
func (r *Reconciler) compareDeputies(ctx context.Context, cluster *governance.Cluster, found *Differences) error {
	deputies, deputiesError := r.Contracts.ListDeputies(ctx)
	isAttached, attachedError := r.Contracts.IsAttached(ctx)
	if err := errors.Join(deputiesError, attachedError); err != nil || deputies == nil {
		return err
	}
	for _, deputy := range deputies {
		isRetired := r.files.FindHolder(r.files.RetiredInstances, deputy) != nil
		if isRetired || slices.Contains(cluster.Rules.RevokedKeys, deputy) {
			found.addf(SubjectPausers, "the retired or revoked key %s can still pause the portal: "+
				"have the guardian Safe disable its DeputyPauseModule", deputy)
		}
	}
	for _, monitor := range r.files.GetInstances(deployment.Monitor) {
		if isAttached && !slices.Contains(deputies, monitor.Signer) {
			found.addf(SubjectPausers, "%s %s cannot pause the portal: "+
				"have the guardian Safe enable a DeputyPauseModule for it", monitor.Name, monitor.Signer)
		}
	}
	return nil
}

func (r *Reconciler) listGasAccounts(cluster *governance.Cluster) (accounts []gasAccount) {
	for _, guardian := range cluster.GetFutureParameters().Guardians {
		isForeign := guardian != r.files.Guardian
		accounts = append(accounts, gasAccount{name: "guardian", address: guardian, isForeign: isForeign})
	}
	for _, instance := range r.files.GetInstances(deployment.Monitor) {
		accounts = append(accounts, gasAccount{name: instance.Name, address: instance.Signer})
	}
	rootReserve := protocol.Amount(relayer.DefaultConfig().RootReserve)
	for _, instance := range r.files.GetInstances(deployment.Relayer) {
		accounts = append(accounts, gasAccount{name: instance.Name, address: instance.Signer, minimum: rootReserve})
	}
	for _, instance := range r.files.GetInstances(deployment.Finalizer) {
		accounts = append(accounts,
			gasAccount{name: instance.Name, address: instance.Signer, minimum: finalizerReserve})
	}
	return accounts
}

// listUnderfunded returns the accounts that are below their minimum or cannot buy gasReserve, with their balances
// after block, or after the latest block if that is nil.
func (r *Reconciler) listUnderfunded(
	ctx context.Context, cluster *governance.Cluster, block *big.Int,
) (selected []gasAccount, err error) {
	node := r.Contracts.Client
	head, err := node.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, err
	}
	fees, err := node.SuggestFees(ctx, head)
	if err != nil {
		return nil, err
	}
	reserve := new(big.Int).Mul(fees.Cap, big.NewInt(gasReserve))
	for _, account := range r.listGasAccounts(cluster) {
		balance, err := node.BalanceAt(ctx, account.address, block)
		if err != nil {
			return nil, err
		}
		account.balance = l1.ToAmount(balance)
		account.minimum = selectLarger(account.minimum, l1.ToAmount(reserve))
		if account.balance.Cmp(account.minimum) < 0 {
			selected = append(selected, account)
		}
	}
	return selected, nil
}

// plannedCall is an L1 call with the line that reports its success.
type plannedCall struct {
	l1.Call
	report string
}

// planFunc returns the calls that the state after an L1 block requires, or after the latest one if block is nil.
// It can return calls together with an error about those that it omits.
type planFunc func(ctx context.Context, block *big.Int) ([]plannedCall, error)

// planPausers returns nothing if the portal's guardian is not the contract that has pausers.
func (a *application) planPausers(ctx context.Context, block *big.Int) ([]plannedCall, error) {
	pausers, err := a.Contracts.AtBlock(block).GetPausers(ctx)
	if err != nil || pausers == nil || protocol.AreSignersEqual(pausers, a.cluster.ListPausers()) {
		return nil, err
	}
	call, err := a.Contracts.NewSetPausersCall(ctx, a.cluster.ListPausers())
	if err != nil {
		return nil, err
	}
	if err := a.loadWallet(ctx); err != nil {
		return nil, err
	}
	if call.From != a.wallet.Address() {
		return nil, fmt.Errorf("to update the portal's pausers, %s must call %s with %s", call.From, call.To, call.Data)
	}
	return []plannedCall{{call.Call, "updated the portal's pausers"}}, nil
}

func (a *application) planGas(ctx context.Context, block *big.Int) (calls []plannedCall, failure error) {
	underfunded, failure := a.listUnderfunded(ctx, a.cluster, block)
	for _, account := range underfunded {
		if account.isForeign || account.balance.Cmp(a.Gas) >= 0 {
			continue
		}
		if err := a.checkNotRevoked(account.name, account.address); err != nil {
			failure = errors.Join(failure, err)
			continue
		}
		call := l1.Call{Description: "gas for " + account.name, To: account.address, Value: a.Gas.Sub(account.balance)}
		calls = append(calls, plannedCall{call, fmt.Sprintf("sent %s to %s for gas", call.Value, account.name)})
	}
	return calls, failure
}

func (a *application) planDeposits(ctx context.Context, block *big.Int) (calls []plannedCall, _ error) {
	summary, err := a.arbiter.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	// A deposit that is credited between this read and that of its account counts twice, which only withholds money.
	uncredited, err := a.Contracts.AtBlock(block).ListLatestDeposits(ctx, summary.DepositCount)
	if err != nil {
		return nil, err
	}
	bonds, err := a.listMissingBonds(ctx, uncredited)
	for _, bond := range bonds {
		call := a.Contracts.NewDepositCall(bond.agent.Signer, bond.amount)
		call.Description = "the bond of " + bond.agent.Name
		calls = append(calls, plannedCall{call, bond.describeDeposit()})
	}
	return calls, err
}

// sendCalls makes the calls of plan. It needs the payer's key only if there are any. It then plans again on a state
// that has all of that key's transactions, so it repeats none of an interrupted or a concurrent run.
func (a *application) sendCalls(ctx context.Context, plan planFunc) error {
	if calls, err := plan(ctx, nil); len(calls) == 0 {
		return err
	}
	if err := a.loadWallet(ctx); err != nil {
		return err
	}
	for {
		if err := a.sendSequence(ctx, plan); !errors.Is(err, l1.ErrNonceTaken) {
			return err
		}
	}
}

func (a *application) sendSequence(ctx context.Context, plan planFunc) error {
	sequence, err := a.wallet.StartSequence(ctx)
	if err != nil {
		return err
	}
	calls, planError := plan(ctx, sequence.Block)
	for _, call := range calls {
		if _, err := sequence.Send(ctx, call.Call); err != nil {
			return errors.Join(planError, err)
		}
		a.ReportProgress(call.report)
	}
	return planError
}

func (a *application) loadWallet(ctx context.Context) error {
	if a.wallet != nil {
		return nil
	}
	payer, err := a.loadPayer(ctx, deployment.L1OwnerKey)
	if err == nil {
		a.wallet = a.Contracts.Client.NewWallet(payer)
	}
	return err
}

// checkL1Signers returns an error until a relayer has delivered the files' signers.
func (a *application) checkL1Signers(ctx context.Context) error {
	if a.Contracts == nil {
		return nil
	}
	progress, err := a.Contracts.GetProgress(ctx, nil)
	if err == nil && !protocol.AreSignersEqual(progress.Signers, listSigners(a.files.Instances)) {
		return errors.New("no relayer has sent the new signers to L1 yet")
	}
	return err
}
