package protocol

import "slices"

const signersDefinition = "Signers(uint64 version,address[] signers)"

var (
	signersType = hashText(signersDefinition)
	payoutsType = hashText("Payouts(uint64 l1ChainId,address vault,uint64 payoutCount,bytes32 payoutHash," +
		"uint64 depositCount,bytes32 depositHash)")
	transitionType = hashText(
		"Transition(uint64 epoch,uint64 l2BlockNumber,bytes32 parentRoot,bytes32 root,bytes32 claimId)")

	// payoutKinds is indexed by the code that the bond vault uses.
	payoutKinds = []PayoutKind{PayoutWithdrawal, PayoutRefund, PayoutReward, PayoutTreasury}
)

// SignerChange is an entry of the permanent history of the voters' certificate addresses.
type SignerChange struct {
	// Version is 0 for the initial set, and rises with each entry.
	Version Uint64    `json:"version"`
	Signers []Address `json:"signers"`
	// Signatures are those of a majority of the previous set, over Domain.HashSigners.
	Signatures []Signature `json:"signatures,omitempty"`
}

// PayoutCertificate authorizes the bond vault to credit all payouts up to PayoutCount. The vault accepts it only if
// its own first DepositCount deposits, which fund those payouts, have the hash DepositHash.
type PayoutCertificate struct {
	L1ChainID    Uint64  `json:"l1ChainId"`
	Vault        Address `json:"vault"`
	PayoutCount  Uint64  `json:"payoutCount"`
	PayoutHash   Hash    `json:"payoutHash"`
	DepositCount Uint64  `json:"depositCount"`
	DepositHash  Hash    `json:"depositHash"`
	// Signatures are those of a majority of the voters, over Domain.HashPayouts.
	Signatures []Signature `json:"signatures,omitempty"`
}

// MaxTransitionCount limits the result of arbiter_getTransitions.
const MaxTransitionCount = 128

// Transition states that the resolved root of an epoch was computed from the state of ParentRoot. The root relay
// accepts it only after ParentRoot. A claim ID also commits to that link, but its preimage has up to 230 KB.
type Transition struct {
	Epoch         Uint64 `json:"epoch"`
	L2BlockNumber Uint64 `json:"l2BlockNumber"`
	ParentRoot    Hash   `json:"parentRoot"`
	Root          Hash   `json:"root"`
	ClaimID       Hash   `json:"claimId"`
	// Signatures are those of a majority of the voters, over Domain.HashTransition.
	Signatures []Signature `json:"signatures,omitempty"`
}

// NewTransition returns the transition from parentRoot to root, without signatures.
func NewTransition(parentRoot Hash, root Root) Transition {
	return Transition{
		Epoch: root.Epoch, L2BlockNumber: root.L2BlockNumber, ParentRoot: parentRoot, Root: root.Root,
		ClaimID: root.ClaimID,
	}
}

// HashTransition returns the digest that a voter signs once it has checked the transition.
func (d *Domain) HashTransition(t Transition) Hash {
	return d.computeDigest(
		hashWords(transitionType, encodeUint(t.Epoch), encodeUint(t.L2BlockNumber), t.ParentRoot, t.Root, t.ClaimID))
}

// HashSigners returns the digest with which the outgoing voters approve a new signer set.
func (d *Domain) HashSigners(version Uint64, signers []Address) Hash {
	return d.computeDigest(SignerSet{version, signers}.hashStruct())
}

// IsSignerChangeCertified reports whether a majority of the outgoing signers has signed the change.
func (d *Domain) IsSignerChangeCertified(change SignerChange, outgoing []Address) bool {
	digest := d.HashSigners(change.Version, change.Signers)
	return len(SelectMajority(digest, change.Signatures, outgoing)) == Majority(len(outgoing))
}

// SelectMajority returns valid signatures of distinct signers, and no more than a majority needs.
func SelectMajority(digest Hash, signatures []Signature, signers []Address) (selected []Signature) {
	isCounted := map[Address]bool{}
	for _, signature := range signatures {
		signer, err := signature.RecoverSigner(digest)
		if err == nil && slices.Contains(signers, signer) && !isCounted[signer] {
			isCounted[signer] = true
			selected = append(selected, signature)
		}
	}
	return selected[:min(len(selected), Majority(len(signers)))]
}

// AreSignersEqual reports whether two lists have the same addresses, in any order.
func AreSignersEqual(a, b []Address) bool {
	sortAddresses := func(list []Address) []Address { return slices.SortedFunc(slices.Values(list), Address.Cmp) }
	return slices.Equal(sortAddresses(a), sortAddresses(b))
}

// HashPayouts returns the digest that a replica signs once its state has the certificate's payouts and deposits.
func (d *Domain) HashPayouts(c PayoutCertificate) Hash {
	return d.computeDigest(hashWords(payoutsType, encodeUint(c.L1ChainID), encodeAddress(c.Vault),
		encodeUint(c.PayoutCount), c.PayoutHash, encodeUint(c.DepositCount), c.DepositHash))
}

// ChainDeposit extends the hash chain of the vault's deposits. The hash of no deposits is zero.
func ChainDeposit(previous Hash, account Address, amount Amount) Hash {
	return hashWords(previous, encodeAddress(account), amount.Bytes())
}

// ChainPayout extends the hash chain of the payouts. The hash of no payouts is zero.
func ChainPayout(previous Hash, payout Payout) Hash {
	return hashWords(previous, encodeUint(Uint64(payout.Kind.Code())), encodeAddress(payout.Source),
		encodeAddress(payout.Recipient), payout.Amount.Bytes())
}

// Code returns the number that identifies the kind in the bond vault.
func (k PayoutKind) Code() uint8 { return uint8(slices.Index(payoutKinds, k)) }

// GetPayoutKind is the inverse of PayoutKind.Code. It returns "" for an unknown code.
func GetPayoutKind(code uint8) PayoutKind {
	if int(code) >= len(payoutKinds) {
		return ""
	}
	return payoutKinds[code]
}
