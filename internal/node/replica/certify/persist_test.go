package certify

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// wipedState is that of a replica which waits for a snapshot.
type wipedState struct{ State }

func (wipedState) Domain() *protocol.Domain { return &protocol.Domain{} }

func (wipedState) ReadArchive(func(tournament.Archive)) error { return errors.New("no state yet") }

func TestWipedVoterLogsNothingAboutItsConfirmedRoot(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var output strings.Builder
		roots := NewRoots(Options{State: wipedState{}, Signer: protocol.GenerateSigner()}, CheckOptions{
			FS: vfs.NewMem(), Path: ConfirmedRootName, Logger: slog.New(slog.NewTextHandler(&output, nil)),
		})
		roots.lastCertificate = protocol.Root{Epoch: 7} // The other voters have pushed their signatures.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		roots.checker.persistRoot(ctx)
		require.Empty(t, output.String())
	})
}
