package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func addBusySession(t *testing.T, s *scheduler, c *client, jobCount int, cost Cost) *Session {
	session := &Session{lifetime: t.Context(), client: c}
	for range jobCount {
		s.enqueueJob(submissionWork, job{session: session, cost: cost})
	}
	return session
}

// measureService dequeues jobCount jobs and returns the cost that each session has received.
func measureService(s *scheduler, jobCount int) map[*Session]Cost {
	service := map[*Session]Cost{}
	for range jobCount {
		next := s.dequeueJob(s.selectQueue())
		service[next.session] += next.cost
	}
	return service
}

func TestFlowsGetEqualTimeWhateverTheirJobsCost(t *testing.T) {
	s := newScheduler(1)
	cheap := addBusySession(t, s, new(client), 10_000, CostRequest)
	costly := addBusySession(t, s, new(client), 10_000, MaxJobCost)
	service := measureService(s, 5000)
	require.InDelta(t, service[cheap], service[costly], float64(MaxJobCost))
}

func TestClassesShareByWeightWhateverTheirSize(t *testing.T) {
	s := newScheduler(1)
	for range 5000 {
		addBusySession(t, s, &client{isBonded: true}, 2, CostSignature)
	}
	sequencer := addBusySession(t, s, &client{isReserved: true}, 2000, CostSignature)
	newcomer := addBusySession(t, s, new(client), 2000, CostSignature)
	suspect := addBusySession(t, s, &client{strikesExpireAt: time.Now().Add(time.Hour), isLastStrikeJunk: true}, 2000, CostSignature)
	service := measureService(s, 1700)
	require.InDelta(t, 400, int(service[sequencer]/CostSignature), 2)
	require.InDelta(t, 400, int(service[newcomer]/CostSignature), 2)
	require.InDelta(t, 100, int(service[suspect]/CostSignature), 2)
}

func TestIdleIdentityOvertakesFiveThousandBusyOnes(t *testing.T) {
	s := newScheduler(1)
	for range 5000 {
		addBusySession(t, s, &client{isBonded: true}, 8, CostSignature)
	}
	measureService(s, 4*5000)
	honest := addBusySession(t, s, &client{isBonded: true}, 1, CostSignature+CostRequest)
	require.NotZero(t, measureService(s, 1)[honest])

	s.chargeSession(honest, queryWork, time.Second)
	s.enqueueJob(submissionWork, job{session: honest, cost: CostSignature + CostRequest})
	require.NotZero(t, measureService(s, 1)[honest], "a submission does not pay for queries")
}

func TestStreamOfNewConnectionsDoesNotStarveAnOlderOne(t *testing.T) {
	s := newScheduler(1)
	for range 100 {
		addBusySession(t, s, new(client), 1, CostRequest)
	}
	honest := addBusySession(t, s, new(client), 1, CostSignature)
	for range 2000 {
		addBusySession(t, s, new(client), 1, CostRequest)
		measureService(s, 1)
	}
	require.Zero(t, honest.queuedJobCount.Load())
}

func TestRefundedChainStaysAheadOfBusyFlowsButNotOfIdleOnes(t *testing.T) {
	s := newScheduler(1)
	for range 1000 {
		addBusySession(t, s, new(client), 8, CostSignature)
	}
	measureService(s, 4*1000)
	honest := addBusySession(t, s, new(client), 0, 0)
	for range 200 {
		s.enqueueJob(submissionWork, job{session: honest, cost: CostSignature})
	}
	for range 100 {
		require.NotZero(t, measureService(s, 1)[honest])
		s.refundSubmission(honest, CostSignature)
	}
	idle := addBusySession(t, s, new(client), 1, CostRequest)
	require.NotZero(t, measureService(s, 1)[idle])
}

func TestQueriesDoNotWaitForRoomInTheLog(t *testing.T) {
	s := newScheduler(1)
	session := addBusySession(t, s, new(client), 1, CostSignature)
	s.enqueueJob(queryWork, job{session: session, cost: CostRequest})
	s.addInFlightBytes(4 * logWindowBytes)
	require.Equal(t, CostRequest, s.dequeueJob(s.selectQueue()).cost)
	require.Nil(t, s.selectQueue())
}
