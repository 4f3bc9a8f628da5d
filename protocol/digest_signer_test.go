package protocol_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestSignDigestsOverlapsSlowRequests(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		key := protocol.GenerateSigner()
		signer := protocoltest.NewFaultySigner(key)
		signer.SetHook(func(context.Context) error {
			time.Sleep(time.Second)
			return nil
		})
		digests := make([]protocol.Hash, 3*protocol.SigningConcurrency)
		for index := range digests {
			digests[index][0] = byte(index + 1)
		}
		startTime := time.Now()
		signatures, err := protocol.SignDigests(t.Context(), signer, digests)
		require.NoError(t, err)
		require.Equal(t, 3*time.Second, time.Since(startTime))
		for index, digest := range digests {
			require.Equal(t, key.SignDigest(digest), signatures[index])
		}
	})
}

func TestSignDigestsStopsAtFirstError(t *testing.T) {
	signer := protocoltest.NewFaultySigner(protocol.GenerateSigner())
	failure := errors.New("the token is absent")
	var requestCount atomic.Int64
	signer.SetHook(func(ctx context.Context) error {
		if requestCount.Add(1) == 1 {
			return failure
		}
		<-ctx.Done()
		return ctx.Err()
	})
	signatures, err := protocol.SignDigests(t.Context(), signer, make([]protocol.Hash, 1000))
	require.ErrorIs(t, err, failure)
	require.Nil(t, signatures)
	require.LessOrEqual(t, requestCount.Load(), int64(protocol.SigningConcurrency))
}
