package adversary

import "arbiter/protocol"

// deriveAttacker returns the seed of an epoch's attacker, which is also its private key.
func (s Seed) deriveAttacker(epoch protocol.Uint64, index int) Seed {
	return s.Derive("attacker", epoch, index)
}

// ListSybilAddresses returns the identities with which RunSybil attacks an epoch by default. They are known in advance,
// so a caller can start deposits that take longer than a challenge window.
func ListSybilAddresses(seed uint64, epoch protocol.Uint64) []protocol.Address {
	addresses := make([]protocol.Address, defaultIdentitiesPerEpoch)
	for index := range addresses {
		addresses[index] = NewSeed(seed).deriveAttacker(epoch, index).NewIdentity().Address()
	}
	return addresses
}
