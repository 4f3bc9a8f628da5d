package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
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
	Payer protocol.DigestSigner
	// Gas is the L1 balance to which an underfunded monitor, relayer, finalizer or guardian is topped up.
	Gas protocol.Amount
	// FindContracts returns nil for a deployment without an L1. Its failure or delay affects only the L1 steps.
	FindContracts func(context.Context) (*l1.Contracts, error)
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
	// wallet is nil until the first L1 transaction.
	wallet *l1.Wallet
	// mayBeMember is true for the name of each retired instance that is not known to have left its group, and
	// revokedSerials has the certificates that this run has revoked. Only changeMembers uses them.
	mayBeMember    map[string]bool
	revokedSerials []protocol.Hash
}

// Apply makes every change that needs no governors, and returns once the new members vote. It changes nothing while the
// governors have not approved the files' signers, and fails afterward if they have not approved the roles.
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
	operator.RevokedSerials = cluster.Rules.RevokedCertificates
	reconciler := *r
	a := &application{Reconciler: &reconciler, ApplyOptions: options, cluster: cluster, operator: operator}
	// Contracts may be read only after loadContracts has returned nil.
	loadContracts := sync.OnceValue(func() (err error) {
		if a.Contracts, err = options.FindContracts(ctx); err != nil {
			a.ReportProgress("skipping the L1 steps: " + err.Error())
		}
		return err
	})
	// Neither half waits for the other: retired members and pausers must go even if L1 or a new host is down.
	paymentError := make(chan error, 1)
	go func() {
		err := loadContracts()
		if err == nil {
			err = a.makePayments(ctx)
		}
		paymentError <- err
	}()
	memberError := a.changeMembers(ctx)
	if memberError == nil && loadContracts() == nil {
		memberError = a.repeatUntilDone(ctx, a.checkL1Signers)
	}
	return errors.Join(memberError, <-paymentError, r.checkRoles(cluster))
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
	pausersError := a.sendCalls(ctx, a.planPausers)
	gasError := a.sendCalls(ctx, a.planGas)
	return errors.Join(pausersError, gasError, a.depositBonds(ctx))
}

// missingBond is the amount that a proposer or prover lacks.
type missingBond struct {
	agent          *deployment.Instance
	accountVersion protocol.Uint64
	amount         protocol.Amount
}

func (b missingBond) describeDeposit() string {
	return fmt.Sprintf("deposited %s for the bond of %s", b.amount, b.agent.Name)
}

// depositBonds raises the balance of each proposer and prover to the bond.
func (a *application) depositBonds(ctx context.Context) error {
	if a.cluster.Domain.Vault != nil {
		return a.sendCalls(ctx, a.planDeposits)
	}
	bonds, listError := a.listMissingBonds(ctx, nil)
	for _, bond := range bonds {
		if err := a.depositBond(ctx, bond); err != nil {
			return errors.Join(listError, fmt.Errorf("bond %s: %w", bond.agent.Name, err))
		}
	}
	return listError
}

// listMissingBonds can return bonds together with an error about other agents.
func (a *application) listMissingBonds(
	ctx context.Context, uncredited []l1.Deposit,
) (bonds []missingBond, failure error) {
	bond := selectLarger(a.cluster.Rules.Parameters.Bond, a.cluster.GetFutureParameters().Bond)
	agents := slices.Concat(a.files.GetInstances(deployment.Proposer), a.files.GetInstances(deployment.Prover))
	for _, agent := range agents {
		account, err := a.arbiter.GetAccount(ctx, agent.Signer)
		if err != nil {
			return nil, err
		}
		for _, deposit := range uncredited {
			if deposit.Account == agent.Signer {
				account.Balance, _ = account.Balance.Add(deposit.Amount)
			}
		}
		isListed := slices.ContainsFunc(bonds, func(b missingBond) bool { return b.agent.Signer == agent.Signer })
		switch err := a.checkNotRevoked(agent.Name, agent.Signer); {
		case account.Eliminated:
			a.ReportProgress(agent.Name + " is eliminated, and needs a new key")
		case isListed || account.Balance.Cmp(bond) >= 0:
		case err != nil:
			failure = errors.Join(failure, err)
		default:
			bonds = append(bonds, missingBond{agent, account.Version, bond.Sub(account.Balance)})
		}
	}
	return bonds, failure
}

// checkNotRevoked precedes each payment, because whoever has stolen a key can withdraw what it receives.
func (a *application) checkNotRevoked(name string, address protocol.Address) error {
	if slices.Contains(a.cluster.Rules.RevokedKeys, address) {
		return fmt.Errorf("%s gets no funds, because its key %s is revoked: give it a new key, and run apply again",
			name, address)
	}
	return nil
}

func (a *application) depositBond(ctx context.Context, bond missingBond) error {
	custodian, err := a.loadPayer(ctx, deployment.CustodianKey)
	if err != nil {
		return err
	}
	// The version rises with the deposit, so a repetition after an unknown outcome has the same ID.
	id := crypto.Keccak256Hash(fmt.Appendf(nil, "bond of %s at version %d", bond.agent.Signer, bond.accountVersion))
	deposit := &protocol.Deposit{DepositID: id, Account: bond.agent.Signer, Amount: bond.amount}
	_, err = a.arbiter.SignAndSubmit(ctx, custodian, &protocol.Submission{Deposit: deposit})
	return a.reportSuccess(err, bond.describeDeposit())
}

func (a *application) loadPayer(ctx context.Context, keyName string) (protocol.DigestSigner, error) {
	if a.Payer != nil && (a.Contracts == nil || keyName == deployment.L1OwnerKey) {
		return a.Payer, nil
	}
	payer, err := a.files.GetAdminKey(keyName).Open(ctx, nil)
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
