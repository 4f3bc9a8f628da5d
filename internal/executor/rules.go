package executor

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/client"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	rulesPollInterval = 250 * time.Millisecond
	// currentRulesTimeout lets the client try several replicas.
	currentRulesTimeout = 3 * time.Second
)

// ruleFollower holds the arbiter's rules in force. Until a replica answers, they are those that the last run saved,
// or those of the genesis: proving must not depend on the executor's own link to the replicas.
type ruleFollower struct {
	keys   *keys.Ring
	logger *slog.Logger
	rules  atomic.Pointer[protocol.Rules]
	// revocations replaces the list in rules, which is one replica's word.
	revocations *connect.Revocations
	// file has no Path if the executor has no directory. The goroutine of run owns it and saved, which is its content.
	file  statefile.File[*protocol.Rules]
	saved *protocol.Rules
}

// These formats name the saved files by their format version and genesis hash.
const (
	rulesFileFormat       = "rules-v1-%s.json"
	revocationsFileFormat = "revocations-v1-%s.json"
)

func newRuleFollower(ring *keys.Ring, initial protocol.Rules, logger *slog.Logger) *ruleFollower {
	f := &ruleFollower{keys: ring, logger: logger}
	f.rules.Store(&initial)
	f.revocations = connect.NewRevocations(connect.RevokedSerials{}, func(connect.RevokedSerials) error { return nil })
	return f
}

func (f *ruleFollower) loadRules(fs vfs.FS, directory string, genesisHash protocol.Hash) {
	getPath := func(format string) string { return filepath.Join(directory, fmt.Sprintf(format, genesisHash)) }
	f.file = statefile.File[*protocol.Rules]{
		FS: fs, Path: getPath(rulesFileFormat), OnDamage: statefile.RecoverFromPeers, Logger: f.logger,
	}
	revocationsFile := statefile.File[*connect.RevokedSerials]{
		FS: fs, Path: getPath(revocationsFileFormat), OnDamage: statefile.RecoverFromPeers, Logger: f.logger,
	}
	serials, loadError := revocationsFile.LoadValue()
	if f.saved, _ = f.file.LoadValue(); f.saved != nil {
		f.rules.Store(f.saved)
	}
	save := func(serials connect.RevokedSerials) error { return revocationsFile.SaveValue(&serials) }
	if serials == nil {
		// Arbiter 3 kept its permanent list in the rules.
		serials = &connect.RevokedSerials{Confirmed: f.rules.Load().RevokedCertificates}
		if loadError != nil { // Beside that file, even a damaged one, the rules hold only one replica's list.
			serials = &connect.RevokedSerials{Unconfirmed: serials.Confirmed}
		}
		if err := save(*serials); err != nil {
			f.logger.Warn("the revoked certificates were not saved", "error", err)
		}
	}
	f.revocations = connect.NewRevocations(*serials, save)
}

func (f *ruleFollower) setRules(rules *protocol.Rules) {
	f.rules.Store(rules)
	if f.file.Path == "" || reflect.DeepEqual(rules, f.saved) {
		return
	}
	if err := f.file.SaveValue(rules); err != nil {
		f.logger.Warn("the rules were not saved", "error", err)
		return
	}
	f.saved = rules
}

func (f *ruleFollower) run(ctx context.Context, arbiter *client.Client, endpoints []string) {
	var group sync.WaitGroup
	defer group.Wait()
	getReported := func() []protocol.Hash { return f.rules.Load().RevokedCertificates }
	group.Go(func() {
		f.revocations.FollowReports(ctx, connect.ListReplicas(arbiter, endpoints), getReported, f.logger)
	})
	for ctx.Err() == nil {
		if err := f.keys.Refresh(); err != nil {
			f.logger.Warn("a keystore beside key.keystore is unreadable", "error", err)
		}
		if err := f.refreshRules(ctx, arbiter); err != nil && ctx.Err() == nil {
			f.logger.Warn("reading the arbiter's parameters failed", "error", err)
		}
		service.Sleep(ctx, rulesPollInterval)
	}
}

// refreshRules takes rules from a replica without a majority only if they are newer than the known ones.
func (f *ruleFollower) refreshRules(ctx context.Context, arbiter *client.Client) error {
	readContext, cancel := context.WithTimeout(ctx, currentRulesTimeout)
	defer cancel()
	if rules, err := connect.ReadCurrentRules(readContext, arbiter); err == nil {
		f.setRules(rules)
		return nil
	}
	local, err := arbiter.GetConfig(ctx)
	if err == nil && local.ConfigVersion > f.rules.Load().ConfigVersion {
		f.setRules(&local.Rules)
	}
	return err
}

// selectSigner returns the key for receipts. With an error it returns the configured key, which the arbiter rejects.
func (f *ruleFollower) selectSigner() (protocol.DigestSigner, error) {
	executors := f.rules.Load().Parameters.Executors
	if signer := f.keys.FindKey(executors...); signer != nil {
		return signer, nil
	}
	configured := f.keys.GetConfiguredKey()
	return configured, fmt.Errorf("key has address %s, and neither it nor a keystore in its directory is among "+
		"the executors %v", configured.Address(), executors)
}
