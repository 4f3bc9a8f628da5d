package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// OperatorRecordName is the file in a deployment's directory that holds the governance actions, certificate
// revocations, pause and denial which the operator's commands have seen. It has the format of a bridge's record.
const OperatorRecordName = "operator-record.json"

// maxConcurrentControls bounds the bridge versions that can pass between a command's read and its save. A saved version
// that is further ahead comes from an abandoned restore or a faulty replica.
const maxConcurrentControls = 1000

func getOperatorRecordFile(d *deployment.Deployment) statefile.File[*protocol.BridgeRecord] {
	return statefile.File[*protocol.BridgeRecord]{
		Path: filepath.Join(d.Directory, OperatorRecordName), OnDamage: statefile.Refuse,
		Remedy: "replace it with a copy, or delete it and take a new backup",
	}
}

// ListRevokedSerials returns the revoked certificates in the operator's record.
func ListRevokedSerials(d *deployment.Deployment) ([]protocol.Hash, error) {
	saved, err := getOperatorRecordFile(d).LoadValue()
	if err != nil || saved == nil {
		return nil, err
	}
	return saved.RevokedCertificates, nil
}

// ExtendOperatorRecord durably adds what a command has read from the cluster. Concurrent commands lose no addition.
func ExtendOperatorRecord(d *deployment.Deployment, added protocol.BridgeRecord) error {
	file := getOperatorRecordFile(d)
	lock := flock.New(file.Path + ".lock")
	defer lock.Close()
	if err := lock.Lock(); err != nil {
		return err
	}
	saved, err := file.LoadValue()
	if err != nil {
		return err
	}
	added.GenesisHash = d.Domain.GenesisHash
	if saved == nil {
		saved = &protocol.BridgeRecord{GenesisHash: added.GenesisHash}
	}
	merged, err := mergeRecords(d.Domain, []protocol.BridgeRecord{*saved, added})
	if err != nil {
		return fmt.Errorf("%s differs from the cluster's history; repeat its revocations and delete it: %w",
			file.Path, err)
	}
	slices.SortFunc(merged.RevokedCertificates, protocol.Hash.Cmp)
	merged.RevokedCertificates = slices.Compact(merged.RevokedCertificates)
	// A pause can end, but a denial can't.
	denial := protocol.BridgeState{DeniedEpoch: merged.Bridge.DeniedEpoch}
	merged.Bridge = saved.Bridge.Merge(denial)
	isLatest := added.Bridge.Version > saved.Bridge.Version ||
		saved.Bridge.Version-added.Bridge.Version > maxConcurrentControls
	if added.Bridge.Version != 0 && isLatest {
		merged.Bridge = added.Bridge.Merge(denial)
	}
	// Only a record with the imported releases may open their list.
	merged.Bridge.Open = false
	return file.SaveValue(&merged)
}

// mergeAllRecords returns the bridges' records, the operator's record and the signed actions as one.
func mergeAllRecords(options *RestoreOptions) (protocol.BridgeRecord, error) {
	record, err := mergeRecords(options.Domain, options.Records)
	if err != nil {
		return record, fmt.Errorf("%w: %w", ErrConflict, err)
	}
	if options.Deployment != nil {
		saved, err := getOperatorRecordFile(options.Deployment).LoadValue()
		if saved != nil && err == nil {
			record, err = mergeRecords(options.Domain, []protocol.BridgeRecord{record, *saved})
		}
		if err != nil {
			return record, fmt.Errorf("merge %s: %w", OperatorRecordName, err)
		}
	}
	err = appendActions(options.Domain, &record, options.Actions)
	return record, err
}

// checkNoOmittedAction returns an error if the deployment's directory has a signed action after restoredCount. It may
// have been submitted from another machine, by an earlier version, or just before the loss of the cluster.
func checkNoOmittedAction(d *deployment.Deployment, restoredCount protocol.Uint64) error {
	if d == nil {
		return nil
	}
	entries, err := os.ReadDir(d.Directory)
	for _, entry := range entries {
		path := filepath.Join(d.Directory, entry.Name())
		if filepath.Ext(path) != ".toml" {
			continue
		}
		action, err := governance.LoadFile(path, d.Domain)
		if err == nil && action.Number > restoredCount && len(action.Signatures) > 0 {
			return fmt.Errorf("%s holds the signed action %d, but the restored state has %d actions: pass it as "+
				"--governance, or move it out of that directory if it was never submitted",
				path, action.Number, restoredCount)
		}
	}
	return err
}

// checkVotersAreCurrent returns an error if the deployment has retired one of the source's voters, or replaced its key.
func checkVotersAreCurrent(d *deployment.Deployment, voters []replica.Member) error {
	if d == nil {
		return nil
	}
	retired := listSigners(voters)
	var flags []string
	for _, node := range d.GetInstances(deployment.Node) {
		if !node.IsNonVoting {
			retired = governance.Subtract(retired, []protocol.Address{node.Signer})
			flags = append(flags, fmt.Sprintf("--member %s=%s@%s", node.Name, node.Signer, node.PeerAddress))
		}
	}
	if len(retired) == 0 {
		return nil
	}
	return fmt.Errorf("the source's signers %v are not voters in %s: name the replicas, such as with %s",
		retired, d.Directory, strings.Join(flags, " "))
}
