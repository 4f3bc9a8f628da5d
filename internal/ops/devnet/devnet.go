// Package devnet runs a deployment on the loopback interface, with every instance in its own process.
//
// Open generates the files and starts nothing. Before it starts a process, a caller may change the process's Command,
// or its configuration with deployment.EditConfig.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

// Devnet is a deployment and its processes. AddNode and Close must not run concurrently with its other methods.
type Devnet struct {
	*deployment.Deployment
	// Processes has one element per instance.
	Processes []*Process
	// Workers has the results of AddWorker.
	Workers []*Process
	// Custodian signs deposits. It is nil if a vault holds the bonds.
	Custodian *protocol.Signer
	// Client is authenticated as the custodian, and uses the replicas that existed at Open.
	Client *client.Client
	// L1 is nil until StartL1.
	L1 *L1
	// L2 is nil unless OpenWithL2 has returned the devnet.
	L2 *L2Chain
	// Resumed reports whether the directory already held the deployment.
	Resumed bool

	binary   string
	portLock io.Closer
}

// Open resumes the deployment in directory, or creates one from options if there is none. Its processes run binary.
// Every host must be a loopback address. Hosts such as 127.0.0.2 give the layout and the TLS of a real deployment.
func Open(binary, directory string, options deployment.Options) (*Devnet, error) {
	d := &Devnet{binary: binary}
	if err := d.openDeployment(directory, options); err != nil {
		return nil, err
	}
	for _, instance := range d.Instances {
		d.appendProcess(instance)
	}
	if err := d.connectClient(); err != nil {
		return nil, errors.Join(err, d.portLock.Close())
	}
	return d, nil
}

// Attach returns a Devnet for a deployment that something else runs, on any hosts. Its Processes are never started.
func Attach(directory string) (*Devnet, error) {
	loaded, err := deployment.Load(directory)
	if err != nil {
		return nil, err
	}
	d := &Devnet{Deployment: loaded, Resumed: true, portLock: io.NopCloser(nil)}
	for _, instance := range d.Instances {
		d.appendProcess(instance)
	}
	return d, d.connectClient()
}

func (d *Devnet) connectClient() (err error) {
	if d.Domain.Vault == nil {
		d.Custodian, err = d.GetAdminKey(deployment.CustodianKey).Load()
		if err != nil {
			return err
		}
	}
	d.Client, err = d.GetEndpoints().NewClient(client.Options{
		GenesisHash: d.Domain.GenesisHash, Identity: d.Custodian, TrustReportedSigners: true,
	})
	return err
}

func (d *Devnet) openDeployment(directory string, options deployment.Options) (err error) {
	d.Deployment, err = deployment.Load(directory)
	d.Resumed = err == nil
	if d.Resumed {
		return d.reserveOwnBlock()
	} else if !errors.Is(err, deployment.ErrNotFound) {
		return err
	}
	var lockPort int
	d.portLock, lockPort, err = reserveAnyBlock()
	if err != nil {
		return err
	}
	options.BasePort = lockPort + 1
	hasVault := options.Genesis.Vault != nil
	if hasVault {
		options.SetL1(geth.ChainID, newL1Node(options.BasePort).GetURL())
	}
	d.Deployment, err = deployment.Create(directory, options)
	if err == nil {
		err = d.checkPorts()
	}
	if err == nil && hasVault {
		err = d.saveL1URL()
	}
	if err != nil {
		return errors.Join(err, d.portLock.Close())
	}
	return nil
}

// GetProcesses returns the processes of the services, in the order of Processes.
func (d *Devnet) GetProcesses(services ...deployment.Service) []*Process {
	isOther := func(p *Process) bool { return !slices.Contains(services, p.Service) }
	return slices.DeleteFunc(slices.Clone(d.Processes), isOther)
}

// Start starts the stopped processes of each service in turn, and waits until they are ready.
// It first deposits the bond of a proposer or a prover.
func (d *Devnet) Start(ctx context.Context, services ...deployment.Service) error {
	for _, service := range services {
		processes := slices.DeleteFunc(d.GetProcesses(service), (*Process).IsRunning)
		for _, process := range processes {
			if err := d.startProcess(ctx, process); err != nil {
				return err
			}
		}
		for _, process := range processes {
			if err := process.WaitUntilReady(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Devnet) startProcess(ctx context.Context, process *Process) error {
	if process.Service == deployment.Proposer || process.Service == deployment.Prover {
		if err := d.DepositBond(ctx, process.Signer); err != nil {
			return err
		}
	}
	return process.Start()
}

// DepositBond deposits one bond for account. A second call for the same account has no effect.
func (d *Devnet) DepositBond(ctx context.Context, account protocol.Address) error {
	if d.Domain.Vault != nil {
		return d.depositVaultBonds(ctx, account)
	}
	deposit := protocol.Deposit{Account: account, Amount: d.Domain.Bond}
	deposit.DepositID.SetBytes(account[:])
	if _, err := d.Client.SignAndSubmit(ctx, d.Custodian, &protocol.Submission{Deposit: &deposit}); err != nil {
		return fmt.Errorf("deposit the bond of %s: %w", account, err)
	}
	return nil
}

// FindLeader waits until a ready replica reports itself as the leader, and returns its process.
func (d *Devnet) FindLeader(ctx context.Context) (*Process, error) {
	arbiter, err := d.GetEndpoints().NewClient(client.Options{})
	if err != nil {
		return nil, err
	}
	defer arbiter.Close()
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		for index, process := range d.GetProcesses(deployment.Node) {
			status, err := arbiter.SingleAttempt(index).GetStatus(ctx)
			if err == nil && status.Ready && status.Leader == process.Name {
				return process, nil
			}
		}
	}
	return nil, fmt.Errorf("find the leader: %w", ctx.Err())
}

// AddNode generates a replica that is neither started nor a member. See deployment.Deployment.AddNode.
func (d *Devnet) AddNode() (*Process, error) {
	instance, err := d.Deployment.AddNode(deployment.Loopback)
	if err != nil {
		return nil, err
	}
	return d.appendProcess(instance), d.checkPorts()
}

// Close stops the services in reverse order and releases the ports. It reports each process that did not stop cleanly.
func (d *Devnet) Close() (err error) {
	d.Client.Close()
	err = stopProcesses(d.Workers)
	for _, service := range slices.Backward(deployment.Services) {
		err = errors.Join(err, stopProcesses(d.GetProcesses(service)))
	}
	if d.L2 != nil {
		err = errors.Join(err, d.L2.Close())
	}
	if d.L1 != nil {
		err = errors.Join(err, d.L1.Close())
	}
	return errors.Join(err, d.portLock.Close())
}

func stopProcesses(processes []*Process) error {
	var group errgroup.Group
	for _, process := range processes {
		group.Go(process.Stop)
	}
	return group.Wait()
}

func (d *Devnet) appendProcess(instance *deployment.Instance) *Process {
	process := NewProcess(instance, d.binary, string(instance.Service), "--config", instance.GetConfigPath())
	d.Processes = append(d.Processes, process)
	return process
}
