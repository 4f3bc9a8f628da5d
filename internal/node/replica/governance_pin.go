package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/iomutex"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	seenGovernanceName     = "seen-governance.json"
	seenGovernanceVersion  = 1
	governancePollInterval = 100 * time.Millisecond
	// peerGovernanceTimeout ends the wait for a dead voter, whose removal is a change of the signers too.
	peerGovernanceTimeout = time.Second
)

var errGovernanceOmitted = errors.New("the state lacks governance actions that this replica has verified before")

// seenGovernance identifies the longest history of signed actions that the replica has verified.
type seenGovernance struct {
	Version int           `json:"version"`
	Count   int           `json:"count"`
	Hash    protocol.Hash `json:"hash"`
	// Checksum reveals damage to a file of arbiter 3 or 4, which would otherwise block every change of the signers.
	Checksum uint32 `json:"checksum"`
	// Actions are for the other voters, which verify them. Arbiter 3 saved none.
	Actions []protocol.GovernanceRecord `json:"actions,omitempty"`
}

func (s seenGovernance) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, s.Count, s.Hash))
}

// governancePin keeps seenGovernance outside the replicated state. Signatures cannot show that a forged snapshot omits
// the last actions, such as the withdrawal of an approval. It is safe for concurrent use.
type governancePin struct {
	options *Options
	mutex   iomutex.Mutex
	seen    seenGovernance
}

// newGovernancePin starts empty if the file is damaged, as it does on a new disk.
func newGovernancePin(options *Options) *governancePin {
	p := &governancePin{options: options}
	seen, _ := p.getFile().LoadValue()
	if seen.Version == seenGovernanceVersion && seen.Checksum == seen.computeChecksum() {
		p.seen = seen
	}
	return p
}

func (p *governancePin) getFile() statefile.File[seenGovernance] {
	return statefile.File[seenGovernance]{
		FS: p.options.FS, Path: filepath.Join(p.options.DataDir, seenGovernanceName),
		OnDamage: statefile.RecoverFromPeers, Logger: p.options.Logger,
	}
}

func (p *governancePin) hashActions(history []protocol.GovernanceRecord) (hash protocol.Hash) {
	for index := range history {
		digest := p.options.Domain.HashGovernance(&history[index].Governance)
		hash = crypto.Keccak256Hash(hash[:], digest[:])
	}
	return hash
}

// hasPinnedPrefix reports whether at least one action is pinned, and history starts with all of them.
func (p *governancePin) hasPinnedPrefix(history []protocol.GovernanceRecord) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.seen.Count > 0 && len(history) >= p.seen.Count && p.hashActions(history[:p.seen.Count]) == p.seen.Hash
}

// extendHistory fails unless the verified history starts with the pinned one. Otherwise it pins history.
func (p *governancePin) extendHistory(history []protocol.GovernanceRecord) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(history) < p.seen.Count || p.hashActions(history[:p.seen.Count]) != p.seen.Hash {
		return errGovernanceOmitted
	}
	if len(history) == len(p.seen.Actions) {
		return nil
	}
	p.seen = seenGovernance{Version: seenGovernanceVersion, Count: len(history), Hash: p.hashActions(history)}
	p.seen.Actions = history
	p.seen.Checksum = p.seen.computeChecksum()
	if err := p.getFile().SaveValue(p.seen); err != nil {
		p.options.Logger.Warn("cannot save the governance history", "error", err)
	}
	return nil
}

func (p *governancePin) getActions() []protocol.GovernanceRecord {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.seen.Actions
}

// checkPeerGovernance returns an error if a voter shows signed actions that follow history and replace its approvals.
// Other actions block nothing, so that an attacker can't keep its voter with one that was never submitted.
func (r *Replica) checkPeerGovernance(ctx context.Context, history []protocol.GovernanceRecord) error {
	ctx, cancel := context.WithTimeout(ctx, peerGovernanceTimeout)
	defer cancel()
	members := r.host.GetState().Members
	var requests errgroup.Group
	for _, id := range members.VoterIDs {
		client := r.host.GetPeers().GetClient(id)
		if client == nil {
			continue
		}
		requests.Go(func() error {
			received, _ := client.GetGovernance(ctx) // A voter that fails to answer blocks nothing.
			if len(received) <= len(history) {
				return nil
			}
			extended := slices.Concat(history, received[len(history):])
			if reflect.DeepEqual(protocol.ListApprovedSigners(extended), protocol.ListApprovedSigners(history)) {
				return nil
			}
			if _, err := tournament.ReplayGovernance(r.Domain(), extended, 0); err == nil &&
				tournament.HasTrustedFirstGovernors(r.Domain(), extended, r.options.FirstGovernors) {
				return fmt.Errorf("the state lacks governance action %d, which %q has verified",
					len(extended), members.FindMember(id).Name)
			}
			return nil
		})
	}
	return requests.Wait()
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
