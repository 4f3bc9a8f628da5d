package chaos

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/service"
)

const (
	// operatorTimeout bounds each wait for the voters' machines.
	operatorTimeout = 15 * time.Minute
	// barrierTime is how long a voter's machine can follow the first one to /destruction, and killTime how long each
	// may then take to kill its voter.
	barrierTime = 2 * time.Second
	killTime    = 2 * time.Second
	// proofRoundTrips is the number of round trips that P includes: for a seal and then a proposal, or for a wrong
	// claim and then its proof, each from a client to a replica, on to the leader and to a majority, and a read.
	proofRoundTrips = 8
)

// RemoteOptions describe a run whose voters are on other machines, on real disks, and whose faults come from outside.
// This machine runs the clients and every other service.
type RemoteOptions struct {
	// VoterHosts has one host name for each voter. It is empty in a run on one machine.
	VoterHosts []string
	// Address is the host:port at which the voters' machines reach this one.
	Address string
	// RoundTrip is the longest between two machines while nothing fails.
	RoundTrip time.Duration
}

func (o *Options) isRemote() bool { return len(o.Remote.VoterHosts) > 0 }

// remoteRun serves the voters' files, and learns from the operator what happens to them:
//
//	GET  /voters/HOST      a tar file with the directory of that host's voter
//	GET  /leader           the leader's host, once the load has reached its full size
//	POST /faults/KIND      a fault begins, and the previous one ends
//	POST /destruction      answers all callers at once, who then kill their voters and delete the data directories
//	GET  /restored/HOST    a tar file with the restored data directory, once that exists
//	POST /end              the last fault has ended, and so does the run
type remoteRun struct {
	*cluster
	isLoaded atomic.Bool
	// restoredPath is the output directory of the restore.
	restoredPath atomic.Pointer[string]

	// The requests close destructionRequested and ended. destructionAllowed releases the callers of /destruction.
	destructionRequested, destructionAllowed, ended chan struct{}
	requestDestruction, end                         func()

	mutex    sync.Mutex
	endFault func()
}

func replaceHost(address, host string) string {
	_, port, _ := net.SplitHostPort(address) // The deployment has generated it.
	return net.JoinHostPort(host, port)
}

// placeRemoteVoters moves the voters' listeners to their hosts, and lets them reach the rollup nodes on this one.
func (c *cluster) placeRemoteVoters() error {
	ownHost, _, err := net.SplitHostPort(c.options.Remote.Address)
	if err != nil {
		return err
	}
	var rollupURLs []string
	for _, rollup := range c.GetInstances(deployment.Rollup) {
		link, err := tcpproxy.Listen(replaceHost(rollup.RPCAddress, ownHost), rollup.RPCAddress)
		if err != nil {
			return err
		}
		c.closers = append(c.closers, link.Close)
		rollupURLs = append(rollupURLs, "http://"+replaceHost(rollup.RPCAddress, ownHost))
	}
	voters, hosts := c.GetInstances(deployment.Node), c.options.Remote.VoterHosts
	for _, voter := range voters {
		err = errors.Join(err, deployment.EditConfig(voter, func(config *node.Config) {
			config.RPCListen, config.PeerListen = replaceHost(config.RPCListen, ""), replaceHost(config.PeerListen, "")
			config.MetricsListen, config.RollupURLs = replaceHost(config.MetricsListen, ""), rollupURLs
			for index, peer := range voters {
				if peer != voter {
					config.Peers[peer.Name] = replaceHost(peer.PeerAddress, hosts[index])
				}
			}
		}))
		// EditConfig has made the paths absolute.
		err = errors.Join(err, replaceInConfig(devnet.NewProcess(voter), voter.Directory+"/", ""))
	}
	return err
}

// addRemoteHosts leaves no voter in Processes. The instances then have the addresses of their hosts.
func (c *cluster) addRemoteHosts() error {
	for index, process := range c.GetProcesses(deployment.Node) {
		remote := *process.Instance
		for _, address := range []*string{&remote.RPCAddress, &remote.PeerAddress, &remote.MetricsAddress} {
			*address = replaceHost(*address, c.options.Remote.VoterHosts[index])
		}
		if err := c.addHost(devnet.NewProcess(&remote)); err != nil {
			return err
		}
	}
	c.replicas = c.hosts
	c.Processes = slices.DeleteFunc(c.Processes, func(p *devnet.Process) bool { return p.Service == deployment.Node })
	return nil
}

// startRemoteRun returns once every voter has been started.
func (c *cluster) startRemoteRun(ctx context.Context) (*remoteRun, error) {
	r := &remoteRun{
		cluster: c, endFault: func() {},
		destructionRequested: make(chan struct{}), destructionAllowed: make(chan struct{}), ended: make(chan struct{}),
	}
	r.requestDestruction = sync.OnceFunc(func() { close(r.destructionRequested) })
	r.end = sync.OnceFunc(func() { close(r.ended) })
	mux := http.NewServeMux()
	mux.HandleFunc("GET /voters/{host}", r.newTarHandler(func(voter *host) string { return voter.Directory }))
	mux.HandleFunc("GET /restored/{host}", r.newTarHandler(func(voter *host) string {
		if output := r.restoredPath.Load(); output != nil {
			return filepath.Join(*output, voter.Name)
		}
		return ""
	}))
	mux.HandleFunc("GET /leader", r.serveLeader)
	mux.HandleFunc("POST /faults/{kind}", func(_ http.ResponseWriter, request *http.Request) {
		r.beginFault(request.PathValue("kind"))
	})
	mux.HandleFunc("POST /destruction", func(_ http.ResponseWriter, request *http.Request) {
		r.requestDestruction()
		select {
		case <-r.destructionAllowed:
		case <-request.Context().Done():
		}
	})
	mux.HandleFunc("POST /end", func(http.ResponseWriter, *http.Request) { r.end() })
	if _, err := c.serveHTTPAt(c.options.Remote.Address, mux); err != nil {
		return nil, err
	}
	c.logger.Info("waiting for the voters", "address", c.options.Remote.Address)
	return r, r.waitForVoters(ctx)
}

// newTarHandler serves a voter's directory, unless getDirectory returns "".
func (r *remoteRun) newTarHandler(getDirectory func(*host) string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		index := slices.Index(r.options.Remote.VoterHosts, request.PathValue("host"))
		if index < 0 || getDirectory(r.replicas[index]) == "" {
			http.NotFound(writer, request)
			return
		}
		output := tar.NewWriter(writer)
		if err := errors.Join(output.AddFS(os.DirFS(getDirectory(r.replicas[index]))), output.Close()); err != nil {
			panic(http.ErrAbortHandler) // The client must not take the file as complete.
		}
	}
}

func (r *remoteRun) serveLeader(writer http.ResponseWriter, request *http.Request) {
	for index, voter := range r.replicas {
		ctx, cancel := context.WithTimeout(request.Context(), time.Second)
		isLeader := r.isLoaded.Load() && findLeaderAmong(ctx, []*host{voter}) != nil
		cancel()
		if isLeader {
			fmt.Fprintln(writer, r.options.Remote.VoterHosts[index])
			return
		}
	}
	http.Error(writer, "the load has not started, or no voter leads", http.StatusServiceUnavailable)
}

// beginFault only ends the previous fault if kind is empty.
func (r *remoteRun) beginFault(kind string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endFault()
	if kind != "" {
		r.logger.Info("a fault begins", "at", r.recorder.Now(), "kind", kind)
		r.endFault = r.recorder.BeginPeriod(history.Period{Kind: history.PeriodFault, Fault: kind})
	}
}

// waitForVoters waits until each voter's process accepts connections.
func (r *remoteRun) waitForVoters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	errs := make([]error, len(r.replicas))
	var group sync.WaitGroup
	for index, voter := range r.replicas {
		group.Go(func() {
			errs[index] = service.WaitUntil(ctx, pollInterval, func() error {
				dialer := net.Dialer{Timeout: 4*r.options.Remote.RoundTrip + retryInterval}
				connection, err := dialer.DialContext(ctx, "tcp", voter.MetricsAddress)
				if err != nil {
					return err
				}
				return connection.Close()
			})
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// followOperator repeats the floods of the combined attack, and restores the voters when asked, until the run ends.
func (r *remoteRun) followOperator(i *injector) {
	defer r.beginFault("")
	// The first window fills the tree of pending epochs.
	service.Sleep(i.ctx, r.window)
	if r.options.HasCombinedAttack {
		i.injectFault(fault{kind: floodKind, inject: (*injector).floodRoots})
	}
	r.isLoaded.Store(true)
	for destruction := r.destructionRequested; i.ctx.Err() == nil; {
		select {
		case <-destruction:
			destruction = nil
			r.restoreVoters(i)
			continue
		default:
		}
		select {
		case <-r.ended:
			return
		case <-time.After(retryInterval):
		}
		if r.options.HasCombinedAttack {
			i.injectFault(fault{kind: floodKind, inject: func(i *injector) { i.floodOnce() }})
		}
	}
}

func (r *remoteRun) restoreVoters(i *injector) {
	service.Sleep(i.ctx, barrierTime)
	r.beginFault(restoreKind)
	// The answer takes half a round trip, and so does the last response of a voter.
	destroyedAt := r.recorder.Now() + r.options.Remote.RoundTrip
	close(r.destructionAllowed)
	service.Sleep(i.ctx, killTime)
	i.restoreCluster(destroyedAt, func(output string) {
		r.restoredPath.Store(&output)
		i.abortOnError(r.waitForVoters(i.ctx))
	})
	i.waitForProgress()
}

// getProofTime returns P.
func (o *Options) getProofTime() time.Duration { return proofTime + proofRoundTrips*o.Remote.RoundTrip }
