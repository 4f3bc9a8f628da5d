package monitor

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/prometheus/client_golang/prometheus"

	"arbiter/client"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	replicaTimeout = 2 * time.Second
	// maxObservations is how many recent observations a replica that lags is compared with.
	maxObservations = 4096
)

// observation is a hash on which all replicas must agree, as one of them reports it.
type observation struct {
	url     string
	subject string
	hash    protocol.Hash
}

// replicaCheck asks each replica for its state hash and its resolved claim, and compares those of equal position.
// A claim ID commits to all earlier roots.
type replicaCheck struct {
	arbiter *client.Client
	urls    []string
	isReady *prometheus.GaugeVec
	// file holds a disagreement until an operator deletes it. The replicas may never be at an equal position again.
	file statefile.File[string]

	mutex        sync.Mutex
	observations lru.BasicLRU[string, observation]
	// problem is a disagreement that file may not have yet.
	problem string
}

func newReplicaCheck(m *monitor) *replicaCheck {
	return &replicaCheck{
		arbiter: m.Arbiter, urls: m.settings.ArbiterURLs,
		file:         getStateFile[string](m, AlertReplicasDisagree, statefile.Refuse),
		observations: lru.NewBasicLRU[string, observation](maxObservations),
		isReady: m.metrics.NewGaugeVec(prometheus.GaugeOpts{
			Name: "arbiter_monitor_replica_ready", Help: "1 if the replica answers the monitor's linearizable reads.",
		}, []string{"replica"}),
	}
}

func (c *replicaCheck) findProblem(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index, url := range c.urls {
		group.Go(func() {
			if c.observeReplica(ctx, c.arbiter.SingleAttempt(index), url) {
				c.isReady.WithLabelValues(url).Set(1)
			} else {
				c.isReady.WithLabelValues(url).Set(0)
			}
		})
	}
	group.Wait()
	saved, err := c.file.LoadValue()
	if saved == "" && c.problem != "" {
		return c.problem, c.file.SaveValue(c.problem)
	}
	c.problem = ""
	return saved, err
}

// observeReplica reports whether the replica is ready.
func (c *replicaCheck) observeReplica(ctx context.Context, replica *client.Client, url string) bool {
	status, err := replica.GetStatus(ctx)
	if err != nil || !status.Ready {
		return false
	}
	c.addObservation(observation{url, fmt.Sprintf("the state hash at index %d", status.AppliedIndex), status.StateHash})
	summary, err := replica.GetSummary(ctx)
	if err == nil {
		subject := fmt.Sprintf("the resolved claim of epoch %d", summary.ResolvedEpoch)
		c.addObservation(observation{url, subject, summary.ResolvedClaimID})
	}
	return err == nil
}

func (c *replicaCheck) addObservation(latest observation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if first, exists := c.observations.Get(latest.subject); !exists {
		c.observations.Add(latest.subject, latest)
	} else if first.hash != latest.hash {
		c.problem = fmt.Sprintf("%s is %s on %s, but %s on %s",
			latest.subject, first.hash, first.url, latest.hash, latest.url)
	}
}
