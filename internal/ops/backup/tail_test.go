package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestUncommittedEntryResolvesOnlyAConfirmedRoot(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	proposer := protocol.GenerateSigner()
	claim := d.ComputeChild(d.GetGenesisClaim())
	root := protocol.Root{Epoch: 1, Root: claim.Checkpoints[len(claim.Checkpoints)-1], ClaimID: claim.ID}
	newEntry := func(nowMs protocol.Uint64, submissions ...*protocol.Submission) decodedEntry {
		var commands []tournament.Command
		for _, submission := range submissions {
			encoded, err := submission.AppendBinary(nil)
			require.NoError(t, err)
			command := tournament.Command{Identified: d.Domain.ComputeHashes(submission), Encoded: encoded}
			commands = append(commands, command)
		}
		return encodeEntry(2*maxUncommittedMs+uint64(nowMs), commands...)
	}
	clusterRecord := newClusterRecord(t)
	replay := func(last *protocol.Submission, confirmedRoots ...protocol.Root) *tournament.Machine {
		entries := []decodedEntry{
			newEntry(0, d.SignSeal(1), d.SignBond(proposer.Address()), d.SignProposal(proposer, claim, 0)),
			newEntry(d.Domain.WindowMs, last),
		}
		s := &source{domain: d.Domain, state: newScratchStore(t), confirmedRoots: confirmedRoots}
		require.NoError(t, storage.Catch(func() { s.replayLog(slices.Values(entries), clusterRecord, false) }))
		return tournament.Open(d.Domain, s.state)
	}
	deposit := d.SignBond(protocol.Address{1})
	unconfirmed := replay(deposit).Summary()
	require.Zero(t, unconfirmed.ResolvedEpoch)
	require.EqualValues(t, 1, unconfirmed.PendingClaimCount)
	require.EqualValues(t, 2, unconfirmed.DepositCount)
	rival := protocol.Root{Epoch: 1, Root: root.Root, ClaimID: protocol.Hash{1}}
	require.Zero(t, replay(deposit, rival).Summary().ResolvedEpoch)
	confirmed := replay(deposit, root)
	require.EqualValues(t, 1, confirmed.Summary().ResolvedEpoch)

	withdrawal := &protocol.Withdraw{Version: confirmed.GetAccount(proposer.Address()).Version}
	withdrawn := replay(d.Sign(proposer, protocol.Submission{Withdraw: withdrawal})).Summary()
	require.EqualValues(t, 1, withdrawn.ResolvedEpoch)
	require.EqualValues(t, 1, withdrawn.PayoutCount)
}
