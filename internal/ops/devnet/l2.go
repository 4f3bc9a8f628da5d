package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/opgeth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const (
	l2DirectoryName           = "op-geth"
	maxL2AccountCount         = 1_000_000
	maxL2TransactionsPerBlock = 10_000
)

// The values of --chain.
const (
	ChainReference = "reference"
	ChainOpGeth    = "op-geth"
)

// CheckChain returns an error unless kind is a value of --chain.
func CheckChain(kind string) error {
	if kind != ChainReference && kind != ChainOpGeth {
		return fmt.Errorf("chain is %q, expected %s or %s", kind, ChainReference, ChainOpGeth)
	}
	return nil
}

// L2Descriptor describes the chain of `arbiter devnet --chain op-geth`.
type L2Descriptor struct {
	// RPCURL is the eth API of the op-geth that builds the blocks while it is up.
	RPCURL  string `json:"rpcUrl"`
	ChainID uint64 `json:"chainId"`
	// The contracts are on L1. Anyone can mint the ERC-20 token by sending it ETH.
	L1StandardBridge       protocol.Address `json:"l1StandardBridge"`
	L1CrossDomainMessenger protocol.Address `json:"l1CrossDomainMessenger"`
	L1Token                protocol.Address `json:"l1Token"`
}

func (c *L2Chain) getDescriptor() *L2Descriptor {
	return &L2Descriptor{
		RPCURL: c.Nodes[0].GetURL(), ChainID: c.manifest.ChainID, L1StandardBridge: opgeth.L1Bridge.GetAddress(),
		L1CrossDomainMessenger: opgeth.L1Messenger.GetAddress(), L1Token: opgeth.L1Token.GetAddress(),
	}
}

// HasL2 reports whether OpenWithL2 has used directory.
func HasL2(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, l2DirectoryName))
	return err == nil
}

// OpenWithL2 is Open for a deployment that settles a chain of op-geth nodes. It starts those nodes, because the
// deployment's anchor is their genesis block. A new chain takes its traffic and pace from options.Rollup.
func OpenWithL2(
	ctx context.Context, binary, opGethBinary, directory string, options deployment.Options,
) (*Devnet, error) {
	isNew := !HasL2(directory)
	if _, err := deployment.Load(directory); err == nil && isNew {
		return nil, fmt.Errorf("%s holds a devnet of the reference rollup: choose another directory", directory)
	}
	manifest, manifestError := describeL2(&options)
	l2Directory, pathError := filepath.Abs(filepath.Join(directory, l2DirectoryName))
	if err := cmp.Or(manifestError, pathError); err != nil {
		return nil, err
	}
	var d *Devnet
	chain, err := startL2Chain(ctx, opGethBinary, l2Directory, manifest)
	if err == nil {
		d, err = chain.openDevnet(ctx, binary, directory, options)
	}
	if err != nil && chain != nil {
		err = errors.Join(err, chain.Close())
	}
	if err != nil && isNew { // The next attempt may have other options.
		err = errors.Join(err, os.RemoveAll(l2Directory))
	}
	return d, err
}

// InitializeWithL2 is Initialize with the --rollup-urls of a new chain, which builds blocks as fast as it can.
func InitializeWithL2(
	ctx context.Context, binary, opGethBinary, directory string, traffic opgeth.Chain, flags map[string]any,
) (*Devnet, error) {
	if err := checkTraffic(traffic); err != nil {
		return nil, err
	}
	chain, err := startL2Chain(ctx, opGethBinary, filepath.Join(directory, l2DirectoryName), l2Manifest{Chain: traffic})
	if err != nil {
		return nil, err
	}
	flags["rollup-urls"] = strings.Join(chain.RollupURLs, ",")
	d, err := Initialize(ctx, binary, directory, flags)
	if err != nil {
		return nil, errors.Join(err, chain.Close())
	}
	d.L2 = chain
	return d, nil
}

func describeL2(options *deployment.Options) (l2Manifest, error) {
	traffic := options.Rollup.Chain
	blockCount := max(1, options.Genesis.BlocksPerEpoch)
	manifest := l2Manifest{
		Chain: opgeth.Chain{
			ChainID: options.Genesis.ChainID, AccountCount: traffic.Accounts,
			TransactionsPerBlock: traffic.TransfersPerBlock, Seed: traffic.Seed,
		},
		BlockInterval: time.Duration(uint64(options.Rollup.EpochInterval) / blockCount),
	}
	return manifest, checkTraffic(manifest.Chain)
}

func checkTraffic(traffic opgeth.Chain) error {
	return cmp.Or(
		config.CheckRange("account count", traffic.AccountCount, 1, maxL2AccountCount),
		config.CheckRange("transactions per block", traffic.TransactionsPerBlock, 0, maxL2TransactionsPerBlock),
	)
}

func (c *L2Chain) openDevnet(
	ctx context.Context, binary, directory string, options deployment.Options,
) (*Devnet, error) {
	if err := options.SetExistingChain(c.RollupURLs); err != nil {
		return nil, err
	}
	options.Chain.HasPublicRollupNodes = true
	for _, node := range c.Nodes {
		options.Chain.L2URLs = append(options.Chain.L2URLs, node.GetURL())
	}
	nodes, err := opstack.NewFailoverClient(c.RollupURLs, nil)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	options.Genesis.GenesisRoot, err = nodes.GetAnchorRoot(ctx, 0)
	if err != nil {
		return nil, err
	}
	d, err := Open(binary, directory, options)
	if err != nil {
		return nil, err
	}
	if !d.Resumed { // The user has ETH only on L1, and deposits it.
		if err := d.GetAdminKey(deployment.UserKey).Create(protocol.GenerateSigner()); err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	d.L2 = c
	return d, nil
}

// getL2Supply returns all ETH that the rollup has without deposits.
func (d *Devnet) getL2Supply() (protocol.Amount, error) {
	if d.L2 == nil {
		return d.GetRollupSupply()
	}
	return l1.ToAmount(d.L2.manifest.GetSupply()), nil
}

// connectL2 deploys the messenger and the standard bridge, and makes the driver follow the portal's deposits.
func (d *Devnet) connectL2(ctx context.Context) error {
	portal := d.L1.Contracts.Portal.Address
	if err := opgeth.DeployL1Contracts(ctx, d.L1.Client, d.L1.wallet, portal); err != nil {
		return err
	}
	return d.L2.FollowL1(ctx, d.L1.Client, portal)
}
