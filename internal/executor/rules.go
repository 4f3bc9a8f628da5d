package executor

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const rulesPollInterval = 250 * time.Millisecond

// ruleFollower holds the arbiter's rules in force. Until a replica answers, they are those that the last run saved,
// or those of the genesis: proving must not depend on the executor's own link to the replicas.
type ruleFollower struct {
	keys   *keys.Ring
	logger *slog.Logger
	rules  atomic.Pointer[protocol.Rules]
	// file is empty if the executor has no directory. The goroutine of run owns it and saved, which is its content.
	file  atomicfile.JSONFile[*protocol.Rules]
	saved *protocol.Rules
}

// rulesFileFormat names the saved rules by their format version and genesis hash.
const rulesFileFormat = "rules-v1-%s.json"

func (f *ruleFollower) loadRules(directory string, genesisHash protocol.Hash) {
	f.file = atomicfile.JSONFile[*protocol.Rules](filepath.Join(directory, fmt.Sprintf(rulesFileFormat, genesisHash)))
	saved, err := f.file.LoadValue()
	if err != nil {
		f.logger.Warn("revocations are unknown until a replica answers", "error", err)
	} else if saved != nil {
		f.saved = saved
		f.rules.Store(saved)
	}
}

// setRules keeps every known revocation, because the replica that has answered may lag behind an earlier one.
func (f *ruleFollower) setRules(rules *protocol.Rules) {
	for _, serial := range f.rules.Load().RevokedCertificates {
		if !slices.Contains(rules.RevokedCertificates, serial) {
			rules.RevokedCertificates = append(slices.Clip(rules.RevokedCertificates), serial)
		}
	}
	f.rules.Store(rules)
	if f.file == "" || reflect.DeepEqual(rules, f.saved) {
		return
	}
	if err := f.file.SaveValue(rules); err != nil {
		f.logger.Warn("the rules were not saved", "error", err)
		return
	}
	f.saved = rules
}

func (f *ruleFollower) run(ctx context.Context, arbiter *client.Client) {
	for ctx.Err() == nil {
		if err := f.keys.Refresh(); err != nil {
			f.logger.Warn("a keystore beside key.keystore is unreadable", "error", err)
		}
		current, err := arbiter.GetConfig(ctx)
		if err == nil {
			f.setRules(&current.Rules)
		} else if ctx.Err() == nil {
			f.logger.Warn("reading the arbiter's parameters failed", "error", err)
		}
		service.Sleep(ctx, rulesPollInterval)
	}
}

// selectSigner returns the key for receipts. With an error it returns the configured key, which the arbiter rejects.
func (f *ruleFollower) selectSigner() (*protocol.Signer, error) {
	executors := f.rules.Load().Parameters.Executors
	if signer := f.keys.FindSigner(executors...); signer != nil {
		return signer, nil
	}
	return f.keys.Configured, fmt.Errorf("key has address %s, and neither it nor a keystore in its directory is among "+
		"the executors %v", f.keys.Configured, executors)
}
