package deployment

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"arbiter/protocol"
)

// Step is one thing that an operator does in order to put a Change into effect.
type Step struct {
	Title string
	// Commands run in the deployment's directory. Their words need no quoting. A manual step has none.
	Commands []string
}

// The titles of the manual steps.
const (
	StepInstall = "Install the new instances on their host"
	StepUpdate  = "Copy the updated files to their hosts and restart those services, one host at a time"
)

const operatorFlag = "--tls-dir admin/operator"

// governedRoles maps a service to the parameter that must list its key.
var governedRoles = map[Service]string{
	Executor: "executors", Proposer: "vanguards", Prover: "vanguards", Monitor: "monitors", Bridge: "bridges",
}

// ListSteps returns the steps that put a change into effect, in order. A member leaves before its successor joins, so
// that every majority in between is a majority of both the old and the new pinned signers.
func (d *Deployment) ListSteps(change *Change) (steps []Step) {
	addStep := func(title string, commands []string) {
		if len(commands) > 0 {
			steps = append(steps, Step{Title: title, Commands: commands})
		}
	}
	if len(change.Upgraded) > 0 {
		return d.listUpgradeSteps(change)
	}
	addStep("Remove the old members", d.listRemovals(change))
	addStep("Revoke the old certificates", d.listCertificateRevocations(change))
	addStep("Revoke the old keys, with the governors' signatures", d.listKeyRevocation(change))
	addStep("Give the new keys their roles, which takes one notice period", d.listAppointment(change))
	addStep("Bond the new agents (this is the initial bond; arbiter status shows the current one)", d.listBonds(change))
	if len(change.Added) > 0 {
		steps = append(steps, Step{Title: StepInstall})
	}
	addStep("Add the new members, and wait until each member list shows them as voters", d.listAdditions(change))
	if len(change.Updated) > 0 {
		steps = append(steps, Step{Title: StepUpdate})
	}
	return steps
}

// listUpgradeSteps starts with the rollup node's host, because the other hosts' new files use its priority token.
func (d *Deployment) listUpgradeSteps(change *Change) []Step {
	rollups := d.GetInstances(Rollup)
	var hosts []string
	for _, instance := range slices.Concat(rollups, d.Instances) {
		if !slices.Contains(hosts, instance.Host) {
			hosts = append(hosts, instance.Host)
		}
	}
	steps := []Step{
		{Title: "Install this release together with the instances' directories, and restart every service, " +
			"one host at a time in this order: " + strings.Join(hosts, ", ")},
		{Title: "Once arbiter status shows rule version 2, give the keys their roles", Commands: d.listAppointment(change)},
	}
	if len(rollups) == 1 && len(hosts) > 2 {
		steps = append(steps, Step{Title: "To survive the loss of a host, run init with --add-rollup for two other hosts, " +
			"and with --add-prover, --add-executor, --add-monitor and --add-bridge for a second host each"})
	}
	return steps
}

// formatPeerFlags addresses the members of a service that the change leaves alone.
func (d *Deployment) formatPeerFlags(service Service, change *Change) string {
	var addresses []string
	for _, instance := range d.getVoters(service) {
		if !slices.Contains(change.Added, instance) {
			addresses = append(addresses, instance.PeerAddress)
		}
	}
	if service == Rollup { // Its commands take one address.
		addresses = addresses[:min(1, len(addresses))]
	}
	return fmt.Sprintf("--peer %s %s", strings.Join(addresses, ","), operatorFlag)
}

func (d *Deployment) listRemovals(change *Change) (commands []string) {
	for _, instance := range change.Removed {
		flags := fmt.Sprintf("--name %s %s", instance.Name, d.formatPeerFlags(instance.Service, change))
		switch instance.Service {
		case Node:
			commands = append(commands, "arbiter member remove --network . "+flags)
		case Rollup:
			commands = append(commands, "arbiter rollup member remove "+flags)
		}
	}
	return commands
}

func (d *Deployment) listAdditions(change *Change) (commands []string) {
	for _, instance := range change.Added {
		peerFlags := d.formatPeerFlags(instance.Service, change)
		flags := fmt.Sprintf("--name %s --address %s %s", instance.Name, instance.PeerAddress, peerFlags)
		if instance.IsNonVoting {
			flags = "--non-voting " + flags
		}
		switch instance.Service {
		case Node:
			commands = append(commands, fmt.Sprintf("arbiter member add --signer %s %s", instance.Signer, flags))
		case Rollup:
			commands = append(commands, "arbiter rollup member add "+flags)
		}
	}
	return commands
}

func (d *Deployment) listCertificateRevocations(change *Change) (commands []string) {
	for _, instance := range change.Removed {
		if serviceResources[instance.Service].role != "" {
			path := filepath.Join(retiredName, instance.Name, string(relativeTLS.Cert))
			peerFlags := d.formatPeerFlags(Node, change)
			commands = append(commands, fmt.Sprintf("arbiter certificate revoke --cert %s %s", path, peerFlags))
		}
	}
	return commands
}

// getGovernedRole returns the parameter that must list the instance's key, or "" if there is none.
func (d *Deployment) getGovernedRole(instance *Instance) string {
	wasCreatedWithoutVanguards := d.Domain.RuleVersion >= protocol.RuleVersion2 && len(d.Domain.Vanguards) == 0
	role := governedRoles[instance.Service]
	if !instance.HasKey() || (role == "vanguards" && wasCreatedWithoutVanguards) {
		return ""
	}
	return role
}

// groupKeysByRole returns the addresses of the instances that have a governed role.
func (d *Deployment) groupKeysByRole(instances []*Instance) map[string][]string {
	addresses := map[string][]string{}
	for _, instance := range instances {
		if role := d.getGovernedRole(instance); role != "" {
			addresses[role] = append(addresses[role], instance.Signer.Hex())
		}
	}
	return addresses
}

func (d *Deployment) listKeyRevocation(change *Change) []string {
	if len(change.retiredKeys) == 0 {
		return nil
	}
	return d.listGovernanceCommands("revoke-"+change.Removed[0].Name, "--revoke "+strings.Join(change.retiredKeys, ","))
}

func (d *Deployment) listAppointment(change *Change) []string {
	appointed := slices.Concat(change.Added, change.Upgraded)
	addresses := d.groupKeysByRole(appointed)
	if len(change.Upgraded) > 0 {
		addresses["guardians"] = []string{change.Guardian.Hex()}
	}
	var flags []string
	for _, role := range slices.Sorted(maps.Keys(addresses)) {
		flags = append(flags, fmt.Sprintf("--add-%s %s", role, strings.Join(addresses[role], ",")))
	}
	if len(flags) == 0 {
		return nil
	}
	return d.listGovernanceCommands("appoint-"+appointed[0].Name, strings.Join(flags, " "))
}

func (d *Deployment) listGovernanceCommands(name, flags string) []string {
	commands := []string{fmt.Sprintf("arbiter governance draft --network . --output %s.toml %s", name, flags)}
	for index := range cmp.Or(int(d.Domain.GovernorThreshold), defaultGovernorThreshold) {
		keystore := filepath.Join(adminName, GetGovernorKeyName(index+1)+".json")
		if _, err := os.Stat(filepath.Join(d.Directory, keystore)); err != nil {
			keystore = "GOVERNOR_KEYSTORE"
		}
		commands = append(commands,
			fmt.Sprintf("arbiter governance sign --genesis %s --keystore %s %s.toml", genesisName, keystore, name))
	}
	return append(commands, fmt.Sprintf("arbiter governance submit --network . %s.toml", name))
}

func (d *Deployment) listBonds(change *Change) (commands []string) {
	command := "arbiter deposit --network . --keystore admin/custodian.json"
	if d.Domain.Vault != nil {
		command = "arbiter l1 deposit --network . --keystore FUNDED_KEYSTORE"
	}
	bond := strings.ReplaceAll(d.Domain.Bond.String(), " ", "")
	for _, instance := range change.Added {
		if instance.Service == Proposer || instance.Service == Prover {
			commands = append(commands, fmt.Sprintf("%s --account %s --amount %s", command, instance.Signer, bond))
		}
	}
	return commands
}
