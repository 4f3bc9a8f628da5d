package rollup

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// rankStride is a prime above chain.MaxAccounts, so multiplication by it permutes the account indexes.
// It keeps busy accounts from being adjacent, which would make hashing unrealistically cheap.
const rankStride = 2654435761

// generateTransfers overwrites buffer with the transfers of a block. They depend only on the configuration and the
// block number, so they are never stored. A change to this function needs a new formatVersion.
func (c *ChainConfig) generateTransfers(buffer chain.Transfers, block protocol.Uint64) chain.Transfers {
	random := rand.NewPCG(c.Seed, uint64(block))
	accountCount := uint64(c.Accounts)
	transfers := slices.Grow(buffer[:0], c.TransfersPerBlock*chain.TransferSize)
	for range c.TransfersPerBlock {
		sender := random.Uint64()
		recipient := random.Uint64()
		amount := uint32(sender>>48) + 1
		transfers = transfers.Append(
			selectAccount(sender, accountCount), selectAccount(recipient, accountCount), amount)
	}
	return transfers
}

// selectAccount maps the low 48 bits of entropy to an account index. Each bit length of an account's rank is equally
// probable, which approximates Zipf's law with exponent 1.
func selectAccount(entropy, accountCount uint64) uint32 {
	leadingBit := uint64(1) << (entropy & 0xffff * uint64(bits.Len64(accountCount)) >> 16)
	rank := leadingBit | entropy>>16&(leadingBit-1)
	return uint32(rank * rankStride % accountCount)
}
