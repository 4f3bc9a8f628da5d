package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	// TrustedHistoryName is the file that holds a TrustedHistory.
	TrustedHistoryName    = "trusted-history.json"
	trustedHistoryVersion = 1
)

// TrustedHistory is the part of a deployment's past that the operator vouches for, because the replicated state has no
// evidence for it. arbiter init --upgrade and arbiter restore write it, and voters and bridges read it.
type TrustedHistory struct {
	Version     int           `json:"version"`
	GenesisHash protocol.Hash `json:"genesisHash"`
	// Roots need neither checkpoints nor a rollup node. See SelectRoots for their signatures.
	Roots []protocol.Root `json:"roots,omitempty"`
	// Deposits need no signature of the custodian.
	Deposits []protocol.Deposit `json:"deposits,omitempty"`
	// Releases need no proof.
	Releases []protocol.Release `json:"releases,omitempty"`
	// Governors and GovernorThreshold are the first ones of a deployment whose genesis has none.
	Governors         []protocol.Address `json:"governors,omitempty"`
	GovernorThreshold protocol.Uint64    `json:"governorThreshold,omitzero"`
}

// getTrustedHistoryFile has no checksum, because the operator adds Releases by hand.
func getTrustedHistoryFile(directory string) statefile.File[*TrustedHistory] {
	return statefile.File[*TrustedHistory]{
		Path: filepath.Join(directory, TrustedHistoryName), OnDamage: statefile.Refuse, OmitsChecksum: true,
	}
}

// LoadTrustedHistory reads the file in directory. It returns the zero value if there is none.
func LoadTrustedHistory(directory string, genesisHash protocol.Hash) (TrustedHistory, error) {
	file := getTrustedHistoryFile(directory)
	history, err := file.LoadValue()
	if history == nil || err != nil {
		return TrustedHistory{}, err
	}
	if history.Version != trustedHistoryVersion || history.GenesisHash != genesisHash {
		return TrustedHistory{}, fmt.Errorf("%s has version %d and genesisHash %s, expected %d and %s",
			file.Path, history.Version, history.GenesisHash, trustedHistoryVersion, genesisHash)
	}
	return *history, nil
}

// SaveTrustedHistory replaces the file in directory.
func SaveTrustedHistory(directory string, genesisHash protocol.Hash, history TrustedHistory) error {
	history.Version = trustedHistoryVersion
	history.GenesisHash = genesisHash
	return getTrustedHistoryFile(directory).SaveValue(&history)
}

// SelectRoots returns the roots that a reader who pins signers trusts. The writer removes each certificate that it has
// verified against signers whom the operator named. A root that still has one counts only if signers certified it.
func (h TrustedHistory) SelectRoots(domain *protocol.Domain, signers []protocol.Address) []protocol.Root {
	return slices.DeleteFunc(slices.Clone(h.Roots), func(root protocol.Root) bool {
		return len(root.Signatures) > 0 && domain.VerifyCertificate(root, signers) != nil
	})
}
