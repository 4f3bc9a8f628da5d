package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/crypto"
)

var statementType = hashText("Statement(string subject,uint64 first,uint64 count,bytes32 contentHash,bytes32 nonce)")

// Subject is the part of the replicated state that a Statement describes.
type Subject string

// The subjects.
const (
	SubjectDeposits Subject = "deposits"
	SubjectPayouts  Subject = "payouts"
	SubjectReleases Subject = "releases"
	SubjectBridge   Subject = "bridge"
)

// Statement describes consecutive items of a list, or the BridgeState. A voter signs it only if it is true of its own
// state after a linearizable read. The hash chains of Summary omit fields that a payer or a restore depends on, and
// ContentHash covers those too.
type Statement struct {
	Subject Subject `json:"subject"`
	// First and Count select the items. Both are 0 for SubjectBridge.
	First       Uint64 `json:"first"`
	Count       Uint64 `json:"count"`
	ContentHash Hash   `json:"contentHash"`
	// Nonce is random, so that no replica can repeat a certificate from before a pause or a restore.
	Nonce Hash `json:"nonce"`
}

// Validate returns a malformed error for an unknown subject, or for more items than one page can have.
func (s Statement) Validate() error {
	if !slices.Contains([]Subject{SubjectDeposits, SubjectPayouts, SubjectReleases, SubjectBridge}, s.Subject) {
		return Errorf(ReasonMalformed, "subject is %.20q, expected deposits, payouts, releases or bridge", s.Subject)
	} else if s.Count > MaxBatchReleaseCount {
		return Errorf(ReasonMalformed, "count is %d, limit %d", s.Count, MaxBatchReleaseCount)
	}
	return nil
}

// HashStatement returns the digest that a voter signs once it has checked the statement.
func (d *Domain) HashStatement(s Statement) Hash {
	return d.computeDigest(hashWords(
		statementType, hashText(string(s.Subject)), encodeUint(s.First), encodeUint(s.Count), s.ContentHash, s.Nonce))
}

// DescribeDeposits returns the statement, without a nonce, that deposits begin at number first.
func DescribeDeposits(first Uint64, deposits []DepositRecord) Statement {
	var hash Hash
	for _, d := range deposits {
		hash = hashWords(hash, encodeUint(d.Number), encodeUint(d.Sequence), d.DepositID, encodeAddress(d.Account),
			d.Amount.Bytes(), crypto.Keccak256Hash(d.Signature[:]))
	}
	return Statement{Subject: SubjectDeposits, First: first, Count: Uint64(len(deposits)), ContentHash: hash}
}

// DescribePayouts is DescribeDeposits for payouts.
func DescribePayouts(first Uint64, payouts []Payout) Statement {
	var hash Hash
	for _, p := range payouts {
		hash = hashWords(hash, encodeUint(p.Number), encodeUint(p.Sequence), hashText(string(p.Kind)),
			encodeAddress(p.Source), encodeAddress(p.Recipient), p.Amount.Bytes())
	}
	return Statement{Subject: SubjectPayouts, First: first, Count: Uint64(len(payouts)), ContentHash: hash}
}

// DescribeReleases is DescribeDeposits for releases. It omits their numbers.
func DescribeReleases(first Uint64, releases []ReleaseRecord) Statement {
	var packer ReleasePacker
	for _, release := range releases {
		packer.AppendRelease(release.Release)
	}
	hash := crypto.Keccak256Hash(packer.GetEncoded())
	return Statement{Subject: SubjectReleases, First: first, Count: Uint64(len(releases)), ContentHash: hash}
}

// DescribeBridge returns the statement, without a nonce, that b is current. It omits the cause of a pause.
func DescribeBridge(b BridgeState) Statement {
	hash := hashWords(encodeUint(b.Version), encodeBool(b.Open), encodeBool(b.Paused), encodeUint(b.DeniedEpoch))
	return Statement{Subject: SubjectBridge, ContentHash: hash}
}
