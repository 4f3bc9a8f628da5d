// Package vault connects a replica to the L1 bond vault. It credits each deposit that a majority of the voters has seen
// finalized, and certifies payouts. It runs beside the replica, which never waits for it, so an L1 outage delays
// nothing but deposits.
package vault

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/l1"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const pollInterval = time.Second

// Replica is the part of *replica.Replica that the service uses.
type Replica interface {
	Domain() *protocol.Domain
	Watch() (protocol.Summary, <-chan struct{})
	ReadArchive(read func(tournament.Archive)) error
	GetSignerChanges() []protocol.SignerChange
	RegisterStatement(topic string, check func(ctx context.Context, payload []byte) (protocol.Hash, error))
	CollectSignatures(ctx context.Context, topic string, payload []byte) ([]protocol.Signature, error)
	Submit(command tournament.Command, done func(tournament.Outcome))
}

// Service is safe for concurrent use.
type Service struct {
	replica Replica
	domain  *protocol.Domain
	logger  *slog.Logger

	// locator belongs to Run. It is nil if the deployment has no vault.
	locator *l1.Locator
	// lastReadNumber belongs to Run. It is the number of the last finalized deposit that it has read.
	lastReadNumber protocol.Uint64
	// finalized holds the uncredited deposits that this replica's own L1 node last reported as finalized. They extend
	// the hash chain of the replica's state. Run replaces the slice, and never modifies it.
	finalized          atomic.Pointer[[]l1.Deposit]
	finalizedTimestamp prometheus.Gauge
	// confirmedCount is the number of credited deposits at the last answer of that node, or 0 if it lacked one of them.
	confirmedCount atomic.Uint64

	certificates *lru.Cache[certificateKey, *protocol.PayoutCertificate]
}

// New returns the service of a replica that is not running yet. l1URL is required if the genesis has a vault.
func New(replica Replica, l1URL string, runtime *service.Runtime) (*Service, error) {
	s := &Service{replica: replica, domain: replica.Domain(), logger: runtime.Logger}
	if s.domain.Vault == nil {
		return s, nil
	}
	var err error
	s.locator, err = l1.Location{L1URL: l1URL}.NewLocator(s.domain)
	if err != nil {
		return nil, fmt.Errorf("the genesis has a vault: %w", err)
	}
	s.finalized.Store(new([]l1.Deposit))
	s.certificates = lru.NewCache[certificateKey, *protocol.PayoutCertificate](certificateCacheSize)
	s.finalizedTimestamp = promauto.With(runtime.Registry).NewGauge(prometheus.GaugeOpts{
		Name: "arbiter_vault_finalized_timestamp_seconds",
		Help: "Timestamp of the latest finalized L1 block whose deposits this replica has read.",
	})
	registerStatement(replica, depositsTopic, s.checkDeposits)
	registerStatement(replica, payoutsTopic, s.checkPayouts)
	return s, nil
}

// Run credits finalized deposits until ctx ends. Every replica runs it, because the leader's L1 node can be down.
func (s *Service) Run(ctx context.Context) error {
	if s.locator == nil {
		return nil
	}
	options := service.PollerOptions{
		Task: "crediting deposits", Logger: s.logger, Interval: pollInterval, Timeout: l1.RoundTimeout,
	}
	return service.NewPoller(options, s.creditDeposits).Run(ctx)
}

// GetSignerChanges returns the history of the signer set.
func (s *Service) GetSignerChanges() []protocol.SignerChange { return s.replica.GetSignerChanges() }

// registerStatement lets the replica sign the digest that check returns for a JSON-encoded statement.
func registerStatement[T any](replica Replica, topic string, check func(context.Context, T) (protocol.Hash, error)) {
	replica.RegisterStatement(topic, func(ctx context.Context, payload []byte) (protocol.Hash, error) {
		var statement T
		if err := json.Unmarshal(payload, &statement); err != nil {
			return protocol.Hash{}, err
		}
		return check(ctx, statement)
	})
}

func (s *Service) collectSignatures(ctx context.Context, topic string, statement any) ([]protocol.Signature, error) {
	payload, err := json.Marshal(statement)
	if err != nil {
		return nil, err
	}
	return s.replica.CollectSignatures(ctx, topic, payload)
}
