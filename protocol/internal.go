package protocol

import (
	"cmp"
	"errors"

	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/wire/codec"
)

// Internal is a log command that only replicas propose. It has no sender and no JSON form, and DecodeSubmission and
// Domain.Identify refuse it. Exactly one field is set. A command that is already in effect is a retry.
type Internal struct {
	// RuleVersion raises the rule version.
	RuleVersion Uint64
	// FirstGovernors appoints the governors of a deployment that has none.
	FirstGovernors *FirstGovernors
	// VaultDeposit credits a deposit that a majority of the voters has seen finalized on L1.
	VaultDeposit *VaultDeposit
	// RevokeCertificate is the serial number of a TLS certificate to revoke, as a big-endian word.
	RevokeCertificate Hash
}

// FirstGovernors are the governors that every replica's configuration names.
type FirstGovernors struct {
	Governors []Address
	Threshold Uint64
}

// Validate returns an error that names the first invalid field.
func (f *FirstGovernors) Validate() error {
	if len(f.Governors) == 0 {
		return errors.New("governors must list at least one address")
	}
	return cmp.Or(checkAddresses("governors", f.Governors), checkThreshold(f.Threshold, f.Governors))
}

// VaultDeposit is an entry of the vault's list of deposits, numbered from 1. Deposits are credited in that order.
type VaultDeposit struct {
	Number  Uint64  `json:"number"`
	Account Address `json:"account"`
	Amount  Amount  `json:"amount"`
}

// ToDeposit returns the ledger's form of the deposit, whose ID is the number as a big-endian word.
func (v *VaultDeposit) ToDeposit() Deposit {
	return Deposit{DepositID: encodeUint(v.Number), Account: v.Account, Amount: v.Amount}
}

func (*Internal) checkShape(*Genesis) error {
	return Errorf(ReasonMalformed, "only replicas propose internal commands")
}

// hashStruct only has to be unique, because nobody signs an internal command.
func (i *Internal) hashStruct(_, _ Hash) Hash {
	encoder := codec.NewEncoder([]byte(KindInternal))
	i.visitFields(&encoder)
	return crypto.Keccak256Hash(encoder.Encoded())
}

func (i *Internal) visitFields(c *codec.Codec) {
	codec.Uint64(c, &i.RuleVersion)
	codec.Optional(c, &i.FirstGovernors, func(f *FirstGovernors, c *codec.Codec) {
		visitAddresses(c, &f.Governors)
		codec.Uint64(c, &f.Threshold)
	})
	codec.Optional(c, &i.VaultDeposit, func(v *VaultDeposit, c *codec.Codec) {
		codec.Uint64(c, &v.Number)
		c.Fixed(v.Account[:])
		visitAmount(c, &v.Amount)
	})
	c.Fixed(i.RevokeCertificate[:])
}
