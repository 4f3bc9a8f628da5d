package devnet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// l1WithdrawalDelay is the portal's counterpart of the reference bridge's hold.
const l1WithdrawalDelay = 2 * time.Second

var (
	// L1Schedule is the block production of a running devnet.
	L1Schedule = geth.Schedule{Interval: time.Second, FinalityDepth: 2}
	// deploymentSchedule applies while the contracts are deployed, one transaction a block.
	deploymentSchedule = geth.Schedule{Interval: 2 * pollInterval, IsBackdated: true}
)

// L1 is the L1 of a devnet whose genesis has a vault.
type L1 struct {
	*L1Chain
	Contracts *l1.Contracts

	// mutex guards wallet and depositors.
	mutex  sync.Mutex
	wallet *l1.Wallet
	// depositors holds each account for which the devnet has found or sent a deposit.
	depositors map[protocol.Address]bool
}

// EnableL1 makes a new devnet keep its bonds in a vault and relay its roots. StartL1 must then precede Start.
func EnableL1(options *deployment.Options) {
	options.SetL1(geth.ChainID, "") // Open sets the URL, once it has reserved the ports.
	options.Relayer.PollInterval = config.Duration(L1Schedule.Interval / 10)
	configureFinalizer(&options.Finalizer)
	options.HasOpenExecutors = true
}

// newL1Node returns the node on the last port of the block that starts before basePort.
func newL1Node(basePort int) geth.Node { return geth.Node{Port: basePort + portsPerBlock - 2} }

// listAllProcesses returns Processes, and each geth and op-geth that has been started.
func (d *Devnet) listAllProcesses() []*Process {
	processes := slices.Concat(d.Processes, d.Workers)
	if d.L1 != nil {
		processes = append(processes, d.L1.Process)
	}
	if d.L2 != nil {
		processes = append(processes, d.L2.Processes...)
	}
	return processes
}

// saveL1URL adds the L1 node to network.toml. A real deployment's URL is private, and is not in that file.
func (d *Devnet) saveL1URL() error {
	network := d.GetNetwork()
	network.L1URL = newL1Node(d.BasePort).GetURL()
	return config.Save(d.GetNetworkPath(), "Pass this file to a client command with --network.", network)
}

// StartL1 starts geth and deploys the contracts. The user, the guardian and every instance have ample ETH there.
func (d *Devnet) StartL1(ctx context.Context, gethBinary string) error {
	owner, ownerError := d.GetAdminKey(deployment.L1OwnerKey).Load()
	user, userError := d.GetAdminKey(deployment.UserKey).Load()
	if err := errors.Join(ownerError, userError); err != nil {
		return err
	}
	accounts := append([]protocol.Address{owner.Address(), user.Address()}, d.Domain.Guardians...)
	for _, instance := range d.Instances {
		accounts = append(accounts, instance.Signer)
	}
	node := newL1Node(d.BasePort)
	node.Binary = gethBinary
	node.Directory = filepath.Join(d.Directory, "geth")
	chain, err := StartL1Chain(ctx, node, accounts...)
	if err != nil {
		return err
	}
	d.L1 = &L1{L1Chain: chain, wallet: chain.Client.NewWallet(owner), depositors: map[protocol.Address]bool{}}
	d.L1.wallet.PollInterval = pollInterval
	if d.Resumed {
		chain.SetSchedule(L1Schedule) // Quicker blocks would take the timestamps past the wall clock.
	} else {
		chain.SetSchedule(deploymentSchedule)
	}
	err = d.deployContracts(ctx)
	if err == nil && d.L2 != nil {
		err = d.connectL2(ctx)
	}
	if err != nil {
		return fmt.Errorf("deploy the L1 contracts: %w", err)
	}
	chain.SetSchedule(L1Schedule)
	// Commands refuse a node whose latest block is old, as a backdated one is.
	if _, err := chain.BuildBlock(ctx); err != nil {
		return fmt.Errorf("build a current L1 block: %w", err)
	}
	return d.L1.loadDepositors(ctx)
}

func (d *Devnet) deployContracts(ctx context.Context) error {
	supply, err := d.getL2Supply()
	if err != nil {
		return err
	}
	d.L1.Contracts, _, err = l1.Deploy(ctx, d.L1.wallet, l1.DeployOptions{
		Domain:          d.Domain,
		Signers:         protocol.SignerChange{Signers: d.GetNetwork().Signers},
		Pausers:         slices.Concat(d.Domain.Monitors, d.Domain.Guardians),
		PortalBalance:   supply,
		AcceptsDeposits: d.L2 != nil,
		WithdrawalDelay: l1WithdrawalDelay,
		ReportCall:      func(l1.Call) {},
	})
	return err
}

func (c *L1) loadDepositors(ctx context.Context) error {
	deposits, err := c.Contracts.ListFinalizedDeposits(ctx, 0)
	for _, deposit := range deposits {
		c.depositors[deposit.Account] = true
	}
	return err
}

// sendBonds sends a deposit of one bond for each account that has none, and does not wait for a block.
func (c *L1) sendBonds(ctx context.Context, accounts ...protocol.Address) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, account := range accounts {
		if c.depositors[account] {
			continue
		}
		_, err := c.wallet.Submit(ctx, c.Contracts.NewDepositCall(account, c.Contracts.Domain.Bond))
		if err != nil {
			return fmt.Errorf("deposit the bond of %s: %w", account, err)
		}
		c.depositors[account] = true
	}
	return nil
}

// depositVaultBonds calls sendBonds, and waits until the arbiter has credited each account.
func (d *Devnet) depositVaultBonds(ctx context.Context, accounts ...protocol.Address) error {
	err := d.L1.sendBonds(ctx, accounts...)
	if err != nil {
		return err
	}
	return service.WaitUntil(ctx, L1Schedule.Interval/10, func() error {
		for _, address := range accounts {
			account, err := d.Client.GetAccount(ctx, address)
			if err != nil {
				return err
			}
			if account.Balance.IsZero() && !account.Eliminated {
				return fmt.Errorf("the bond of %s is not credited", address)
			}
		}
		return nil
	})
}

// CheckVault returns an error unless the vault agrees with the arbiter's ledger.
func (d *Devnet) CheckVault(ctx context.Context) error {
	violations, err := d.L1.Contracts.AuditVault(ctx, d.Client)
	if len(violations) > 0 {
		return fmt.Errorf("the vault disagrees with the ledger: %s", strings.Join(violations, "; "))
	}
	return err
}
