package chaos

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node"
	"arbiter/internal/node/storage"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/service"
)

// hostConditions is the content of the file through which the injector controls a host, also across restarts.
type hostConditions struct {
	Disk        faultfs.Conditions `json:"disk"`
	ClockOffset time.Duration      `json:"clockOffset"`
	// ApplyDelay is added to the time that applying each log entry takes.
	ApplyDelay time.Duration `json:"applyDelay"`
	// Retention is read at the start of the process. Zero selects the default.
	Retention storage.Retention `json:"retention"`
}

// host is the injector's handle on one process that calls RunHost.
type host struct {
	*devnet.Process
	// isRemote means that another machine runs `arbiter node`, and that Process is never started.
	isRemote bool
	// recordedAddress is that of the replica's recording proxy, and client makes single attempts on it.
	recordedAddress string
	client          *client.Client
	// links maps each peer's name to the proxy through which this replica dials it.
	links map[string]*tcpproxy.Proxy
	// agentLinks holds the proxy through which each bonded agent dials recordedAddress.
	agentLinks []*tcpproxy.Proxy

	mutex      sync.Mutex
	conditions hostConditions
}

func getConditionsPath(instanceDirectory string) string {
	return filepath.Join(instanceDirectory, "conditions")
}

func getJournalDirectory(instanceDirectory string) string {
	return filepath.Join(instanceDirectory, "unsynced")
}

func listNames(hosts []*host) (names []string) {
	for _, h := range hosts {
		names = append(names, h.Name)
	}
	return names
}

func (h *host) getRecordedURL() string { return "http://" + h.recordedAddress }

func listRecordedURLs(hosts []*host) (urls []string) {
	for _, h := range hosts {
		urls = append(urls, h.getRecordedURL())
	}
	return urls
}

// updateConditions replaces the file without an fsync, whose delay would shift the faults.
func (h *host) updateConditions(update func(*hostConditions)) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update(&h.conditions)
	encoded, err := json.Marshal(h.conditions)
	if err != nil {
		return err
	}
	path := getConditionsPath(h.Directory)
	if err := os.WriteFile(path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// RunHost runs a replica on a simulated disk and wall clock, which follow a file beside its data directory.
func RunHost(ctx context.Context, config node.Config, runtime *service.Runtime) error {
	instanceDirectory := filepath.Dir(string(config.DataDir))
	disk, err := faultfs.Open(string(config.DataDir), getJournalDirectory(instanceDirectory))
	if err != nil {
		return err
	}
	runtime.FS = disk
	var clockOffset, applyDelay atomic.Int64
	applyConditions := func() (conditions hostConditions, err error) {
		encoded, err := os.ReadFile(getConditionsPath(instanceDirectory))
		if err == nil {
			err = json.Unmarshal(encoded, &conditions)
		}
		disk.SetConditions(conditions.Disk)
		clockOffset.Store(int64(conditions.ClockOffset))
		applyDelay.Store(int64(conditions.ApplyDelay))
		return conditions, err
	}
	initial, err := applyConditions()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		for err == nil && service.Sleep(ctx, pollInterval) {
			_, err = applyConditions()
		}
		return err
	})
	group.Go(func() error {
		readClock := func() time.Time { return time.Now().Round(0).Add(time.Duration(clockOffset.Load())) }
		environment := node.Environment{
			WallClock: readClock, Retention: initial.Retention,
			BeforeApply: func() { time.Sleep(time.Duration(applyDelay.Load())) },
		}
		return node.RunWith(ctx, config, runtime, environment)
	})
	return group.Wait()
}
