package chain

import "golang.org/x/sys/unix"

// minHugeSize is the size from which a buffer holds several huge pages.
const minHugeSize = 8 << 20

// MakeBuffer returns size zero bytes. A large buffer asks for huge pages, which spare most of its page faults and TLB
// misses. journal/split-proofs.md has the gain.
func MakeBuffer(size int) []byte {
	buffer := make([]byte, size)
	if size >= minHugeSize {
		_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) // It is only advice.
	}
	return buffer
}
