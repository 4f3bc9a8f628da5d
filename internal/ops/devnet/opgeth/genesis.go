package opgeth

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	// The EIP-1559 parameters of OP Mainnet.
	feeDenominator = 250
	feeElasticity  = 6
	minGasLimit    = 30_000_000
	// accountBalance is the ETH of each generated account. It has as much again in WETH.
	accountBalance = params.Ether
)

// The predeploys.
var (
	wrappedEther   = common.HexToAddress("0x4200000000000000000000000000000000000006")
	l2Messenger    = common.HexToAddress("0x4200000000000000000000000000000000000007")
	gasPriceOracle = common.HexToAddress("0x420000000000000000000000000000000000000F")
	l2Bridge       = common.HexToAddress("0x4200000000000000000000000000000000000010")
	tokenFactory   = common.HexToAddress("0x4200000000000000000000000000000000000012")
	l1Block        = common.HexToAddress("0x4200000000000000000000000000000000000015")
	proxyAdmin     = common.HexToAddress("0x4200000000000000000000000000000000000018")
)

// proxyAdminSlot is defined by EIP-1967.
var proxyAdminSlot = common.HexToHash("0xb53127684a568b3173ae13b9f8a6016e243e63b6e8ee1178d6a717850b5d6103")

// feeParameters is the encoding of feeDenominator and feeElasticity in payload attributes and in extraData.
var feeParameters = fmt.Sprintf("%08x%08x", feeDenominator, feeElasticity)

// contracts/extract-runtime-code.js prints this file. Its license is in internal/l1/artifacts/opstack.
//
//go:embed runtime_code.json
var runtimeCodeFile []byte

// getRuntimeCodes maps the name of a contract to its code.
var getRuntimeCodes = sync.OnceValue(func() (codes map[string]hexutil.Bytes) {
	if err := json.Unmarshal(runtimeCodeFile, &codes); err != nil {
		panic(fmt.Sprintf("decode runtime_code.json: %v", err))
	}
	return codes
})

type storage = map[protocol.Hash]protocol.Hash

func encodeNumber(number uint64) protocol.Hash {
	return common.BigToHash(new(big.Int).SetUint64(number))
}

func encodeAddress(address protocol.Address) protocol.Hash { return common.BytesToHash(address[:]) }

func newPredeploy(name string, slots storage) types.Account {
	return types.Account{Code: getRuntimeCodes()[name], Storage: slots, Balance: new(big.Int)}
}

// newPredeploys returns the contracts without their proxies, with the storage that their initializers write.
func newPredeploys() types.GenesisAlloc {
	initialized := encodeNumber(1)
	return types.GenesisAlloc{
		l1Block: newPredeploy("L1Block", nil),
		// Slot 0 holds isEcotone and isFjord.
		gasPriceOracle: newPredeploy("GasPriceOracle", storage{encodeNumber(0): encodeNumber(0x0101)}),
		// op-geth rejects its own payloads while the message passer's storage is empty.
		opstack.MessagePasser: newPredeploy("L2ToL1MessagePasser", storage{proxyAdminSlot: encodeAddress(proxyAdmin)}),
		l2Messenger: newPredeploy("L2CrossDomainMessenger", storage{
			encodeNumber(0):   {11: 1},              // _initialized, after a 20-byte spacer
			encodeNumber(204): encodeNumber(0xdead), // xDomainMsgSender
			encodeNumber(207): encodeAddress(L1Messenger.GetAddress()),
		}),
		l2Bridge: newPredeploy("L2StandardBridge", storage{
			encodeNumber(0): initialized,
			encodeNumber(3): encodeAddress(l2Messenger),
			encodeNumber(4): encodeAddress(L1Bridge.GetAddress()),
		}),
		tokenFactory: newPredeploy("OptimismMintableERC20Factory", storage{
			encodeNumber(0): initialized,
			encodeNumber(1): encodeAddress(l2Bridge),
		}),
	}
}

// GetSupply returns all ETH in the genesis.
func (c Chain) GetSupply() *big.Int {
	return new(big.Int).Mul(big.NewInt(2*accountBalance), big.NewInt(int64(c.AccountCount)))
}

// getGasLimit keeps the generated traffic below the gas target, so that the base fee does not rise.
func (c Chain) getGasLimit() hexutil.Uint64 {
	return hexutil.Uint64(minGasLimit + c.TransactionsPerBlock*callGas*feeElasticity)
}

// EncodeGenesis returns the genesis file of op-geth.
func (c Chain) EncodeGenesis() ([]byte, error) {
	allocation := newPredeploys()
	token := newPredeploy("WETH98", storage{})
	for _, account := range c.deriveAccounts() {
		allocation[account.Address()] = types.Account{Balance: big.NewInt(accountBalance)}
		balanceSlot := crypto.Keccak256Hash(encodeAddress(account.Address()).Bytes(), encodeNumber(0).Bytes())
		token.Storage[balanceSlot] = encodeNumber(accountBalance)
		token.Balance.Add(token.Balance, big.NewInt(accountBalance))
	}
	allocation[wrappedEther] = token

	rules := map[string]any{
		"chainId": c.ChainID, "terminalTotalDifficulty": 0,
		"optimism": map[string]int{
			"eip1559Elasticity": feeElasticity, "eip1559Denominator": feeDenominator,
			"eip1559DenominatorCanyon": feeDenominator,
		},
	}
	for _, fork := range []string{
		"homesteadBlock", "eip150Block", "eip155Block", "eip158Block", "byzantiumBlock", "constantinopleBlock",
		"petersburgBlock", "istanbulBlock", "muirGlacierBlock", "berlinBlock", "londonBlock", "arrowGlacierBlock",
		"grayGlacierBlock", "mergeNetsplitBlock", "bedrockBlock", "shanghaiTime", "cancunTime", "pragueTime",
		"regolithTime", "canyonTime", "ecotoneTime", "fjordTime", "graniteTime", "holoceneTime", "isthmusTime",
		"jovianTime",
	} {
		rules[fork] = 0
	}
	return json.Marshal(map[string]any{
		"config": rules, "alloc": allocation, "gasLimit": c.getGasLimit(), "difficulty": "0x0",
		"baseFeePerGas": hexutil.Uint64(initialBaseFee),
		// Jovian's extraData is version 1, the fee parameters and a minimum base fee.
		"extraData": "0x01" + feeParameters + "0000000000000000",
	})
}
