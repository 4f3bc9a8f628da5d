package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const retryInterval = 500 * time.Millisecond

// ApplyOptions configures Apply.
type ApplyOptions struct {
	// Payer is the L1 owner's key, or without an L1 the custodian's. Nil selects that key in the admin directory.
	Payer *protocol.Signer
	// Gas is the L1 balance to which an underfunded monitor, relayer or guardian is topped up.
	Gas protocol.Amount
	// ReportProgress receives one line for each change and each new reason to wait, from several goroutines.
	ReportProgress func(line string)
}

// application is one run of Apply.
type application struct {
	*Reconciler
	ApplyOptions
	// cluster is the state at the start of the run.
	cluster  *governance.Cluster
	operator *pki.Identity
}

// Apply makes every change that needs no governors, and returns once the new members vote. It changes nothing while the
// governors have not approved the files.
func (r *Reconciler) Apply(ctx context.Context, options ApplyOptions) error {
	operator, err := r.files.GetOperatorTLS().Load(pki.RoleOperator)
	if err != nil {
		return err
	}
	cluster, err := governance.FetchCluster(ctx, r.arbiter)
	if err != nil {
		return err
	}
	if err := r.checkApproved(cluster); err != nil {
		return err
	}
	a := &application{r, options, cluster, operator}
	// Neither half waits for the other: retired members and pausers must go even if L1 or a new host is down.
	paymentError := make(chan error, 1)
	go func() { paymentError <- a.makePayments(ctx) }()
	memberError := a.changeMembers(ctx)
	return errors.Join(memberError, <-paymentError)
}

func (r *Reconciler) checkApproved(cluster *governance.Cluster) error {
	network, err := config.LoadNetwork(r.files.GetNetworkPath())
	if err != nil {
		return err
	}
	if err := cluster.CheckFirstGovernors(network); err != nil {
		return err
	}
	target := listSigners(r.files.Instances)
	isTarget := func(set protocol.SignerSet) bool {
		return set.Version >= cluster.NextSignerVersion && protocol.AreSignersEqual(set.Signers, target)
	}
	needsApproval := len(cluster.Rules.Parameters.Governors) > 0 &&
		!protocol.AreSignersEqual(target, cluster.ListSigners())
	if needsApproval && !slices.ContainsFunc(protocol.ListApprovedSigners(cluster.History), isTarget) {
		return errors.New("the governors have not approved the deployment's signers: " +
			"pass the signed file from arbiter governance draft --deployment")
	}
	return nil
}

// makePayments tries each payment once, because one that reports a failure may still arrive.
func (a *application) makePayments(ctx context.Context) error {
	if a.Contracts == nil {
		return a.depositBonds(ctx)
	}
	pausersError := a.updatePausers(ctx)
	gasError := a.fundGas(ctx)
	return errors.Join(pausersError, gasError, a.depositBonds(ctx))
}

// depositBonds raises the balance of each proposer and prover to the bond.
func (a *application) depositBonds(ctx context.Context) error {
	// A deposit that is credited between this read and that of its account counts twice, which only withholds money.
	uncredited, err := a.listUncreditedDeposits(ctx)
	if err != nil {
		return err
	}
	bond := selectLarger(a.cluster.Rules.Parameters.Bond, a.cluster.GetFutureParameters().Bond)
	agents := slices.Concat(a.files.GetInstances(deployment.Proposer), a.files.GetInstances(deployment.Prover))
	for _, agent := range agents {
		account, err := a.arbiter.GetAccount(ctx, agent.Signer)
		if err != nil {
			return err
		}
		for _, deposit := range uncredited {
			if deposit.Account == agent.Signer {
				account.Balance, _ = account.Balance.Add(deposit.Amount)
			}
		}
		switch {
		case account.Eliminated:
			a.ReportProgress(agent.Name + " is eliminated, and needs a new key")
		case account.Balance.Cmp(bond) < 0:
			if err := a.depositBond(ctx, agent, account.Version, bond.Sub(account.Balance)); err != nil {
				return fmt.Errorf("bond %s: %w", agent.Name, err)
			}
		}
	}
	return nil
}

func (a *application) listUncreditedDeposits(ctx context.Context) ([]l1.Deposit, error) {
	if a.cluster.Domain.Vault == nil {
		return nil, nil
	}
	summary, err := a.arbiter.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	return a.Contracts.ListLatestDeposits(ctx, summary.DepositCount)
}

func (a *application) depositBond(
	ctx context.Context, agent *deployment.Instance, accountVersion protocol.Uint64, amount protocol.Amount,
) error {
	report := fmt.Sprintf("deposited %s for the bond of %s", amount, agent.Name)
	if a.cluster.Domain.Vault != nil {
		return a.sendCall(ctx, a.Contracts.NewDepositCall(agent.Signer, amount), report)
	}
	custodian, err := a.loadPayer(deployment.CustodianKey)
	if err != nil {
		return err
	}
	// The version rises with the deposit, so a repetition after an unknown outcome has the same ID.
	id := crypto.Keccak256Hash(fmt.Appendf(nil, "bond of %s at version %d", agent.Signer, accountVersion))
	deposit := &protocol.Deposit{DepositID: id, Account: agent.Signer, Amount: amount}
	_, err = a.arbiter.SignAndSubmit(ctx, custodian, &protocol.Submission{Deposit: deposit})
	return a.reportSuccess(err, report)
}

func (a *application) loadPayer(keyName string) (*protocol.Signer, error) {
	if a.Payer != nil && (a.Contracts == nil || keyName == deployment.L1OwnerKey) {
		return a.Payer, nil
	}
	payer, err := a.files.GetAdminKey(keyName).Load()
	if err != nil {
		return nil, fmt.Errorf("the %s key is needed, in the admin directory or as --keystore: %w", keyName, err)
	}
	return payer, nil
}

func (a *application) reportSuccess(err error, line string) error {
	if err == nil {
		a.ReportProgress(line)
	}
	return err
}

// repeatUntilDone repeats an idempotent step until it succeeds or ctx ends, and reports each new reason to wait.
func (a *application) repeatUntilDone(ctx context.Context, step func(context.Context) error) error {
	isReported := map[string]bool{}
	return service.WaitUntil(ctx, retryInterval, func() error {
		err := step(ctx)
		if err == nil {
			return nil
		}
		// A joined error has one reason on each line, and several nodes can give the same one.
		for reason := range strings.SplitSeq(err.Error(), "\n") {
			if !isReported[reason] {
				isReported[reason] = true
				a.ReportProgress("waiting: " + reason)
			}
		}
		return err
	})
}
