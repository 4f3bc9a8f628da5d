package deployment

import (
	"fmt"
	"slices"
	"strings"

	"arbiter/protocol"
)

// redundantCount is the number of instances that keeps an unreplicated service available after the loss of a host.
const redundantCount = 2

// SetHosts sets Hosts, and raises Counts so that the deployment survives the loss of any one of several hosts.
func (o *Options) SetHosts(hosts []string) {
	o.Hosts = hosts
	if len(hosts) < 2 {
		return
	}
	o.Counts[Rollup] = min(len(hosts), maxReplicaCount)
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
	d.assignPrivateAddresses(d.Instances)
	if len(options.Hosts) < 2 {
		return nil
	}
	return d.checkMajorities()
}

// checkMajorities returns an error if the loss of one host would leave a replicated service without a majority.
func (d *Deployment) checkMajorities() error {
	for _, service := range []Service{Node, Rollup} {
		voters := d.getVoters(service)
		hostCounts := map[string]int{}
		for _, voter := range voters {
			hostCounts[voter.Host]++
		}
		for _, voter := range voters {
			count := hostCounts[voter.Host]
			if len(voters)-count < protocol.Majority(len(voters)) {
				return fmt.Errorf("host %s would run %d of %d %s instances, so its loss would leave no majority: "+
					"use at least three hosts and three instances, or one host",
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
