package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// drill runs the commands of docs/runbooks/governance.md against a devnet.
type drill struct{ *harness }

func (d drill) waitUntil(description string, condition func() bool) {
	d.t.Helper()
	for ; !condition(); time.Sleep(20 * time.Millisecond) {
		require.NoError(d.t, d.ctx.Err(), "wait until %s", description)
	}
}

// draftAndSign runs a governance subcommand that writes a file, and returns its path once two governors have signed.
func (d drill) draftAndSign(arguments ...string) string {
	path := filepath.Join(d.t.TempDir(), "action.toml")
	runArbiter(d.t, append(append([]string{"governance"}, arguments...), "--network", d.Directory, "--output", path)...)
	for _, number := range []int{1, 3} {
		keystore := string(d.GetAdminKey(deployment.GetGovernorKeyName(number)).Keystore)
		runArbiter(d.t, "governance", "sign", "--genesis", d.GetGenesisPath(), "--keystore", keystore, path)
	}
	return path
}

func (d drill) submitFile(path string) protocol.GovernanceRecord {
	return runClientCommand[protocol.GovernanceRecord](d.harness, "governance", "submit", path)
}

func (d drill) createKey(process *devnet.Process, name string) protocol.Address {
	output := runArbiter(d.t, "keys", "new", "--random-password", "--keystore", filepath.Join(process.Directory, name))
	return common.HexToAddress(strings.TrimSpace(output))
}

// replaceIdentity stops an agent and gives it a new key. Devnet.Start then deposits a bond for it.
func (d drill) replaceIdentity(service deployment.Service) string {
	process := d.GetProcesses(service)[0]
	process.Kill()
	key := process.GetKey()
	require.NoError(d.t, os.Remove(string(key.Keystore)))
	require.NoError(d.t, os.Remove(string(key.PasswordFile)))
	process.Signer = d.createKey(process, filepath.Base(string(key.Keystore)))
	return process.Signer.Hex()
}

func (d drill) loadKey(service deployment.Service) *protocol.Signer {
	signer, err := d.GetProcesses(service)[0].GetKey().Load()
	require.NoError(d.t, err)
	return signer
}

func (d drill) getClaim(id protocol.Hash) *protocol.Claim {
	claim, err := d.Client.GetClaim(d.ctx, id)
	require.NoError(d.t, err)
	return claim
}

// forgeValidityProof proves the child of the genesis claim whose checkpoints all equal root.
func (d drill) forgeValidityProof(executor *protocol.Signer, root protocol.Hash) error {
	checkpoints := slices.Repeat([]protocol.Hash{root}, d.Domain.SegmentCount())
	proof := &protocol.ProveValidity{ClaimID: protocol.ComputeClaimID(d.Domain.GenesisHash, checkpoints)}
	epoch, err := d.Client.GetEpoch(d.ctx, 1)
	require.NoError(d.t, err)
	for segment := range protocol.Uint64(d.Domain.SegmentCount()) {
		receipt := protocol.Receipt{
			Epoch: 1, Segment: segment, InputsRoot: *epoch.InputsRoot, PreRoot: root, PostRoot: root,
			Beneficiary: executor.Address(),
		}
		if segment == 0 {
			receipt.PreRoot = d.Domain.GenesisRoot
		}
		receipt.Signature = executor.SignDigest(d.Domain.HashReceipt(&receipt))
		proof.Receipts = append(proof.Receipts, receipt)
	}
	_, err = d.Client.SignAndSubmit(d.ctx, executor, &protocol.Submission{ProveValidity: proof})
	return err
}

func (d drill) waitForAlert(name string) { d.waitForAlertValue(name, 1) }

func (d drill) waitForAlertValue(name string, value int) {
	d.waitForMonitorSample(fmt.Sprintf("arbiter_monitor_alert{alert=%q} %d", name, value))
}

func (d drill) waitForMonitorSample(sample string) {
	url := d.GetProcesses(deployment.Monitor)[0].GetMetricsURL()
	d.waitUntil("the monitor reports "+sample, func() bool {
		request, err := http.NewRequestWithContext(d.ctx, http.MethodGet, url, nil)
		require.NoError(d.t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(d.t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(d.t, err)
		return strings.Contains(string(body), sample)
	})
}

// requireCorrectHistory waits for an epoch, and audits every root, elimination and payout.
func (d drill) requireCorrectHistory(lastEpoch protocol.Uint64) {
	d.requireSettled(lastEpoch)
	runArbiter(d.t, "audit", "--network", d.Directory)
}

// requireNoLateEpoch checks the order of the log, which does not depend on the machine's speed. Each epoch must resolve
// the first claim that a vanguard backed, within that claim's first window or as soon as its last rival and its parent
// allow: no earlier log entry from that time on may have an event.
func (d drill) requireNoLateEpoch() {
	events, err := client.CollectItems(d.ctx, d.Client.GetEvents, 0)
	require.NoError(d.t, err)
	firstProposals := map[protocol.Hash]protocol.Event{}
	firstEndorsed := map[protocol.Uint64]protocol.Hash{}
	unblockedMs := map[protocol.Uint64]protocol.Uint64{}
	for _, event := range events {
		switch event.Kind {
		case protocol.EventProposed:
			if _, exists := firstProposals[event.ClaimID]; !exists {
				firstProposals[event.ClaimID] = event
			}
			if _, exists := firstEndorsed[event.Epoch]; event.Endorsed && !exists {
				firstEndorsed[event.Epoch] = event.ClaimID
			}
		case protocol.EventRemoved:
			for _, id := range event.ClaimIDs {
				unblockedMs[firstProposals[id].Epoch] = event.TimeMs
			}
		case protocol.EventResolved:
			require.Equal(d.t, firstEndorsed[event.Epoch], event.ClaimID, "claim of epoch %d", event.Epoch)
			deadlineMs := firstProposals[event.ClaimID].TimeMs + d.Domain.WindowMs
			require.Equal(d.t, deadlineMs, event.DeadlineMs, "deadline of epoch %d", event.Epoch)
			dueMs := max(deadlineMs, unblockedMs[event.Epoch])
			dueIndex := slices.IndexFunc(events, func(other protocol.Event) bool { return other.TimeMs >= dueMs })
			require.GreaterOrEqual(d.t, event.TimeMs, dueMs, "resolution time of epoch %d", event.Epoch)
			require.Equal(d.t, events[dueIndex].TimeMs, event.TimeMs, "resolution time of epoch %d", event.Epoch)
			unblockedMs[event.Epoch+1] = event.TimeMs
		default:
		}
	}
}

// bondedArbiter makes the adversary deposit another bond than that of the genesis.
type bondedArbiter struct {
	*client.Client
	domain protocol.Domain
}

func (a *bondedArbiter) GetDomain(context.Context) (*protocol.Domain, error) { return &a.domain, nil }
