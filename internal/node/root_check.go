package node

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const (
	confirmedRootName = "confirmed-root.json"
	rootReadTimeout   = 30 * time.Second
)

// RootCheckConfig is the part of Config that decides which roots a voter signs.
type RootCheckConfig struct {
	RollupURLs     []string           `toml:"rollup_urls,omitempty" comment:"This host's rollup node. The voter signs only roots that it has computed, or a majority of several."`
	Signers        []protocol.Address `toml:"signers,omitempty" comment:"Key addresses of the voters. Their certificate replaces the check of epochs that the rollup node lacks."`
	TrustedEpoch   uint64             `toml:"trusted_epoch,omitempty" comment:"Epoch of a certified root from which the check starts, if the rollup nodes have pruned earlier ones."`
	TrustedClaimID *protocol.Hash     `toml:"trusted_claim_id,omitempty" comment:"Claim ID of that root."`

	RestoredSigners []protocol.Address `toml:"restored_signers,omitempty" comment:"The voters before a restore, once signers no longer has a majority of them."`
}

func (c *RootCheckConfig) validateRootCheck() (err error) {
	if len(c.RollupURLs) > 0 {
		err = errors.Join(
			config.CheckURLs("rollup_urls", c.RollupURLs...),
			config.CheckRequired("signers", len(c.Signers)),
		)
	}
	if (c.TrustedEpoch > 0) != (c.TrustedClaimID != nil) {
		err = errors.Join(err, errors.New("trusted_epoch and trusted_claim_id must be set together"))
	}
	return err
}

func (c *Config) newCheckOptions(nodes *opstack.Client, logger *slog.Logger) certify.CheckOptions {
	options := certify.CheckOptions{
		Signers: c.Signers, RestoredSigners: c.RestoredSigners,
		Path: filepath.Join(string(c.DataDir), confirmedRootName), Logger: logger,
	}
	if c.TrustedClaimID != nil {
		options.TrustedRoot = protocol.Root{Epoch: protocol.Uint64(c.TrustedEpoch), ClaimID: *c.TrustedClaimID}
	}
	options.ReadRoot = func(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
		ctx, cancel := context.WithTimeout(ctx, rootReadTimeout)
		defer cancel()
		return opstack.QueryMajority(ctx, nodes, func(ctx context.Context, node *opstack.Node) (protocol.Hash, error) {
			return node.GetExecutedRoot(ctx, epoch)
		})
	}
	return options
}
