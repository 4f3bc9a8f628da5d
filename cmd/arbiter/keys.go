package main

import (
	"context"
	"errors"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

func newKeysCommand() *cli.Command {
	newCreateFlags := func(ownFlags ...cli.Flag) []cli.Flag {
		return append(
			cliutil.NewKeyFlags(ownFlags...),
			&cli.BoolFlag{
				Name:  "random-password",
				Usage: "generate the password and create its file",
			},
			cliutil.NewJSONFlag(),
		)
	}
	return &cli.Command{
		Name:  "keys",
		Usage: "create and inspect encrypted Ethereum keystore files",
		Commands: []*cli.Command{{
			Name:  "new",
			Usage: "create a keystore with a random key",
			Flags: newCreateFlags(),
			Action: func(_ context.Context, command *cli.Command) error {
				return createKeystore(command, protocol.GenerateSigner())
			},
		}, {
			Name:  "import",
			Usage: "create a keystore from an unencrypted private key",
			Flags: newCreateFlags(&cli.StringFlag{
				Name: "private-key-file", Usage: "`FILE` with the key as 64 hex digits, or /dev/stdin", Required: true,
				TakesFile: true,
			}),
			Action: func(_ context.Context, command *cli.Command) error {
				signer, err := keys.ReadPrivateKey(command.String("private-key-file"))
				if err != nil {
					return err
				}
				return createKeystore(command, signer)
			},
		}, {
			Name:  "address",
			Usage: "decrypt a keystore and print its address",
			Flags: append(cliutil.NewKeyFlags(), cliutil.NewJSONFlag()),
			Action: func(_ context.Context, command *cli.Command) error {
				signer, err := cliutil.LoadSigner(command)
				if err != nil {
					return err
				}
				return printAddress(command, signer)
			},
		}},
	}
}

func createKeystore(command *cli.Command, signer *protocol.Signer) (err error) {
	if command.Bool("random-password") {
		err = cliutil.GetKeyFile(command).Create(signer)
	} else {
		err = encryptWithUserPassword(command, signer)
	}
	if err != nil {
		return err
	}
	return printAddress(command, signer)
}

func encryptWithUserPassword(command *cli.Command, signer *protocol.Signer) error {
	password, prompted, err := cliutil.ReadPassword(command)
	repeated := password
	if err == nil && prompted {
		repeated, err = cliutil.PromptPassword("Repeat the password: ")
	}
	switch {
	case err != nil:
		return err
	case password != repeated:
		return errors.New("the passwords differ")
	case password == "":
		return errors.New("the password is empty")
	}
	return keys.Encrypt(command.String("keystore"), signer, password)
}

func printAddress(command *cli.Command, signer *protocol.Signer) error {
	result := map[string]any{"address": signer.Address()}
	return cliutil.Print(command, result, func(table *cliutil.Table) { table.AddRow(signer.Address()) })
}
