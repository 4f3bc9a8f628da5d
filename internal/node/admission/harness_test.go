package admission_test

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	maxSessions    = 256
	bytesPerSecond = 2 << 20
)

// steppedReplica is the real state machine behind a log that commits only when the test says so.
type steppedReplica struct {
	domain       *protocol.Domain
	machineMutex sync.RWMutex
	machine      *tournament.Machine
	store        *tournament.MemoryStore
	// lagging holds commands that a majority has committed and that the next barrier applies.
	lagging      []tournament.Command
	barrierCount int

	logMutex   sync.Mutex
	commands   []tournament.Command
	callbacks  []func(tournament.Outcome)
	barrierErr error
}

func (r *steppedReplica) Domain() *protocol.Domain { return r.domain }

func (r *steppedReplica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	r.commands, r.callbacks = append(r.commands, command), append(r.callbacks, done)
}

func (r *steppedReplica) WaitForReadIndex(context.Context) error {
	r.machineMutex.Lock()
	defer r.machineMutex.Unlock()
	r.machine.Apply(0, r.lagging)
	r.lagging = nil
	r.barrierCount++
	return r.barrierErr
}

func (r *steppedReplica) WaitForRootIndex(ctx context.Context) error { return r.WaitForReadIndex(ctx) }

func (r *steppedReplica) GetStateGeneration() uint64 { return 0 }

func (r *steppedReplica) Watch() (protocol.Summary, <-chan struct{}) {
	r.machineMutex.RLock()
	defer r.machineMutex.RUnlock()
	return r.machine.Summary(), nil
}

func (r *steppedReplica) ViewMachine(query func(*tournament.Machine)) error {
	r.machineMutex.RLock()
	defer r.machineMutex.RUnlock()
	query(r.machine)
	return nil
}

func (r *steppedReplica) ReadArchive(query func(tournament.Archive)) error {
	return r.ViewMachine(func(*tournament.Machine) { query(tournament.NewArchive(r.domain, r.store)) })
}

type harness struct {
	*nodetest.Deployment
	t          *testing.T
	replica    *steppedReplica
	controller *admission.Controller
	// correct is the correct claim of epoch 1, which is sealed.
	genesis, correct nodetest.Claim
}

// startController replaces the controller, as a restart of the replica does.
func (h *harness) startController() {
	controller := admission.New(admission.Options{
		Replica: h.replica, MaxSessions: maxSessions, BytesPerSecond: bytesPerSecond,
		Logger: slog.New(slog.DiscardHandler),
	})
	h.controller = controller
	go func() { assert.NoError(h.t, controller.Run(h.t.Context())) }()
}

func runHarness(t *testing.T, test func(*testing.T, *harness), changes ...func(*protocol.Genesis)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{Deployment: nodetest.NewDeployment(t, changes...), t: t}
		h.genesis, h.correct = h.GetGenesisClaim(), h.ComputeChild(h.GetGenesisClaim())
		store := tournament.NewMemoryStore()
		h.replica = &steppedReplica{domain: h.Domain, machine: tournament.Open(h.Domain, store), store: store}
		h.startController()
		h.applySubmissions(h.SignSeal(1))
		test(t, h)
	})
}

func (h *harness) openSession() *admission.Session { return h.openSessionFrom(0) }

func (h *harness) openSessionFrom(networkNumber int) *admission.Session {
	address := netip.AddrFrom4([4]byte{10, 0, byte(networkNumber), 0})
	return h.controller.OpenSession(netip.PrefixFrom(address, 24), func() {})
}

func (h *harness) authenticateSession(identity *protocol.Signer) *admission.Session {
	session := h.openSession()
	signature := identity.SignDigest(h.Domain.HashChallenge(identity.Address(), session.GetChallenge()))
	require.NoError(h.t, session.Authenticate(identity.Address(), signature))
	return session
}

func (h *harness) newCommands(submissions ...*protocol.Submission) (commands []tournament.Command) {
	for _, submission := range submissions {
		identified, err := h.Domain.Identify(submission)
		require.NoError(h.t, err)
		encoded, err := submission.AppendBinary(nil)
		require.NoError(h.t, err)
		commands = append(commands, tournament.Command{Identified: identified, Encoded: encoded})
	}
	return commands
}

// applySubmissions applies submissions as if another replica had admitted them.
func (h *harness) applySubmissions(submissions ...*protocol.Submission) {
	h.replica.machineMutex.Lock()
	defer h.replica.machineMutex.Unlock()
	for _, outcome := range h.replica.machine.Apply(0, h.newCommands(submissions...)) {
		require.NoError(h.t, outcome.Err)
	}
}

func (h *harness) bondIdentity() *protocol.Signer {
	identity := protocol.GenerateSigner()
	h.applySubmissions(h.SignBond(identity.Address()))
	return identity
}

// waitForJobs returns once no job can start. Simulated time passes, so that the budgets refill.
func waitForJobs() {
	time.Sleep(200 * time.Millisecond)
	synctest.Wait()
}

// commitEntry applies and returns the commands that admission has proposed so far. Each must take effect.
func (h *harness) commitEntry() []tournament.Command {
	waitForJobs()
	h.replica.machineMutex.Lock()
	h.replica.logMutex.Lock()
	commands := h.replica.commands
	callbacks := h.replica.callbacks
	h.replica.commands = nil
	h.replica.callbacks = nil
	h.replica.logMutex.Unlock()
	outcomes := h.replica.machine.Apply(0, commands)
	h.replica.machineMutex.Unlock()
	for index, outcome := range outcomes {
		require.NoError(h.t, outcome.Err, "junk reached the log")
		require.False(h.t, outcome.IsRetry, "a replay reached the log")
		callbacks[index](outcome)
	}
	return commands
}

// commitAll commits entries until admission proposes nothing more, and returns their number.
func (h *harness) commitAll() (entryCount int) {
	for len(h.commitEntry()) > 0 {
		entryCount++
	}
	return entryCount
}

// tally counts outcomes as "accepted", "retry" or a reason.
type tally struct {
	mutex  sync.Mutex
	counts counts
}

type counts = map[protocol.Reason]int

func (t *tally) submitAll(session *admission.Session, submissions ...*protocol.Submission) {
	for _, submission := range submissions {
		session.Submit(submission, nil, t.recordOutcome)
	}
}

func (t *tally) recordOutcome(outcome tournament.Outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts == nil {
		t.counts = counts{}
	}
	switch {
	case outcome.Err != nil:
		t.counts[protocol.GetReason(outcome.Err)]++
	case outcome.IsRetry:
		t.counts["retry"]++
	default:
		t.counts["accepted"]++
	}
}

// submitConcurrently sends each submission on its own session, all before the first commit.
func (h *harness) submitConcurrently(submissions ...*protocol.Submission) counts {
	var outcomes tally
	for _, submission := range submissions {
		outcomes.submitAll(h.openSession(), submission)
	}
	h.commitAll()
	return outcomes.counts
}

func generateSubmissions(
	count int, generate func(index protocol.Uint64) *protocol.Submission,
) (submissions []*protocol.Submission) {
	for index := range protocol.Uint64(count) {
		submissions = append(submissions, generate(index))
	}
	return submissions
}
