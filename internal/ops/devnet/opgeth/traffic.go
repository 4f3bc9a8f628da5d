package opgeth

import (
	"context"
	"math/big"
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/protocol"
)

const (
	zipfExponent = 1.1
	// Every callPeriod-th transaction is an ERC-20 transfer. The others transfer ETH.
	callPeriod     = 3
	callGas        = 60_000
	maxTransferWei = 1000
	initialBaseFee = 1000
)

func (c Chain) deriveAccounts() []*protocol.Signer {
	accounts := make([]*protocol.Signer, c.AccountCount)
	for index := range accounts {
		secret := crypto.Keccak256(encodeNumber(c.Seed).Bytes(), encodeNumber(uint64(index)).Bytes())
		accounts[index] = protocol.NewSigner(crypto.ToECDSAUnsafe(secret))
	}
	return accounts
}

// traffic signs transactions between Zipf-distributed accounts. The goroutine that builds blocks owns it.
type traffic struct {
	chain    Chain
	accounts []*protocol.Signer
	// nonces caches the next nonce of each sender. It must be cleared if the signed transactions are not included.
	nonces map[protocol.Address]uint64
}

// signTransactions returns the transactions of the block after the node's head, which has blockNumber.
func (t *traffic) signTransactions(
	ctx context.Context, node *ethclient.Client, blockNumber uint64,
) ([]hexutil.Bytes, error) {
	random := rand.New(rand.NewPCG(t.chain.Seed, blockNumber))
	zipf := rand.NewZipf(random, zipfExponent, 1, uint64(len(t.accounts)-1))
	scheme := types.NewLondonSigner(new(big.Int).SetUint64(t.chain.ChainID))
	transactions := make([]hexutil.Bytes, t.chain.TransactionsPerBlock)
	for index := range transactions {
		sender := t.accounts[zipf.Uint64()]
		recipient := t.accounts[zipf.Uint64()].Address()
		amount := encodeNumber(1 + random.Uint64N(maxTransferWei))
		nonce, err := t.takeNonce(ctx, node, sender.Address())
		if err != nil {
			return nil, err
		}
		content := &types.DynamicFeeTx{Nonce: nonce, Gas: callGas, GasFeeCap: big.NewInt(params.GWei)}
		if index%callPeriod == 0 {
			content.To = &wrappedEther
			content.Data = encodeCall("transfer(address,uint256)", encodeAddress(recipient), amount)
		} else {
			content.To = &recipient
			content.Value = amount.Big()
		}
		transactions[index], err = types.MustSignNewTx(sender.PrivateKey(), scheme, content).MarshalBinary()
		if err != nil {
			return nil, err
		}
	}
	return transactions, nil
}

func (t *traffic) takeNonce(ctx context.Context, node *ethclient.Client, sender protocol.Address) (uint64, error) {
	nonce, isCached := t.nonces[sender]
	if !isCached {
		var err error
		nonce, err = node.NonceAt(ctx, sender, nil)
		if err != nil {
			return 0, err
		}
	}
	t.nonces[sender] = nonce + 1
	return nonce, nil
}
