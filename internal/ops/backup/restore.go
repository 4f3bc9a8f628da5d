package backup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// RestoreOptions are the inputs of Restore.
type RestoreOptions struct {
	Domain *protocol.Domain
	// SourcePath is a backup file, or the data directory of a stopped replica.
	SourcePath string
	// CommittedOnly skips the last second of a data directory's log. That second usually holds acknowledged
	// submissions, but conflicts with the records if a majority has replaced it.
	CommittedOnly bool
	// Records hold what each bridge and the custodian have acted on.
	Records []protocol.BridgeRecord
	// Actions are signed governance actions that the old cluster accepted, in case no record has them.
	Actions []protocol.Governance
	// Notices state which changes had taken effect and which freezes had ended, where no record does.
	Notices []tournament.NoticeStatus
	// Deployment is the directory of init, which holds the operator's record. It is nil if that directory is lost.
	Deployment *deployment.Deployment
	// ExtendRecord adds what L1 has. It is required if the genesis has a vault; see NewVaultExtender.
	ExtendRecord RecordExtender
	// Signers is a further set whose majority may have certified a recorded root.
	// The old and the new members always count.
	Signers []protocol.Address
	// L1Roots maps the L2 block of each of the deployment's games on L1 to its root.
	L1Roots map[protocol.Uint64]protocol.Hash
	// TrustsUnlinkedRoots accepts recorded roots whose checkpoints neither the source nor a record has.
	TrustsUnlinkedRoots bool
	// Members are the new cluster's replicas. If it is empty, the source's voters are used.
	Members []replica.Member
	// OutputPath must not exist. It becomes a directory with one data directory per member.
	OutputPath string
}

// RestoreReport describes a restored cluster.
type RestoreReport struct {
	ClusterID protocol.Hash    `json:"clusterId"`
	Members   []replica.Member `json:"members"`
	// Source and Restored are the state before and after its reconciliation with the bridge's record.
	Source   protocol.Summary `json:"source"`
	Restored protocol.Summary `json:"restored"`
	// Actions and RevokedCertificates are those of the restored state.
	Actions             []protocol.GovernanceRecord `json:"actions,omitempty"`
	RevokedCertificates []protocol.Hash             `json:"revokedCertificates,omitempty"`
	// ReopenedEpoch is the first epoch that only log entries which may be uncommitted had resolved, or 0.
	ReopenedEpoch protocol.Uint64 `json:"reopenedEpoch,omitzero"`
}

// Restore writes the data directories of a new cluster whose state agrees with the bridge's record.
// It holds the state in memory, and leaves no output after an error.
func Restore(options RestoreOptions) (RestoreReport, error) {
	if _, err := os.Lstat(options.OutputPath); err == nil {
		return RestoreReport{}, fmt.Errorf("output directory %s: %w", options.OutputPath, fs.ErrExist)
	}
	old, err := loadSource(&options)
	if err != nil {
		return RestoreReport{}, fmt.Errorf("load the source %s: %w", options.SourcePath, err)
	}
	oldVoters := slices.DeleteFunc(old.members, func(member replica.Member) bool { return member.IsLearner })
	if len(options.Members) == 0 {
		if err := checkVotersAreCurrent(options.Deployment, oldVoters); err != nil {
			return RestoreReport{}, err
		}
		options.Members = oldVoters
	}
	machine := tournament.Open(options.Domain, old.state)
	archive := tournament.NewArchive(options.Domain, old.state)
	report := RestoreReport{Members: options.Members, Source: machine.Summary()}
	record, err := mergeAllRecords(&options)
	if err != nil {
		return RestoreReport{}, err
	}
	if options.ExtendRecord != nil {
		err := options.ExtendRecord(&record, RestorePlan{archive, report.Source, oldVoters, options.Members})
		if errors.Is(err, errPayoutsDiffer) {
			err = old.suggestCommittedOnly(err)
		}
		if err != nil {
			return RestoreReport{}, fmt.Errorf("add the vault's payouts: %w", err)
		}
	}
	pauseIfIncomplete(&record, &options, machine.GetRules())
	if err := verifyRootsAfter(report.Source.ResolvedEpoch, record.Roots, &options, oldVoters); err != nil {
		return RestoreReport{}, err
	}
	// No cluster sustains one event per microsecond, so this also exceeds the numbers that follow an earlier restore.
	numberOffset := protocol.Uint64(time.Now().UnixMicro())
	if err := machine.Reconcile(&record, numberOffset, options.Notices...); err != nil {
		return RestoreReport{}, old.explainConflict(err)
	}
	report.Restored = machine.Summary()
	if err := checkNoOmittedAction(options.Deployment, report.Restored.GovernanceCount); err != nil {
		return RestoreReport{}, err
	}
	report.Actions = appendRemainingItems(nil, archive.GetGovernance)
	report.RevokedCertificates = machine.GetRules().RevokedCertificates
	if old.lastLoggedEpoch > report.Restored.ResolvedEpoch {
		report.ReopenedEpoch = report.Restored.ResolvedEpoch + 1
	}
	rand.Read(report.ClusterID[:])
	cluster := replica.BootstrapOptions{
		Domain: options.Domain, ClusterID: report.ClusterID, Members: options.Members, State: old.state,
		SignerChanges: old.signerChanges, MinSignerVersion: numberOffset,
	}
	trusted, err := selectTrustedRoots(&options, archive, record.Roots, report.Restored.RuleVersion)
	if err != nil {
		return RestoreReport{}, err
	}
	return report, writeDirectories(filepath.Clean(options.OutputPath), cluster, config.TrustedHistory{Roots: trusted})
}

// ErrConflict means that the source and the bridge's record are not parts of one history.
var ErrConflict = errors.New("the source conflicts with the bridge's record")

// explainConflict adds the operator's remedy to an error of Reconcile.
func (s *source) explainConflict(err error) error {
	if ambiguous, ok := errors.AsType[*tournament.AmbiguousChangeError](err); ok {
		return fmt.Errorf("%w: keep every --governance file, and add --applied %d if it had, or --pending %[2]d if not",
			ambiguous, ambiguous.ChangeNumber)
	}
	return s.suggestCommittedOnly(fmt.Errorf("%w: %w", ErrConflict, err))
}

func (s *source) suggestCommittedOnly(conflict error) error {
	if !s.hasTail {
		return conflict
	}
	return fmt.Errorf("%w; if the other replicas went on without the source's, add --committed-only", conflict)
}

// verifyRootsAfter checks the certificates of the roots that the restore takes from the record.
func verifyRootsAfter(
	epoch protocol.Uint64, roots []protocol.Root, options *RestoreOptions, oldVoters []replica.Member,
) error {
	signerSets := [][]protocol.Address{listSigners(oldVoters), listSigners(options.Members), options.Signers}
	for _, root := range roots {
		isCertifiedBy := func(signers []protocol.Address) bool {
			return options.Domain.VerifyCertificate(root, signers) == nil
		}
		if root.Epoch > epoch && !slices.ContainsFunc(signerSets, isCertifiedBy) {
			return fmt.Errorf("%w: epoch %d of the bridge's record is signed by no majority of the old members, "+
				"the new members or the given signers", protocol.ErrInvalidCertificate, root.Epoch)
		}
	}
	return nil
}

func listSigners(members []replica.Member) []protocol.Address {
	signers := make([]protocol.Address, len(members))
	for index, member := range members {
		signers[index] = member.Signer
	}
	return signers
}

func writeDirectories(outputPath string, cluster replica.BootstrapOptions, trusted config.TrustedHistory) error {
	staging, err := os.MkdirTemp(filepath.Dir(outputPath), ".restore-")
	if err != nil {
		return fmt.Errorf("create the output directory %s: %w", outputPath, err)
	}
	defer os.RemoveAll(staging)
	for _, member := range cluster.Members {
		cluster.Name = member.Name
		directory := filepath.Join(staging, member.Name)
		err := replica.Bootstrap(directory, cluster)
		if err == nil {
			err = config.SaveTrustedHistory(directory, cluster.Domain.GenesisHash, trusted)
		}
		if err != nil {
			return fmt.Errorf("write the data directory of %q: %w", member.Name, err)
		}
	}
	if err := os.Rename(staging, outputPath); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(outputPath))
}
