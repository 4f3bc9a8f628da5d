package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/wire/priority"
	"arbiter/protocol"
)

func TestWorkerTokenIsRevokedWithItsCertificate(t *testing.T) {
	revoked, valid := protocol.Hash{1}, protocol.Hash{2}
	verifier := New(Options{
		PriorityToken: "secret", GetRevokedSerials: func() []protocol.Hash { return []protocol.Hash{revoked} },
	}).workerVerifier
	leaked := DeriveWorkerToken("secret", revoked)
	for token, expected := range map[string]bool{
		DeriveWorkerToken("secret", valid): true, DeriveWorkerToken("other", valid): false, leaked: false,
		strings.Replace(leaked, revoked.Hex(), valid.Hex(), 1): false,
	} {
		ticket := priority.NewTicket(token, time.Now())
		_, secret := priority.SplitLabel(token)
		require.NotContains(t, ticket, secret)
		require.Equal(t, expected, verifier.AcceptCredential(token), token)
		require.Equal(t, expected, verifier.AcceptCredential(ticket), token)
		require.False(t, verifier.AcceptCredential(ticket), token)
	}
}
