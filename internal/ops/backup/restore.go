package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/l1"
	"arbiter/internal/node/archive"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// NoticeStatus is the operator's statement about the notice period of one governance action.
type NoticeStatus = tournament.NoticeStatus

// RestoreOptions are the inputs of Restore.
type RestoreOptions struct {
	Domain *protocol.Domain
	// SourcePath is the URL of an archive, a backup file, or the data directory of a stopped replica.
	SourcePath string
	// ClusterID and UntilIndex are those of archive.ReadOptions.
	ClusterID  protocol.Hash
	UntilIndex uint64
	// CommittedOnly skips the last second of a data directory's log. That second usually holds acknowledged
	// submissions, but conflicts with the records if a majority has replaced it.
	CommittedOnly bool
	// Records hold what each bridge and the custodian have acted on.
	Records []protocol.BridgeRecord
	// Actions are signed governance actions that the old cluster accepted, in case no record has them.
	Actions []protocol.Governance
	// ActionPaths are the files of Actions. The restored history must have the previous_action of each.
	ActionPaths []string
	// Notices state which changes had taken effect and which freezes had ended, where no record does.
	Notices []NoticeStatus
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
	// KeepsSigners confirms that no old replica can start again, so the old keys may run on hosts without a fence.
	KeepsSigners bool
	// HasNeverStarted confirms that no replica has run with a key of Members that the source lacks.
	HasNeverStarted bool
	// OutputPath must not exist. It becomes a directory with one data directory per member.
	OutputPath string
}

// LoadActions sets Actions and ActionPaths. It requires Domain.
func (o *RestoreOptions) LoadActions(paths []string) error {
	o.ActionPaths = paths
	for _, path := range paths {
		action, err := governance.LoadFile(path, o.Domain)
		if err != nil {
			return err
		}
		o.Actions = append(o.Actions, *action)
	}
	return nil
}

// LoadVault sets ExtendRecord and L1Roots. It requires Domain, and ctx must last until Restore has returned.
func (o *RestoreOptions) LoadVault(ctx context.Context, contracts *l1.Contracts) (err error) {
	o.ExtendRecord = NewVaultExtender(ctx, o.Domain, contracts)
	if o.L1Roots, err = contracts.ReadRootsOfAllFactories(ctx); err != nil {
		return fmt.Errorf("read the roots on L1: %w", err)
	}
	return nil
}

// RestoreReport describes a restored cluster.
type RestoreReport struct {
	ClusterID protocol.Hash    `json:"clusterId"`
	Members   []replica.Member `json:"members"`
	// Archive states where the source ends, if that is an archive.
	Archive *archive.Report `json:"archive,omitempty"`
	// Source and Restored are the state before and after its reconciliation with the bridge's record.
	Source   protocol.Summary `json:"source"`
	Restored protocol.Summary `json:"restored"`
	// Actions and RevokedCertificates are those of the restored state.
	Actions             []protocol.GovernanceRecord `json:"actions,omitempty"`
	RevokedCertificates []protocol.Hash             `json:"revokedCertificates,omitempty"`
	// FirstEventNumber is the lowest event cursor that has not expired.
	FirstEventNumber protocol.Uint64 `json:"firstEventNumber"`
	// ReopenedEpoch is the first epoch that only log entries which may be uncommitted had resolved, or 0.
	ReopenedEpoch protocol.Uint64 `json:"reopenedEpoch,omitzero"`
	// RequiresOldHosts means that a majority of the members must start on the hosts of their predecessors.
	RequiresOldHosts bool `json:"requiresOldHosts,omitzero"`
}

// Restore writes the data directories of a new cluster whose state agrees with the bridge's record.
// It keeps a further copy of the state beside them while it runs, and leaves no output after an error.
func Restore(ctx context.Context, options RestoreOptions) (report RestoreReport, err error) {
	if _, err := os.Lstat(options.OutputPath); err == nil {
		return RestoreReport{}, fmt.Errorf("output directory %s: %w", options.OutputPath, fs.ErrExist)
	}
	if archive.IsURL(options.SourcePath) {
		if err := archive.CheckURL(options.SourcePath); err != nil {
			return RestoreReport{}, fmt.Errorf("--source: %w", err)
		}
	}
	state, err := createScratchStore(filepath.Dir(filepath.Clean(options.OutputPath)))
	if err != nil {
		return RestoreReport{}, fmt.Errorf("create the output directory %s: %w", options.OutputPath, err)
	}
	defer state.remove()
	storageError := storage.Catch(func() { report, err = restoreThrough(ctx, state, options) })
	return report, cmp.Or(storageError, err)
}

// restoreThrough must run under storage.Catch. state is empty.
func restoreThrough(ctx context.Context, state *scratchStore, options RestoreOptions) (RestoreReport, error) {
	old, err := loadSource(ctx, &options, state)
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
	record, err := mergeAllRecords(&options)
	if err != nil {
		return RestoreReport{}, err
	}
	plan := RestorePlan{
		Archive: tournament.NewArchive(options.Domain, old.state), OldVoters: oldVoters, NewVoters: options.Members,
	}
	sourceActions := appendRemainingItems(nil, plan.Archive.GetGovernance)
	plan.UsedSigners, err = loadUsedSigners(&options, slices.Concat(sourceActions, record.Governance))
	if err != nil {
		return RestoreReport{}, err
	}
	// No cluster sustains one event per microsecond, so this also exceeds the numbers that follow an earlier restore.
	numberOffset := protocol.Uint64(time.Now().UnixMicro())
	report, recordedRoots, err := old.reconcileState(&options, plan, record, numberOffset)
	if err != nil {
		return RestoreReport{}, err
	}
	trusted, err := selectTrustedRoots(&options, plan.Archive, recordedRoots, report.Restored.RuleVersion)
	if err != nil {
		return RestoreReport{}, err
	}
	// The voters would trust a root without signatures unconditionally.
	if len(old.certificate.Signatures) > 0 {
		trusted = append(trusted, removeVerifiedSignatures(&options, old.certificate))
	}
	rand.Read(report.ClusterID[:])
	cluster := replica.BootstrapOptions{
		Domain: options.Domain, ClusterID: report.ClusterID, Members: options.Members, State: old.state,
		SignerChanges: old.signerChanges, MinSignerVersion: numberOffset,
	}
	report.RequiresOldHosts = !options.KeepsSigners && plan.keepsSignerMajority()
	if report.RequiresOldHosts {
		laterSets := old.listLaterSignerSets(&report)
		if err := plan.checkOldMajoritiesAreFenced(options.Deployment, laterSets, report.Archive != nil); err != nil {
			return RestoreReport{}, err
		}
	}
	marker := replica.RestoreMarker{
		ClusterID: report.ClusterID, ReplacedClusterID: old.clusterID, RequiresFence: report.RequiresOldHosts,
	}
	return report, writeDirectories(&options, cluster, config.TrustedHistory{Roots: trusted}, marker)
}

// keepsSignerMajority reports whether keys of earlier clusters are a majority of the restored one.
func (p *RestorePlan) keepsSignerMajority() bool {
	newKeys := governance.Subtract(listSigners(p.NewVoters), p.listOldSigners())
	return len(p.NewVoters)-len(newKeys) >= protocol.Majority(len(p.NewVoters))
}

func (p *RestorePlan) listOldSigners() []protocol.Address {
	return slices.Concat(listSigners(p.OldVoters), p.UsedSigners)
}

// reconcileState replays every record and signed action on the state, and returns the recorded roots.
func (s *source) reconcileState(
	options *RestoreOptions, plan RestorePlan, record protocol.BridgeRecord, numberOffset protocol.Uint64,
) (RestoreReport, []protocol.Root, error) {
	machine := tournament.Open(options.Domain, s.state)
	plan.Summary = machine.Summary()
	report := RestoreReport{Members: options.Members, Source: plan.Summary, Archive: s.archiveReport}
	if options.ExtendRecord == nil {
		mergeSourceLedger(options.Domain, &record, plan)
	} else if err := options.ExtendRecord(&record, plan); err != nil {
		if errors.Is(err, errPayoutsDiffer) {
			err = s.suggestCommittedOnly(err)
		}
		return report, nil, fmt.Errorf("add the vault's payouts: %w", err)
	}
	pauseIfIncomplete(&record, options, machine.GetRules())
	if err := verifyRootsAfter(report.Source.ResolvedEpoch, &record, options, plan.OldVoters); err != nil {
		return report, nil, err
	}
	if err := machine.Reconcile(&record, numberOffset, options.Notices...); err != nil {
		return report, nil, s.explainConflict(err)
	}
	report.Restored, report.FirstEventNumber = machine.Summary(), numberOffset+1
	report.Actions = appendRemainingItems(nil, plan.Archive.GetGovernance)
	for _, path := range options.ActionPaths {
		if err := governance.CheckPreviousActionInHistory(report.Actions, options.Domain, path); err != nil {
			return report, nil, err
		}
	}
	report.RevokedCertificates = machine.GetRules().RevokedCertificates
	if s.lastLoggedEpoch > report.Restored.ResolvedEpoch {
		report.ReopenedEpoch = report.Restored.ResolvedEpoch + 1
	}
	return report, record.Roots, checkNoOmittedAction(options.Deployment, report.Restored.GovernanceCount)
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

// verifyRootsAfter checks the certificates of the roots that the restore takes from the record. A verified claim ID
// commits to its ancestors, so a root that checkpoints link to one may have any signers.
func verifyRootsAfter(
	epoch protocol.Uint64, record *protocol.BridgeRecord, options *RestoreOptions, oldVoters []replica.Member,
) error {
	signerSets := [][]protocol.Address{listSigners(oldVoters), listSigners(options.Members), options.Signers}
	isLinked := func(index int) bool {
		parentID := options.Domain.GenesisHash
		if index > 0 {
			parentID = record.Roots[index-1].ClaimID
		}
		root := record.Roots[index]
		return root.Epoch == protocol.Uint64(index+1) && root.Extends(parentID, record.Checkpoints[root.ClaimID])
	}
	for index, root := range record.Roots {
		if root.Epoch <= epoch || (index+1 < len(record.Roots) && isLinked(index) && isLinked(index+1)) {
			continue
		}
		isCertifiedBy := func(signers []protocol.Address) bool {
			return options.Domain.VerifyCertificate(root, signers) == nil
		}
		if !slices.ContainsFunc(signerSets, isCertifiedBy) {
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

func writeDirectories(
	options *RestoreOptions, cluster replica.BootstrapOptions, trusted config.TrustedHistory,
	marker replica.RestoreMarker,
) error {
	outputPath := filepath.Clean(options.OutputPath)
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
		if err == nil {
			err = replica.GetRestoreMarkerFile(directory).SaveValue(marker)
		}
		if err != nil {
			return fmt.Errorf("write the data directory of %q: %w", member.Name, err)
		}
	}
	if err := saveUsedSigners(options); err != nil {
		return err
	}
	if err := os.Rename(staging, outputPath); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(outputPath))
}
