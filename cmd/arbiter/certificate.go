package main

import (
	"context"
	"crypto/x509"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// holderNamePattern matches a DNS name.
var holderNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]{0,62}$`)

// certificateInfo is the printed form of a certificate.
type certificateInfo struct {
	Name      string        `json:"name"`
	Role      pki.Role      `json:"role"`
	ExpiresAt time.Time     `json:"expiresAt"`
	Serial    protocol.Hash `json:"serial"`
}

func newCertificateCommand() *cli.Command {
	newDirectoryFlag := func(name, usage string) cli.Flag {
		return &cli.StringFlag{Name: name, Usage: usage, Required: true, TakesFile: true}
	}
	return &cli.Command{
		Name:  "certificate",
		Usage: "issue, renew and revoke the TLS certificates of operators and services",
		Commands: []*cli.Command{
			newAuthorityCommand("issue", "write a new key and its certificate", issueCertificate,
				&cli.StringFlag{Name: "name", Usage: "`NAME` of the holder, such as alice or node-2", Required: true},
				&cli.StringFlag{Name: "role", Usage: fmt.Sprintf("`ROLE`, one of %v", pki.Roles), Required: true},
				newDirectoryFlag("output", "`DIR` for tls.crt, tls.key and ca.crt")),
			newAuthorityCommand("renew", "replace a holder's key and certificate; restart its service afterward",
				func(command *cli.Command, authority *pki.Authority) ([]*x509.Certificate, error) {
					return loadIssuedCertificate(authority.Renew(command.String("holder-dir")))
				}, newDirectoryFlag("holder-dir", "`DIR` with the tls.crt to replace")),
			newAuthorityCommand("list", "show every certificate that the authority has issued, oldest first",
				func(command *cli.Command, _ *pki.Authority) ([]*x509.Certificate, error) {
					return pki.ListIssued(command.String("ca-dir"))
				}),
			newCertificateRevokeCommand(),
		},
	}
}

// newAuthorityCommand returns an offline command that prints the certificates that operate returns.
func newAuthorityCommand(
	name, usage string, operate func(*cli.Command, *pki.Authority) ([]*x509.Certificate, error), flags ...cli.Flag,
) *cli.Command {
	flags = append(flags, cliutil.NewJSONFlag(),
		&cli.StringFlag{Name: "ca-dir", Usage: "`DIR` with ca.crt and ca.key", Required: true, TakesFile: true})
	action := func(_ context.Context, command *cli.Command) error {
		authority, err := pki.LoadAuthority(command.String("ca-dir"))
		if err != nil {
			return err
		}
		certificates, err := operate(command, authority)
		if err != nil {
			return err
		}
		return printCertificates(command, certificates)
	}
	return &cli.Command{Name: name, Usage: usage, Flags: flags, Action: action}
}

func printCertificates(command *cli.Command, certificates []*x509.Certificate) error {
	infos := make([]certificateInfo, len(certificates))
	for index, certificate := range certificates {
		infos[index] = certificateInfo{
			Name: pki.GetName(certificate), Role: pki.GetRole(certificate),
			ExpiresAt: certificate.NotAfter, Serial: pki.GetSerial(certificate),
		}
	}
	return cliutil.Print(command, infos, func(table *cliutil.Table) {
		table.AddRow("NAME", "ROLE", "EXPIRES", "SERIAL")
		for _, info := range infos {
			table.AddRow(info.Name, info.Role, info.ExpiresAt.Format(time.RFC3339), info.Serial)
		}
	})
}

func issueCertificate(command *cli.Command, authority *pki.Authority) ([]*x509.Certificate, error) {
	role := pki.Role(command.String("role"))
	if !slices.Contains(pki.Roles, role) {
		return nil, fmt.Errorf("--role is %q, expected one of %v", role, pki.Roles)
	}
	if name := command.String("name"); !holderNamePattern.MatchString(name) {
		return nil, fmt.Errorf("--name is %.80q, expected 1 to 63 letters, digits, dots and hyphens", name)
	}
	keyPath := string(pki.GetFiles(command.String("output")).Key)
	if _, err := os.Lstat(keyPath); err == nil {
		return nil, fmt.Errorf("%s: %w; use certificate renew to replace it", keyPath, fs.ErrExist)
	}
	return loadIssuedCertificate(authority.Issue(command.String("output"), command.String("name"), role))
}

func loadIssuedCertificate(files pki.Files, err error) ([]*x509.Certificate, error) {
	if err != nil {
		return nil, err
	}
	certificate, err := pki.LoadCertificate(string(files.Cert))
	return []*x509.Certificate{certificate}, err
}
