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

// NewKeyFlags returns --keystore and --password-file after the command's own flags.
func NewKeyFlags(ownFlags ...cli.Flag) []cli.Flag {
	return append(ownFlags,
		&cli.StringFlag{Name: "keystore", Usage: "encrypted Ethereum keystore `FILE`", Required: true, TakesFile: true},
		&cli.StringFlag{
			Name: "password-file", Usage: "`FILE` whose first line is the keystore's password", TakesFile: true,
			DefaultText: "NAME.password beside NAME.json if it exists, otherwise a prompt",
		},
	)
}

// GetKeyFile returns the files that the flags of NewKeyFlags name.
func GetKeyFile(command *cli.Command) keys.File {
	file := keys.NewFile(command.String("keystore"))
	if command.IsSet("password-file") {
		file.PasswordFile = config.Path(command.String("password-file"))
	}
	return file
}

// OpenSigner returns the key that the flags of NewKeyFlags name.
func OpenSigner(_ context.Context, command *cli.Command) (protocol.DigestSigner, error) {
	signer, err := LoadSigner(command)
	if err != nil {
		return nil, err
	}
	return signer, nil
}

// LoadSigner decrypts the key that the flags of NewKeyFlags name.
func LoadSigner(command *cli.Command) (*protocol.Signer, error) {
	if _, err := os.Stat(command.String("keystore")); err != nil {
		return nil, fmt.Errorf("--keystore: %w", err)
	}
	password, _, err := ReadPassword(command)
	if err != nil {
		return nil, err
	}
	return keys.Decrypt(command.String("keystore"), password)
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
