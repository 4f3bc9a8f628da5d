package history

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

type vectorStep struct {
	Op, Address, Parent, Claim, PreRoot, PostRoot, Beneficiary string
	Checkpoints, Targets                                       []string
	Amount, Time, Epoch, Segment                               uint64
	Error                                                      protocol.Reason
	StatusChanges                                              map[string]protocol.ClaimStatus
}

type vector struct {
	Seed   int
	Config struct {
		Window, Bond, MaxExtraProposals, SegmentCount uint64
		GenesisRoot                                   string
	}
	Steps    []vectorStep
	Expected struct {
		Resolved, Eliminated []string
		Held, Paid           map[string]uint64
	}
}

func hashName(name string) protocol.Hash { return crypto.Keccak256Hash([]byte(name)) }

func deriveAddress(name string) protocol.Address { return common.BytesToAddress([]byte(name)) }

func buildVectorSubmission(m *model, step vectorStep, claimIDs map[string]protocol.Hash) *protocol.Submission {
	submission := &protocol.Submission{Sender: deriveAddress(step.Address)}
	receipt := protocol.Receipt{
		Epoch:   protocol.Uint64(step.Epoch),
		Segment: protocol.Uint64(step.Segment),
		PreRoot: hashName(
			step.PreRoot,
		),
		PostRoot:    hashName(step.PostRoot),
		Beneficiary: deriveAddress(step.Beneficiary),
	}
	m.parameters.Sequencer = submission.Sender
	m.parameters.Custodian = submission.Sender
	switch protocol.Kind(step.Op) {
	case protocol.KindSeal:
		submission.Seal = &protocol.Seal{Epoch: protocol.Uint64(len(m.seals) + 1)}
	case protocol.KindDeposit:
		submission.Deposit = &protocol.Deposit{
			DepositID: hashName(m.sequence.String()),
			Account:   submission.Sender,
			Amount:    protocol.NewAmount(step.Amount),
		}
	case protocol.KindPropose:
		submission.Propose = &protocol.Propose{Parent: claimIDs[step.Parent]}
		for _, name := range step.Checkpoints {
			submission.Propose.Checkpoints = append(submission.Propose.Checkpoints, hashName(name))
		}
		claimIDs[step.Claim] = protocol.ComputeClaimID(submission.Propose.Parent, submission.Propose.Checkpoints)
	case protocol.KindProveFault:
		submission.ProveFault = &protocol.ProveFault{Receipt: receipt}
		for _, name := range step.Targets {
			submission.ProveFault.Targets = append(submission.ProveFault.Targets, claimIDs[name])
		}
	case protocol.KindProveValidity:
		submission.ProveValidity = &protocol.ProveValidity{ClaimID: claimIDs[step.Claim]}
		for receipt.Segment = range protocol.Uint64(m.domain.SegmentCount()) {
			if target := m.claims[claimIDs[step.Claim]]; target != nil {
				receipt.Epoch, receipt.PreRoot, receipt.PostRoot = target.epoch, target.getPreRoot(
					receipt.Segment,
				), target.checkpoints[receipt.Segment]
			}
			submission.ProveValidity.Receipts = append(submission.ProveValidity.Receipts, receipt)
		}
	case protocol.KindWithdraw:
		submission.Withdraw = &protocol.Withdraw{Version: m.getAccount(submission.Sender).version}
	}
	return submission
}

func runVectorStep(t *testing.T, m *model, step vectorStep, claimIDs map[string]protocol.Hash) {
	if timeMs := protocol.Uint64(step.Time); step.Op == "advance" {
		for m.resolveNext(timeMs) {
			continue
		}
		m.nowMs = timeMs
	} else {
		identified, err := m.domain.Identify(buildVectorSubmission(m, step, claimIDs))
		require.NoError(t, err)
		require.Equal(t, step.Error, m.findRejection(identified, m.nowMs), "%+v", step)
		if step.Error == "" {
			m.applySubmission(identified, m.nowMs)
		}
	}
	for name, expected := range step.StatusChanges {
		equivalent := []protocol.ClaimStatus{expected}
		if expected == protocol.StatusCancelled || expected == protocol.StatusOrphaned {
			equivalent = []protocol.ClaimStatus{protocol.StatusCancelled, protocol.StatusOrphaned}
		}
		require.Contains(t, equivalent, m.claims[claimIDs[name]].status, "claim %s in %+v", name, step)
	}
}

func TestModelPassesProtocolVectors(t *testing.T) {
	input, err := os.Open("../../tournament/testdata/protocol-vectors.jsonl")
	require.NoError(t, err)
	defer input.Close()
	vectorCount := 0
	for decoder := json.NewDecoder(input); decoder.More(); vectorCount++ {
		var v vector
		require.NoError(t, decoder.Decode(&v))
		m := newModel(&protocol.Domain{GenesisHash: hashName("genesis"), Genesis: protocol.Genesis{
			GenesisRoot: hashName(
				v.Config.GenesisRoot,
			),
			BlocksPerEpoch:     protocol.Uint64(v.Config.SegmentCount),
			BlocksPerSegment:   1,
			WindowMs:           protocol.Uint64(v.Config.Window),
			Bond:               protocol.NewAmount(v.Config.Bond),
			ProverSharePercent: 50,
			MaxExtraProposals:  protocol.Uint64(v.Config.MaxExtraProposals),
			Treasury:           deriveAddress("treasury"),
		}})
		claimIDs := map[string]protocol.Hash{"genesis": hashName("genesis")}
		for _, step := range v.Steps {
			runVectorStep(t, m, step, claimIDs)
		}

		require.Len(t, m.resolved[1:], len(v.Expected.Resolved))
		require.Len(t, m.eliminations, len(v.Expected.Eliminated))
		for name, held := range v.Expected.Held {
			require.Equal(
				t,
				protocol.NewAmount(held),
				m.getAccount(deriveAddress(name)).balance,
				"seed %d, account %s",
				v.Seed,
				name,
			)
		}
		paid := map[protocol.Address]protocol.Amount{}
		for _, payout := range m.payouts {
			paid[payout.Recipient], _ = paid[payout.Recipient].Add(payout.Amount)
		}
		for name, expected := range v.Expected.Paid {
			require.Equal(
				t,
				protocol.NewAmount(expected),
				paid[deriveAddress(name)],
				"seed %d, account %s",
				v.Seed,
				name,
			)
		}
	}
	require.Equal(t, 60, vectorCount)
}
