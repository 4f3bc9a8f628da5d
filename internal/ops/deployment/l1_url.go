package deployment

import (
	"fmt"
	"net"
	"net/url"
	"slices"
)

// unsetL1URL never resolves. A new instance has it if only the operator knows the L1 node of its host, because with
// another host's URL one L1 node could decide for a majority of the voters.
const unsetL1URL = "http://l1-url-is-not-set.invalid"

// readL1URL returns "" if the instance has none. Whatever else needs an unreadable file reports the error.
func (i *Instance) readL1URL() string {
	settings, _ := readKeySettings(i.GetConfigPath())
	return settings.L1URL
}

// setL1URL returns templates with the L1 node of an added instance's host. A service that runs without one keeps none.
func (d *Deployment) setL1URL(templates Templates, added *Instance) Templates {
	for _, l1URL := range []*string{
		&templates.Node.L1URL, &templates.Monitor.L1URL, &templates.Relayer.L1URL, &templates.Finalizer.L1URL,
	} {
		if *l1URL != "" || d.Domain.Vault != nil {
			*l1URL = d.findL1URL(added.Host)
		}
	}
	return templates
}

// findL1URL returns the URL that an instance on host has, or else the one that all hosts have, or else unsetL1URL.
func (d *Deployment) findL1URL(host string) string {
	var urls []string
	for _, instance := range d.Instances {
		if l1URL := instance.readL1URL(); l1URL != "" && instance.Host == host {
			return l1URL
		} else if l1URL != "" {
			urls = append(urls, l1URL)
		}
	}
	if urls = slices.Compact(urls); len(urls) != 1 || namesRemoteHost(urls[0]) && d.hasHost(getHostname(urls[0])) {
		return unsetL1URL
	}
	return urls[0]
}

// ListL1Problems describes each instance that has no L1 node yet, and each voter that shares another host's. A URL that
// all voters have counts as one that each host resolves to its own node, as init --l1-url requires.
func (d *Deployment) ListL1Problems() (problems []string) {
	voters := map[string]*Instance{}
	var shared []string
	for _, instance := range d.Instances {
		l1URL := instance.readL1URL()
		switch other := voters[l1URL]; {
		case l1URL == unsetL1URL:
			problems = append(problems,
				fmt.Sprintf("l1_url of %s must name the L1 node of %s", instance.Name, instance.Host))
		case !instance.isVotingReplica():
		case other == nil:
			voters[l1URL] = instance
		case other.Host != instance.Host && namesRemoteHost(l1URL):
			shared = append(shared, fmt.Sprintf("l1_url of %s must differ from that of %s", instance.Name, other.Name))
		}
	}
	if len(voters) > 1 {
		problems = append(problems, shared...)
	}
	return problems
}

func namesRemoteHost(rawURL string) bool {
	hostname := getHostname(rawURL)
	return hostname != "" && hostname != "localhost" && !net.ParseIP(hostname).IsLoopback()
}

func getHostname(rawURL string) string {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}
