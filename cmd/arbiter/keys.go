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
			Usage: "create a keystore from an unencrypted private key, or a file that names the external key --key-url",
			Flags: newCreateFlags(&cli.StringFlag{
				Name: "private-key-file", Usage: "`FILE` with the key as 64 hex digits, or /dev/stdin", TakesFile: true,
			}),
			Action: importKey,
		}, {
			Name:  "address",
			Usage: "check that a keystore or an external key can sign, and print its address",
			Flags: append(cliutil.NewKeyFlags(), cliutil.NewJSONFlag()),
			Action: func(ctx context.Context, command *cli.Command) error {
				signer, err := cliutil.OpenSigner(ctx, command)
				if err == nil {
					err = keys.CheckKey(ctx, signer)
				}
				if err != nil {
					return err
				}
				return printAddress(command, signer.Address())
			},
		}},
	}
}

var errNoKeystore = errors.New("--keystore is required: it names the file to create")

func importKey(ctx context.Context, command *cli.Command) error {
	switch {
	case command.IsSet("private-key-file"):
		signer, err := keys.ReadPrivateKey(command.String("private-key-file"))
		if err != nil {
			return err
		}
		return createKeystore(command, signer)
	case !command.IsSet("key-url"):
		return errors.New("--private-key-file or --key-url is required")
	case !command.IsSet("keystore"):
		return errNoKeystore
	}
	reference, err := keys.NewReference(ctx, command.String("key-url"))
	if err == nil {
		err = reference.CreateFile(cliutil.GetKeyFile(command).Keystore)
	}
	if err != nil {
		return err
	}
	return printAddress(command, reference.Address)
}

func createKeystore(command *cli.Command, signer *protocol.Signer) (err error) {
	switch {
	case cliutil.IsSetExplicitly(command, "key-url"):
		return errors.New("--key-url is not accepted here: create an external key with its signer's own tools")
	case !command.IsSet("keystore"):
		return errNoKeystore
	}
	if command.Bool("random-password") {
		err = cliutil.GetKeyFile(command).Create(signer)
	} else {
		err = encryptWithUserPassword(command, signer)
	}
	if err != nil {
		return err
	}
	return printAddress(command, signer.Address())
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

func printAddress(command *cli.Command, address protocol.Address) error {
	result := map[string]any{"address": address}
	return cliutil.Print(command, result, func(table *cliutil.Table) { table.AddRow(address) })
}
