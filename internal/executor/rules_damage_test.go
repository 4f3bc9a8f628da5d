package executor

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

func TestDamagedRevocationsMakeNoReportOfOneReplicaPermanent(t *testing.T) {
	fs, genesisHash, reported := vfs.NewMem(), protocol.Hash{1}, []protocol.Hash{{2}}
	rulesFile := statefile.File[protocol.Rules]{FS: fs, Path: fmt.Sprintf(rulesFileFormat, genesisHash)}
	require.NoError(t, rulesFile.SaveValue(protocol.Rules{RevokedCertificates: reported}))
	file := statefile.File[connect.RevokedSerials]{FS: fs, Path: fmt.Sprintf(revocationsFileFormat, genesisHash)}
	require.NoError(t, statefile.WriteSyncedFile(fs, file.Path, []byte("{")))

	follower := newRuleFollower(nil, protocol.Rules{}, slog.New(slog.DiscardHandler))
	follower.loadRules(fs, "", genesisHash)
	require.Equal(t, reported, follower.revocations.GetSerials())
	saved, err := file.LoadValue()
	require.NoError(t, err)
	require.Equal(t, connect.RevokedSerials{Unconfirmed: reported}, saved)
}
