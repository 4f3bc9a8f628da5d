package audit_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/audit"
	"arbiter/protocol"
)

// replacedVoterSource reports voters as the current signers.
type replacedVoterSource struct {
	interceptedSource
	voters []protocol.Address
}

func (s replacedVoterSource) GetConfig(context.Context) (protocol.Config, error) {
	return protocol.Config{Signers: s.voters}, nil
}

func TestMissingSignatureOfAPreviousSignerIsNoViolation(t *testing.T) {
	f := newFixture(t)
	remaining, successor := f.server.Replica.GetSigners()[0], protocol.GenerateSigner()
	replaced, paused := protocol.Address{1}, protocol.Address{2}
	addSignature := changeResults(func(roots *[]protocol.Root) {
		for index := range *roots {
			root := &(*roots)[index]
			root.Signatures = append(root.Signatures, successor.SignDigest(f.Domain.HashRoot(*root)))
		}
	})
	source := replacedVoterSource{
		interceptedSource{f.server.Client, addSignature}, []protocol.Address{remaining, paused, successor.Address()},
	}
	report, err := audit.Run(t.Context(), source, f.Domain, []protocol.Address{replaced, remaining, paused})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, []string{"root 1", "root 2"}, listSubjects(report.Unverified))
	require.EqualValues(t, 1, report.FirstUncertifiedEpoch)
}
