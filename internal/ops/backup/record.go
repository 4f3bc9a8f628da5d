package backup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// LoadRecord reads the data directory of a stopped reference bridge, or a protocol.BridgeRecord from a JSON file.
func LoadRecord(path string, genesisHash protocol.Hash) (record protocol.BridgeRecord, err error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		record, err := bridge.ReadRecord(path, genesisHash)
		record.ReleaseStream = bridge.IterateReleases(path, genesisHash)
		return record, err
	}
	text, err := config.ReadText(path)
	if err != nil {
		return record, err
	}
	if text, err = statefile.UnwrapJSON(text, 1); err != nil { // It can be a copy of the operator's record.
		return record, fmt.Errorf("read the bridge record %s: %w", path, err)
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

// LoadRecords calls LoadRecord once for each distinct file or directory among paths. A JSON file without a signer is
// partial, because its payer may hold no bridge key, and must not replace the record of one that does.
func LoadRecords(paths []string, genesisHash protocol.Hash) (records []protocol.BridgeRecord, err error) {
	var loaded []os.FileInfo
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(loaded, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			continue
		}
		record, err := LoadRecord(path, genesisHash)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() && record.Signer == (protocol.Address{}) {
			record.IsPartial = true
		}
		loaded = append(loaded, info)
		records = append(records, record)
	}
	return records, nil
}

// mergeRecords returns everything that any record has. It fails unless they are prefixes of one history, which for
// the releases shows only when they are read.
func mergeRecords(domain *protocol.Domain, records []protocol.BridgeRecord) (protocol.BridgeRecord, error) {
	merged := protocol.BridgeRecord{GenesisHash: domain.GenesisHash, Checkpoints: map[protocol.Hash][]protocol.Hash{}}
	isSameRoot := func(a, b protocol.Root) bool { return domain.HashRoot(a) == domain.HashRoot(b) }
	isSameAction := func(a, b protocol.GovernanceRecord) bool {
		return domain.HashGovernance(&a.Governance) == domain.HashGovernance(&b.Governance)
	}
	merged.ReleaseStream = mergeReleases(records)
	for index := range records {
		record := &records[index]
		if record.GenesisHash != domain.GenesisHash {
			return merged, fmt.Errorf("bridge record %d belongs to genesis %s, expected %s",
				index+1, record.GenesisHash, domain.GenesisHash)
		}
		err := errors.Join(
			extendList("root", &merged.Roots, record.Roots, isSameRoot),
			extendList("deposit", &merged.Deposits, record.Deposits, isSameDeposit),
			extendList("payout", &merged.Payouts, record.Payouts, isSamePayout),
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
		for position, deposit := range record.Deposits {
			merged.Deposits[position].Signature = cmp.Or(merged.Deposits[position].Signature, deposit.Signature)
		}
		maps.Copy(merged.Checkpoints, record.Checkpoints)
		merged.RuleVersion = max(merged.RuleVersion, record.RuleVersion)
		if record.FrozenUntilMs > merged.FrozenUntilMs {
			merged.FrozenUntilMs = record.FrozenUntilMs
			merged.FrozenEpoch = record.FrozenEpoch
		}
		merged.EndedFreezeMs = max(merged.EndedFreezeMs, record.EndedFreezeMs)
		merged.RevokedCertificates = append(merged.RevokedCertificates, record.RevokedCertificates...)
		merged.UnlistedReleases = append(merged.UnlistedReleases, record.UnlistedReleases...)
		merged.Bridge = merged.Bridge.Merge(record.Bridge)
	}
	return merged, nil
}

// Sequences can differ in one history: a bridge keeps the first if an item is repeated after a restore.

func isSamePayout(a, b protocol.Payout) bool {
	a.Sequence = b.Sequence
	return a == b
}

func isSameDeposit(a, b protocol.DepositRecord) bool {
	a.Sequence = b.Sequence
	return a.WithoutSignature() == b.WithoutSignature()
}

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

// mergeSourceLedger adds the source's deposits and payouts to record, and gives those that both have the source's
// sequences. The others follow the source's last sequence.
func mergeSourceLedger(domain *protocol.Domain, record *protocol.BridgeRecord, plan RestorePlan) {
	source := plan.Archive
	record.Deposits = mergeSourceItems(record.Deposits, source.GetDeposits,
		func(deposit *protocol.DepositRecord) *protocol.Uint64 { return &deposit.Sequence })
	record.Payouts = mergeSourceItems(record.Payouts, source.GetPayouts,
		func(payout *protocol.Payout) *protocol.Uint64 { return &payout.Sequence })
	raiseSequences(domain, record, plan.Summary)
}

// raiseSequences makes the items that the source lacks follow its last sequence, and each payout follow the deposits
// that fund it. It changes only a record with sequences of a history that an earlier restore has replaced.
func raiseSequences(domain *protocol.Domain, record *protocol.BridgeRecord, source protocol.Summary) {
	b := &ledgerBuilder{
		record: record, sequence: source.SubmissionCount, deposits: slices.Clone(record.Deposits[source.DepositCount:]),
	}
	payouts := slices.Clone(record.Payouts[source.PayoutCount:])
	record.Deposits = record.Deposits[:source.DepositCount]
	record.Payouts = record.Payouts[:source.PayoutCount]
	b.balances = sumBalances(record)
	for index, payout := range payouts {
		for len(b.deposits) > 0 && (b.deposits[0].Sequence <= payout.Sequence ||
			!isFunded(domain, b.balances[payout.Source], payouts[index:])) {
			b.appendDeposit()
		}
		// A refund shares the sequence of its deposit, and one submission can cause several payouts.
		if payout.Kind != protocol.PayoutRefund && (index == 0 || payouts[index-1].Sequence != payout.Sequence) {
			b.sequence = max(b.sequence+1, payout.Sequence)
		}
		b.recordPayout(payout)
	}
	for len(b.deposits) > 0 {
		b.appendDeposit()
	}
}

func mergeSourceItems[T any](
	recorded []T, getPage func(protocol.Uint64, int) protocol.Page[T], getSequence func(*T) *protocol.Uint64,
) []T {
	items := appendRemainingItems(nil, getPage)
	commonCount := min(len(recorded), len(items))
	for index := range commonCount {
		*getSequence(&recorded[index]) = *getSequence(&items[index])
	}
	return append(recorded, items[commonCount:]...)
}

// appendActions adds the signed actions that the record lacks, in order and without a position in the lost log.
// Copies of one action contribute their signatures.
func appendActions(domain *protocol.Domain, record *protocol.BridgeRecord, actions []protocol.Governance) error {
	compareNumbers := func(a, b protocol.Governance) int { return cmp.Compare(a.Number, b.Number) }
	for _, action := range slices.SortedFunc(slices.Values(actions), compareNumbers) {
		index := slices.IndexFunc(record.Governance, func(known protocol.GovernanceRecord) bool {
			return known.Number == action.Number
		})
		if index < 0 {
			record.Governance = append(record.Governance, protocol.GovernanceRecord{Governance: action})
			continue
		}
		known := &record.Governance[index]
		if domain.HashGovernance(&known.Governance) != domain.HashGovernance(&action) {
			return fmt.Errorf("a --governance file differs from action %d of a record or of another file: "+
				"pass only files that the cluster accepted", action.Number)
		}
		if known.Sequence == 0 {
			known.Signatures = slices.Concat(known.Signatures, governance.Subtract(action.Signatures, known.Signatures))
		}
	}
	return nil
}

// pauseIfIncomplete pauses the bridge unless there is a record for each key that can have been a bridge's since the
// source. One without a record may have paid a withdrawal that the others would pay again. With a vault, only the
// portal pays.
func pauseIfIncomplete(record *protocol.BridgeRecord, options *RestoreOptions, source protocol.Rules) {
	bridges := slices.Clone(source.Parameters.Bridges)
	if options.Deployment != nil {
		for _, instance := range options.Deployment.GetInstances(deployment.Bridge) {
			if instance.HasKey() {
				bridges = protocol.AppendMissing(bridges, instance.Signer)
			}
		}
	}
	laterActions := slices.DeleteFunc(slices.Clone(record.Governance), func(action protocol.GovernanceRecord) bool {
		return action.Number <= source.GovernanceCount || action.Status == protocol.GovernanceCancelled
	})
	for _, action := range slices.Concat(source.PendingChanges, laterActions) {
		if action.Change != nil {
			bridges = protocol.AppendMissing(bridges, action.Change.Bridges...)
		}
	}
	// Copies of one bridge's record count once, and the record of a former bridge does not count.
	unrecorded := bridges
	for index := range options.Records {
		if !coversReleases(&options.Records[index]) {
			continue
		}
		signer := options.Records[index].Signer
		// The data directory of an earlier version has no signer. With several bridges it can be a copy of any record.
		if signer == (protocol.Address{}) && len(bridges) == 1 {
			signer = bridges[0]
		}
		unrecorded = governance.Subtract(unrecorded, []protocol.Address{signer})
	}
	if missingCount := len(unrecorded); missingCount > 0 && options.Domain.Vault == nil {
		note := fmt.Sprintf("restored with the records of %d of %d bridges", len(bridges)-missingCount, len(bridges))
		record.Bridge = record.Bridge.PauseForRestore(note)
	}
}

// coversReleases is false for the record of a custodian, and of a bridge that has not caught up with the arbiter.
func coversReleases(record *protocol.BridgeRecord) bool {
	hasList := record.Releases != nil || record.ReleaseStream != nil
	return !record.IsPartial && hasList && record.Bridge != (protocol.BridgeState{})
}
