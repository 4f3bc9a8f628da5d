package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// upgradingCluster has a genesis of rule version 2, and voters that never run.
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
		if err == nil && cluster.Rules.RuleVersion < protocol.RuleVersion4 {
			return fmt.Errorf("the rule version is still %d", cluster.Rules.RuleVersion)
		}
		return err
	}))
	return reconciler, cluster
}

func (c *upgradingCluster) replaceHost(voter *deployment.Instance) {
	_, err := c.files.ReplaceHost(voter.Host, generateHost())
	require.NoError(c.t, err)
}

func (c *upgradingCluster) newAdmin(reconciler *Reconciler, cluster *governance.Cluster) replica.Admin {
	operator, err := c.files.GetOperatorTLS().Load(pki.RoleOperator)
	require.NoError(c.t, err)
	return (&application{Reconciler: reconciler, cluster: cluster, operator: operator}).newAdmin()
}

// submitDraft makes the steps of `governance draft --deployment`, `governance sign` and the removals of `apply`.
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
	_, err = c.arbiter.SignAndSubmit(c.ctx, protocol.GenerateSigner(), &protocol.Submission{Governance: action})
	require.NoError(c.t, err)
	admin := c.newAdmin(reconciler, cluster)
	for _, voter := range c.lost {
		require.NoError(c.t, service.WaitUntil(c.ctx, retryInterval, func() error {
			_, removalError := admin.Remove(c.ctx, voter.Name)
			if _, cluster = c.loadState(); slices.Contains(cluster.ListSigners(), voter.Signer) {
				return cmp.Or(removalError, errors.New("the voter is still listed"))
			}
			return nil
		}))
	}
	require.Equal(c.t, listSigners(c.remaining), cluster.ListSigners())
	require.NoError(c.t, reconciler.checkApproved(cluster))
}

func TestLostNonVoterDoesNotBlockItsHostsReplacementUnderRuleVersion2(t *testing.T) {
	c := startUpgradingCluster(t, 3, 1)
	added, err := c.files.AddNonVotingNode(c.lost[0].Host)
	require.NoError(t, err)
	admin := c.newAdmin(c.loadState())
	member := added.GetMember()
	member.IsNonVoting = true
	require.NoError(t, service.WaitUntil(c.ctx, retryInterval, func() error {
		_, err := admin.Add(c.ctx, member)
		return err
	}))

	c.replaceHost(c.lost[0])
	c.submitDraft(c.loadState())
}

func TestTwoLostVotersOfFiveAreReplacedUnderRuleVersion2(t *testing.T) {
	c := startUpgradingCluster(t, 5, 2)
	c.replaceHost(c.lost[0])
	c.replaceHost(c.lost[1])
	reconciler, cluster := c.loadState()
	_, err := reconciler.Draft(cluster, false)
	require.ErrorContains(t, err, "add --signers "+c.remaining[0].Signer.Hex())
	for _, invalid := range [][]*deployment.Instance{c.remaining[:2], slices.Concat(c.lost[:1], c.remaining)} {
		reconciler.RemainingSigners = listSigners(invalid)
		_, err = reconciler.Draft(cluster, false)
		require.ErrorContains(t, err, "a majority of the deployment's signers")
	}
	reconciler.RemainingSigners = listSigners(c.remaining)
	c.submitDraft(reconciler, cluster)
}
