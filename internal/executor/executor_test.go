package executor

import (
	"encoding/binary"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// fixture is an executor, its rollup node and a prover's client.
type fixture struct {
	node      *rolluptest.Node
	config    Config
	authority *pki.Authority
	// seal and roots are those of epoch 2. roots starts with the root of epoch 1.
	seal  protocol.Seal
	roots []protocol.Hash

	client   *Client
	runtime  *service.Runtime
	stop     func()
	stopNode func()
}

func newFixture(t testing.TB, changes ...func(*protocol.Genesis)) *fixture {
	return attachFixture(t, rolluptest.NewNode(t, changes...))
}

func attachFixture(t testing.TB, node *rolluptest.Node) *fixture {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	f := &fixture{node: node, authority: authority, stopNode: node.Start(t)}
	f.seal, f.roots = f.node.GetEpoch(t, 2)
	f.config = Config{
		Genesis: f.node.Config.Genesis, Listen: rolluptest.FindFreeAddress(t), RollupURL: f.node.URL, Slots: 1,
		Key: rolluptest.SaveKey(t, f.node.Executor), TLS: issueCertificate(t, authority, pki.RoleExecutor),
		CacheDir: config.Path(t.TempDir()), ProofSystem: Reexecution,
	}
	return f
}

func issueCertificate(t testing.TB, authority *pki.Authority, role pki.Role) pki.Files {
	files, err := authority.Issue(t.TempDir(), string(role), role)
	require.NoError(t, err)
	return files
}

func openClient(t testing.TB, address string, authority *pki.Authority, role pki.Role) *Client {
	return connectClient(t, address, issueCertificate(t, authority, role), role)
}

func connectClient(t testing.TB, address string, files pki.Files, role pki.Role) *Client {
	identity, err := files.Load(role)
	require.NoError(t, err)
	client, err := NewClient(address, identity, func() []protocol.Hash { return nil })
	require.NoError(t, err)
	return keepClient(t, client)
}

// keepClient closes the client when the test ends, and lets its calls outlast a saturated machine's pauses.
func keepClient(t testing.TB, client *Client) *Client {
	client.minTimeout = maxHeartbeatTimeout
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func waitForExecutor(t testing.TB, client *Client) {
	require.Eventually(t, func() bool {
		_, err := client.GetInfo(t.Context())
		return err == nil
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

func (f *fixture) startExecutor(t testing.TB) *fixture {
	require.NoError(t, f.config.Validate())
	f.runtime, f.stop = rolluptest.StartService(t, Run, f.config)
	if f.client == nil {
		f.client = openClient(t, f.config.Listen, f.authority, pki.RoleProver)
	}
	waitForExecutor(t, f.client)
	return f
}

func (f *fixture) newJob(segment protocol.Uint64) Job {
	return Job{
		Epoch:       f.seal.Epoch,
		Segment:     segment,
		InputsRoot:  f.seal.InputsRoot,
		PreRoot:     f.roots[segment],
		Beneficiary: protocol.Address{0xbe},
	}
}

func TestQueuedJobsGetVerifiableReceipts(t *testing.T) {
	f := newFixture(t).startExecutor(t)
	receipts := make([]protocol.Receipt, f.node.Domain.SegmentCount())
	var group errgroup.Group
	for segment := range receipts {
		group.Go(func() (err error) {
			receipts[segment], err = f.client.Prove(t.Context(), f.newJob(protocol.Uint64(segment)))
			return err
		})
	}
	require.NoError(t, group.Wait())
	for segment, receipt := range receipts {
		signer, err := f.node.Domain.RecoverReceiptSigner(&receipt)
		require.NoError(t, err)
		require.Equal(t, f.node.Executor.Address(), signer)
		actual := Job{
			Epoch: receipt.Epoch, Segment: receipt.Segment, InputsRoot: receipt.InputsRoot, PreRoot: receipt.PreRoot,
			Beneficiary: receipt.Beneficiary,
		}
		require.Equal(t, f.newJob(protocol.Uint64(segment)), actual)
		require.Equal(t, f.roots[segment+1], receipt.PostRoot)
	}
}

func TestInvalidJobGetsNoReceipt(t *testing.T) {
	f := newFixture(t).startExecutor(t)
	for expected, changes := range map[error]map[string]func(*Job){
		ErrRefused: {
			"segment index S":         func(j *Job) { j.Segment, j.PreRoot = 3, f.roots[3] },
			"epoch 0":                 func(j *Job) { j.Epoch = 0 },
			"largest epoch":           func(j *Job) { j.Epoch = math.MaxUint64 },
			"block number overflow":   func(j *Job) { j.Epoch += 1 << 62 },
			"other epoch":             func(j *Job) { j.Epoch-- },
			"other segment":           func(j *Job) { j.Segment++ },
			"top bit of the pre-root": func(j *Job) { j.PreRoot[0] ^= 0x80 },
			"top bit of the seal":     func(j *Job) { j.InputsRoot[0] ^= 0x80 },
		},
		ErrNoData: {"unproduced epoch": func(j *Job) { j.Epoch = 4 }},
	} {
		for name, change := range changes {
			job := f.newJob(1)
			change(&job)
			_, err := f.client.Prove(t.Context(), job)
			require.ErrorIs(t, err, expected, name)
		}
	}
}

func TestFaultyRollupNodeGetsNoReceipt(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*chain.Witness)
		// missingSize is the amount by which Content-Length exceeds the body.
		missingSize int
		expected    error
	}{
		"correct data":       {change: func(*chain.Witness) {}},
		"empty segment":      {change: func(w *chain.Witness) { w.Bodies = nil }, expected: ErrRefused},
		"other transactions": {change: func(w *chain.Witness) { w.Bodies[0] = w.Bodies[1] }, expected: ErrRefused},
		"other pre-state":    {change: func(w *chain.Witness) { w.Ledger[0]++ }, expected: ErrRefused},
		"truncated response": {change: func(*chain.Witness) {}, missingSize: 1, expected: ErrNoData},
		"oversized response": {change: func(*chain.Witness) {}, missingSize: chain.MaxWitnessSize, expected: ErrNoData},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			witness := f.node.GetWitness(t, f.seal.Epoch, 1)
			test.change(witness)
			body, err := witness.EncodePrefix()
			require.NoError(t, err)
			body = append(body, witness.Ledger...)
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Length", strconv.Itoa(len(body)+test.missingSize))
				_, _ = writer.Write(body)
			}))
			defer server.Close()
			f.config.RollupURL = server.URL
			_, err = f.startExecutor(t).client.Prove(t.Context(), f.newJob(1))
			require.ErrorIs(t, err, test.expected)
		})
	}
}

func TestOnlyProversOfTheDeploymentAreServed(t *testing.T) {
	f := newFixture(t).startExecutor(t)
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	for authority, role := range map[*pki.Authority]pki.Role{
		f.authority: pki.RoleReplica, otherAuthority: pki.RoleProver,
	} {
		_, err := openClient(t, f.config.Listen, authority, role).Prove(t.Context(), f.newJob(0))
		require.ErrorIs(t, err, ErrUnavailable, role)
	}
}

func TestKeyOutsideGenesisIsReported(t *testing.T) {
	f := newFixture(t)
	f.config.Key = rolluptest.SaveKey(t, f.node.User)
	info, err := f.startExecutor(t).client.GetInfo(t.Context())
	require.NoError(t, err)
	require.EqualError(t, f.runtime.CheckReadiness(), info.NotReadyReason)
	require.Contains(t, info.NotReadyReason, f.node.User.String())
	info.NotReadyReason = ""
	info.InstanceID = 0
	require.Equal(t, Info{Address: f.node.User.Address(), GenesisHash: f.node.Domain.GenesisHash, Slots: 1}, info)
}

// BenchmarkProve measures the latency beyond the proof cost, for the last of 60 segments of 60 small blocks.
func BenchmarkProve(b *testing.B) {
	f := newFixture(b, func(g *protocol.Genesis) { g.BlocksPerEpoch, g.BlocksPerSegment = 3600, 60 }).startExecutor(b)
	job := f.newJob(59)
	for index := uint64(0); b.Loop(); index++ {
		binary.BigEndian.PutUint64(job.Beneficiary[:], index) // An equal job would get the stored result.
		_, err := f.client.Prove(b.Context(), job)
		require.NoError(b, err)
	}
}
