package deployment

import (
	"net"
	"strconv"
)

// assignPrivateAddresses gives each voter among instances a listener on the loopback address of its metrics. It follows
// assignPorts for all of them, so that the ports which an operator opens in a firewall don't depend on it.
func (d *Deployment) assignPrivateAddresses(instances []*Instance) {
	for _, instance := range instances {
		if instance.Service == Node && !instance.IsNonVoting && instance.PrivateAddress == "" {
			host, _, _ := net.SplitHostPort(instance.MetricsAddress)
			instance.PrivateAddress = net.JoinHostPort(host, strconv.Itoa(d.BasePort+d.CountPorts(instance.Host)))
		}
	}
}

// getArbiterURLs returns one URL for each voter, the nearest first. It is the private one on the caller's own host.
func (d *Deployment) getArbiterURLs(caller *Instance) []string {
	var urls []string
	for _, voter := range d.getNearestInstances(Node, caller) {
		url := voter.GetRPCURL()
		if voter.Host == caller.Host && voter.PrivateAddress != "" {
			url = "http://" + voter.PrivateAddress
		}
		urls = append(urls, url)
	}
	return urls
}
