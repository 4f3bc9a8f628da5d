package reconcile

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/relayer"
	"arbiter/protocol"
)

// gasReserve is the gas that an online key must be able to buy at the current fee cap: about ten pauses.
const gasReserve = 2_000_000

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
	underfunded, gasError := r.listUnderfunded(ctx, cluster)
	if err := errors.Join(progressError, pausersError, gasError); err != nil {
		return err
	}
	if signers := cluster.ListSigners(); !protocol.AreSignersEqual(progress.Signers, signers) {
		found.addf(SubjectSigners, "L1 has %v, but the cluster has %v", progress.Signers, signers)
	}
	// Only a PortalGuardian has pausers, and only once the portal respects the deployment's games.
	if pausers != nil {
		for _, address := range governance.Subtract(listPausers(cluster), pausers) {
			found.addf(SubjectPausers, "the monitor or guardian %s cannot pause the portal", address)
		}
	}
	for _, address := range governance.Subtract(pausers, listPausers(cluster)) {
		found.addf(SubjectPausers, "%s can pause the portal, but is no monitor or guardian", address)
	}
	for _, account := range underfunded {
		found.addf(SubjectGas, "%s %s has %s, expected at least %s",
			account.name, account.address, account.balance, account.minimum)
	}
	return nil
}

// listPausers returns the keys that have or will have the right to pause.
func listPausers(cluster *governance.Cluster) []protocol.Address {
	current := cluster.Rules.Parameters
	future := cluster.GetFutureParameters()
	return protocol.AppendMissing(nil,
		slices.Concat(current.Monitors, current.Guardians, future.Monitors, future.Guardians)...)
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
	return accounts
}

// listUnderfunded returns the accounts that are below their minimum or cannot buy gasReserve, with their balances.
func (r *Reconciler) listUnderfunded(
	ctx context.Context, cluster *governance.Cluster,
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
		balance, err := node.BalanceAt(ctx, account.address, nil)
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

// updatePausers does nothing if the portal's guardian is not the contract that has pausers.
func (a *application) updatePausers(ctx context.Context) error {
	pausers, err := a.Contracts.GetPausers(ctx)
	if err != nil || pausers == nil || protocol.AreSignersEqual(pausers, listPausers(a.cluster)) {
		return err
	}
	call, err := a.Contracts.NewSetPausersCall(ctx, listPausers(a.cluster))
	if err != nil {
		return err
	}
	payer, err := a.loadPayer(deployment.L1OwnerKey)
	if err != nil {
		return err
	}
	if call.From != payer.Address() {
		return fmt.Errorf("to update the portal's pausers, %s must call %s with %s", call.From, call.To, call.Data)
	}
	return a.sendCall(ctx, call.Call, "updated the portal's pausers")
}

func (a *application) fundGas(ctx context.Context) error {
	underfunded, err := a.listUnderfunded(ctx, a.cluster)
	if err != nil {
		return err
	}
	for _, account := range underfunded {
		if account.isForeign || account.balance.Cmp(a.Gas) >= 0 {
			continue
		}
		call := l1.Call{Description: "gas for " + account.name, To: account.address, Value: a.Gas.Sub(account.balance)}
		if err := a.sendCall(ctx, call, fmt.Sprintf("sent %s to %s for gas", call.Value, account.name)); err != nil {
			return err
		}
	}
	return nil
}

func (a *application) sendCall(ctx context.Context, call l1.Call, report string) error {
	payer, err := a.loadPayer(deployment.L1OwnerKey)
	if err != nil {
		return err
	}
	_, err = a.Contracts.Client.NewWallet(payer).Send(ctx, call)
	return a.reportSuccess(err, report)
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
