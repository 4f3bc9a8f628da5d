package consensus

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
)

// verificationFS passes the second verification of a table, which is that of VerifyState, to intercept. Pebble's own
// reads have an option.
type verificationFS struct {
	vfs.FS
	intercept   func() error
	openedPaths *sync.Map
}

func (f verificationFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, ".sst") && len(options) == 0 {
		if _, isRepeated := f.openedPaths.LoadOrStore(path, true); isRepeated {
			if err := f.intercept(); err != nil {
				return nil, err
			}
		}
	}
	return f.FS.Open(path, options...)
}

// restartWithBlockedVerification returns the function that ends the verification with a result.
func (n *testNode) restartWithBlockedVerification() (finish func(error)) {
	results := make(chan error, 1)
	var once sync.Once
	finish = func(result error) {
		once.Do(func() {
			results <- result
			close(results)
		})
	}
	n.cluster.Cleanup(func() { finish(nil) })
	n.stop()
	n.wrapDisk = func(disk vfs.FS) vfs.FS {
		return verificationFS{FS: disk, intercept: func() error { return <-results }, openedPaths: new(sync.Map)}
	}
	n.start()
	return finish
}

func TestMemberWaitsForItsVerificationOnlyWhileTheOthersSuffice(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		verifying := c.nodes[0]
		// A member joins early if its peers are slow to answer, as on a saturated machine.
		require.Eventually(t, func() bool {
			finish := verifying.restartWithBlockedVerification()
			for verifying.getIncarnation() == nil {
				if *verifying.supervisor.outage.Load() == errVerifying.Error() {
					return true
				}
				time.Sleep(pollInterval)
			}
			finish(nil)
			return false
		}, testTimeout, pollInterval)
		c.nodes[1].stop()
		c.nodes[2].commit()
	})
}

func TestMemberRecoversFromDamageThatItsVerificationFinds(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		damaged := c.nodes[0]
		damaged.restartWithBlockedVerification()(storage.ErrDamaged)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.NotZero(collect, damaged.GetDirectory().Manifest().Boot.RecoveryIndex)
		}, testTimeout, pollInterval)
		damaged.commit()
	})
}
