package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

func TestDocumentedReleasesReachTheStateMachine(t *testing.T) {
	chain, hash := nodetest.StartChain(t), nodetest.GenerateHash()
	submitRelease := func(dataSize int, extraField string) protocol.Reason {
		proof := &protocol.ReleaseProof{Withdrawal: protocol.Withdrawal{Data: make([]byte, dataSize)}}
		release := &protocol.Release{WithdrawalHash: hash, Epoch: 1, Proof: proof}
		request := formatRequest("arbiter_submit", chain.Sign(chain.Prover, protocol.Submission{Release: release}))
		return getReason(postMessage(t, chain.URL, strings.Replace(request, `"data"`, extraField+`"data"`, 1)))
	}
	expected := submitRelease(0, "")
	assert.NotEqual(t, protocol.ReasonMalformed, expected)
	assert.Equal(t, expected, submitRelease(protocol.MaxWithdrawalDataSize, ""))
	assert.Equal(t, protocol.ReasonMalformed, submitRelease(0, strings.Repeat(" ", protocol.MaxWithdrawalDataSize)))
	const hashField = `"withdrawalHash":"%s",`
	assert.Equal(t, expected, submitRelease(0, fmt.Sprintf(hashField, hash)))
	assert.Equal(t, protocol.ReasonMalformed, submitRelease(0, fmt.Sprintf(hashField, protocol.Hash{1})))
}
