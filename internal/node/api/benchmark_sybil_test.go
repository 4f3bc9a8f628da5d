package api_test

import (
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

func (s rawSocket) authenticateAs(domain *protocol.Domain, identity *protocol.Signer) {
	var challenge protocol.Hash
	require.NoError(
		s.t,
		challenge.UnmarshalText([]byte(s.exchangeText(formatRequest("arbiter_getChallenge")).Get("result").Str)),
	)
	signature := identity.SignDigest(domain.HashChallenge(identity.Address(), challenge))
	require.True(
		s.t,
		s.exchangeText(formatRequest("arbiter_authenticate", identity.Address(), signature)).Get("result").Bool(),
	)
}

// repeatMessage keeps four copies of a binary message unanswered, at most 16 a second, until the connection closes.
func (s rawSocket) repeatMessage(message []byte) {
	const unansweredCount, interval = 4, time.Second / 16
	for count := 1; s.WriteMessage(websocket.BinaryMessage, message) == nil; count++ {
		if count >= unansweredCount {
			if _, _, err := s.NextReader(); err != nil {
				return
			}
			time.Sleep(interval)
		}
	}
}

// BenchmarkBondedAttackers times an honest agent's proposals during the first second of junk from 5,000 bonded,
// authenticated identities, before any of them is demoted. Run it with -benchtime 1x. See journal/admission.md.
func BenchmarkBondedAttackers(b *testing.B) {
	const attackerCount, depth = 5000, 200
	chain := nodetest.StartChain(b)
	var seals, proposals []*protocol.Submission
	for claim := chain.ComputeChild(chain.Head); claim.Epoch <= 1+depth; claim = chain.ComputeChild(claim) {
		seals, proposals = append(
			seals,
			chain.SignSeal(claim.Epoch),
		), append(
			proposals,
			chain.SignProposal(chain.Prover, claim, 0),
		)
	}
	chain.Submit(b, seals...)
	honest := chain.NewClient(b, chain.Prover)
	require.NoError(b, honest.Connect(b.Context()))

	var attackers sync.WaitGroup
	b.Cleanup(attackers.Wait)
	var attacks []func()
	for range attackerCount {
		identity, socket := protocol.GenerateSigner(), dialSocket(b, chain.URL)
		chain.Submit(b, chain.SignBond(identity.Address()))
		socket.authenticateAs(chain.Domain, identity)
		message, err := jsonrpc.EncodeBinarySubmit(
			1,
			chain.Sign(identity, protocol.Submission{Withdraw: new(protocol.Withdraw)}),
		)
		require.NoError(b, err)
		attacks = append(attacks, func() { socket.repeatMessage(message) })
	}
	for _, attack := range attacks {
		attackers.Go(attack)
	}
	time.Sleep(200 * time.Millisecond)

	timeSubmissions := func(unit string, submissions []*protocol.Submission) {
		start := time.Now()
		for _, outcome := range honest.SubmitAll(b.Context(), submissions) {
			require.NoError(b, outcome.Err)
		}
		b.ReportMetric(float64(time.Since(start).Milliseconds()), unit)
	}
	timeSubmissions("proposal-ms", proposals[:1])
	timeSubmissions("chain-ms", proposals[1:])
}
