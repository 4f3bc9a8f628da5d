package vault_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/node/vault"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// uncommittingReplica accepts proposals and commits none.
type uncommittingReplica struct {
	vault.Replica
	domain   *protocol.Domain
	proposed chan protocol.VaultDeposit
}

func (r *uncommittingReplica) Domain() *protocol.Domain { return r.domain }

func (*uncommittingReplica) Watch() (protocol.Summary, <-chan struct{}) {
	return protocol.Summary{}, nil
}

func (*uncommittingReplica) RegisterStatement(string, func(context.Context, []byte) (protocol.Hash, error)) {
}

func (*uncommittingReplica) CollectSignatures(context.Context, string, []byte) ([]protocol.Signature, error) {
	return nil, nil
}

func (r *uncommittingReplica) Submit(command tournament.Command, _ func(tournament.Outcome)) {
	r.proposed <- *command.Internal.VaultDeposit
}

// With one commit per deposit, L1 could add deposits of 1 wei faster than distant replicas credit them.
func TestDepositsAreProposedWithoutWaitingForACommit(t *testing.T) {
	const depositCount = 8
	chain := l1test.StartChain(t)
	d := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...))
	for range depositCount {
		chain.SendCall(d.NewDepositCall(protocol.Address{1}, protocol.NewAmount(1)))
	}
	chain.NewFundedSigner() // The last deposit is finalized before this later block is built.

	replica := &uncommittingReplica{domain: d.Domain, proposed: make(chan protocol.VaultDeposit, depositCount)}
	bonds, err := vault.New(replica, chain.URL, service.NewRuntime(slog.New(slog.NewTextHandler(t.Output(), nil))))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(chain.Context)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { assert.NoError(t, bonds.Run(ctx)) })
	for index := range depositCount {
		select {
		case deposit := <-replica.proposed:
			require.EqualValues(t, index+1, deposit.Number)
		case <-ctx.Done():
			t.Fatalf("%d deposits were proposed, expected %d", index, depositCount)
		}
	}
}
