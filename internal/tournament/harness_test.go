package tournament

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// Tests name addresses and roots with short strings. A correct segment appends "." to its pre-root.

const (
	testBond     = 101
	testWindowMs = 40
)

type testingT interface {
	require.TestingT
	Helper()
}

func toAddress(name string) protocol.Address { return common.BytesToAddress([]byte(name)) }

func toName(address protocol.Address) string { return strings.TrimLeft(string(address[:]), "\x00") }

func toHash(name string) protocol.Hash {
	if len(name) <= hashSize {
		return common.BytesToHash([]byte(name))
	}
	return sha256.Sum256([]byte(name))
}

func toInputsRoot(epoch protocol.Uint64) protocol.Hash { return toHash(fmt.Sprint("inputs", epoch)) }

func newTestDomain(t testingT, segmentCount, maxExtraProposals int) *protocol.Domain {
	domain, err := protocol.NewDomain(protocol.Genesis{
		ChainID: 1, GenesisRoot: toHash("g"), BlocksPerEpoch: protocol.Uint64(segmentCount), BlocksPerSegment: 1,
		WindowMs: testWindowMs, Bond: protocol.NewAmount(testBond), ProverSharePercent: 50,
		MaxExtraProposals: protocol.Uint64(maxExtraProposals), Sequencer: toAddress("sequencer"),
		Custodian: toAddress("custodian"), Treasury: toAddress("treasury"),
		Executors: []protocol.Address{toAddress("executor")},
	})
	require.NoError(t, err)
	return domain
}

// testClaim is the symbolic content of a claim.
type testClaim struct {
	id     protocol.Hash
	epoch  protocol.Uint64
	parent *testClaim
	// roots holds the parent's root, then the checkpoints.
	roots []string
}

func (c *testClaim) getRoot() string { return c.roots[len(c.roots)-1] }

func (c *testClaim) getCheckpoints() []protocol.Hash {
	checkpoints := make([]protocol.Hash, len(c.roots)-1)
	for index := range checkpoints {
		checkpoints[index] = toHash(c.roots[index+1])
	}
	return checkpoints
}

func (c *testClaim) makeChild(checkpoints ...string) *testClaim {
	child := &testClaim{epoch: c.epoch + 1, parent: c, roots: append([]string{c.getRoot()}, checkpoints...)}
	child.id = protocol.ComputeClaimID(c.id, child.getCheckpoints())
	return child
}

// builder makes unsigned commands. No two of its calls return the same submission ID, except for seals and withdrawals.
type builder struct {
	t       testingT
	domain  *protocol.Domain
	genesis *testClaim
	nonce   protocol.Uint64
	// executor counts as the signer of the receipts.
	executor string
}

func newBuilder(t testingT, domain *protocol.Domain) *builder {
	genesis := &testClaim{id: domain.GenesisHash, roots: []string{"g"}}
	return &builder{t: t, domain: domain, genesis: genesis, executor: "executor"}
}

// makeWrong returns a child of parent whose only wrong segment ends in wrongRoot.
func (b *builder) makeWrong(parent *testClaim, segment int, wrongRoot string) *testClaim {
	checkpoints, root := make([]string, b.domain.SegmentCount()), parent.getRoot()
	for index := range checkpoints {
		root += "."
		if index == segment {
			root = wrongRoot
		}
		checkpoints[index] = root
	}
	return parent.makeChild(checkpoints...)
}

func (b *builder) makeCorrect(parent *testClaim) *testClaim { return b.makeWrong(parent, -1, "") }

func (b *builder) makeCommand(sender string, submission protocol.Submission) Command {
	submission.Sender = toAddress(sender)
	copy(submission.Signature[:], sender)
	identified, err := b.domain.Identify(&submission)
	require.NoError(b.t, err)
	encoded, err := submission.AppendBinary(nil)
	require.NoError(b.t, err)
	if submission.ProveFault != nil || submission.ProveValidity != nil {
		identified.Cosigners = []protocol.Address{toAddress(b.executor)}
	}
	return Command{Identified: identified, Encoded: encoded}
}

func (b *builder) makeUniqueName() string {
	b.nonce++
	return fmt.Sprint("unique", uint64(b.nonce))
}

func (b *builder) makeSeal(epoch protocol.Uint64) Command {
	return b.makeCommand(
		"sequencer",
		protocol.Submission{Seal: &protocol.Seal{Epoch: epoch, InputsRoot: toInputsRoot(epoch)}},
	)
}

func (b *builder) makeDepositWithID(id, account string, amount protocol.Amount) Command {
	deposit := &protocol.Deposit{DepositID: toHash(id), Account: toAddress(account), Amount: amount}
	return b.makeCommand("custodian", protocol.Submission{Deposit: deposit})
}

func (b *builder) makeDeposit(account string, wei uint64) Command {
	return b.makeDepositWithID(b.makeUniqueName(), account, protocol.NewAmount(wei))
}

func (b *builder) makeProposal(sender string, c *testClaim) Command {
	b.nonce++
	propose := &protocol.Propose{Parent: c.parent.id, Checkpoints: c.getCheckpoints(), Nonce: b.nonce}
	return b.makeCommand(sender, protocol.Submission{Propose: propose})
}

func (b *builder) makeWithdrawal(sender string, version protocol.Uint64) Command {
	return b.makeCommand(sender, protocol.Submission{Withdraw: &protocol.Withdraw{Version: version}})
}

func makeReceipt(epoch protocol.Uint64, segment int, preRoot, beneficiary string) protocol.Receipt {
	return protocol.Receipt{
		Epoch: epoch, Segment: protocol.Uint64(segment), InputsRoot: toInputsRoot(epoch),
		PreRoot: toHash(preRoot), PostRoot: toHash(preRoot + "."), Beneficiary: toAddress(beneficiary),
	}
}

func (b *builder) makeFaultProof(receipt protocol.Receipt, targets ...*testClaim) Command {
	proof := &protocol.ProveFault{Receipt: receipt}
	for _, target := range targets {
		proof.Targets = append(proof.Targets, target.id)
	}
	return b.makeCommand(b.makeUniqueName(), protocol.Submission{ProveFault: proof})
}

// makeConviction returns a fault proof that executes a segment from the first target's pre-root.
func (b *builder) makeConviction(segment int, targets ...*testClaim) Command {
	return b.makeFaultProof(makeReceipt(targets[0].epoch, segment, targets[0].roots[segment], "prover"), targets...)
}

// makeReceipts executes each segment from the claim's own pre-root.
func makeReceipts(c *testClaim, beneficiary string) []protocol.Receipt {
	receipts := make([]protocol.Receipt, len(c.roots)-1)
	for segment := range receipts {
		receipts[segment] = makeReceipt(c.epoch, segment, c.roots[segment], beneficiary)
	}
	return receipts
}

func (b *builder) makeValidityProof(c *testClaim, receipts []protocol.Receipt) Command {
	return b.makeCommand(
		b.makeUniqueName(),
		protocol.Submission{ProveValidity: &protocol.ProveValidity{ClaimID: c.id, Receipts: receipts}},
	)
}

// recordingStore counts operations and hashes the sequence of writes.
type recordingStore struct {
	*MemoryStore
	digest                protocol.Hash
	readCount, writeCount int
}

func (s *recordingStore) recordWrite(operation string, key, value []byte) {
	s.writeCount++
	s.digest = toHash(string(s.digest[:]) + operation + string(key) + string(value))
}

func (s *recordingStore) Get(key []byte) []byte {
	s.readCount++
	return s.MemoryStore.Get(key)
}

func (s *recordingStore) GetAll(keys [][]byte) [][]byte {
	s.readCount += len(keys)
	return s.MemoryStore.GetAll(keys)
}

func (s *recordingStore) Set(key, value []byte) {
	s.recordWrite("set", key, value)
	s.MemoryStore.Set(key, value)
}

func (s *recordingStore) SetBodyAt(key, encoded []byte, offset int) {
	s.recordWrite("body", key, encoded)
	s.MemoryStore.SetBodyAt(key, encoded, offset)
}

func (s *recordingStore) Delete(key []byte) {
	s.recordWrite("delete", key, nil)
	s.MemoryStore.Delete(key)
}

func (s *recordingStore) countKeys(t table) (count int) {
	for range s.Scan(t.makeKey(), t.makeUpperBound()) {
		count++
	}
	return count
}

// harness applies each entry to two replicas, one of which restarts before every entry, and compares them.
type harness struct {
	*builder
	*Machine
	Archive
	store, restartedStore *recordingStore
	timeMs                uint64
}

func newHarness(t testingT, domain *protocol.Domain) *harness {
	store := &recordingStore{MemoryStore: NewMemoryStore()}
	return &harness{
		builder: newBuilder(t, domain), Machine: Open(domain, store), Archive: NewArchive(domain, store),
		store: store, restartedStore: &recordingStore{MemoryStore: NewMemoryStore()},
	}
}

// newBondedHarness returns a harness with 3 segments, 3 sealed epochs and a bond for each named account.
func newBondedHarness(t testingT, accounts ...string) *harness {
	h := newHarness(t, newTestDomain(t, 3, 1<<20))
	h.sealAndBond(accounts...)
	return h
}

func (h *harness) sealAndBond(accounts ...string) {
	commands := []Command{h.makeSeal(1), h.makeSeal(2), h.makeSeal(3)}
	for _, name := range accounts {
		commands = append(commands, h.makeDeposit(name, testBond))
	}
	h.requireAccepted(commands...)
}

func (h *harness) applyEntry(commands ...Command) []Outcome {
	h.t.Helper()
	restarted := Open(h.builder.domain, h.restartedStore)
	require.Equal(h.t, h.HasGarbage(), restarted.HasGarbage())
	outcomes := h.Apply(h.timeMs, commands)
	require.Equal(h.t, outcomes, restarted.Apply(h.timeMs, commands))
	require.Equal(h.t, h.store.digest, h.restartedStore.digest, "the sequence of writes depends on a restart")
	require.Equal(h.t, h.Summary(), restarted.Summary())
	require.Equal(h.t, h.GetRules(), restarted.GetRules())
	require.Equal(h.t, h.GetClaims(nil, 0, 0), restarted.GetClaims(nil, 0, 0))
	require.Equal(h.t, h.GetAccounts(0, 0), restarted.GetAccounts(0, 0))
	checkLedger(h.t, h.Machine)
	checkTree(h.t, h.Machine)
	checkChains(h.t, h.Machine)
	return outcomes
}

// submitCommand applies one command and compares its outcome with the prediction of Check.
func (h *harness) submitCommand(command Command) Outcome {
	h.t.Helper()
	digest, summary := h.store.digest, h.Summary()
	predicted := h.Check(command)
	require.Equal(h.t, digest, h.store.digest, "Check wrote to the store")
	outcome := h.applyEntry(command)[0]
	if outcome.Err == nil && !outcome.IsRetry {
		require.Zero(h.t, predicted)
		require.Equal(h.t, &outcome.Result, h.GetResult(command.ID))
	} else {
		require.Equal(h.t, outcome, predicted)
		require.Equal(h.t, summary, h.Summary(), "a rejection or a retry changed the state")
	}
	return outcome
}

func (h *harness) requireAccepted(commands ...Command) protocol.Result {
	h.t.Helper()
	outcomes := h.applyEntry(commands...)
	for _, outcome := range outcomes {
		require.NoError(h.t, outcome.Err)
		require.False(h.t, outcome.IsRetry)
	}
	return outcomes[len(outcomes)-1].Result
}

func (h *harness) requireRejected(expected protocol.Reason, command Command) {
	h.t.Helper()
	require.Equal(h.t, expected, protocol.GetReason(h.submitCommand(command).Err))
}

func (h *harness) advanceTo(timeMs uint64) {
	h.timeMs = timeMs
	h.applyEntry()
}

func (h *harness) drainGarbage() {
	for h.HasGarbage() {
		h.applyEntry()
	}
}

func (h *harness) makeCurrentWithdrawal(sender string) Command {
	return h.makeWithdrawal(sender, h.GetAccount(toAddress(sender)).Version)
}

func (h *harness) getStatus(c *testClaim) protocol.ClaimStatus {
	if found := h.GetClaim(c.id); found != nil {
		return found.Status
	}
	return "unknown"
}

func (h *harness) readEventsAfter(number protocol.Uint64) []protocol.Event {
	return readAll(func(from protocol.Uint64, limit int) protocol.Page[protocol.Event] {
		page, err := h.GetEvents(max(from, number+1), limit)
		require.NoError(h.t, err)
		return page
	})
}

// readAll follows the cursors of a paged query, with a limit that grows from 2.
func readAll[T any](getPage func(from protocol.Uint64, limit int) protocol.Page[T]) (items []T) {
	for from := new(protocol.Uint64); from != nil; {
		page := getPage(*from, 2+len(items))
		items, from = append(items, page.Items...), page.Next
	}
	return items
}
