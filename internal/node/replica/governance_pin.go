package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	seenGovernanceName     = "seen-governance.json"
	seenGovernanceVersion  = 1
	governancePollInterval = 100 * time.Millisecond
)

var errGovernanceOmitted = errors.New("the state lacks governance actions that this replica has verified before")

// seenGovernance identifies the longest history of signed actions that the replica has verified.
type seenGovernance struct {
	Version int           `json:"version"`
	Count   int           `json:"count"`
	Hash    protocol.Hash `json:"hash"`
	// Checksum reveals damage, which would otherwise block every change of the signers.
	Checksum uint32 `json:"checksum"`
}

func (s seenGovernance) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, s.Count, s.Hash))
}

// governancePin keeps seenGovernance outside the replicated state. Signatures cannot show that a forged snapshot omits
// the last actions, such as the withdrawal of an approval. It is safe for concurrent use.
type governancePin struct {
	options *Options
	mutex   sync.Mutex
	seen    seenGovernance
}

// newGovernancePin starts empty if the file is damaged, as it does on a new disk.
func newGovernancePin(options *Options) *governancePin {
	p := &governancePin{options: options}
	seen, err := atomicfile.JSONFile[seenGovernance](p.getPath()).LoadValue()
	if err != nil {
		options.Logger.Warn("ignoring the saved governance history", "error", err)
	} else if seen.Version == seenGovernanceVersion && seen.Checksum == seen.computeChecksum() {
		p.seen = seen
	}
	return p
}

func (p *governancePin) getPath() string { return filepath.Join(p.options.DataDir, seenGovernanceName) }

func (p *governancePin) hashActions(history []protocol.GovernanceRecord) (hash protocol.Hash) {
	for index := range history {
		digest := p.options.Domain.HashGovernance(&history[index].Governance)
		hash = crypto.Keccak256Hash(hash[:], digest[:])
	}
	return hash
}

// extendHistory fails unless the verified history starts with the pinned one. Otherwise it pins history.
func (p *governancePin) extendHistory(history []protocol.GovernanceRecord) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(history) < p.seen.Count || p.hashActions(history[:p.seen.Count]) != p.seen.Hash {
		return errGovernanceOmitted
	}
	if len(history) == p.seen.Count {
		return nil
	}
	p.seen = seenGovernance{Version: seenGovernanceVersion, Count: len(history), Hash: p.hashActions(history)}
	p.seen.Checksum = p.seen.computeChecksum()
	encoded, _ := json.Marshal(p.seen) // No field has an encoding that can fail.
	if err := datadir.ReplaceSyncedFile(p.options.FS, p.getPath(), encoded); err != nil {
		p.options.Logger.Warn("cannot save the governance history", "error", err)
	}
	return nil
}

// pinGovernance pins each action soon after the replica has applied it.
func (r *Replica) pinGovernance(ctx context.Context) error {
	var checkedCount protocol.Uint64
	for service.Sleep(ctx, governancePollInterval) {
		summary, _ := r.Watch()
		if summary.GovernanceCount == checkedCount || r.CheckReady() != nil {
			continue
		}
		checkedCount = summary.GovernanceCount
		// A request for a signature reports a forged history.
		if approvals, err := r.loadSignerApprovals(); err == nil {
			_ = r.governance.extendHistory(approvals.history)
		}
	}
	return nil
}
