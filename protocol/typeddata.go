package protocol

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// The name and version of the EIP-712 domain. Its salt is the genesis hash.
const (
	DomainName    = "Arbiter"
	DomainVersion = "1"
)

const receiptDefinition = "Receipt(uint64 epoch,uint64 segment,bytes32 inputsRoot,bytes32 preRoot,bytes32 postRoot,address beneficiary)"

var (
	domainType  = hashText("EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)")
	genesisType = hashText("Genesis(uint64 chainId,bytes32 genesisRoot,uint64 blocksPerEpoch,uint64 blocksPerSegment," +
		"uint64 windowMs,uint256 bond,uint64 proverSharePercent,uint64 maxExtraProposals," +
		"address sequencer,address custodian,address treasury,address[] executors)")
	sealType          = hashText("Seal(address sender,uint64 epoch,bytes32 inputsRoot)")
	depositType       = hashText("Deposit(address sender,bytes32 depositId,address account,uint256 amount)")
	proposeType       = hashText("Propose(address sender,bytes32 claimId,uint64 nonce)")
	proveFaultType    = hashText("ProveFault(address sender,Receipt receipt,bytes32[] targets)" + receiptDefinition)
	proveValidityType = hashText("ProveValidity(address sender,bytes32 claimId,Receipt[] receipts)" + receiptDefinition)
	withdrawType      = hashText("Withdraw(address sender,uint64 version)")
	receiptType       = hashText(receiptDefinition)
	rootType          = hashText("Root(uint64 epoch,uint64 l2BlockNumber,bytes32 root,bytes32 claimId)")
	challengeType     = hashText("Challenge(address sender,bytes32 challenge)")
)

func hashText(text string) Hash { return crypto.Keccak256Hash([]byte(text)) }

func hashWords(words ...Hash) Hash { return crypto.Keccak256Hash(HashesToBytes(words)) }

func encodeAddress(address Address) Hash { return common.BytesToHash(address[:]) }

func encodeUint(value Uint64) (word Hash) {
	binary.BigEndian.PutUint64(word[24:], uint64(value))
	return word
}

func (r *Receipt) hashStruct() Hash {
	return hashWords(receiptType, encodeUint(r.Epoch), encodeUint(r.Segment), r.InputsRoot, r.PreRoot, r.PostRoot,
		encodeAddress(r.Beneficiary))
}

func (s *Identified) hashStruct() Hash {
	sender := encodeAddress(s.Sender)
	switch {
	case s.Seal != nil:
		return hashWords(sealType, sender, encodeUint(s.Seal.Epoch), s.Seal.InputsRoot)
	case s.Deposit != nil:
		return hashWords(depositType, sender, s.Deposit.DepositID, encodeAddress(s.Deposit.Account), s.Deposit.Amount.Bytes())
	case s.Propose != nil:
		return hashWords(proposeType, sender, s.ClaimID, encodeUint(s.Propose.Nonce))
	case s.ProveFault != nil:
		return hashWords(proveFaultType, sender, s.ProveFault.Receipt.hashStruct(), hashWords(s.ProveFault.Targets...))
	case s.ProveValidity != nil:
		receipts := make([]Hash, len(s.ProveValidity.Receipts))
		for index := range receipts {
			receipts[index] = s.ProveValidity.Receipts[index].hashStruct()
		}
		return hashWords(proveValidityType, sender, s.ProveValidity.ClaimID, hashWords(receipts...))
	default:
		return hashWords(withdrawType, sender, encodeUint(s.Withdraw.Version))
	}
}
