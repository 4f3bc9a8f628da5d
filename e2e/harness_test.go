package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// hangTimeout ends a test that makes no progress. It is far above the duration of a passing test.
const hangTimeout = 3 * time.Minute

// harness is a devnet with assertions.
type harness struct {
	*devnet.Devnet
	t      *testing.T
	ctx    context.Context
	rollup *opstack.Client
}

// newQuickOptions returns a deployment that seals a small epoch every second.
func newQuickOptions() deployment.Options {
	options := devnet.DefaultOptions()
	options.Genesis.BlocksPerEpoch, options.Genesis.BlocksPerSegment = 60, 10
	options.Genesis.Window = config.Duration(2 * time.Second)
	options.Rollup.EpochInterval = config.Duration(time.Second)
	options.Executor.ProofCost = config.Duration(50 * time.Millisecond)
	return options
}

// startHarness marks the test as parallel, and starts the services.
func startHarness(t *testing.T, options deployment.Options, services ...deployment.Service) *harness {
	t.Helper()
	t.Parallel()
	h := &harness{Devnet: devnettest.OpenDevnet(t, options), t: t, ctx: newHangContext(t)}
	var err error
	h.rollup, err = connect.NewRollupClient(
		[]string{h.GetNetwork().RollupURL}, h.GetEndpoints().ArbiterCA, &h.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(h.rollup.Close)
	require.NoError(t, h.Start(h.ctx, services...))
	return h
}

func newHangContext(t *testing.T) context.Context {
	devnettest.GetBinary(t) // The build does not count against the timeout.
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	return ctx
}

func (h *harness) getSummary() protocol.Summary {
	h.t.Helper()
	summary, err := h.Client.GetSummary(h.ctx)
	require.NoError(h.t, err)
	return summary
}

// waitForEvent returns the first event of a kind in an epoch.
func (h *harness) waitForEvent(kind protocol.EventKind, epoch protocol.Uint64) protocol.Event {
	h.t.Helper()
	for update, err := range h.Client.StreamEvents(h.ctx, 1) {
		require.NoError(h.t, err, "wait for event %s in epoch %d", kind, epoch)
		for _, event := range update.Items {
			if event.Kind == kind && event.Epoch == epoch {
				return event
			}
		}
	}
	panic("the event stream ended without an error")
}

// requireSettled waits for the certified roots up to lastEpoch, compares each with the rollup's and checks the ledger.
func (h *harness) requireSettled(lastEpoch protocol.Uint64) {
	h.t.Helper()
	for root, err := range h.Client.StreamRoots(h.ctx, 1) {
		require.NoError(h.t, err)
		expected, err := h.rollup.GetEpochRoot(h.ctx, root.Epoch)
		require.NoError(h.t, err)
		require.Equal(h.t, expected, root.Root, "root of epoch %d", root.Epoch)
		if root.Epoch == lastEpoch {
			break
		}
	}
	ledger := h.getSummary().Ledger
	sum, _ := ledger.Held.Add(ledger.Paid)
	require.Equal(h.t, ledger.Deposited, sum)
}

func newArbiterCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newHangContext(t), devnettest.GetBinary(t), arguments...)
	command.Dir, command.SysProcAttr = t.TempDir(), devnet.NewChildAttributes()
	return command
}

// runArbiter returns the standard output of a command that succeeds.
func runArbiter(t *testing.T, arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := newArbiterCommand(t, arguments...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NoError(t, err, "arbiter %q: %s%s", arguments, stdout, &stderr)
	return string(stdout)
}

// runFailingArbiter returns the standard error of a command that exits with status 1.
func runFailingArbiter(t *testing.T, arguments ...string) string {
	t.Helper()
	_, err := newArbiterCommand(t, arguments...).Output()
	var exitError *exec.ExitError
	require.ErrorAs(t, err, &exitError, "arbiter %q", arguments)
	require.Equal(t, 1, exitError.ExitCode(), "arbiter %q: %s", arguments, exitError.Stderr)
	return string(exitError.Stderr)
}

// runClientCommand runs a client command against the devnet and decodes its JSON output.
func runClientCommand[T any](h *harness, arguments ...string) (output T) {
	h.t.Helper()
	require.NoError(h.t,
		json.Unmarshal([]byte(runArbiter(h.t, append(arguments, "--json", "--network", h.Directory)...)), &output))
	return output
}
