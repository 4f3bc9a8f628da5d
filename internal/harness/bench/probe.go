package bench

import (
	"context"
	"fmt"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// The agents send only a few requests. The probes sample what one would have experienced at any other moment.
const (
	readProbeInterval      = 10 * time.Millisecond
	writeProbeInterval     = 50 * time.Millisecond
	newClientProbeInterval = 250 * time.Millisecond
)

// probeReads times linearizable reads of a bonded client, on one replica after another.
func (r *runner) probeReads(ctx context.Context) {
	for count := 0; len(r.probeReaders) > 0 && service.Sleep(ctx, readProbeInterval); count++ {
		start := time.Now()
		r.checkRead(ctx, r.readLatestRoot(ctx, r.probeReaders[count%len(r.probeReaders)]))
		r.honestReads.RecordSince(start)
	}
}

func (r *runner) bondHonestly(ctx context.Context, identity *protocol.Signer) error {
	deposit := adversary.SignBond(r.cluster.Domain, r.cluster.Custodian, identity.Address())
	return r.submitHonestly(ctx, r.custodian, deposit)
}

// probeWrites bonds one honest identity after another. Each backs the round's last correct claim, but only after an
// agent has proposed it, so that the probe never starts a window.
func (r *round) probeWrites(ctx context.Context) error {
	if _, err := r.waitForClaim(ctx, r.getLastClaim().ID); err != nil {
		return err
	}
	for count := 0; service.Sleep(ctx, writeProbeInterval); count++ {
		identity := r.seed.Derive("probe", r.claims[0].Epoch, count).NewIdentity()
		err := r.bondHonestly(ctx, identity)
		if err == nil && !r.NoProposer {
			err = r.backCorrectClaim(ctx, count, identity)
		}
		if protocol.GetReason(err) == protocol.ReasonEpochResolved {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *round) backCorrectClaim(ctx context.Context, replicaIndex int, identity *protocol.Signer) error {
	proposer := r.connectClient(replicaIndex, identity)
	start := time.Now()
	defer proposer.Close()
	err := proposer.Connect(ctx)
	r.honestConnects.RecordSince(start)
	if err != nil {
		return err
	}
	err = r.submitHonestly(ctx, proposer, r.cluster.SignProposal(identity, r.getLastClaim()))
	if protocol.GetReason(err) == protocol.ReasonProposalLimit {
		// While very many proposals are pending, an identity must back a claim's ancestors first.
		return r.submitHonestly(ctx, proposer, r.cluster.SignProposal(identity, r.claims[0]))
	}
	return err
}

// sendUnbondedProof times a valid proof from a new key on a new connection, including the handshake.
func (r *round) sendUnbondedProof(ctx context.Context) error {
	identity := r.seed.Derive("unbonded").NewIdentity()
	proof := r.newReceiptSigner(0).SignFaultProof(identity, &r.proofTargets[0].Proposals[0])
	adversary.SendFlood(ctx, r.getRecordedConnections(), r.proofTargets)
	sender := r.connectClient(0, nil)
	start := time.Now()
	defer sender.Close()
	err := r.submitHonestly(ctx, sender, proof)
	r.report.UnbondedProofAckMs = max(r.report.UnbondedProofAckMs, measure.ToMilliseconds(time.Since(start)))
	if err != nil {
		return fmt.Errorf("the unbonded sender's valid proof: %w", err)
	}
	return nil
}

// probeNewClients times anonymous clients from their creation until they have verified the latest root. A read that is
// still running at the end of the round is completed, so that the slowest one is never cut short.
func (r *runner) probeNewClients(ctx context.Context) {
	for count := 0; !r.NoProbe && service.Sleep(ctx, newClientProbeInterval); count++ {
		start := time.Now()
		attempt, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeoutSlack)
		reader := r.cluster.NewClient(count, nil)
		r.checkRead(attempt, r.readLatestRoot(attempt, reader))
		r.newClients.RecordSince(start)
		reader.Close()
		cancel()
	}
}
