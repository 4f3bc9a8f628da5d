package peer

import (
	"context"
	"fmt"

	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/inputlog"
)

var valuesMethod = method[[][]byte, [][]byte]{Name: servicePrefix + "ReadValues", Role: pki.RoleRollup}

// ValueReader returns the stored value of each key, or an error if one is absent. Snapshots are read through it.
type ValueReader func(ctx context.Context, keys [][]byte) ([][]byte, error)

// NewValueReader returns the ValueReader of another node.
func (n *Network) NewValueReader(peer inputlog.Member) ValueReader {
	return func(ctx context.Context, keys [][]byte) ([][]byte, error) {
		values, err := callPeer(ctx, n, peer, valuesMethod, keys)
		if err == nil && len(values) != len(keys) {
			return nil, fmt.Errorf("%s returned %d values, expected %d", peer.Name, len(values), len(keys))
		}
		return values, err
	}
}
