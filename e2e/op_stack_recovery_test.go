package e2e

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

var outputRequest = regexp.MustCompile(`optimism_outputAtBlock","params":\["0x([0-9a-f]+)`)

// startPruningProxy returns the URL of a rollup node that has no output between the blocks first and last, exclusive.
func startPruningProxy(t *testing.T, nodeURL string, first, last *atomic.Uint64) string {
	target, err := url.Parse(nodeURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // Callers cancel the requests that a majority makes unnecessary.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The node refuses a truncated request.
		for _, match := range outputRequest.FindAllSubmatch(body, -1) {
			if block, _ := strconv.ParseUint(string(match[1]), 16, 64); first.Load() < block && block < last.Load() {
				http.Error(writer, "missing trie node", http.StatusNotFound)
				return
			}
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// The steps are those of docs/runbooks/op-stack.md, of "Replace a lost host" and of "Restore a cluster".
func TestOpStackHostIsReplacedAndTheClusterRestored(t *testing.T) {
	chain := startOpStackHarness(t, newOpStackOptions())
	chain.waitForCheckpoints(chain.rollup, 1)
	var anchorBlock, firstRetainedBlock atomic.Uint64
	var urls []string
	for index := range 4 {
		urls = append(urls, startPruningProxy(t, chain.L2.RollupURLs[index%3], &anchorBlock, &firstRetainedBlock))
	}
	o := installOnExistingChain(chain, urls[:3])
	anchorBlock.Store(uint64(o.Domain.AnchorBlock))
	contracts, err := chain.L1.Client.FindContracts(o.ctx, o.Domain, protocol.Address{})
	require.NoError(t, err)
	requireNextEpochOnL1 := func() {
		epoch := uint64(o.getSummary().SealedEpoch) + 1
		o.waitUntil(func() bool {
			progress, err := contracts.GetProgress(o.ctx, nil)
			return err == nil && progress.NextEpoch > epoch
		})
	}
	requireNextEpochOnL1()

	o.destroyHost("127.0.0.2")
	steps := o.runCommand("init --dir . --replace-host 127.0.0.2=127.0.0.5 --rollup-urls " + urls[3])
	o.sendPrintedCall = chain.sendAsGuardian
	o.followSteps(steps)
	require.NotContains(t, o.runCommand("audit --network ."), "UNVERIFIED")
	o.reloadManifest()
	requireNextEpochOnL1()

	for _, process := range o.running {
		process.Kill()
	}
	firstRetainedBlock.Store(uint64(o.Domain.EpochEndBlock(1)) + 1)
	// Only the chain's guardian can unpause an existing portal.
	const unpause = "unpause --network . --keystore "
	guardianKeystore := string(chain.GetAdminKey(deployment.L1OwnerKey).Keystore)
	steps = o.runCommand("init --dir . --replace-signers")
	steps = strings.Replace(steps, unpause+"admin/l1-owner.json", unpause+guardianKeystore, 1)
	o.followRestoreSteps(steps, func() {
		requireNextEpochOnL1()
		firstRetainedBlock.Store(0) // The audit reads every epoch.
	})
}

var printedCall = regexp.MustCompile(`must call (0x\w+) with (0x\w+)`)

// sendAsGuardian makes the call that a failed command has printed for the chain's guardian, and reports if it has one.
func (h *l1Harness) sendAsGuardian(output string) bool {
	match := printedCall.FindStringSubmatch(output)
	if match == nil {
		return false
	}
	guardian, err := h.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(h.t, err)
	call := l1.Call{To: common.HexToAddress(match[1]), Data: common.FromHex(match[2])}
	_, err = h.L1.Client.NewWallet(guardian).Send(h.t.Context(), call)
	require.NoError(h.t, err)
	return true
}

func installOnExistingChain(chain *l1Harness, rollupURLs []string) *operator {
	o, _ := newSerialOperator(chain.t)
	o.environment = []string{"ARBITER_L1_URL=" + chain.L1.URL}
	o.runCommand(fmt.Sprintf("init --dir . --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --base-port %d --rollup-urls %s "+
		"--window 1s --blocks-per-epoch 12 --blocks-per-segment 6 --proof-cost 10ms",
		chain.BasePort, strings.Join(rollupURLs, ",")))
	o.reloadManifest()
	owner, err := o.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(o.t, err)
	chain.sendAsUser(l1.Call{To: owner.Address(), Value: protocol.NewAmount(15 * params.Ether)})
	o.startInstances(func(instance *deployment.Instance) bool { return instance.Service == deployment.Node })
	o.waitUntilReady()
	o.runCommand("l1 deploy --network . --keystore admin/l1-owner.json --trial")
	o.startInstances(func(*deployment.Instance) bool { return true })
	o.runCommand("apply --network .")
	o.waitUntilReady()
	o.waitUntil(func() bool { return o.getSummary().ResolvedEpoch > 1 })
	o.runCommand(fmt.Sprint("l1 deploy --network . --keystore ", chain.GetAdminKey(deployment.L1OwnerKey).Keystore))
	return o
}

// followRestoreSteps runs the steps in the output of init --replace-signers. Every service is stopped.
func (o *operator) followRestoreSteps(output string, waitForSettlement func()) {
	for line := range strings.Lines(output) {
		line = strings.TrimSpace(line)
		switch {
		case strings.HasPrefix(line, "arbiter "):
			o.runCommand(strings.TrimPrefix(line, "arbiter "))
		case strings.Contains(line, "Replace each replica's data directory"):
			o.installRestoredDirectories()
		case strings.Contains(line, "start every service"):
			for _, process := range o.running {
				require.NoError(o.t, process.Start())
			}
			o.reloadManifest()
			waitForSettlement()
		}
	}
}
