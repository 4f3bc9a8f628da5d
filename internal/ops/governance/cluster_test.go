package governance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func toSigners(letters string) (signers []protocol.Address) {
	for _, letter := range []byte(letters) {
		signers = append(signers, protocol.Address{letter})
	}
	return signers
}

func toVoters(letters string) (members []protocol.Member) {
	for _, signer := range toSigners(letters) {
		members = append(members, protocol.Member{Signer: signer, Voter: true})
	}
	return members
}

func TestPlanChangesOneVoterAtATimeAboveEveryApprovedVersion(t *testing.T) {
	superseded := protocol.Governance{SignerSets: []protocol.SignerSet{{Version: 6}}}
	for _, path := range [][]string{
		{"abc", "bc", "bcd"}, {"a", "ab", "b"}, {"abc", "abcd", "abcde"}, {"abc", "ac", "a"},
		{"abcde", "bcde", "bcdef"}, {"abc"},
	} {
		cluster := Cluster{NextSignerVersion: 3, History: []protocol.GovernanceRecord{{Governance: superseded}}}
		cluster.Members = toVoters(path[0])
		var expected []protocol.SignerSet
		for index, letters := range path[1:] {
			set := protocol.SignerSet{Version: protocol.Uint64(7 + index), Signers: toSigners(letters)}
			expected = append(expected, set)
		}
		sets, err := cluster.PlanSignerSets(toSigners(path[len(path)-1]), toSigners(path[0]))
		require.NoError(t, err)
		require.Equal(t, expected, sets, path)
	}
}

func TestPlanApprovesNoSignerThatOnlyAReplicaNames(t *testing.T) {
	cluster := Cluster{Members: toVoters("axyz")}
	_, err := cluster.PlanSignerSets(toSigners("abd"), toSigners("abc"))
	require.ErrorContains(t, err, "which no local file names")
}

// The attacker has the key of voter b and the retired keys a and r. Its replica reports the current signers.
func TestPlanGivesOneHostNoMajorityWhateverSignersItReports(t *testing.T) {
	var checkReports func(reported string)
	checkReports = func(reported string) {
		cluster := Cluster{Members: toVoters(reported)}
		sets, _ := cluster.PlanSignerSets(toSigners("bcd"), toSigners("ar"))
		for _, set := range sets {
			stolenCount := len(set.Signers) - len(Subtract(set.Signers, toSigners("abr")))
			require.Less(t, stolenCount, protocol.Majority(len(set.Signers)), "reported signers %q", reported)
		}
		for _, letter := range "abcdrx" {
			if !strings.ContainsRune(reported, letter) {
				checkReports(reported + string(letter))
			}
		}
	}
	checkReports("")
}

func TestApprovingTheCurrentSignersSupersedesAnUnusedApproval(t *testing.T) {
	cluster := Cluster{Members: toVoters("abc"), NextSignerVersion: 1}
	_, err := cluster.PlanApprovalWithdrawal(toSigners("abc"))
	require.ErrorContains(t, err, "no approval")

	sets, err := cluster.PlanSignerSets(toSigners("abd"), toSigners("abc"))
	require.NoError(t, err)
	cluster.History = []protocol.GovernanceRecord{{Governance: protocol.Governance{Number: 1, SignerSets: sets}}}
	sets, err = cluster.PlanApprovalWithdrawal(toSigners("abc"))
	require.NoError(t, err)
	require.Equal(t, []protocol.SignerSet{{Version: 3, Signers: toSigners("abc")}}, sets)
}
