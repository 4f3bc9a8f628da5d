package compare

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unsafe"

	etcd "go.etcd.io/etcd/client/v3"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/protocol"
)

const (
	latestRootKey  = "root/latest"
	claimKeyPrefix = "claim/"
	// certifiedRootBytes is the size of a root with two signatures in arbiter's JSON.
	certifiedRootBytes = 480
)

var latestRootValue = strings.Repeat("r", certifiedRootBytes)

func makeClaimKey(id protocol.Hash) string { return claimKeyPrefix + string(id[:]) }

func (s *etcdSystem) getWorkload() *workload { return s.workload }

func (s *etcdSystem) sendWrite(ctx context.Context, connection int, w *write) error {
	value, err := w.buildSubmission().AppendBinary(nil)
	if err == nil {
		// A conversion would charge etcd's client for a copy that arbiter's does not make.
		_, err = s.connections[connection].Put(
			ctx,
			makeClaimKey(w.proposal.ClaimID),
			unsafe.String(&value[0], len(value)),
		)
	}
	return err
}

func readValue(ctx context.Context, connection *etcd.Client, key string) ([]byte, error) {
	response, err := connection.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	if len(response.Kvs) == 0 {
		return nil, fmt.Errorf("key %q is missing", key)
	}
	return response.Kvs[0].Value, nil
}

func (s *etcdSystem) sendRead(ctx context.Context, connection int) error {
	value, err := readValue(ctx, s.connections[connection], latestRootKey)
	if err == nil && string(value) != latestRootValue {
		return errors.New("the latest root differs from the value written")
	}
	return err
}

func (s *etcdSystem) listKeys(ctx context.Context, connection int) (map[protocol.Hash]bool, error) {
	response, err := s.connections[connection].Get(ctx, claimKeyPrefix, etcd.WithPrefix(), etcd.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	keys := map[protocol.Hash]bool{}
	for _, entry := range response.Kvs {
		keys[protocol.Hash(entry.Key[len(claimKeyPrefix):])] = true
	}
	return keys, nil
}

func (s *etcdSystem) readCheckpoints(ctx context.Context, connection int, key protocol.Hash) ([]protocol.Hash, error) {
	value, err := readValue(ctx, s.connections[connection], makeClaimKey(key))
	if err != nil {
		return nil, err
	}
	submission, err := protocol.DecodeSubmission(value)
	if err != nil || submission.Propose == nil {
		return nil, err
	}
	return submission.Propose.Checkpoints, nil
}

func (s *etcdSystem) findLeader(ctx context.Context) (leader int, err error) {
	err = cluster.WaitUntil(ctx, func() (bool, error) {
		leader = (leader + 1) % replicaCount
		status, err := s.connections[leader].Status(ctx, s.connections[leader].Endpoints()[0])
		return err == nil && status.Leader == status.Header.MemberId, err
	})
	return leader, err
}
