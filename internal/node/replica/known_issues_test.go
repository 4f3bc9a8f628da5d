package replica

import (
	"testing"

	"arbiter/internal/harness/knownissue"
)

// Known issue KJ22.
func TestVoterRefusesAWithdrawnApprovalWithoutAWitness(t *testing.T) {
	knownissue.ExpectFailure(t, signWithdrawnApproval(t, false) == nil, "a voter signs a set with a withdrawn approval")
}
