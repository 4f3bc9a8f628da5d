package chain

import (
	"encoding/binary"
	"fmt"
)

const (
	// AccountSize is the size of a ledger account: a balance and a nonce, each a little-endian uint64.
	AccountSize = 16
	// TransferSize is the size of a transfer: the sender's index, the recipient's index and an amount,
	// each a little-endian uint32.
	TransferSize = 12
	// MaxAccounts keeps the sum of all balances within a uint64.
	MaxAccounts    = 1 << 24
	initialBalance = 1 << 36
	nonceOffset    = 8
)

// Ledger is an array of accounts in the form in which it is hashed, stored and sent.
type Ledger []byte

// Transfers is an array of transfers.
type Transfers []byte

// NewLedger returns accountCount accounts with equal balances.
func NewLedger(accountCount int) Ledger {
	ledger := make(Ledger, accountCount*AccountSize)
	for index := range accountCount {
		binary.LittleEndian.PutUint64(ledger[index*AccountSize:], initialBalance)
	}
	return ledger
}

// CheckSize returns an error unless the ledger consists of whole accounts, which its other methods require.
func (l Ledger) CheckSize() error {
	if len(l) == 0 || len(l)%AccountSize != 0 {
		return fmt.Errorf("ledger has %d bytes, expected a positive multiple of %d", len(l), AccountSize)
	}
	return nil
}

// Append adds one transfer.
func (t Transfers) Append(sender, recipient, amount uint32) Transfers {
	accounts := uint64(sender) | uint64(recipient)<<32
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(t, accounts), amount)
}

// Apply executes transfers in order. One that names no account or exceeds the sender's balance has no effect.
func (l Ledger) Apply(transfers Transfers) {
	for ; len(transfers) >= TransferSize; transfers = transfers[TransferSize:] {
		sender, recipient, exists := l.locateAccounts(transfers)
		amount := uint64(binary.LittleEndian.Uint32(transfers[8:]))
		if exists && binary.LittleEndian.Uint64(l[sender:]) >= amount {
			l.addToField(sender, -amount)
			l.addToField(sender+nonceOffset, 1)
			l.addToField(recipient, amount)
		}
	}
}

// markAccounts marks the accounts that transfers name as dirty in tree.
func (l Ledger) markAccounts(tree *merkleTree, transfers Transfers) {
	for ; len(transfers) >= TransferSize; transfers = transfers[TransferSize:] {
		if sender, recipient, exists := l.locateAccounts(transfers); exists {
			tree.markDirty(sender)
			tree.markDirty(recipient)
		}
	}
}

// locateAccounts returns the byte offsets of the first transfer's accounts, and whether both exist.
func (l Ledger) locateAccounts(transfers Transfers) (sender, recipient uint64, exists bool) {
	sender = uint64(binary.LittleEndian.Uint32(transfers)) * AccountSize
	recipient = uint64(binary.LittleEndian.Uint32(transfers[4:])) * AccountSize
	return sender, recipient, max(sender, recipient) < uint64(len(l))
}

func (l Ledger) addToField(offset, delta uint64) {
	field := l[offset : offset+8]
	binary.LittleEndian.PutUint64(field, binary.LittleEndian.Uint64(field)+delta)
}
