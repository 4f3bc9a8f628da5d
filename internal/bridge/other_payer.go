package bridge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/wire/quorum"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// This file keeps the bridge from paying a withdrawal that a portal or a successor deployment pays.

const (
	portalPollInterval = time.Second
	// statusTimeout limits a request for the status of a replica or of a bridge.
	statusTimeout = 10 * time.Second
)

// portalSource is the part of client.Client that reports whether one replica knows a portal.
type portalSource interface {
	GetL1Status(ctx context.Context) (*protocol.L1Status, error)
}

// hasOtherPayer reports whether the bridge leaves a release against the root of epoch to another payer.
func (t Totals) hasOtherPayer(epoch protocol.Uint64) bool {
	return t.PaidOnL1 || (t.SuccessorEpoch != 0 && epoch >= t.SuccessorEpoch)
}

func (f *follower) isPaidOnL1() bool { return f.domain.Vault != nil || f.store.getHeader().PaidOnL1 }

// saveOtherPayers records the payers that settings names. Removing them from the configuration has no effect.
func (s *store) saveOtherPayers(settings Config) error {
	return s.updateState(func(t *transaction) error {
		t.header.PaidOnL1 = t.header.PaidOnL1 || settings.Portal != protocol.Address{}
		switch epoch, recorded := protocol.Uint64(settings.SuccessorEpoch), t.header.SuccessorEpoch; {
		case epoch == 0, epoch == recorded:
		case recorded != 0 && epoch > recorded:
			return fmt.Errorf("successor_epoch is %d, but data_dir has recorded %d", epoch, recorded)
		case epoch <= t.header.Epoch:
			return fmt.Errorf("successor_epoch is %d, but the bridge has paid the releases up to epoch %d",
				epoch, t.header.Epoch)
		default:
			t.header.SuccessorEpoch = epoch
		}
		return nil
	})
}

// watchForPortal records a portal once a majority of the replicas has reported one, so that no single replica can stop
// the payments. It returns then, or when ctx ends.
func (f *follower) watchForPortal(ctx context.Context) {
	_, _, err := quorum.Reader[portalSource, bool]{
		Nodes: f.portalSources, Query: checkReportsPortal, RetryDelay: retry.NewConstant(portalPollInterval),
	}.ReadMajority(ctx, quorum.IsEqual, quorum.FailEarly)
	if err != nil {
		return
	}
	_ = service.WaitUntil(ctx, portalPollInterval, func() error {
		return f.store.updateState(func(t *transaction) error {
			t.header.PaidOnL1 = true
			return nil
		})
	})
}

// isPortalReported asks the replicas once, because watchForPortal may have had no answer yet.
func (f *follower) isPortalReported(ctx context.Context) bool {
	reader := quorum.Reader[portalSource, bool]{Nodes: f.portalSources, Query: checkReportsPortal, Timeout: rootTimeout}
	_, _, err := reader.ReadMajority(ctx, quorum.IsEqual, quorum.FailEarly)
	return err == nil
}

func checkReportsPortal(ctx context.Context, source portalSource) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := source.GetL1Status(ctx)
	if err == nil && status == nil {
		return false, errors.New("the replica knows no portal")
	}
	return true, err
}

// fetchStatuses returns the status of the bridge at each of urls, or nil for one that does not answer.
func fetchStatuses(ctx context.Context, urls []string) (statuses []*Status) {
	reader := quorum.Reader[string, *Status]{Nodes: urls, Query: fetchStatus, Timeout: statusTimeout}
	for _, result := range reader.Collect(ctx, nil) {
		statuses = append(statuses, result.Answer)
	}
	return statuses
}

func fetchStatus(ctx context.Context, url string) (*Status, error) {
	bridge, err := NewClient(url)
	if err != nil {
		return nil, err
	}
	defer bridge.rpc.Close()
	status, err := bridge.GetStatus(ctx)
	return &status, err
}
