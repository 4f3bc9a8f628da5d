package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/members"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func newCertificateRevokeCommand() *cli.Command {
	var serial protocol.Hash
	return &cli.Command{
		Name:  "revoke",
		Usage: "permanently add a certificate to the cluster's revocation list",
		Flags: append(newAdminFlags(),
			&cli.StringFlag{Name: "cert", Usage: "certificate `FILE` to revoke", TakesFile: true},
			cliutil.NewTextFlag("serial", "its `SERIAL` number instead, as certificate list prints it", &serial),
			newDeploymentDirectoryFlag(),
			&cli.DurationFlag{Name: "timeout", Usage: "time limit for the command", Value: time.Minute},
			cliutil.NewJSONFlag(),
		),
		Action: func(ctx context.Context, command *cli.Command) error {
			if command.IsSet("cert") == command.IsSet("serial") {
				return errors.New("exactly one of --cert and --serial is required")
			}
			certificate, findError := findCertificate(command, serial)
			operator, err := loadOperator(command)
			if err := cmp.Or(findError, err); err != nil {
				return err
			}
			if certificate != nil {
				if err := operator.CheckRevocable(certificate); err != nil {
					return err
				}
				serial = pki.GetSerial(certificate)
			}
			return revokeCertificate(ctx, command, serial)
		},
	}
}

func revokeCertificate(ctx context.Context, command *cli.Command, serial protocol.Hash) error {
	admin, err := loadAdmin(command)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
	defer cancel()
	if err := members.RevokeSerial(ctx, admin, serial); err != nil {
		return err
	}
	revocation := protocol.BridgeRecord{RevokedCertificates: []protocol.Hash{serial}}
	if err := recordKnownChange(command, nil, revocation); err != nil {
		return protocol.WrapUnknownOutcome(err, "certificate %s is revoked", serial)
	}
	return cliutil.Print(command, map[string]any{"revoked": serial}, func(table *cliutil.Table) {
		table.AddRow("revoked", serial)
	})
}

// findCertificate returns that of --cert, or else the known one with serial, or nil.
func findCertificate(command *cli.Command, serial protocol.Hash) (*x509.Certificate, error) {
	if command.IsSet("cert") {
		return pki.LoadCertificate(command.String("cert"))
	}
	known, err := listKnownCertificates(command)
	index := slices.IndexFunc(known, func(c *x509.Certificate) bool { return pki.GetSerial(c) == serial })
	if index >= 0 {
		return known[index], nil
	}
	// The serial number may be all that remains of a stolen certificate, so nothing local prevents its revocation.
	fmt.Fprintln(command.Root().ErrWriter, "warning: --serial is unverified:",
		cmp.Or(err, errors.New("the directory of --network has no such certificate")))
	return nil, nil
}

// listKnownCertificates returns those in the deployment's directory, or none without such a directory.
func listKnownCertificates(command *cli.Command) ([]*x509.Certificate, error) {
	found, err := findDeployment(command, nil)
	if errors.Is(err, deployment.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return found.ListCertificates()
}

// loadOperator returns the identity of --tls-dir. It refuses the servers that the operator's record lists as revoked.
func loadOperator(command *cli.Command) (*pki.Identity, error) {
	operator, err := pki.GetFiles(command.String("tls-dir")).Load(pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	found, err := findDeployment(command, nil)
	if err == nil {
		operator.RevokedSerials, err = backup.ListRevokedSerials(found)
	}
	// A damaged local file must not prevent a backup or a revocation.
	if err != nil && !errors.Is(err, deployment.ErrNotFound) {
		fmt.Fprintln(command.Root().ErrWriter, "warning: the revoked certificates are unknown:", err)
	}
	return operator, nil
}
