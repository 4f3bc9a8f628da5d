package cliutil

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// NewClientFlags returns --network, --rpc-url, --timeout and --json after the command's own flags.
func NewClientFlags(ownFlags ...cli.Flag) []cli.Flag {
	return append(
		ownFlags,
		&cli.StringFlag{
			Name:      "network",
			Usage:     "`PATH` of network.toml, or of the devnet or init directory that holds it",
			TakesFile: true,
		},
		&cli.StringSliceFlag{Name: "rpc-url", Usage: "`URL` of a replica; overrides the URLs of --network"},
		&cli.DurationFlag{
			Name:  "timeout",
			Usage: "time limit for the command, retries included",
			Value: 10 * time.Second,
		},
		NewJSONFlag(),
	)
}

const trustFlagName = "trust-reported-signers"

// NewTrustFlag returns the flag that RequireSigners accepts instead of pinned signers.
func NewTrustFlag() cli.Flag {
	return &cli.BoolFlag{
		Name: trustFlagName, Usage: "without pinned signers, take them from a replica, which can then forge any root",
	}
}

// RequireSigners returns a usage error unless a command with NewTrustFlag can verify roots.
func RequireSigners(ctx context.Context, command *cli.Command) (context.Context, error) {
	network, err := LoadNetwork(command)
	if err == nil && len(network.Signers) == 0 && !command.Bool(trustFlagName) {
		err = newUsageError(command, fmt.Errorf("%w: give --network with a network.toml that has signers, or --%s",
			client.ErrSignersNotPinned, trustFlagName))
	}
	return ctx, err
}

// LoadNetwork returns the deployment that --network and --rpc-url describe.
func LoadNetwork(command *cli.Command) (network config.Network, err error) {
	if path := command.String("network"); path != "" {
		network, err = config.LoadNetwork(path)
		if err != nil {
			return network, fmt.Errorf("--network: %w", err)
		}
	}
	if urls := command.StringSlice("rpc-url"); len(urls) > 0 {
		network.ArbiterURLs = urls
		err = config.CheckURLs("--rpc-url", urls...)
	}
	return network, err
}

// Connect returns a client for the flags of NewClientFlags, once one of its replicas has answered.
func Connect(ctx context.Context, command *cli.Command) (*client.Client, error) {
	return connectAs(ctx, command, nil)
}

func connectAs(ctx context.Context, command *cli.Command, identity protocol.DigestSigner) (*client.Client, error) {
	network, err := LoadNetwork(command)
	if err != nil {
		return nil, err
	}
	if len(network.ArbiterURLs) == 0 {
		return nil, newUsageError(command, errors.New("--network or --rpc-url is required"))
	}
	endpoints := connect.Endpoints{ArbiterURLs: network.ArbiterURLs, ArbiterCA: network.ArbiterCA}
	arbiter, err := endpoints.NewClient(client.Options{
		GenesisHash: network.GenesisHash, Signers: network.Signers, Identity: identity,
		TrustReportedSigners: command.Bool(trustFlagName),
	})
	if err != nil {
		return nil, err
	}
	if err := probeEndpoints(ctx, arbiter, len(network.ArbiterURLs), command.Duration("timeout")); err != nil {
		arbiter.Close()
		return nil, fmt.Errorf("no usable replica at %s:\n%w", strings.Join(network.ArbiterURLs, ", "), err)
	}
	return arbiter, nil
}

// WithClient returns an action that calls action with a connected client and a context that ends after --timeout.
func WithClient(action func(context.Context, *cli.Command, *client.Client) error) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) error {
		return useClient(ctx, command, nil, func(ctx context.Context, arbiter *client.Client) error {
			return action(ctx, command, arbiter)
		})
	}
}

// WithSigner is like WithClient for a command that also has NewKeyFlags. The key authenticates the connection, and the
// timeout starts after the password prompt.
func WithSigner(
	action func(context.Context, *cli.Command, *client.Client, protocol.DigestSigner) error,
) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) error {
		signer, err := OpenSigner(ctx, command)
		if err != nil {
			return err
		}
		return useClient(ctx, command, signer, func(ctx context.Context, arbiter *client.Client) error {
			return action(ctx, command, arbiter, signer)
		})
	}
}

func useClient(
	ctx context.Context,
	command *cli.Command,
	identity protocol.DigestSigner,
	use func(context.Context, *client.Client) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
	defer cancel()
	arbiter, err := connectAs(ctx, command, identity)
	if err != nil {
		return err
	}
	defer arbiter.Close()
	err = use(ctx, arbiter)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("no result within --timeout %s: %w", command.Duration("timeout"), err)
	}
	return err
}

// probeEndpoints connects to all endpoints concurrently, and returns nil at the first success.
func probeEndpoints(ctx context.Context, arbiter *client.Client, endpointCount int, timeout time.Duration) error {
	var joined error
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, endpointCount)
	for index := range endpointCount {
		go func() { results <- connectWithRetries(ctx, arbiter.SingleAttempt(index)) }()
	}
	for range endpointCount {
		err := <-results
		if err == nil {
			return nil
		}
		joined = errors.Join(joined, err)
	}
	return joined
}

// connectWithRetries retries until ctx ends, unless the replica has a wrong genesis or an untrusted certificate.
func connectWithRetries(ctx context.Context, replica *client.Client) error {
	const retryInterval = 100 * time.Millisecond
	var lastError error
	for {
		err := replica.Connect(ctx)
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if err == nil || isUntrusted || errors.Is(err, client.ErrGenesisMismatch) {
			return err
		}
		if ctx.Err() != nil {
			return cmp.Or(lastError, err)
		}
		lastError = err
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
}
