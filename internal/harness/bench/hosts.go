package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// hostLossLead is the production time of the blocks that the epoch still lacks when a host is lost.
const hostLossLead = time.Second

// startHosts starts every service of a deployment on several hosts, and returns once that has sealed its only epoch.
func (r *runner) startHosts(ctx context.Context) error {
	if err := r.cluster.StartSequencing(ctx); err != nil {
		return err
	}
	if r.LoseHost {
		if err := r.freezeHost(ctx); err != nil {
			return fmt.Errorf("--lose-host: %w", err)
		}
	}
	return r.selectSealedEpoch(ctx)
}

// freezeHost pauses all processes on the leader's host, so that they fall silent without closing a connection.
func (r *runner) freezeHost(ctx context.Context) error {
	rollup, err := opstack.NewFailoverClient(r.cluster.GetNetwork().GetRollupURLs(), &r.cluster.Domain.Genesis)
	if err != nil {
		return err
	}
	defer rollup.Close()
	blockCount := r.cluster.Domain.BlocksPerEpoch
	leadCount := max(1, protocol.Uint64(hostLossLead*time.Duration(blockCount)/max(r.EpochInterval, hostLossLead)))
	err = service.WaitUntil(ctx, hostLossLead/20, func() error {
		_, err := rollup.GetFinalizedRoot(ctx, blockCount-leadCount)
		return err
	})
	if err != nil {
		return err
	}
	leader, err := r.cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	r.remoteSealTime = time.Now()
	r.initial, err = r.custodian.GetSummary(ctx)
	if err != nil || r.initial.SealedEpoch > 0 {
		return cmp.Or(err, errors.New("the epoch is already sealed"))
	}
	r.Logger.Info("freezing a host", "host", leader.Host)
	for index, replica := range r.cluster.Replicas {
		if replica == leader { // The time of the seal must not depend on this client's failover.
			r.custodian = r.connectClient(index+1, r.cluster.Custodian)
		}
	}
	for _, process := range r.cluster.Processes {
		if process.Host == leader.Host {
			process.Signal(syscall.SIGSTOP)
			r.frozen = append(r.frozen, process)
		}
	}
	return nil
}
