package chaos

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"arbiter/client"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func (o *operation) chooseClient() *client.Client { return choose(o.random, o.hosts).client }

// chooseUser prefers the first users, whose deposits and withdrawals therefore race.
func (o *operation) chooseUser() *protocol.Signer {
	return o.users[o.random.IntN(1+o.random.IntN(userCount))]
}

func (o *operation) newSeed() adversary.Seed { return adversary.NewSeed(o.random.Uint64()) }

// submit makes one attempt on the target. Sometimes it also sends a concurrent copy, or a later one, to any replica.
func (o *operation) submit(
	ctx context.Context, sender *protocol.Signer, submission protocol.Submission,
) (protocol.Result, error) {
	signed := o.signSubmission(sender, submission)
	copyKind := o.random.IntN(8)
	other := o.chooseClient()
	if copyKind < 2 {
		o.clients.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.getOperationTimeout())
			defer cancel()
			if copyKind == 0 {
				service.Sleep(ctx, time.Second)
			}
			_, _ = other.Submit(ctx, signed)
		})
	}
	return o.target.client.Submit(ctx, signed)
}

// depositFunds is the probe for progress. It reads each acknowledged deposit back from any replica.
func (o *operation) depositFunds(ctx context.Context) {
	deposit := &protocol.Deposit{DepositID: protocol.Hash(o.newSeed()), Account: o.chooseUser().Address()}
	deposit.Amount, _ = o.Domain.Bond.Add(protocol.NewAmount(o.random.Uint64N(1000)))
	switch o.random.IntN(30) {
	case 0:
		deposit.Account = cmp.Or(o.getLastEvent(protocol.EventEliminated).Account, deposit.Account)
	case 1:
		deposit.DepositID = protocol.Hash{} // All but the first of these conflict.
	}
	sendTime := o.recorder.Now()
	if result, err := o.submit(ctx, o.Custodian, protocol.Submission{Deposit: deposit}); err == nil {
		o.acknowledgedSendTime.Store(int64(sendTime))
		_, _ = o.chooseClient().GetSubmission(ctx, result.ID)
	}
}

// depositBatch pipelines deposits, so that log entries hold many submissions.
func (o *operation) depositBatch(ctx context.Context) {
	var submissions []*protocol.Submission
	for _, id := range o.newSeed().NewHashes(depositBatchSize) {
		deposit := &protocol.Deposit{DepositID: id, Account: protocol.Address{1, id[0]}, Amount: protocol.NewAmount(1)}
		submissions = append(submissions, o.signSubmission(o.Custodian, protocol.Submission{Deposit: deposit}))
	}
	o.target.client.SubmitAll(ctx, submissions)
}

func (o *operation) withdrawFunds(ctx context.Context) {
	user := o.chooseUser()
	if account, err := o.chooseClient().GetAccount(ctx, user.Address()); err == nil {
		_, _ = o.submit(ctx, user, protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}})
	}
}

// backCorrectClaim locks a user's balance until the epoch resolves.
func (o *operation) backCorrectClaim(ctx context.Context) {
	correct := o.getLatestCorrect()
	if correct == nil || o.isLoneAttack.Load() {
		return
	}
	nonce := protocol.Uint64(o.random.Uint64())
	proposal := &protocol.Propose{Parent: correct.Parent, Checkpoints: correct.Checkpoints, Nonce: nonce}
	_, _ = o.submit(ctx, o.chooseUser(), protocol.Submission{Propose: proposal})
}

func (o *operation) readState(ctx context.Context) {
	arbiter := o.target.client
	switch o.random.IntN(8) {
	case 0:
		_, _ = arbiter.GetLatestRoot(ctx)
	case 1:
		_, _ = arbiter.GetRoot(ctx, o.getLastEvent(protocol.EventResolved).Epoch+protocol.Uint64(o.random.IntN(2)))
	case 2:
		_, _ = arbiter.GetLedger(ctx)
	case 3:
		_, _ = arbiter.GetSummary(ctx)
	case 4:
		_, _ = arbiter.GetAccount(ctx, o.getLastEvent(protocol.EventProposed).Account)
	case 5:
		_, _ = arbiter.GetClaim(ctx, o.getLastEvent(protocol.EventProposed).ClaimID)
	case 6:
		_, _ = arbiter.GetConfig(ctx)
	default:
		_, _ = arbiter.GetPayouts(ctx, o.getLastEvent(protocol.EventPaid).PayoutNumber, 0)
	}
}

// readOverHTTP reads the latest root as curl behind a load balancer would, or as a client that passes its seen epoch.
func (o *operation) readOverHTTP(ctx context.Context) {
	method, path, body := http.MethodGet, "/v1/roots/latest", ""
	if o.random.IntN(2) == 0 {
		seenEpoch := o.getLastEvent(protocol.EventResolved).Epoch
		method, path = http.MethodPost, "/"
		body = fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"arbiter_getRoot","params":["latest",%q]}`, seenEpoch)
	}
	request, err := http.NewRequestWithContext(ctx, method, o.target.getRecordedURL()+path, strings.NewReader(body))
	if err != nil {
		o.recordFailure(err)
		return
	}
	request.Header.Set("Content-Type", "application/json")
	if response, err := http.DefaultClient.Do(request); err == nil {
		_ = response.Body.Close()
	}
}

// readStateHashes asks all replicas at once, so that they often answer at the same index.
func (o *operation) readStateHashes(ctx context.Context) {
	var calls sync.WaitGroup
	for _, h := range o.hosts {
		calls.Go(func() { _, _ = h.client.GetStatus(ctx) })
	}
	calls.Wait()
}
