package connlimit

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// blockingOwner keeps an eviction scan running until release is closed.
type blockingOwner struct{ evicting, release chan struct{} }

func (o blockingOwner) Evict() {
	close(o.evicting)
	<-o.release
}

func (blockingOwner) GetProtection() Protection { return Protection{} }

func TestSmallAndExemptRequestsDoNotWaitForAnEvictionScan(t *testing.T) {
	const limitBytes = 1000
	table := NewTable(Options{MaxConnections: 10, MaxHeldBytes: limitBytes})
	owner := blockingOwner{evicting: make(chan struct{}), release: make(chan struct{})}
	defer close(owner.release)
	large := table.NewEntry(netip.Prefix{}, owner)
	small := table.NewEntry(netip.Prefix{}, owner)
	exempt := table.NewEntry(netip.Prefix{}, owner)
	large.Insert()
	small.Insert()
	table.heldBytes.Add(2 * limitBytes) // Other connections have outrun the scan.
	go large.AddHeldBytes(limitBytes)
	<-owner.evicting

	require.Equal(t, limitBytes/20, small.AddHeldBytes(limitBytes/20))
	require.Zero(t, exempt.AddHeldBytes(limitBytes))
}

type idleOwner struct{}

func (idleOwner) Evict() {}

func (idleOwner) GetProtection() Protection { return Protection{} }

func TestEachReservationEndsWithinTheMemoryLimit(t *testing.T) {
	const limitBytes = 3 << 20
	table := NewTable(Options{MaxConnections: 100, MaxHeldBytes: limitBytes})
	for range 16 {
		entry := table.NewEntry(netip.Prefix{}, idleOwner{})
		entry.Insert()
		entry.AddHeldBytes(1_000_000)
		require.LessOrEqual(t, table.GetHeldBytes(), limitBytes)
		require.Positive(t, table.CountEntries())
	}
}
