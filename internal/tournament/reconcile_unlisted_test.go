package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestRestoreAppendsEachUnlistedReleaseOnce(t *testing.T) {
	h, backups := writeGovernedHistory(t)
	for index, backup := range backups {
		record := h.readBridgeRecord()
		record.UnlistedReleases = []protocol.Release{record.Releases[0].Release, record.Releases[0].Release}
		record.Releases = nil
		restored, err := h.restoreBackup(backup, record)
		require.NoError(t, err, "backup %d", index)
		require.EqualValues(t, 1, restored.Summary().ReleaseCount, "backup %d", index)
	}
}
