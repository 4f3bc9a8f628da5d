// Package geth runs an unmodified geth as a private L1 with the Amsterdam rules. It takes the place of the consensus
// client, so its caller decides when blocks are built, finalized and reorganized.
package geth

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"arbiter/protocol"
)

// nodeConfig closes the peer-to-peer port, for which geth has no flag.
const nodeConfig = "[Node.P2P]\nListenAddr = \"\"\n"

// storageFlags make geth hand each block and its state to the kernel at once. By default it keeps recent ones in
// memory, and loses finalized deposits if it is killed.
var storageFlags = []string{"--db.engine=leveldb", "--state.scheme=hash", "--gcmode=archive"}

// Node describes one geth process. Its data directory survives restarts.
type Node struct {
	Binary    string
	Directory string
	// Port is the loopback port of the public JSON-RPC API.
	Port int
	// IPCPath is the socket of the Engine API. The path must be shorter than about 100 bytes.
	IPCPath string
	// AmsterdamTime is the timestamp before which a new chain has the Osaka rules.
	AmsterdamTime uint64
}

// GetURL returns the URL of the public JSON-RPC API.
func (n Node) GetURL() string { return fmt.Sprintf("http://127.0.0.1:%d", n.Port) }

// Initialize creates the chain unless the directory already has one. Each of accounts starts with ample ETH.
func (n Node) Initialize(ctx context.Context, accounts ...protocol.Address) error {
	genesis, err := encodeGenesis(n.AmsterdamTime, accounts)
	if err != nil {
		return err
	}
	return n.InitializeFrom(ctx, genesis)
}

// InitializeFrom creates the chain with the JSON genesis, unless the directory already has one.
func (n Node) InitializeFrom(ctx context.Context, genesis []byte) error {
	// The configuration file is written last, so it marks a complete directory.
	if isPresent(n.getConfigPath()) {
		return nil
	}
	genesisPath := n.getGenesisPath()
	err := errors.Join(os.MkdirAll(n.Directory, 0o700), os.WriteFile(genesisPath, genesis, 0o600))
	if err != nil {
		return err
	}
	arguments := slices.Concat(storageFlags, []string{"--datadir", n.getDataDirectory(), "init", genesisPath})
	output, err := exec.CommandContext(ctx, n.Binary, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("geth init: %w\n%s", err, output)
	}
	return os.WriteFile(n.getConfigPath(), []byte(nodeConfig), 0o600)
}

// GetCommand returns the command line. The process listens only on loopback, and contacts no other host.
func (n Node) GetCommand() []string {
	command := []string{
		n.Binary, "--config", n.getConfigPath(), "--datadir", n.getDataDirectory(), "--ipcpath", n.IPCPath,
		"--networkid", strconv.Itoa(ChainID), "--syncmode", "full", "--cache", "64",
		"--nodiscover", "--maxpeers", "0", "--nat", "none", "--authrpc.port", "0",
		"--http", "--http.addr", "127.0.0.1", "--http.port", strconv.Itoa(n.Port),
		"--http.api", "eth,net,txpool,web3",
	}
	return append(command, storageFlags...)
}

func (n Node) getConfigPath() string { return filepath.Join(n.Directory, "config.toml") }

func (n Node) getDataDirectory() string { return filepath.Join(n.Directory, "data") }

func (n Node) getGenesisPath() string { return filepath.Join(n.Directory, "genesis.json") }
