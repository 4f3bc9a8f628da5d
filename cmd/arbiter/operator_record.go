package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// recordTimeout starts after a command's change, so that an interrupted command still records that change.
const recordTimeout = 30 * time.Second

func newDeploymentDirectoryFlag() cli.Flag {
	return &cli.StringFlag{
		Name: "network", TakesFile: true, DefaultText: "the one that holds the command's files",
		Usage: "`PATH` of the directory that init wrote, which holds " + backup.OperatorRecordName,
	}
}

// findDeployment returns the deployment whose directory contains the path of a flag, or else the working directory.
// domain is nil if the command does not know the genesis. The error wraps deployment.ErrNotFound if there is none.
func findDeployment(command *cli.Command, domain *protocol.Domain) (*deployment.Deployment, error) {
	return deployment.Find(domain, command.String("tls-dir"), command.String("genesis"), command.String("network"), ".")
}

// recordChange adds the result of readChange to the deployment's operator record, from which a restore takes it.
func recordChange(
	command *cli.Command, domain *protocol.Domain,
	readChange func(*deployment.Deployment) (protocol.BridgeRecord, error),
) error {
	found, err := findDeployment(command, domain)
	if errors.Is(err, deployment.ErrNotFound) {
		fmt.Fprintln(command.Root().ErrWriter, "warning: --network is not the directory that init wrote, so "+
			backup.OperatorRecordName+" lacks this change; take a new backup, or a restore can undo it")
		return nil
	}
	var change protocol.BridgeRecord
	if err == nil {
		change, err = readChange(found)
	}
	if err == nil {
		err = backup.ExtendOperatorRecord(found, change)
	}
	if err != nil && !errors.Is(err, governance.ErrRuleVersion1) {
		return fmt.Errorf("the cluster keeps this command's changes, but a restore can undo them until you take "+
			"a new backup: update %s: %w", backup.OperatorRecordName, err)
	}
	return nil
}

// recordRules records the governance history and the revoked certificates.
func recordRules(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return err
	}
	return recordChange(command, domain, func(*deployment.Deployment) (protocol.BridgeRecord, error) {
		return governance.FetchRecord(ctx, arbiter)
	})
}

// recordMemberRemoval is recordRules for a command without a client. Only the cluster knows the revoked certificate.
func recordMemberRemoval(ctx context.Context, command *cli.Command) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	return recordChange(command, nil, func(found *deployment.Deployment) (protocol.BridgeRecord, error) {
		network, err := config.LoadNetwork(found.Directory)
		if err != nil {
			return protocol.BridgeRecord{}, err
		}
		arbiter, err := connect.NewNetworkClient(network, nil)
		if err != nil {
			return protocol.BridgeRecord{}, err
		}
		defer arbiter.Close()
		return governance.FetchRecord(ctx, arbiter)
	})
}

// recordBridgeState records a pause, its end or a denial.
func recordBridgeState(
	ctx context.Context, command *cli.Command, arbiter *client.Client, state protocol.BridgeState,
) error {
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return err
	}
	return recordKnownChange(command, domain, protocol.BridgeRecord{RuleVersion: protocol.RuleVersion2, Bridge: state})
}

// recordKnownChange records a change that needs no request to the cluster.
func recordKnownChange(command *cli.Command, domain *protocol.Domain, change protocol.BridgeRecord) error {
	return recordChange(command, domain, func(*deployment.Deployment) (protocol.BridgeRecord, error) {
		return change, nil
	})
}
