package cliutil

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/urfave/cli/v3"
	"golang.org/x/term"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// NewKeyFlags returns --keystore, --password-file and --key-url after the command's own flags.
func NewKeyFlags(ownFlags ...cli.Flag) []cli.Flag {
	return append(ownFlags,
		&cli.StringFlag{
			Name: "keystore", Usage: "encrypted Ethereum keystore `FILE`, or a file that names an external key",
			TakesFile: true,
		},
		&cli.StringFlag{
			Name: "password-file", Usage: "`FILE` whose first line is the keystore's password", TakesFile: true,
			DefaultText: "NAME.password beside NAME.json if it exists, otherwise a prompt",
		},
		NewKeyURLFlag(),
	)
}

// NewKeyURLFlag returns --key-url.
func NewKeyURLFlag() cli.Flag {
	return &cli.StringFlag{Name: "key-url", Usage: "pkcs11: or awskms: `URL` of an external key, instead of --keystore"}
}

// HasKey reports whether --keystore or --key-url is set.
func HasKey(command *cli.Command) bool { return command.IsSet("keystore") || command.IsSet("key-url") }

// GetKeyFile returns the files that --keystore and --password-file name.
func GetKeyFile(command *cli.Command) keys.File {
	file := keys.NewFile(command.String("keystore"))
	if command.IsSet("password-file") {
		file.PasswordFile = config.Path(command.String("password-file"))
	}
	return file
}

// SelectKey returns the key that the flags of NewKeyFlags name. A flag overrides the other one's environment variable.
func SelectKey(command *cli.Command) (keys.File, error) {
	usesURL := command.IsSet("key-url")
	if usesURL && command.IsSet("keystore") {
		usesURL = IsSetExplicitly(command, "key-url")
		if usesURL == IsSetExplicitly(command, "keystore") {
			return keys.File{}, newUsageError(command,
				errors.New("--keystore and --key-url are both set, expected one"))
		}
	}
	switch {
	case usesURL:
		return keys.File{URL: command.String("key-url")}, keys.CheckURL("--key-url", command.String("key-url"))
	case !command.IsSet("keystore"):
		return keys.File{}, newUsageError(command, errors.New("--keystore or --key-url is required"))
	}
	if _, err := os.Stat(command.String("keystore")); err != nil {
		return keys.File{}, fmt.Errorf("--keystore: %w", err)
	}
	return GetKeyFile(command), nil
}

// OpenSigner returns the key of SelectKey for signing. It can prompt for a keystore's password.
func OpenSigner(ctx context.Context, command *cli.Command) (protocol.DigestSigner, error) {
	file, err := SelectKey(command)
	if err != nil {
		return nil, err
	}
	if file.IsExternal() {
		return file.Open(ctx, nil)
	}
	password, _, err := ReadPassword(command)
	if err != nil {
		return nil, err
	}
	signer, err := keys.Decrypt(string(file.Keystore), password)
	if err != nil {
		return nil, err
	}
	return signer, nil
}

// ReadPassword returns the password of --keystore, and whether the user typed it.
func ReadPassword(command *cli.Command) (password string, prompted bool, err error) {
	path := string(GetKeyFile(command).PasswordFile)
	if _, err := os.Stat(path); err != nil && !command.IsSet("password-file") {
		password, err := PromptPassword("Password: ")
		return password, true, err
	}
	password, err = keys.ReadPassword(path)
	return password, false, err
}

// PromptPassword reads a line from the terminal without echo.
func PromptPassword(prompt string) (string, error) {
	descriptor := int(os.Stdin.Fd())
	state, err := term.MakeRaw(descriptor)
	if err != nil {
		return "", errors.New("--password-file is required, because standard input is not a terminal")
	}
	// In raw mode Ctrl-C ends the read with an error instead of raising SIGINT, so the terminal is always restored.
	password, err := term.NewTerminal(os.Stdin, "").ReadPassword(prompt)
	if err := errors.Join(err, term.Restore(descriptor, state)); err != nil {
		return "", fmt.Errorf("read password: %w", err)
	}
	return password, nil
}
