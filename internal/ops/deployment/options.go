package deployment

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"time"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const (
	maxReplicaCount  = 7
	maxInstanceCount = 64
	weiPerEther      = 1e18
)

var hostNamePattern = regexp.MustCompile(`^[a-zA-Z0-9]([a-zA-Z0-9._-]*[a-zA-Z0-9])?$`)

// Options describes a new deployment.
type Options struct {
	// Hosts are DNS names or IP addresses, over which each service is spread. SetHosts also adapts Counts to them.
	Hosts []string
	// ExecutorHosts, if not empty, run the executors instead of Hosts.
	ExecutorHosts []string
	// HasOpenExecutors gives each executor a listener for any bonded identity.
	HasOpenExecutors bool
	// BasePort is the first of the consecutive ports on each host.
	BasePort int
	// Chain is set by SetExistingChain.
	Chain *ExistingChain
	// Counts is the number of instances of each service.
	Counts map[Service]int
	// Genesis holds the protocol parameters. Create sets Sequencer, every list of addresses, and a zero GenesisRoot.
	// It generates a key for each of Custodian, Treasury and RewardAddress that is zero.
	Genesis       config.Genesis
	RewardAddress protocol.Address
	// Vanguards default to the proposers and provers, and Governors and Guardians to new keys.
	Vanguards, Governors, Guardians config.AddressList
	ExternalKeys                    ExternalKeys
	Templates
}

// isAnchored reports whether the deployment continues an existing chain.
func (o *Options) isAnchored() bool { return o.Genesis.GenesisRoot != protocol.Hash{} }

// DefaultOptions returns production parameters, with three replicas and one instance of each other service on loopback.
func DefaultOptions() Options {
	return Options{
		Hosts:    []string{Loopback},
		BasePort: 7400,
		Counts:   map[Service]int{Node: 3, Rollup: 1, Executor: 1, Proposer: 1, Prover: 1, Monitor: 1, Bridge: 1},
		Genesis: config.Genesis{
			RuleVersion:        protocol.LatestRuleVersion,
			ChainID:            901,
			BlocksPerEpoch:     3600,
			BlocksPerSegment:   60,
			Window:             config.Duration(time.Hour),
			Bond:               config.Amount(protocol.NewAmount(weiPerEther)),
			ProverSharePercent: 50,
			MaxExtraProposals:  4096,
		},
		Templates: newTemplates(),
	}
}

func (o *Options) validate() error {
	err := cmp.Or(
		config.CheckRequired("hosts", len(o.Hosts)),
		config.CheckRange("base port", o.BasePort, 1024, 65000),
		config.CheckRange("replica count", o.Counts[Node], 1, maxReplicaCount),
		config.CheckRange("rollup node count", o.Counts[getSealingService(o.Chain)], 1, maxReplicaCount),
		config.CheckRange("executor count", o.Counts[Executor], 1, maxInstanceCount),
	)
	if o.Genesis.AnchorBlock > 0 {
		err = cmp.Or(err, config.CheckRequired("anchor root", o.Genesis.GenesisRoot))
	}
	for _, service := range Services {
		err = cmp.Or(err, config.CheckRange(string(service)+" count", o.Counts[service], 0, maxInstanceCount))
	}
	return cmp.Or(err, checkHosts(o.Hosts), checkHosts(o.ExecutorHosts))
}

func checkHost(host string) error {
	if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && !hostNamePattern.MatchString(host) {
		return fmt.Errorf(
			"host %q: expected the DNS name or IP address at which other hosts reach it, without a port",
			host,
		)
	}
	return nil
}
