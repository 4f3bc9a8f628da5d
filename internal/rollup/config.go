package rollup

import (
	"errors"
	"math"
	"net/url"
	"time"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	maxTransfersPerBlock = 1 << 20
	maxEpochInterval     = config.Duration(30 * 24 * time.Hour)
	// maxBulkWitnessSize limits the ledger and the transfers of a witness. The rest is for signed transactions.
	maxBulkWitnessSize = chain.MaxWitnessSize / 2
)

// Config is the configuration file of a rollup node.
type Config struct {
	service.Settings
	Genesis        config.Path        `toml:"genesis" comment:"Genesis file of the deployment."`
	DataDir        config.Path        `toml:"data_dir" comment:"Directory of the chain."`
	RPCListen      string             `toml:"rpc_listen" comment:"host:port that serves JSON-RPC and the executors' data over HTTP."`
	PriorityToken  string             `toml:"priority_token" comment:"Secret. Requests under /priority/TOKEN have capacity that other requests cannot take."`
	DownloadMbps   int                `toml:"download_bandwidth_mbps,omitempty" comment:"Mbit/s of witness data for other hosts. 0 selects 250. Keep it at half of a link that Raft shares."`
	EpochInterval  config.Duration    `toml:"epoch_interval" comment:"Time in which the sequencer produces the blocks of one epoch. 0s is as fast as possible."`
	EpochLimit     uint64             `toml:"epoch_limit" comment:"Last epoch to produce. 0 is no limit."`
	RetainedEpochs uint64             `toml:"retained_epochs" comment:"Latest epochs whose segments stay provable. Production pauses while this many, and those of two windows, are unresolved. Without [sequencer], all are retained."`
	RPCTLS         pki.PublicFiles    `toml:"rpc_tls,omitempty" comment:"With both files, rpc_listen serves HTTPS beside HTTP."`
	Chain          ChainConfig        `toml:"chain" comment:"Content of the chain. It is equal on all nodes, and cannot change after the first start."`
	Sequencer      *SequencerConfig   `toml:"sequencer,omitempty" comment:"Sealing of epochs. Without this table the node neither sends nor checks seals, and epoch_limit is required."`
	Replication    *ReplicationConfig `toml:"replication,omitempty" comment:"The nodes that share the chain. Without this table the node builds a chain of its own."`
}

// ReplicationConfig makes the node one of a group.
type ReplicationConfig struct {
	Listen string            `toml:"listen" comment:"host:port that the other nodes and operators call, with mutual TLS."`
	Peers  map[string]string `toml:"peers" comment:"host:port of each node by name, this one included. They are the first members. Later the table only supplies addresses."`
	TLS    pki.Files         `toml:"tls" comment:"Certificate with the rollup role. It gives the node its name."`
}

// ChainConfig determines block 0, the generated traffic and the blocks that have a ledger snapshot.
type ChainConfig struct {
	Seed              uint64             `toml:"seed" comment:"Seed of the generated transfers."`
	Accounts          int                `toml:"accounts" comment:"Ledger accounts, among which the generated transfers move funds."`
	TransfersPerBlock int                `toml:"transfers_per_block" comment:"Generated transfers in each block."`
	BlocksPerSnapshot uint64             `toml:"blocks_per_snapshot" comment:"Most blocks between two stored copies of the ledger. Fewer give executors their data sooner and use more disk space."`
	FundedUsers       []protocol.Address `toml:"funded_users" comment:"Addresses that hold user_balance at block 0 and can sign payments and withdrawals."`
	UserBalance       config.Amount      `toml:"user_balance" comment:"Balance of each funded user at block 0."`
}

// SequencerConfig is how the node seals epochs.
type SequencerConfig struct {
	Endpoints []string           `toml:"endpoints" comment:"RPC URLs of the replicas."`
	CA        config.Path        `toml:"ca" comment:"Certificate authority of https endpoints. An empty value selects the system's."`
	Signers   []protocol.Address `toml:"signers" comment:"Certificate addresses of the voters, which must have signed the root of a snapshot. If empty, the node installs none."`
	Key       keys.File          `toml:"key" comment:"Sequencer key. After a governed change, the node uses the matching keystore in the same directory."`
}

// DefaultConfig returns the values of omitted keys, which describe a small chain.
func DefaultConfig() Config {
	return Config{
		RPCListen:      "127.0.0.1:9545",
		EpochInterval:  config.Duration(time.Hour),
		RetainedEpochs: 256,
		Chain: ChainConfig{
			Accounts:          256,
			TransfersPerBlock: 4,
			BlocksPerSnapshot: 900,
			UserBalance:       config.Amount(protocol.NewAmount(10e18)),
		},
	}
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	err := errors.Join(
		config.CheckRequired("genesis", c.Genesis),
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckAddress("rpc_listen", c.RPCListen),
		config.CheckRange("download_bandwidth_mbps", c.DownloadMbps, 0, maxDownloadMbps),
		config.CheckRange("epoch_interval", c.EpochInterval, 0, maxEpochInterval),
		config.CheckRange("epoch_limit", c.EpochLimit, 0, math.MaxUint32),
		config.CheckRange("retained_epochs", c.RetainedEpochs, 1, math.MaxUint32),
		c.RPCTLS.Validate("rpc_tls"),
		c.Chain.Validate(),
	)
	if url.PathEscape(c.PriorityToken) != c.PriorityToken {
		err = errors.Join(err, errors.New("priority_token has a character that a URL path segment cannot hold"))
	}
	if c.Replication != nil {
		err = errors.Join(err, c.Replication.validate())
	}
	if c.Sequencer != nil {
		endpointsErr := config.CheckURLs("sequencer.endpoints", c.Sequencer.Endpoints...)
		return errors.Join(err, endpointsErr, c.Sequencer.Key.Validate("sequencer.key"))
	}
	if c.EpochLimit == 0 {
		limitErr := errors.New("epoch_limit is required without [sequencer], because nothing else bounds disk use")
		return errors.Join(err, limitErr)
	}
	return err
}

func (c *ReplicationConfig) validate() error {
	err := errors.Join(config.CheckAddress("replication.listen", c.Listen), c.TLS.Validate("replication.tls"))
	for name, address := range c.Peers {
		err = errors.Join(err, config.CheckAddress("replication.peers."+name, address))
	}
	return err
}

// Validate returns an error that names each invalid field.
func (c *ChainConfig) Validate() error {
	return errors.Join(
		config.CheckRange("chain.accounts", c.Accounts, 1, chain.MaxAccounts),
		config.CheckRange("chain.transfers_per_block", c.TransfersPerBlock, 0, maxTransfersPerBlock),
		config.CheckRange("chain.blocks_per_snapshot", c.BlocksPerSnapshot, 1, protocol.MaxBlocksPerEpoch),
	)
}

// ComputeGenesisRoot returns the output root of block 0. Only Accounts, FundedUsers and UserBalance affect it.
func (c *ChainConfig) ComputeGenesisRoot() (protocol.Hash, error) {
	if err := c.Validate(); err != nil {
		return protocol.Hash{}, err
	}
	state, err := c.newGenesisState(nil)
	if err != nil {
		return protocol.Hash{}, err
	}
	return state.GetHead().ComputeOutputRoot(), nil
}

func (c *ChainConfig) newGenesisState(load chain.NodeLoader) (*chain.State, error) {
	return chain.NewGenesisState(load, c.Accounts, c.FundedUsers, protocol.Amount(c.UserBalance))
}

// GetBulkWitnessSize returns the size of the ledger and of one segment's transfers, in bytes.
func (c *ChainConfig) GetBulkWitnessSize(genesis *protocol.Genesis) int64 {
	return int64(
		c.Accounts,
	)*chain.AccountSize + int64(
		genesis.BlocksPerSegment,
	)*int64(
		c.TransfersPerBlock,
	)*chain.TransferSize
}
