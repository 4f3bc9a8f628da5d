package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/keys"
)

func newExternalKeyFlag() cli.Flag {
	return &cli.StringSliceFlag{
		Name: "external-key",
		Usage: "`NAME=URL`: the new instance or admin key NAME, such as node-1 or sequencer, " +
			"uses this pkcs11: or awskms: key",
	}
}

// readExternalKeys asks each signer for its address, unless the URL has it.
func readExternalKeys(ctx context.Context, command *cli.Command) (deployment.ExternalKeys, error) {
	requested := deployment.ExternalKeys{}
	for _, pair := range command.StringSlice("external-key") {
		name, url, _ := strings.Cut(strings.TrimSpace(pair), "=")
		if name == "" || url == "" || strings.Contains(name, ":") {
			return nil, fmt.Errorf("--external-key starts with %q, expected NAME=URL with each comma as %%2C", name)
		}
		if _, isRepeated := requested[name]; isRepeated {
			return nil, fmt.Errorf("--external-key names %s twice", name)
		}
		var reference keys.Reference
		if url != "none" {
			var err error
			if reference, err = keys.NewReference(ctx, url); err != nil {
				return nil, fmt.Errorf("--external-key %s: %w", name, err)
			}
		}
		requested[name] = reference
	}
	return requested, nil
}
