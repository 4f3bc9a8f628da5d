package tournament

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// TestScripts runs testdata/scripts with 2 segments, a window of 40 ms, a bond of 101 wei and 1 extra proposal.
// "setup" requires each line to succeed. "run" prints each line's events or rejection. The lines are:
//
//	seal EPOCH                      bond ACCOUNT...                  deposit ID ACCOUNT WEI
//	propose ACCOUNT CLAIM           [PARENT CHECKPOINT...] on a claim's first use
//	prove-fault EPOCH SEGMENT PRE_ROOT CLAIM...                      prove-validity CLAIM
//	withdraw ACCOUNT [VERSION]      advance TIME_MS                  epochs
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := script{newNamedHarness(t, newTestDomain(t, 2, 1))}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			var output strings.Builder
			for line := range strings.Lines(data.Input) {
				results, err := s.runLine(strings.Fields(line))
				if data.Cmd == "setup" {
					require.NoError(t, err, line)
					continue
				}
				if err != nil {
					results = []string{"rejected: " + string(protocol.GetReason(err))}
				}
				fmt.Fprintln(&output, strings.Join(append([]string{strings.TrimSpace(line)}, results...), "\n  "))
			}
			return output.String()
		})
	})
}

type script struct{ *namedHarness }

func (s script) parseNumber(text string) protocol.Uint64 {
	number, err := strconv.ParseUint(text, 10, 64)
	require.NoError(s.t, err)
	return protocol.Uint64(number)
}

func (s script) runLine(words []string) (results []string, err error) {
	eventCount := s.Summary().EventCount
	switch words[0] {
	case "epochs":
		return s.formatEpochs(), nil
	case "advance":
		s.advanceTo(uint64(s.parseNumber(words[1])))
	case "bond":
		for _, name := range words[1:] {
			s.requireAccepted(s.makeDeposit(name, testBond))
		}
	default:
		err = s.submitCommand(s.parseCommand(words[0], words[1:])).Err
	}
	for _, event := range s.readEventsAfter(eventCount) {
		results = append(results, s.formatEvent(event))
	}
	return results, err
}

func (s script) parseCommand(verb string, args []string) Command {
	switch verb {
	case "seal":
		return s.makeSeal(s.parseNumber(args[0]))
	case "deposit":
		return s.makeDepositWithID(args[0], args[1], protocol.NewAmount(uint64(s.parseNumber(args[2]))))
	case "propose":
		if len(args) > 2 {
			s.nameClaim(args[1], s.findClaims(args[2:3])[0].makeChild(args[3:]...))
		}
		return s.makeProposal(args[0], s.findClaims(args[1:2])[0])
	case "prove-fault":
		return s.makeFaultProof(
			makeReceipt(s.parseNumber(args[0]), int(s.parseNumber(args[1])), args[2], "prover"),
			s.findClaims(args[3:])...)
	case "prove-validity":
		c := s.findClaims(args)[0]
		return s.makeValidityProof(c, makeReceipts(c, "prover"))
	}
	require.Equal(s.t, "withdraw", verb)
	if len(args) > 1 {
		return s.makeWithdrawal(args[0], s.parseNumber(args[1]))
	}
	return s.makeCurrentWithdrawal(args[0])
}

func (s script) formatEpochs() (lines []string) {
	for _, epoch := range readAll(s.GetEpochs)[1:] {
		require.Equal(s.t, epoch, s.GetEpoch(epoch.Epoch))
		line := fmt.Sprintf("epoch %d %s", epoch.Epoch, epoch.State)
		if epoch.TimeLeftMs != nil {
			line += fmt.Sprintf(" for %d ms", *epoch.TimeLeftMs)
		}
		lines = append(lines, line)
	}
	return lines
}

func (s script) formatEvent(e protocol.Event) string {
	claimName, accountName := s.claimNames[e.ClaimID], toName(e.Account)
	switch e.Kind {
	case protocol.EventSealed:
		return fmt.Sprintf("sealed epoch %d", e.Epoch)
	case protocol.EventDeposited:
		return fmt.Sprintf("deposited %s for %s", e.Amount, accountName)
	case protocol.EventProposed:
		return fmt.Sprintf("%s backs %s in epoch %d, deadline %d", accountName, claimName, e.Epoch, e.DeadlineMs)
	case protocol.EventEliminated:
		return fmt.Sprintf("eliminated %s for %s, forfeiting %s", accountName, claimName, e.Amount)
	case protocol.EventPaid:
		return fmt.Sprintf("payout %d: %s to %s", e.PayoutNumber, e.Amount, accountName)
	case protocol.EventRemoved:
		line := string(e.Status)
		for _, id := range e.ClaimIDs {
			line += " " + s.claimNames[id]
		}
		return line
	default:
		return fmt.Sprintf("%s %s", e.Kind, claimName)
	}
}
