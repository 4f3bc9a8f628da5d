package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/withdrawalload"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

var (
	viewRate              = flag.Int("view-rate", 1000, "views a second in BenchmarkAddressViews")
	viewedWithdrawalCount = flag.Int("view-withdrawals", 200_000, "withdrawals in BenchmarkAddressViews")
)

// BenchmarkAddressViews makes the two requests of the dashboard's search for an address, in an open loop over all
// replicas, once the bridge has paid every withdrawal. An address is viewed as often as it has withdrawals. Each round
// takes 20 s, and the latency counts from the view's scheduled start. Run it with -benchtime 1x -v.
func BenchmarkAddressViews(b *testing.B) {
	const roundCount, roundDuration, pageSize = 3, 20 * time.Second, 10
	options := devnet.DefaultOptions()
	options.Counts[deployment.Rollup] = 3
	network := devnettest.OpenDevnet(b, options)
	require.NoError(b,
		network.Start(b.Context(), deployment.Node, deployment.Rollup, deployment.Proposer, deployment.Bridge))
	sent := payWithdrawals(b, network)
	counts := map[protocol.Address]int{}
	for _, withdrawal := range sent {
		counts[withdrawal.Target]++
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	replicas := network.GetProcesses(deployment.Node)
	random := rand.New(rand.NewPCG(1, 1))
	for range roundCount {
		latencies := make([]time.Duration, *viewRate*int(roundDuration/time.Second))
		usage := measureCPU(network)
		start := time.Now()
		var views errgroup.Group
		for index := range latencies {
			due := start.Add(time.Duration(index) * time.Second / time.Duration(*viewRate))
			time.Sleep(time.Until(due))
			address, url := sent[random.IntN(len(sent))].Target, replicas[index%len(replicas)].GetRPCURL()
			views.Go(func() error {
				defer func() { latencies[index] = time.Since(due) }()
				return viewAddress(b.Context(), client, url, address, min(counts[address], pageSize))
			})
		}
		require.NoError(b, views.Wait())
		slices.Sort(latencies)
		for name, seconds := range measureCPU(network) {
			usage[name] = (seconds - usage[name]) * 1000 / float64(len(latencies))
		}
		b.Logf("p50 %v, p99 %v, worst %v; CPU ms a view: %.2v", latencies[len(latencies)/2],
			latencies[len(latencies)*99/100], latencies[len(latencies)-1], usage)
	}
}

func payWithdrawals(b *testing.B, network *devnet.Devnet) []withdrawalload.Withdrawal {
	funder, err := network.GetAdminKey(deployment.UserKey).Load()
	require.NoError(b, err)
	start := time.Now()
	sent, err := withdrawalload.Run(b.Context(), withdrawalload.Options{
		URLs: network.GetNetwork().GetL2URLs(), ChainID: network.Domain.ChainID, Funder: funder, Seed: 1,
		Count: *viewedWithdrawalCount,
	})
	require.NoError(b, err)
	b.Logf("started %d withdrawals in %v", len(sent), time.Since(start))
	for service.Sleep(b.Context(), time.Second) {
		summary, err := network.Client.GetSummary(b.Context())
		if err == nil && int(summary.ReleaseCount) == len(sent) {
			break
		}
	}
	time.Sleep(20 * time.Second) // The stores finish their compactions.
	return sent
}

func measureCPU(network *devnet.Devnet) map[deployment.Service]float64 {
	seconds := map[deployment.Service]float64{}
	for _, name := range []deployment.Service{deployment.Node, deployment.Rollup, deployment.Bridge} {
		for _, process := range network.GetProcesses(name) {
			seconds[name] += process.GetUsage().CPUTime.Seconds()
		}
	}
	return seconds
}

func viewAddress(ctx context.Context, client *http.Client, url string, address protocol.Address, count int) error {
	var account struct{ Result *protocol.Account }
	var page protocol.Page[struct{ Paid bool }]
	var requests errgroup.Group
	requests.Go(func() error {
		const format = `{"jsonrpc":"2.0","id":1,"method":"arbiter_getAccount","params":["%s"]}`
		return fetchJSON(ctx, client, http.MethodPost, url, strings.NewReader(fmt.Sprintf(format, address)), &account)
	})
	requests.Go(func() error {
		return fetchJSON(ctx, client, http.MethodGet, url+"/lookup/withdrawals/"+address.Hex()+"/0x0", nil, &page)
	})
	if err := requests.Wait(); err != nil {
		return err
	}
	if account.Result == nil || len(page.Items) != count || slices.Contains(page.Items, struct{ Paid bool }{}) {
		return fmt.Errorf("%s has account %v and rows %v, expected %d paid", address, account.Result, page.Items, count)
	}
	return nil
}

func fetchJSON(ctx context.Context, client *http.Client, method, url string, body io.Reader, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, result)
}
