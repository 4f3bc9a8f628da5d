package geth

import (
	"encoding/json"
	"math/big"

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

// encodeGenesis returns the genesis of a chain with the Osaka rules, on which each of accounts has ample ETH.
func encodeGenesis(accounts []protocol.Address) ([]byte, error) {
	chain := *params.AllDevChainProtocolChanges
	chain.ChainID = big.NewInt(ChainID)
	chain.AmsterdamTime = nil
	chain.BogotaTime = nil

	allocation := types.GenesisAlloc{}
	for address, code := range map[protocol.Address][]byte{
		params.BeaconRootsAddress:          params.BeaconRootsCode,
		params.HistoryStorageAddress:       params.HistoryStorageCode,
		params.WithdrawalQueueAddress:      params.WithdrawalQueueCode,
		params.ConsolidationQueueAddress:   params.ConsolidationQueueCode,
		params.DeterministicFactoryAddress: params.DeterministicFactoryCode,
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
