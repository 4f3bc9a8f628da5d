package certify

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/protocol"
)

const (
	cacheSize = 8192
	// maxCertificateLength bounds the signatures that are verified for one certificate of a peer.
	maxCertificateLength = 64
	// certifyTimeout bounds one caller's wait. Its requests go on for requestTimeout, and their answers are cached.
	certifyTimeout = time.Second
	requestTimeout = 30 * time.Second
	// retryInterval is the time between requests to a voter that has failed to sign.
	retryInterval = 300 * time.Millisecond
	// earlierSetTimeout is how long a certificate with a majority waits for those of the earlier sets of signers.
	earlierSetTimeout = retryInterval
	// stalledSyncDuration is the age of a running fsync from which no earlier set waits for that voter, which signs
	// only what it has stored. The wait looks at the voters again after each attainabilityInterval.
	stalledSyncDuration   = 50 * time.Millisecond
	attainabilityInterval = 20 * time.Millisecond
)

// ErrUncertified means that a root has no certificate yet.
var ErrUncertified = protocol.Errorf(protocol.ReasonNoQuorum,
	"the root has resolved, but no majority of the voters has confirmed and signed it within %v; see arbiter status",
	certifyTimeout)

// certificate holds the known signatures of one root. Roots.mutex guards it.
type certificate struct {
	signatures map[protocol.Address]protocol.Signature
	// isRequested holds the signers to which a request is in flight.
	isRequested map[protocol.Address]bool
}

// Roots certifies resolved roots. Voters push their signatures of new roots. Missing ones are requested, so a new
// member also certifies the roots from before it joined.
type Roots struct {
	options Options
	checker *checker
	// nonVoterLimiter bounds the roots that this replica signs on request for all members without a vote.
	nonVoterLimiter *rate.Limiter
	signer          *meteredSigner
	// isProbe makes each voter read its rollup node before it signs. Such a collector handles one root.
	isProbe bool

	mutex sync.Mutex
	cache lru.BasicLRU[peerapi.RootKey, *certificate]
	// changed is closed and replaced whenever signatures arrive.
	changed chan struct{}
	// lastCertificate is the result of GetLastCertificate.
	lastCertificate protocol.Root
}

// NewRoots returns a collector with an empty cache.
func NewRoots(options Options, check CheckOptions) *Roots {
	r := &Roots{
		options:         options,
		nonVoterLimiter: rate.NewLimiter(nonVoterRootsPerSecond, nonVoterRootsPerSecond),
		cache:           lru.NewBasicLRU[peerapi.RootKey, *certificate](cacheSize),
		changed:         make(chan struct{}),
		signer:          newMeteredSigner(options, "root-signatures"),
	}
	r.checker = newChecker(r, check)
	return r
}

func toKey(root protocol.Root) peerapi.RootKey {
	return peerapi.RootKey{Epoch: root.Epoch, Root: root.Root, ClaimID: root.ClaimID}
}

func (r *Roots) toRoot(key peerapi.RootKey) protocol.Root {
	block := r.options.State.Domain().EpochEndBlock(key.Epoch)
	return protocol.Root{Epoch: key.Epoch, Root: key.Root, ClaimID: key.ClaimID, L2BlockNumber: block}
}

func (r *Roots) hashRoot(key peerapi.RootKey) protocol.Hash {
	return r.options.State.Domain().HashRoot(r.toRoot(key))
}

// Certify sets the signatures of resolved roots to those of at least a majority of the voters. Clients can pin an
// earlier set of signers for days, so it also waits briefly for the majority of each set that the voters can
// still form. After ErrUncertified, the roots without a majority have no signatures.
func (r *Roots) Certify(ctx context.Context, roots []protocol.Root) error {
	return r.collectSignatures(ctx, roots, r.options.GetMembers, certifyTimeout)
}

func (r *Roots) collectSignatures(
	ctx context.Context, roots []protocol.Root, getMembers func() *membership.Record, timeout time.Duration,
) error {
	start := time.Now()
	for time.Since(start) < timeout {
		members := getMembers()
		signerSets := [][]protocol.Address{members.Signers}
		delay := retryInterval
		if remaining := earlierSetTimeout - time.Since(start); remaining > 0 {
			signerSets = append(signerSets, r.listAttainableSets(members)...)
			delay = min(remaining, attainabilityInterval)
		}
		changed := r.fillSignatures(roots, members, signerSets)
		if changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ErrUncertified
}

// listAttainableSets returns the sets in the history of which a majority is among the reachable voters.
func (r *Roots) listAttainableSets(members *membership.Record) (signerSets [][]protocol.Address) {
	reachable := map[protocol.Address]bool{}
	for index, signer := range members.Signers {
		if signer == r.options.Signer.Address() || canSignSoon(r.options.Peers.GetStatus(members.VoterIDs[index])) {
			reachable[signer] = true
		}
	}
	for _, change := range members.SignerChanges {
		if hasMajority(reachable, change.Signers) {
			signerSets = append(signerSets, change.Signers)
		}
	}
	return signerSets
}

func canSignSoon(status *peerapi.Status) bool {
	// The status of a voter that is cut off stays until its ping times out, which takes several times as long.
	return status != nil && status.Index != 0 && time.Since(status.ReceivedAt) < earlierSetTimeout &&
		status.RunningSync < stalledSyncDuration
}

// hasMajority reports whether a majority of signers are keys of present.
func hasMajority[T any](present map[protocol.Address]T, signers []protocol.Address) bool {
	count := 0
	for _, signer := range signers {
		if _, ok := present[signer]; ok {
			count++
		}
	}
	return count >= protocol.Majority(len(signers))
}

// getCertificate requires the mutex.
func (r *Roots) getCertificate(key peerapi.RootKey) *certificate {
	entry, ok := r.cache.Get(key)
	if !ok {
		entry = &certificate{map[protocol.Address]protocol.Signature{}, map[protocol.Address]bool{}}
		r.cache.Add(key, entry)
	}
	return entry
}

// fillSignatures copies the known signatures and requests the missing ones. It returns nil if every root has a
// majority of each set, and otherwise a channel that is closed when more signatures have arrived.
func (r *Roots) fillSignatures(
	roots []protocol.Root, members *membership.Record, signerSets [][]protocol.Address,
) (changed <-chan struct{}) {
	missingKeys := make([][]peerapi.RootKey, len(members.Signers))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range roots {
		root := &roots[index]
		entry := r.getCertificate(toKey(*root))
		root.Signatures = make([]protocol.Signature, 0, len(members.Signers))
		for _, signer := range members.Signers {
			if signature, ok := entry.signatures[signer]; ok {
				root.Signatures = append(root.Signatures, signature)
			}
		}
		if !hasMajority(entry.signatures, members.Signers) {
			root.Signatures = nil
		}
		lacksMajority := func(signers []protocol.Address) bool { return !hasMajority(entry.signatures, signers) }
		if !slices.ContainsFunc(signerSets, lacksMajority) {
			continue
		}
		changed = r.changed
		for voterIndex, signer := range members.Signers {
			if _, ok := entry.signatures[signer]; !ok && !entry.isRequested[signer] {
				entry.isRequested[signer] = true
				missingKeys[voterIndex] = append(missingKeys[voterIndex], toKey(*root))
			}
		}
	}
	for voterIndex, keys := range missingKeys {
		if len(keys) > 0 {
			go r.requestSignatures(members.FindMember(members.VoterIDs[voterIndex]), keys)
		}
	}
	return changed
}

// requestSignatures adds one voter's signatures to the cache. A failure leaves them for a later request.
func (r *Roots) requestSignatures(voter *membership.Member, keys []peerapi.RootKey) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	var signed []peerapi.SignedRoot
	requested := keys
	if r.isProbe {
		requested = []peerapi.RootKey{{Epoch: keys[0].Epoch}}
	}
	if voter.Name == r.options.Name && r.isProbe {
		signed, _ = r.SignRoots(ctx, voter.Name, requested)
	} else if voter.Name == r.options.Name {
		_, _ = r.signEpochs(ctx, listEpochs(keys), false) // It caches the signatures.
	} else if client := r.options.Peers.GetClient(membership.ComputeID(voter.Name)); client != nil {
		signed, _ = client.SignRoots(ctx, requested)
	}
	r.storeVerified(voter.Signer, signed[:min(len(signed), len(keys))])
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range keys {
		delete(r.getCertificate(key).isRequested, voter.Signer)
	}
}

// AddSignatures caches the signatures that the named voter has pushed.
func (r *Roots) AddSignatures(name string, roots []peerapi.SignedRoot) {
	id := membership.ComputeID(name)
	if members := r.options.GetMembers(); members.IsVoter(id) && len(roots) <= maxPushCount {
		r.storeVerified(members.FindMember(id).Signer, roots)
	}
}

// storeVerified caches only valid signatures, in the form that L1 accepts, so that one voter spoils no certificate.
func (r *Roots) storeVerified(signer protocol.Address, roots []peerapi.SignedRoot) {
	var verified []peerapi.SignedRoot
	for _, root := range roots {
		if _, isCached := r.findSignature(signer, root.RootKey); isCached {
			continue
		}
		if actual, err := root.Signature.RecoverSigner(r.hashRoot(root.RootKey)); err != nil || actual != signer {
			break
		}
		root.Signature = root.Signature.Normalize()
		verified = append(verified, root)
	}
	r.storeSignatures(signer, verified)
}

func (r *Roots) storeSignatures(signer protocol.Address, roots []peerapi.SignedRoot) {
	if len(roots) == 0 {
		return
	}
	pinnedSigners := r.getPinnedSigners()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasNewSignature := false
	for _, root := range roots {
		signatures := r.getCertificate(root.RootKey).signatures
		if _, isCached := signatures[signer]; !isCached {
			hasNewSignature = true
		}
		signatures[signer] = root.Signature
		r.updateLastCertificate(root.RootKey, pinnedSigners)
	}
	// Each woken caller repeats its requests, so a wake-up for a cached signature would be a busy loop.
	if hasNewSignature {
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

func (r *Roots) findSignature(signer protocol.Address, key peerapi.RootKey) (protocol.Signature, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	signature, ok := r.getCertificate(key).signatures[signer]
	return signature, ok
}
