package client

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"arbiter/protocol"
)

const verifiedRootCapacity = 1024

// rootCache maps the exact encoding of a verified root, including its certificate, to the decoded value.
type rootCache struct {
	recent *lru.Cache[string, protocol.Root]
	// newest lets concurrent readers of the latest root share no lock.
	newest atomic.Pointer[encodedRoot]
}

type encodedRoot struct {
	encoded string
	root    protocol.Root
}

func newRootCache() *rootCache {
	return &rootCache{recent: lru.NewCache[string, protocol.Root](verifiedRootCapacity)}
}

func (c *rootCache) getRoot(data []byte) (protocol.Root, bool) {
	if newest := c.newest.Load(); newest != nil && newest.encoded == string(data) {
		return newest.root, true
	}
	return c.recent.Get(string(data))
}

func (c *rootCache) addRoot(data []byte, root protocol.Root) {
	added := &encodedRoot{encoded: string(data), root: root}
	c.recent.Add(added.encoded, root)
	c.newest.Store(added)
}

// GetRoot returns the verified root of an epoch, or nil if the epoch has not resolved.
func (c *Client) GetRoot(ctx context.Context, epoch protocol.Uint64) (*protocol.Root, error) {
	seenEpoch := c.getSeenEpoch()
	return callMethod(ctx, c, func(data []byte) (*protocol.Root, error) {
		if string(data) != "null" {
			root, err := c.decodeRootOfEpoch(data, epoch)
			return &root, err
		}
		if epoch <= seenEpoch {
			return nil, fmt.Errorf("%w: epoch %d is unresolved, but epoch %d was resolved",
				ErrInvalidResponse, epoch, seenEpoch)
		}
		return nil, nil
	}, "arbiter_getRoot", epoch)
}

// GetLatestRoot returns the verified root of the last resolved epoch. The read is linearizable.
func (c *Client) GetLatestRoot(ctx context.Context) (protocol.Root, error) {
	return c.getLatestRoot(ctx, c.getSeenEpoch(), "latest")
}

// GetRecentRoot is GetLatestRoot without the round trip to a majority. The root can be slightly stale,
// but is never older than an epoch that a result of this client has shown as resolved.
func (c *Client) GetRecentRoot(ctx context.Context) (protocol.Root, error) {
	seenEpoch := c.getSeenEpoch()
	return c.getLatestRoot(ctx, seenEpoch, "latest", max(seenEpoch, protocol.Uint64(c.reportedEpoch.Load())))
}

func (c *Client) getLatestRoot(ctx context.Context, seenEpoch protocol.Uint64, params ...any) (protocol.Root, error) {
	return callMethod(ctx, c, func(data []byte) (protocol.Root, error) {
		root, err := c.decodeRoot(data)
		if err == nil && root.Epoch < seenEpoch {
			err = fmt.Errorf(
				"%w: latest epoch is %d, but epoch %d was resolved", ErrInvalidResponse, root.Epoch, seenEpoch)
		}
		return root, err
	}, "arbiter_getRoot", params...)
}

// GetRoots returns consecutive verified roots, starting with epoch from.
func (c *Client) GetRoots(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error) {
	return callMethod(ctx, c, func(data []byte) (protocol.Page[protocol.Root], error) {
		encoded, err := decodeValue[protocol.Page[json.RawMessage]](data)
		if err != nil {
			return protocol.Page[protocol.Root]{}, err
		}
		roots, err := c.decodeRoots(encoded.Items, from)
		return protocol.Page[protocol.Root]{Items: roots, Next: encoded.Next}, err
	}, "arbiter_getRoots", from, encodeLimit(limit))
}

// decodeRoots decodes consecutive roots in parallel: one proof can release hundreds, each with several signatures.
func (c *Client) decodeRoots(items []json.RawMessage, from protocol.Uint64) ([]protocol.Root, error) {
	roots := make([]protocol.Root, len(items))
	var verifiers errgroup.Group
	verifiers.SetLimit(runtime.GOMAXPROCS(0))
	for index, data := range items {
		verifiers.Go(func() (err error) {
			roots[index], err = c.decodeRootOfEpoch(data, from+protocol.Uint64(index))
			return err
		})
	}
	if err := verifiers.Wait(); err != nil {
		return nil, err
	}
	return roots, nil
}

func (c *Client) decodeRootOfEpoch(data []byte, epoch protocol.Uint64) (protocol.Root, error) {
	root, err := c.decodeRoot(data)
	if err == nil && root.Epoch != epoch {
		err = fmt.Errorf("%w: root has epoch %d, expected %d", ErrInvalidResponse, root.Epoch, epoch)
	}
	return root, err
}

// decodeRoot decodes and verifies a root, unless the same bytes have been verified before.
func (c *Client) decodeRoot(data []byte) (protocol.Root, error) {
	root, isCached := c.verifiedRoots.getRoot(data)
	if !isCached {
		var decoded protocol.Root
		if err := decodeResult(data, &decoded); err != nil {
			return protocol.Root{}, err
		}
		if err := c.verifyCertificate(decoded); err != nil {
			return protocol.Root{}, err
		}
		root = decoded
		c.verifiedRoots.addRoot(data, root)
	}
	c.raiseEpoch(&c.seenEpoch, root.Epoch)
	root.Signatures = slices.Clone(root.Signatures)
	return root, nil
}

func (d *deployment) verifyCertificate(root protocol.Root) error {
	if d.options.SkipCertificateVerification {
		return nil
	}
	signers := d.options.Signers
	if len(signers) == 0 {
		if !d.options.TrustReportedSigners {
			return ErrSignersNotPinned
		}
		signers = *d.reportedSigners.Load()
	}
	domain := d.domain.Load()
	err := domain.VerifyCertificate(root, signers)
	// A false report of the voters causes only retries, as a false no_quorum does.
	if err != nil && domain.CanCompleteCertificate(root, signers, *d.reportedSigners.Load()) {
		return protocol.Errorf(protocol.ReasonNoQuorum,
			"the pinned signers differ from the voters, and no majority of them has signed epoch %d yet", root.Epoch)
	}
	return err
}
