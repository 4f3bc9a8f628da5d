package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	certificateCacheSize = 8192
	// certifyTimeout bounds the wait for a majority of signatures.
	certifyTimeout = time.Second
	// signatureRetryInterval is the time between requests for a root that lacks a majority.
	signatureRetryInterval = 300 * time.Millisecond
)

var (
	// signMethod returns the server's signature for each root, once it has resolved exactly that root itself.
	signMethod = transport.Method[[]rootKey, []protocol.Signature]{Name: "/arbiter.Peer/Sign", Role: pki.RoleReplica}

	errUncertified = protocol.Errorf(protocol.ReasonNoQuorum, "no majority of replicas has signed the root within %v", certifyTimeout)
)

// rootKey is the comparable content of a protocol.Root.
type rootKey struct {
	Epoch   protocol.Uint64 `json:"epoch"`
	Root    protocol.Hash   `json:"root"`
	ClaimID protocol.Hash   `json:"claimId"`
}

func toRootKey(root protocol.Root) rootKey { return rootKey{root.Epoch, root.Root, root.ClaimID} }

type certificate struct {
	// sign returns this replica's signature, and computes it once.
	sign        func() protocol.Signature
	signatures  map[protocol.Address]protocol.Signature
	requestedAt time.Time
}

// certificates collects signatures on demand, so that a new member also certifies the roots from before it joined.
type certificates struct {
	replica *Replica

	mutex sync.Mutex
	cache lru.BasicLRU[rootKey, *certificate]
	// changed is closed and replaced whenever signatures arrive.
	changed chan struct{}
}

func newCertificates(r *Replica) *certificates {
	return &certificates{replica: r, cache: lru.NewBasicLRU[rootKey, *certificate](certificateCacheSize), changed: make(chan struct{})}
}

// Certify sets the signatures of resolved roots to those of at least a majority of the voters.
func (r *Replica) Certify(ctx context.Context, roots []protocol.Root) error {
	entries := r.certificates.getEntries(roots)
	for deadline := time.Now().Add(certifyTimeout); time.Now().Before(deadline); {
		changed := r.certificates.fill(roots, entries)
		if changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(signatureRetryInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errUncertified
}

func (c *certificates) getEntries(roots []protocol.Root) []*certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := make([]*certificate, len(roots))
	for index, root := range roots {
		var isCached bool
		if entries[index], isCached = c.cache.Get(toRootKey(root)); !isCached {
			entries[index] = c.newEntry(root)
			c.cache.Add(toRootKey(root), entries[index])
		}
	}
	return entries
}

func (c *certificates) newEntry(root protocol.Root) *certificate {
	sign := func() protocol.Signature {
		return c.replica.options.Signer.SignDigest(c.replica.Domain().HashRoot(root))
	}
	return &certificate{sign: sync.OnceValue(sign), signatures: map[protocol.Address]protocol.Signature{}}
}

// fill copies the known signatures and requests the missing ones. It returns nil if every root has a majority, and
// otherwise a channel that is closed when more signatures have arrived.
func (c *certificates) fill(roots []protocol.Root, entries []*certificate) (changed <-chan struct{}) {
	members := c.replica.published.Load().cluster
	var missingKeys []rootKey
	var missing []*certificate
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, entry := range entries {
		signatures := make([]protocol.Signature, 0, len(members.signers))
		for _, signer := range members.signers {
			if signature, ok := entry.signatures[signer]; ok {
				signatures = append(signatures, signature)
			}
		}
		roots[index].Signatures = signatures
		if len(signatures) >= protocol.Majority(len(members.signers)) {
			continue
		}
		if changed = c.changed; time.Since(entry.requestedAt) >= signatureRetryInterval {
			entry.requestedAt = time.Now()
			missingKeys, missing = append(missingKeys, toRootKey(roots[index])), append(missing, entry)
		}
	}
	for index, signer := range members.signers {
		if slices.ContainsFunc(missing, func(entry *certificate) bool { return entry.signatures[signer] == protocol.Signature{} }) {
			go c.collect(members.voterIDs[index], signer, missingKeys, missing)
		}
	}
	return changed
}

// collect adds one voter's signatures to the entries. A failure leaves them for a later request.
func (c *certificates) collect(voterID uint64, signer protocol.Address, keys []rootKey, entries []*certificate) {
	var signatures []protocol.Signature
	if signer == c.replica.options.Signer.Address() {
		signatures = signEntries(entries)
	} else if voter := c.replica.peers.find(voterID); voter != nil && voter.controlConnection.Load() != nil {
		ctx, cancel := context.WithTimeout(context.Background(), certifyTimeout)
		defer cancel()
		signatures, _ = signMethod.Call(ctx, voter.controlConnection.Load(), keys)
	}
	if len(signatures) != len(entries) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, entry := range entries {
		entry.signatures[signer] = signatures[index]
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

func signEntries(entries []*certificate) []protocol.Signature {
	signatures := make([]protocol.Signature, len(entries))
	for index, entry := range entries {
		signatures[index] = entry.sign()
	}
	return signatures
}

func (c *certificates) signResolved(ctx context.Context, keys []rootKey) ([]protocol.Signature, error) {
	for _, key := range keys {
		if err := c.replica.waitForEpoch(ctx, key.Epoch); err != nil {
			return nil, err
		}
	}
	roots := make([]protocol.Root, len(keys))
	if err := c.replica.ReadArchive(func(archive tournament.Archive) {
		for index, key := range keys {
			roots[index] = *archive.GetRoot(key.Epoch)
		}
	}); err != nil {
		return nil, err
	}
	for index, key := range keys {
		if toRootKey(roots[index]) != key {
			return nil, fmt.Errorf("epoch %d resolved to claim %s, not %s", key.Epoch, roots[index].ClaimID, key.ClaimID)
		}
	}
	return signEntries(c.getEntries(roots)), nil
}

func (r *Replica) waitForEpoch(ctx context.Context, epoch protocol.Uint64) error {
	for summary, changed := r.Watch(); summary.ResolvedEpoch < epoch; summary, changed = r.Watch() {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
