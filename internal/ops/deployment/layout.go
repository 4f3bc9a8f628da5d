package deployment

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"arbiter/protocol"
)

// redundantCount is the number of instances that keeps an unreplicated service available after the loss of a host.
const redundantCount = 2

// replicatedServices decide by a majority of their voting instances.
var replicatedServices = []Service{Node, Rollup}

// SetHosts sets Hosts, and raises Counts so that the deployment survives the loss of any one of several hosts.
func (o *Options) SetHosts(hosts []string) {
	o.Hosts = hosts
	if len(hosts) < 2 {
		return
	}
	for _, service := range replicatedServices {
		o.Counts[service] = min(len(hosts), maxReplicaCount)
	}
	o.Counts[Executor] = len(hosts)
	for _, service := range []Service{Prover, Monitor, Bridge} {
		o.Counts[service] = redundantCount
	}
}

// placeInstances appends every instance. Each service is spread evenly over its hosts. The replicated services start at
// the first host, and each other service continues where the previous one ended.
func (d *Deployment) placeInstances(options Options) error {
	hostIndex := 0
	for _, service := range Services {
		hosts := options.Hosts
		if service == Executor && len(options.ExecutorHosts) > 0 {
			hosts = options.ExecutorHosts
		}
		if service == Rollup {
			hostIndex = 0
		}
		for range options.Counts[service] {
			d.appendInstance(service, hosts[hostIndex%len(hosts)])
			hostIndex++
		}
	}
	for _, node := range d.GetInstances(Node) {
		if err := checkReplicaHost(node.Host); err != nil {
			return err
		}
	}
	d.assignPrivateAddresses(d.Instances)
	d.assignWorkerAddresses()
	if len(options.Hosts) < 2 {
		return nil
	}
	if err := cmp.Or(d.checkMajorities(), d.checkMinorities(len(options.Hosts))); err != nil {
		return fmt.Errorf("%w: use one host, or 3 to %d with a replica and a rollup node each, and pass further "+
			"machines as --executor-hosts", err, maxReplicaCount)
	}
	return nil
}

// CheckLayout returns an error if the voters are on several hosts, but depend on one of them or on a minority.
func (d *Deployment) CheckLayout() error {
	if d.countVotingHosts() < 2 {
		return nil
	}
	return cmp.Or(d.checkMinorities(d.countVotingHosts()), d.checkMajorities())
}

// checkLayoutChange refuses a change that gives a minority of the hosts a majority. It permits one after which the loss
// of a host would stop a service, because moving a voter takes two changes. ListSteps reports that state.
func (d *Deployment) checkLayoutChange(previous *Deployment) error {
	err := d.checkMinorities(d.countVotingHosts())
	if err == nil || previous.checkMinorities(previous.countVotingHosts()) != nil {
		return nil
	}
	return fmt.Errorf("after this change, %w: first add or remove instances, so that each host has one "+
		"replica and one rollup node, or neither", err)
}

func (d *Deployment) countVotingHosts() int {
	return len(listHosts(slices.Concat(d.getVoters(Node), d.getVoters(Rollup))))
}

// checkMinorities returns an error if one host, or a minority of hostCount, has a majority of a replicated service.
// The rollup counts too, because a voter without a rollup node on its host signs what their majority reports.
func (d *Deployment) checkMinorities(hostCount int) error {
	for _, service := range replicatedServices {
		voters := d.getVoters(service)
		counts := countByHost(voters)
		hosts := listHosts(voters)
		slices.SortStableFunc(hosts, func(a, b string) int { return counts[b] - counts[a] })
		hosts = hosts[:min(len(hosts), max(1, (hostCount-1)/2))]
		count := 0
		for _, host := range hosts {
			count += counts[host]
		}
		if count >= protocol.Majority(len(voters)) {
			return fmt.Errorf("a majority of the %s instances, %d of %d, is on %d of %d hosts (%s)",
				service, count, len(voters), len(hosts), hostCount, strings.Join(hosts, ", "))
		}
	}
	return nil
}

func countByHost(instances []*Instance) map[string]int {
	counts := map[string]int{}
	for _, instance := range instances {
		counts[instance.Host]++
	}
	return counts
}

// checkMajorities returns an error if the loss of one host would leave a replicated service without a majority.
func (d *Deployment) checkMajorities() error {
	for _, service := range replicatedServices {
		voters := d.getVoters(service)
		counts := countByHost(voters)
		for _, voter := range voters {
			if count := counts[voter.Host]; len(voters)-count < protocol.Majority(len(voters)) {
				return fmt.Errorf("the loss of host %s, with %d of %d %s instances, would leave no majority",
					voter.Host, count, len(voters), service)
			}
		}
	}
	return nil
}

// getVoters returns the instances of a service, except non-voting replicas.
func (d *Deployment) getVoters(service Service) []*Instance {
	return slices.DeleteFunc(d.GetInstances(service), func(instance *Instance) bool { return instance.IsNonVoting })
}

// checkNewHost also refuses another spelling of a present host, which would count as a second machine.
func (d *Deployment) checkNewHost(host string, addsReplica bool) error {
	for _, present := range listHosts(d.Instances) {
		if present != host && strings.EqualFold(present, host) {
			return fmt.Errorf("host %s is in the deployment as %s: use that spelling", host, present)
		}
	}
	if addsReplica && !d.hasReplicaOn(host) {
		return cmp.Or(checkHost(host), checkReplicaHost(host))
	}
	return checkHost(host)
}

func (d *Deployment) hasReplicaOn(host string) bool {
	return slices.Contains(listHosts(d.GetInstances(Node)), host)
}

// checkReplicaHost refuses the DNS name of a present or future peer certificate, which a standard TLS client would
// accept for the public API at host.
func checkReplicaHost(host string) error {
	service, number, _ := strings.Cut(strings.ToLower(host), "-")
	_, err := strconv.ParseUint(number, 10, 16)
	isInstanceName := err == nil && number[0] != '0' && slices.Contains(Services, Service(service))
	if isInstanceName || strings.EqualFold(host, "operator") {
		return fmt.Errorf("host %s: the peer certificate of that name could impersonate its public API: "+
			"use its fully qualified DNS name or its IP address", host)
	}
	return nil
}

func checkHosts(hosts []string) error {
	for index, host := range hosts {
		if err := checkHost(host); err != nil {
			return err
		}
		if slices.ContainsFunc(hosts[:index], func(other string) bool { return strings.EqualFold(host, other) }) {
			return fmt.Errorf("host %s is listed twice", host)
		}
	}
	return nil
}
