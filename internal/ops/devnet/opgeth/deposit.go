package opgeth

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/protocol"
)

const (
	depositType = 0x7e
	systemGas   = 1_000_000
)

// The domains of a deposit's source hash.
const (
	userDomain = iota
	l1InfoDomain
	upgradeDomain
)

var (
	depositTopic  = crypto.Keccak256Hash([]byte("TransactionDeposited(address,address,uint256,bytes)"))
	systemAccount = common.HexToAddress("0xDeaDDEaDDeAdDeAdDEAdDEaddeAddEAdDEAd0001")
)

// Deposit is an unsigned L2 transaction. Its fields are in the order of its RLP encoding.
type Deposit struct {
	SourceHash protocol.Hash
	From       protocol.Address
	// To is nil for a contract creation.
	To                  *protocol.Address `rlp:"nil"`
	Mint, Value         *big.Int
	Gas                 uint64
	IsSystemTransaction bool
	Data                []byte
}

func (d *Deposit) encodeTransaction() hexutil.Bytes {
	encoded, err := rlp.EncodeToBytes(d)
	if err != nil {
		panic(fmt.Sprintf("encode a deposit, whose Mint and Value must not be negative: %v", err))
	}
	return append([]byte{depositType}, encoded...)
}

func computeSourceHash(domain uint64, l1BlockHash protocol.Hash, index uint64) protocol.Hash {
	return crypto.Keccak256Hash(
		encodeNumber(domain).Bytes(), crypto.Keccak256(l1BlockHash[:], encodeNumber(index).Bytes()))
}

// decodeDeposit converts the portal's TransactionDeposited event. Its data is one ABI-encoded byte string, which packs
// mint (32 bytes), value (32), gas (8), isCreation (1) and the calldata.
func decodeDeposit(event *types.Log) *Deposit {
	length := common.BytesToHash(event.Data[32:64]).Big().Uint64()
	packed := event.Data[64:][:length]
	deposit := &Deposit{
		SourceHash: computeSourceHash(userDomain, event.BlockHash, uint64(event.Index)),
		From:       common.BytesToAddress(event.Topics[1][:]),
		Mint:       new(big.Int).SetBytes(packed[:32]),
		Value:      new(big.Int).SetBytes(packed[32:64]),
		Gas:        binary.BigEndian.Uint64(packed[64:72]),
		Data:       packed[73:],
	}
	if isCreation := packed[72] != 0; !isCreation {
		deposit.To = new(common.BytesToAddress(event.Topics[2][:]))
	}
	return deposit
}

// encodeL1Info returns the deposits that start a block. op-geth requires the first to have Jovian's format, on which
// the older L1Block contract reverts, so the second repeats it in Ecotone's. All fee scalars are zero.
func encodeL1Info(origin *types.Header, sequenceNumber uint64) []hexutil.Bytes {
	fields := make([]byte, 8) // The scalars of the base fee and the blob base fee.
	for _, number := range []uint64{sequenceNumber, origin.Time, origin.Number.Uint64()} {
		fields = binary.BigEndian.AppendUint64(fields, number)
	}
	blobBaseFee := encodeNumber(1)
	var batcherHash protocol.Hash
	fields = slices.Concat(
		fields, common.BigToHash(origin.BaseFee).Bytes(), blobBaseFee[:], origin.Hash().Bytes(), batcherHash[:])

	jovian := Deposit{
		SourceHash: computeSourceHash(l1InfoDomain, origin.Hash(), sequenceNumber),
		From:       systemAccount, To: &l1Block, Gas: systemGas,
		// Jovian adds the operator fee's scalar (4 bytes) and constant (8), and the DA footprint scalar (2).
		Data: slices.Concat(encodeCall("setL1BlockValuesJovian()"), fields, make([]byte, 14)),
	}
	ecotone := jovian
	ecotone.SourceHash = computeSourceHash(upgradeDomain, origin.Hash(), sequenceNumber)
	ecotone.Data = slices.Concat(encodeCall("setL1BlockValuesEcotone()"), fields)
	return []hexutil.Bytes{jovian.encodeTransaction(), ecotone.encodeTransaction()}
}
