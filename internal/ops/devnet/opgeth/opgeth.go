// Package opgeth is a test fixture: an OP Stack chain of unmodified op-geth nodes with the Jovian rules and the
// standard contracts. Its Driver stands in for each node's op-node. It posts no batches, so the nodes execute every
// block but derive none from L1. No service imports this package.
package opgeth

import (
	"context"
	_ "embed"
	"io"
	"strconv"

	"arbiter/internal/ops/devnet/geth"
)

var (
	//go:embed op-geth.mod
	moduleFile []byte
	//go:embed op-geth.sum
	checksumFile []byte
)

// BuildBinary is geth.Module.BuildBinary for the pinned, unmodified op-geth.
func BuildBinary(ctx context.Context, progress io.Writer) (string, error) {
	module := geth.Module{Name: "op-geth", ModuleFile: moduleFile, ChecksumFile: checksumFile}
	return module.BuildBinary(ctx, progress)
}

// Chain determines the genesis and the generated traffic.
type Chain struct {
	ChainID uint64 `json:"chainId"`
	// AccountCount accounts send TransactionsPerBlock signed transactions per block. Seed determines their keys.
	AccountCount         int    `json:"accountCount"`
	TransactionsPerBlock int    `json:"transactionsPerBlock"`
	Seed                 uint64 `json:"seed"`
}

// GetCommand returns the command line of a node of the chain.
func (c Chain) GetCommand(node geth.Node) []string {
	return append(node.GetCommand(), "--networkid", strconv.FormatUint(c.ChainID, 10))
}
