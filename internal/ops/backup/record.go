package backup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"arbiter/internal/bridge"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// LoadRecord reads the data directory of a stopped reference bridge, or a protocol.BridgeRecord from a JSON file.
func LoadRecord(path string, genesisHash protocol.Hash) (record protocol.BridgeRecord, err error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return bridge.ReadRecord(path, genesisHash)
	}
	text, err := config.ReadText(path)
	if err != nil {
		return record, err
	}
	// A misspelled list would otherwise count as empty.
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&record); err != nil {
		return record, fmt.Errorf("decode the bridge record %s: %w", path, err)
	}
	if decoder.More() {
		return record, fmt.Errorf("the bridge record %s has data after its JSON object", path)
	}
	return record, nil
}

// mergeRecords returns everything that any record has. It fails unless they are prefixes of one history.
func mergeRecords(domain *protocol.Domain, records []protocol.BridgeRecord) (protocol.BridgeRecord, error) {
	merged := protocol.BridgeRecord{GenesisHash: domain.GenesisHash, Checkpoints: map[protocol.Hash][]protocol.Hash{}}
	isSameRoot := func(a, b protocol.Root) bool { return domain.HashRoot(a) == domain.HashRoot(b) }
	isSameAction := func(a, b protocol.GovernanceRecord) bool {
		return domain.HashGovernance(&a.Governance) == domain.HashGovernance(&b.Governance)
	}
	for index := range records {
		record := &records[index]
		if record.GenesisHash != domain.GenesisHash {
			return merged, fmt.Errorf("bridge record %d belongs to genesis %s, expected %s",
				index+1, record.GenesisHash, domain.GenesisHash)
		}
		err := errors.Join(
			extendList("root", &merged.Roots, record.Roots, isSameRoot),
			extendList("deposit", &merged.Deposits, record.Deposits, isSameDeposit),
			extendList("payout", &merged.Payouts, record.Payouts, isEqual),
			extendList("release", &merged.Releases, record.Releases, isSameRelease),
			extendList("governance action", &merged.Governance, record.Governance, isSameAction),
		)
		if err != nil {
			return merged, fmt.Errorf("bridge record %d: %w", index+1, err)
		}
		for position, action := range record.Governance {
			if action.Status != protocol.GovernancePending {
				merged.Governance[position] = action
			}
		}
		for position, release := range record.Releases {
			// A bridge of the second release records no proofs, also after the rule version has risen.
			merged.Releases[position].Proof = cmp.Or(merged.Releases[position].Proof, release.Proof)
		}
		for position, deposit := range record.Deposits {
			merged.Deposits[position].Signature = cmp.Or(merged.Deposits[position].Signature, deposit.Signature)
		}
		maps.Copy(merged.Checkpoints, record.Checkpoints)
		merged.RuleVersion = max(merged.RuleVersion, record.RuleVersion)
		merged.RevokedCertificates = append(merged.RevokedCertificates, record.RevokedCertificates...)
		merged.Bridge = merged.Bridge.Merge(record.Bridge)
	}
	return merged, nil
}

func isEqual[T comparable](a, b T) bool { return a == b }

func isSameDeposit(a, b protocol.DepositRecord) bool {
	return a.WithoutSignature() == b.WithoutSignature()
}

func isSameRelease(a, b protocol.ReleaseRecord) bool { return a.WithoutProof() == b.WithoutProof() }

// extendList appends the items of other that follow those of merged.
func extendList[T any](itemName string, merged *[]T, other []T, isSame func(a, b T) bool) error {
	commonCount := min(len(*merged), len(other))
	for index := range commonCount {
		if !isSame((*merged)[index], other[index]) {
			return fmt.Errorf("%s %d differs from that of an earlier record", itemName, index+1)
		}
	}
	*merged = append(*merged, other[commonCount:]...)
	return nil
}

// appendActions adds signed actions to the record, in order and without a position in the lost log.
func appendActions(record *protocol.BridgeRecord, actions []protocol.Governance) {
	compareNumbers := func(a, b protocol.Governance) int { return cmp.Compare(a.Number, b.Number) }
	for _, action := range slices.SortedFunc(slices.Values(actions), compareNumbers) {
		record.Governance = append(record.Governance, protocol.GovernanceRecord{Governance: action})
	}
}

// pauseIfIncomplete pauses the bridge unless there is a record for each bridge. One without a record may have paid a
// withdrawal that the others would pay again. With a vault, only the portal pays.
func pauseIfIncomplete(record *protocol.BridgeRecord, options *RestoreOptions, source protocol.Rules) {
	parameters := source.Parameters
	if protocol.Uint64(len(record.Governance)) >= source.GovernanceCount {
		parameters = options.Domain.FindParametersAt(record.Governance, math.MaxUint64)
	}
	bridgeCount := max(len(parameters.Bridges), len(source.Parameters.Bridges))
	if len(options.Records) < bridgeCount && options.Domain.Vault == nil {
		note := fmt.Sprintf("restored with the records of %d of %d bridges", len(options.Records), bridgeCount)
		record.Bridge = record.Bridge.Merge(protocol.BridgeState{Paused: true, Note: note})
	}
}
