package finalizer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// maxDataSize bounds the memory and the calldata of one withdrawal. One of the standard bridge has 500 bytes.
const maxDataSize = 4096

// Config is the configuration file of `arbiter finalizer`.
type Config struct {
	Genesis       config.Path     `toml:"genesis" comment:"Genesis file of the deployment."`
	DataDir       config.Path     `toml:"data_dir" comment:"Directory for the unpaid withdrawals and the recent fees. Without it, the finalizer lists all withdrawals again."`
	L2URLs        []string        `toml:"l2_urls" comment:"Nodes that serve the rollup's eth_getLogs and eth_getProof: rollup nodes, or an OP Stack chain's execution clients."`
	L2CA          config.Path     `toml:"l2_ca" comment:"CA certificate for https in l2_urls, beside the system's roots."`
	L1URL         string          `toml:"l1_url" comment:"JSON-RPC API of an L1 node, over http or https."`
	FirstL2Block  uint64          `toml:"first_l2_block" comment:"Withdrawals of earlier L2 blocks are left to their users. 0 selects the block after the anchor."`
	MinValue      config.Amount   `toml:"min_value" comment:"A withdrawal of less ETH is left to its user, unless tokens lists its token."`
	GasPerBlock   uint64          `toml:"gas_per_block" comment:"Most gas to plan for one L1 block. Half of the block's gas limit also caps it."`
	MaxFeePerGas  config.Amount   `toml:"max_fee_per_gas" comment:"Highest price of one unit of gas. Above it, the finalizer waits."`
	DailyFeeLimit config.Amount   `toml:"daily_fee_limit" comment:"Most fees in any 24 hours. Half of it is available at once, and that allowance refills in a day."`
	GracePeriod   config.Duration `toml:"grace_period" comment:"Further wait before the payment of a withdrawal that its user has proven too, and so may be about to finalize."`
	PollInterval  config.Duration `toml:"poll_interval" comment:"Time between requests for the latest L1 block. Keep it well below L1's block time."`
	StallTimeout  config.Duration `toml:"stall_timeout" comment:"Time without progress on waiting work after which the finalizer is not ready."`
	StatusListen  string          `toml:"status_listen" comment:"host:port on which the replicas read the last paid epoch for their timelines. An empty value disables it."`
	service.Settings
	Key    keys.File `toml:"key" comment:"Key that pays for the L1 transactions. It needs ETH and has no rights. Never share it with another service."`
	Tokens []Token   `toml:"tokens,omitempty" comment:"Tokens whose withdrawals through the standard bridge are paid."`
}

// Token selects the withdrawals of one token.
type Token struct {
	L2Address protocol.Address `toml:"l2_address" comment:"The token's contract on the rollup."`
	MinAmount config.Amount    `toml:"min_amount" comment:"Least amount. Write the token's smallest unit as wei."`
}

// DefaultConfig returns the values of omitted keys.
func DefaultConfig() Config {
	return Config{
		MinValue:      config.Amount(protocol.NewAmount(params.Ether / 100)),
		GasPerBlock:   10_000_000,
		MaxFeePerGas:  config.Amount(protocol.NewAmount(10 * params.GWei)),
		DailyFeeLimit: config.Amount(protocol.NewAmount(params.Ether)),
		GracePeriod:   config.Duration(time.Minute),
		PollInterval:  config.Duration(time.Second),
		StallTimeout:  config.Duration(5 * time.Minute),
	}
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	const minimum, maximum = config.Duration(10 * time.Millisecond), config.Duration(24 * time.Hour)
	const minGasPerBlock, maxGasPerBlock = 4_000_000, 100_000_000 // The minimum holds the most expensive step.
	err := errors.Join(
		config.CheckRequired("genesis", c.Genesis),
		config.CheckRequired("data_dir", c.DataDir),
		config.CheckURLs("l2_urls", c.L2URLs...),
		l1.CheckURL("l1_url", c.L1URL),
		config.CheckRange("gas_per_block", c.GasPerBlock, minGasPerBlock, maxGasPerBlock),
		config.CheckRequired("max_fee_per_gas", c.MaxFeePerGas),
		config.CheckRequired("daily_fee_limit", c.DailyFeeLimit),
		config.CheckRange("grace_period", c.GracePeriod, 0, maximum),
		config.CheckRange("poll_interval", c.PollInterval, minimum, maximum),
		config.CheckRange("stall_timeout", c.StallTimeout, minimum, maximum),
		c.Key.Validate("key"),
	)
	if c.StatusListen != "" {
		err = errors.Join(err, config.CheckAddress("status_listen", c.StatusListen))
	}
	for index, token := range c.Tokens {
		err = errors.Join(err, config.CheckRequired(fmt.Sprintf("tokens[%d].l2_address", index), token.L2Address))
	}
	return err
}

// selection decides which withdrawals a finalizer pays for. Its progress is valid only for an equal selection.
type selection struct {
	FirstBlock protocol.Uint64
	MinValue   config.Amount
	Tokens     []Token `json:",omitempty"`
}

func (c *Config) getSelection(domain *protocol.Domain) (selection, error) {
	if domain.Vault == nil {
		return selection{}, l1.ErrBridgesPay
	}
	first := cmp.Or(protocol.Uint64(c.FirstL2Block), domain.AnchorBlock+1)
	return selection{FirstBlock: first, MinValue: c.MinValue, Tokens: append([]Token(nil), c.Tokens...)}, nil
}

// includesWithdrawal is false for dust, and for a withdrawal whose payment the batcher cannot make or cannot check.
func (s selection) includesWithdrawal(withdrawal *opstack.Withdrawal) bool {
	gasLimit := withdrawal.GasLimit
	if len(withdrawal.Data) > maxDataSize || gasLimit[0] > l1.MaxBatchedGasLimit ||
		gasLimit[1]|gasLimit[2]|gasLimit[3] != 0 {
		return false
	}
	transfer := withdrawal.DecodeTransfer()
	if transfer == nil && withdrawal.Value.IsZero() {
		return false
	}
	for _, token := range s.Tokens {
		if transfer != nil && transfer.L2Token == token.L2Address {
			return transfer.TokenAmount.ToInt().Cmp(l1.ToWei(protocol.Amount(token.MinAmount))) >= 0
		}
	}
	return withdrawal.Value.Cmp(protocol.Amount(s.MinValue)) >= 0
}
