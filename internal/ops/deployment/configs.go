package deployment

import (
	"net"
	"path/filepath"
	"slices"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/agent/proposer"
	"arbiter/internal/agent/prover"
	"arbiter/internal/bridge"
	"arbiter/internal/executor"
	"arbiter/internal/finalizer"
	"arbiter/internal/node"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/relayer"
	"arbiter/internal/rollup"
	"arbiter/internal/sealer"
)

// Templates holds a configuration per service. Each instance gets a copy, with its own paths and addresses.
type Templates struct {
	Node     node.Config
	Rollup   rollup.Config
	Executor executor.Config
	Proposer proposer.Config
	Prover   prover.Config
	Monitor  monitor.Config
	Bridge   bridge.Config
	Relayer  relayer.Config
	Sealer   sealer.Config

	Finalizer finalizer.Config
}

func newTemplates() Templates {
	return Templates{
		Node:     node.DefaultConfig(),
		Rollup:   rollup.DefaultConfig(),
		Executor: executor.DefaultConfig(),
		Proposer: proposer.DefaultConfig(),
		Prover:   prover.DefaultConfig(),
		Monitor:  monitor.DefaultConfig(),
		Bridge:   bridge.DefaultConfig(),
		Relayer:  relayer.DefaultConfig(),
		Sealer:   sealer.DefaultConfig(),

		Finalizer: finalizer.DefaultConfig(),
	}
}

// The paths in a configuration file are relative, so that the instance's directory can move.
var (
	relativeKey = keys.NewFile(keystoreName)
	relativeTLS = pki.GetFiles("")
)

type serviceConfig interface {
	config.Validator
	GetSettings() *service.Settings
}

// getConfig returns a pointer to the template of a service.
func (t *Templates) getConfig(service Service) serviceConfig {
	return map[Service]serviceConfig{
		Node: &t.Node, Rollup: &t.Rollup, Executor: &t.Executor, Proposer: &t.Proposer, Prover: &t.Prover,
		Monitor: &t.Monitor, Bridge: &t.Bridge, Relayer: &t.Relayer, Sealer: &t.Sealer, Finalizer: &t.Finalizer,
	}[service]
}

func (d *Deployment) writeConfig(instance *Instance, value serviceConfig) error {
	if err := instance.saveConfig(value); err != nil {
		return err
	}
	if _, err := d.copyTrustedHistory(instance); err != nil {
		return err
	}
	return config.SaveGenesis(filepath.Join(instance.Directory, genesisName), d.Domain.Genesis)
}

// buildConfig completes the template of an instance's service with its paths and addresses.
func (d *Deployment) buildConfig(instance *Instance, templates Templates) serviceConfig {
	var value serviceConfig
	switch instance.Service {
	case Node:
		value = d.configureNode(instance, &templates.Node)
	case Rollup:
		value = d.configureRollup(instance, &templates.Rollup)
	case Sealer:
		value = d.configureSealer(instance, &templates.Sealer)
	case Executor:
		value = d.configureExecutor(instance, &templates.Executor)
	case Proposer:
		value = d.configureProposer(instance, &templates.Proposer)
	case Prover:
		value = d.configureProver(instance, &templates.Prover)
	case Monitor:
		value = d.configureMonitor(instance, &templates.Monitor)
	case Bridge:
		value = d.configureBridge(instance, &templates.Bridge)
	case Relayer:
		value = d.configureRelayer(instance, &templates.Relayer)
	case Finalizer:
		value = d.configureFinalizer(instance, &templates.Finalizer)
	}
	value.GetSettings().MetricsListen = instance.MetricsAddress
	return value
}

// getArbiterCA returns the relative path of the CA certificate, or "" if no replica serves https.
func (d *Deployment) getArbiterCA() config.Path {
	if slices.ContainsFunc(d.Instances, (*Instance).hasPublicTLS) {
		return relativeTLS.CA
	}
	return ""
}

// getListenAddress binds an IP address exactly. For a DNS name it binds all interfaces, because a host often resolves
// its own name to a loopback address or to that of a NAT gateway.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host) == nil && host != "localhost" {
		return ":" + port
	}
	return address
}

// getURLs returns the JSON-RPC URLs of a service, in the order of getNearestInstances.
func (d *Deployment) getURLs(service Service, caller *Instance) []string {
	var urls []string
	for _, instance := range d.getNearestInstances(service, caller) {
		urls = append(urls, instance.getPublishedURL())
	}
	return urls
}

// getNearestInstances returns the voting instances of a service, starting with the one on the caller's host.
// Callers that have none start with different instances, which spreads their load.
func (d *Deployment) getNearestInstances(service Service, caller *Instance) []*Instance {
	instances := d.getVoters(service)
	if len(instances) == 0 {
		return nil
	}
	first := slices.IndexFunc(instances, func(instance *Instance) bool { return instance.Host == caller.Host })
	if first < 0 {
		first = caller.getNumber() % len(instances)
	}
	return slices.Concat(instances[first:], instances[:first])
}
