package reconcile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// upgradingCluster has rule version 2, because its lost voters never run.
type upgradingCluster struct {
	t       *testing.T
	ctx     context.Context
	files   *deployment.Deployment
	arbiter *client.Client
	// lost are the first voters, and remaining the others.
	lost, remaining []*deployment.Instance
}

// generateHost returns a loopback address that no other test uses.
func generateHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))
}

func startUpgradingCluster(t *testing.T, voterCount, lostCount int) *upgradingCluster {
	files, _ := createDeployment(t, func(options *deployment.Options) {
		var hosts []string
		for range voterCount {
			hosts = append(hosts, generateHost())
		}
		options.SetHosts(hosts)
		options.BasePort = 6300
		options.Genesis.RuleVersion = protocol.RuleVersion2
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	voters := files.GetInstances(deployment.Node)
	c := &upgradingCluster{t: t, ctx: ctx, files: files, lost: voters[:lostCount], remaining: voters[lostCount:]}
	for _, instance := range c.remaining {
		settings := node.DefaultConfig()
		require.NoError(t, config.Load(instance.GetConfigPath(), &settings))
		settings.PrivateListen = ""
		for _, lost := range c.lost {
			settings.AbsentVoters = append(settings.AbsentVoters, lost.Name)
		}
		rolluptest.StartService(t, node.Run, settings)
	}
	network, err := config.LoadNetwork(files.Directory)
	require.NoError(t, err)
	c.arbiter, err = connect.NewNetworkClient(network, nil)
	require.NoError(t, err)
	t.Cleanup(c.arbiter.Close)
	return c
}

func (c *upgradingCluster) loadState() (*Reconciler, *governance.Cluster) {
	reconciler, err := New(c.files.Directory, c.arbiter)
	require.NoError(c.t, err)
	var cluster *governance.Cluster
	require.NoError(c.t, service.WaitUntil(c.ctx, rolluptest.PollInterval, func() error {
		cluster, err = governance.FetchCluster(c.ctx, c.arbiter)
		if err == nil && len(cluster.ListOutdatedVoters()) > len(c.lost) {
			return fmt.Errorf("the replica has not reached %v", cluster.ListOutdatedVoters())
		}
		return err
	}))
	return reconciler, cluster
}

func (c *upgradingCluster) replaceHost(voter *deployment.Instance) {
	_, err := c.files.ReplaceHost(voter.Host, generateHost())
	require.NoError(c.t, err)
}

// submitDraft makes the steps of `governance draft --deployment`, `governance sign` and the start of `apply`.
func (c *upgradingCluster) submitDraft(reconciler *Reconciler, cluster *governance.Cluster) {
	action, err := reconciler.Draft(cluster, false)
	require.NoError(c.t, err)
	action.Number = 1
	require.NoError(c.t, cluster.CheckAction(action))
	for number := range 2 {
		governor, err := c.files.GetAdminKey(deployment.GetGovernorKeyName(number + 1)).Load()
		require.NoError(c.t, err)
		action.Signatures = append(action.Signatures, governor.SignDigest(c.files.Domain.HashGovernance(action)))
	}
	options := ApplyOptions{ReportProgress: func(line string) { c.t.Log(line) }}
	require.NoError(c.t, reconciler.RemoveLostVoters(c.ctx, action, options))
	_, err = c.arbiter.SignAndSubmit(c.ctx, protocol.GenerateSigner(), &protocol.Submission{Governance: action})
	require.NoError(c.t, err)
	_, cluster = c.loadState()
	require.Equal(c.t, listSigners(c.remaining), cluster.ListSigners())
	require.Len(c.t, cluster.Members, len(c.remaining))
	require.NoError(c.t, reconciler.checkApproved(cluster))
}

func TestLostNonVoterDoesNotBlockItsHostsReplacementUnderRuleVersion2(t *testing.T) {
	c := startUpgradingCluster(t, 3, 1)
	added, err := c.files.AddNonVotingNode(c.lost[0].Host)
	require.NoError(t, err)
	reconciler, cluster := c.loadState()
	run := &application{Reconciler: reconciler, cluster: cluster}
	run.operator, err = c.files.GetOperatorTLS().Load(pki.RoleOperator)
	require.NoError(t, err)
	member := added.GetMember()
	member.IsNonVoting = true
	require.NoError(t, service.WaitUntil(c.ctx, retryInterval, func() error {
		_, err := run.newAdmin().Add(c.ctx, member)
		return err
	}))

	c.replaceHost(c.lost[0])
	c.submitDraft(c.loadState())
}

func TestTwoLostVotersOfFiveAreReplacedUnderRuleVersion2(t *testing.T) {
	c := startUpgradingCluster(t, 5, 2)
	c.replaceHost(c.lost[0])
	reconciler, cluster := c.loadState()
	action, err := reconciler.Draft(cluster, false)
	require.NoError(t, err)
	action.Number = 1
	require.ErrorContains(t, cluster.CheckAction(action), c.lost[1].Name, "apply would wait until its timeout")

	c.replaceHost(c.lost[1])
	reconciler, cluster = c.loadState()
	_, err = reconciler.Draft(cluster, false)
	require.ErrorContains(t, err, "add --signers "+c.remaining[0].Signer.Hex())
	for _, invalid := range [][]*deployment.Instance{c.remaining[:2], slices.Concat(c.lost[:1], c.remaining)} {
		reconciler.RemainingSigners = listSigners(invalid)
		_, err = reconciler.Draft(cluster, false)
		require.ErrorContains(t, err, "a majority of the deployment's signers")
	}
	reconciler.RemainingSigners = listSigners(c.remaining)
	c.submitDraft(reconciler, cluster)
}
