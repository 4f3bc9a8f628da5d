package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// hungVoterReplica answers no request for a statement, as when the request's signers include a voter that is cut off.
type hungVoterReplica struct {
	api.Replica
	requests chan struct{}
}

func (r hungVoterReplica) CertifyStatement(
	ctx context.Context, _ protocol.Statement, _ []protocol.Address,
) ([]protocol.BatchSignature, error) {
	r.requests <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStatementsThatWaitForAVoterDelayNoOtherCertificate(t *testing.T) {
	const readerCount = 20
	chain := nodetest.StartChain(t)
	hung := hungVoterReplica{chain.Replica, make(chan struct{}, readerCount)}
	url := nodetest.ServeAPI(t, api.Options{Replica: hung})
	for range readerCount {
		dialSocket(t, url).sendText(
			formatRequest("arbiter_certifyStatement", protocol.DescribeDeposits(1, nil), chain.Replica.GetSigners()))
	}
	require.Eventually(t, func() bool { return len(hung.requests) == readerCount }, 30*time.Second, time.Millisecond)
	response := postMessage(t, url, formatRequest("arbiter_getPayoutCertificate", "0x1"))
	require.Equal(t, "null", response.Get("result").Raw)
}
