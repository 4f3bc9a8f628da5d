package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/executor"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/members"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func newWorkersCommand() *cli.Command {
	return &cli.Command{
		Name:  "workers",
		Usage: "list the connected workers, or replace their credential",
		Flags: []cli.Flag{
			&cli.StringFlag{
				Name: "network", Usage: "`PATH` of the directory that init or devnet wrote", TakesFile: true,
				DefaultText: "the one that holds --tls-dir or the working directory",
			},
			&cli.StringFlag{
				Name: "tls-dir", Usage: "`DIR` with an operator's certificate", TakesFile: true,
				DefaultText: "admin/operator in --network",
			},
			&cli.StringSliceFlag{
				Name: "executor", Usage: "`HOST:PORT` of an executor's listen; repeat it for each",
				DefaultText: "those of --network", Local: true,
			},
			cliutil.NewJSONFlag(),
		},
		Action: listWorkers,
		Commands: []*cli.Command{{
			Name:  "replace-credential",
			Usage: "revoke the certificate in DIR/worker, which disconnects every worker, and write a new one",
			Flags: []cli.Flag{
				&cli.DurationFlag{Name: "timeout", Usage: "time limit for the command", Value: time.Minute},
			},
			Action: replaceWorkerCredential,
		}},
	}
}

// loadWorkersOperator returns the deployment, and the identity of --tls-dir or else the deployment's own operator.
func loadWorkersOperator(command *cli.Command) (*deployment.Deployment, *pki.Identity, error) {
	found, err := findDeployment(command, nil)
	if errors.Is(err, deployment.ErrNotFound) {
		return nil, nil, errors.New("--network must be the directory that init or devnet wrote")
	} else if err != nil {
		return nil, nil, err
	}
	if !command.IsSet("tls-dir") {
		if err := command.Set("tls-dir", filepath.Dir(string(found.GetOperatorTLS().Key))); err != nil {
			return nil, nil, err
		}
	}
	operator, err := loadOperator(command)
	return found, operator, err
}

func listWorkers(ctx context.Context, command *cli.Command) (err error) {
	var operator *pki.Identity
	addresses := command.StringSlice("executor")
	if len(addresses) > 0 && command.IsSet("tls-dir") {
		operator, err = loadOperator(command)
	} else {
		var found *deployment.Deployment
		if found, operator, err = loadWorkersOperator(command); err == nil && len(addresses) == 0 {
			addresses = found.ListPlannerAddresses()
		}
	}
	if err != nil {
		return err
	}
	workers, failures, err := executor.ListWorkers(ctx, operator, addresses)
	if err != nil {
		return err
	}
	for _, failure := range failures {
		fmt.Fprintln(command.Root().ErrWriter, "warning:", failure)
	}
	return cliutil.Print(command, workers, func(table *cliutil.Table) {
		table.AddRow("ID", "ADDRESS", "SLOTS", "BUSY", "SPEED", "STATE", "EXECUTORS")
		for _, w := range workers {
			table.AddRow(w.ID, w.Address, w.SlotCount, w.BusySlotCount, fmt.Sprintf("%.2f", w.Speed), w.State,
				w.ExecutorCount)
		}
	})
}

func replaceWorkerCredential(ctx context.Context, command *cli.Command) error {
	found, operator, err := loadWorkersOperator(command)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
	defer cancel()
	admin := replica.Admin{Addresses: found.ListVoterAddresses(), TLS: operator.NewClientConfig(pki.RoleReplica, "")}
	certificate, err := found.ReplaceWorkerCredential(func(serial protocol.Hash) error {
		if err := members.RevokeSerial(ctx, admin, serial); err != nil {
			return fmt.Errorf("revoke certificate %s: %w", serial, err)
		}
		return backup.ExtendOperatorRecord(found, protocol.BridgeRecord{RevokedCertificates: []protocol.Hash{serial}})
	})
	if err != nil {
		return fmt.Errorf("%w; repeat this command", err)
	}
	defer fmt.Fprintf(command.Root().ErrWriter,
		"\nThe earlier certificates are revoked. Copy %s to the workers' machines, and restart them.\n",
		found.GetWorker().Directory)
	return printCertificates(command, []*x509.Certificate{certificate})
}
