package deployment

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMinorityOfFiveHostsHasNoMajority(t *testing.T) {
	t.Parallel()
	for service, count := range map[Service]int{Node: 3, Rollup: 7, Executor: 1} {
		options := DefaultOptions()
		options.SetHosts([]string{"a", "b", "c", "d", "e"})
		require.Equal(t, 5, options.Counts[Node])
		options.Counts[service] = count
		if _, err := Create(t.TempDir(), options); service == Executor {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, "is on 2 of 5 hosts", service)
		}
	}
}

func TestMovedReplicaGivesNoHostAMajority(t *testing.T) {
	d := createOnThreeHosts(t)
	change, err := d.AddInstance(Node, "b.example")
	require.NoError(t, err)
	assert.Contains(t, d.ListSteps(change)[0].Title, "the loss of host b.example")
	_, err = d.clone().RemoveInstance("node-1")
	require.ErrorContains(t, err, "2 of 3, is on 1 of 3 hosts (b.example)")
	_, err = d.RemoveInstance("node-2")
	require.NoError(t, err)
	assert.NoError(t, d.CheckLayout())
	_, err = d.ReplaceHost("a.example", "B.example")
	assert.ErrorContains(t, err, "in the deployment as b.example")
}

func TestNewSignerRaisesNoMajorityBeforeItVotes(t *testing.T) {
	d := createOnThreeHosts(t)
	for _, service := range []Service{Node, Bridge} {
		_, err := d.AddInstance(service, "d.example")
		require.NoError(t, err)
		requireConsistentPins(t, d.Directory, 3)
	}
	_, err := d.PinSigners()
	require.NoError(t, err)
	requireConsistentPins(t, d.Directory, 4)
}
