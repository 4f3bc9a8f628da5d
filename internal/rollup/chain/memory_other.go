//go:build !linux

package chain

// MakeBuffer returns size zero bytes.
func MakeBuffer(size int) []byte { return make([]byte, size) }
