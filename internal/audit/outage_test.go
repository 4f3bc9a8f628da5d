package audit_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/agent/agenttest"
	"arbiter/internal/audit"
	"arbiter/protocol"
)

// interruptedSource has an outage that outlasts the first read of roots.
type interruptedSource struct {
	*client.Client
	hasRecovered atomic.Bool
}

func (s *interruptedSource) GetRoots(
	ctx context.Context, first protocol.Uint64, limit int,
) (protocol.Page[protocol.Root], error) {
	if s.hasRecovered.Swap(true) {
		return s.Client.GetRoots(ctx, first, limit)
	}
	return uncertifiedSource{s.Client}.GetRoots(ctx, first, limit)
}

func TestOutageIsNotAMissingCertificate(t *testing.T) {
	t.Parallel()
	e := agenttest.NewEnvironment(t, 20*time.Millisecond)
	e.RequireAccepted(e.SignSeal(1), e.SignProposal(e.BondIdentity(), e.GenerateFaultyChild(e.Claims[0]), 0))
	e.WaitUntil(func() bool {
		page, _ := e.Client.GetRoots(t.Context(), 1, 1)
		return len(page.Items) == 1
	})
	report, err := audit.Run(t.Context(), &interruptedSource{Client: e.Client}, e.Domain, e.Replica.GetSigners())
	require.NoError(t, err)
	require.Zero(t, report.FirstUncertifiedEpoch)
	require.Empty(t, report.Unverified)
}
