package geth

import (
	"encoding/json"
	"math"
	"math/big"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

const (
	// ChainID is the conventional ID of a development chain.
	ChainID       = 1337
	blockGasLimit = 60_000_000
	fundedEther   = 1_000_000_000
)

// multicallAddress is the address of Multicall3 on every public chain.
var multicallAddress = common.HexToAddress("0xcA11bde05977b3631167028862bE2a173976CA11")

// encodeGenesis returns the genesis of a chain on which each of accounts has ample ETH.
func encodeGenesis(amsterdamTime uint64, accounts []protocol.Address) ([]byte, error) {
	chain := *params.AllDevChainProtocolChanges
	chain.ChainID = big.NewInt(ChainID)
	chain.AmsterdamTime = &amsterdamTime
	chain.BogotaTime = nil

	allocation := types.GenesisAlloc{}
	for address, code := range map[protocol.Address][]byte{
		params.BeaconRootsAddress:          params.BeaconRootsCode,
		params.HistoryStorageAddress:       params.HistoryStorageCode,
		params.WithdrawalQueueAddress:      params.WithdrawalQueueCode,
		params.ConsolidationQueueAddress:   params.ConsolidationQueueCode,
		params.DeterministicFactoryAddress: params.DeterministicFactoryCode,
		params.BuilderDepositAddress:       params.BuilderDepositCode,
		params.BuilderExitAddress:          params.BuilderExitCode,
		multicallAddress:                   l1.GetMulticallCode(),
	} {
		allocation[address] = types.Account{Nonce: 1, Code: code, Balance: new(big.Int)}
	}
	balance := new(big.Int).Mul(big.NewInt(fundedEther), big.NewInt(params.Ether))
	for _, address := range accounts {
		allocation[address] = types.Account{Balance: balance}
	}
	return json.Marshal(map[string]any{
		"config": &chain, "alloc": allocation, "gasLimit": hexutil.Uint64(blockGasLimit), "difficulty": "0x0",
	})
}

// readAmsterdamTime returns the time of the fork in the node's genesis. A chain of arbiter 2 has none.
func (n Node) readAmsterdamTime() (uint64, error) {
	encoded, err := os.ReadFile(n.getGenesisPath())
	if err != nil {
		return 0, err
	}
	var genesis struct {
		Config struct{ AmsterdamTime uint64 }
	}
	genesis.Config.AmsterdamTime = math.MaxUint64
	err = json.Unmarshal(encoded, &genesis)
	return genesis.Config.AmsterdamTime, err
}
