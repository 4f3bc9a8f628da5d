package geth

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/protocol"
)

// SignFillers returns transactions that use exactly gas, or none if that is too little for one. They stand for the
// other users of the chain, and start at the signer's nonce. Each fails at its first instruction, and so takes no time.
func SignFillers(signer *protocol.Signer, nonce, gas uint64, tip *big.Int) []hexutil.Bytes {
	const minGas, invalidOpcode = 1_000_000, 0xfe
	if gas < minGas {
		return nil
	}
	feeCap := new(big.Int).Add(tip, big.NewInt(100_000*params.GWei))
	scheme := types.LatestSignerForChainID(big.NewInt(ChainID))
	var fillers []hexutil.Bytes
	for count := gas/params.MaxTxGas + 1; count > 0; count-- {
		content := &types.DynamicFeeTx{
			Nonce: nonce, Gas: gas / count, GasTipCap: tip, GasFeeCap: feeCap, Data: []byte{invalidOpcode},
		}
		encoded, _ := types.MustSignNewTx(signer.PrivateKey(), scheme, content).MarshalBinary() // It cannot fail.
		fillers = append(fillers, encoded)
		gas -= content.Gas
		nonce++
	}
	return fillers
}
