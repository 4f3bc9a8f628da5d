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

const receiptDefinition = "Receipt(uint64 epoch,uint64 segment,bytes32 inputsRoot,bytes32 preRoot," +
	"bytes32 postRoot,address beneficiary)"

var (
	domainType  = hashText("EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)")
	genesisType = hashText("Genesis(uint64 chainId,bytes32 genesisRoot,uint64 blocksPerEpoch,uint64 blocksPerSegment," +
		"uint64 windowMs,uint256 bond,uint64 proverSharePercent,uint64 maxExtraProposals," +
		"address sequencer,address custodian,address treasury,address[] executors)")
	genesisV2Type = hashText("Genesis(uint64 ruleVersion,uint64 chainId,uint64 anchorBlock,bytes32 genesisRoot," +
		"uint64 blocksPerEpoch,uint64 blocksPerSegment,uint64 proverSharePercent,uint64 noticePeriodMs," +
		"uint64 minWindowMs,uint64 l1ChainId,address vault,Parameters parameters)" + parametersDefinition)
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

func encodeBool(value bool) Hash {
	if value {
		return encodeUint(1)
	}
	return Hash{}
}

func hashAddresses(addresses []Address) Hash {
	words := make([]Hash, len(addresses))
	for index, address := range addresses {
		words[index] = encodeAddress(address)
	}
	return hashWords(words...)
}

func (r *Receipt) hashStruct() Hash {
	return hashWords(receiptType, encodeUint(r.Epoch), encodeUint(r.Segment), r.InputsRoot, r.PreRoot, r.PostRoot,
		encodeAddress(r.Beneficiary))
}

func (s *Seal) hashStruct(sender, _ Hash) Hash {
	return hashWords(sealType, sender, encodeUint(s.Epoch), s.InputsRoot)
}

func (d *Deposit) hashStruct(sender, _ Hash) Hash {
	return hashWords(depositType, sender, d.DepositID, encodeAddress(d.Account), d.Amount.Bytes())
}

func (p *Propose) hashStruct(sender, claimID Hash) Hash {
	return hashWords(proposeType, sender, claimID, encodeUint(p.Nonce))
}

func (p *ProveFault) hashStruct(sender, _ Hash) Hash {
	return hashWords(proveFaultType, sender, p.Receipt.hashStruct(), hashWords(p.Targets...))
}

func (p *ProveValidity) hashStruct(sender, _ Hash) Hash {
	receipts := make([]Hash, len(p.Receipts))
	for index := range receipts {
		receipts[index] = p.Receipts[index].hashStruct()
	}
	return hashWords(proveValidityType, sender, p.ClaimID, hashWords(receipts...))
}

func (w *Withdraw) hashStruct(sender, _ Hash) Hash {
	return hashWords(withdrawType, sender, encodeUint(w.Version))
}
