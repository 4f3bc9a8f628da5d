package deployment

import (
	"cmp"
	"fmt"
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

var auditStep = Step{Title: "Check the result", Commands: []string{"arbiter audit --network . --strict"}}

// ListSteps returns the steps that put a change into effect, in order. Their commands compare the directory with the
// cluster, so they also cover every earlier change whose steps were skipped.
func (d *Deployment) ListSteps(change *Change) (steps []Step) {
	if change.isUpgrade {
		return d.listUpgradeSteps()
	}
	changed := slices.Concat(change.Added, change.Removed)
	if err := d.CheckLayout(); err != nil {
		steps = append(steps, Step{Title: "Add or remove a further instance with arbiter init, because " + err.Error()})
	}
	for _, problem := range d.ListL1Problems() {
		steps = append(steps, Step{Title: "Edit the configuration: " + problem})
	}
	if names := listDisplacedNames(change); len(names) > 0 {
		steps = append(steps, Step{Title: "Unless install_host does it for you, stop " + strings.Join(names, ", ") +
			" for good, because the new instances take their ports"})
	}
	if len(change.Added) > 0 {
		steps = append(steps, newInstallStep("Install the new instances", change.Added))
	}
	apply := "arbiter apply --network ."
	if slices.ContainsFunc(change.Removed, (*Instance).needsGovernorsToLeave) ||
		slices.ContainsFunc(change.Added, d.needsGovernorsToJoin) {
		file := fmt.Sprintf("action-%s.toml", changed[0].Name)
		if len(change.Added) == 0 {
			file = fmt.Sprintf("action-remove-%s.toml", changed[0].Name)
		}
		steps = append(steps, Step{
			Title:    "Have the governors approve the signers, the roles and the revocations",
			Commands: d.listGovernanceCommands(file, slices.ContainsFunc(change.Removed, (*Instance).HasStolenRole)),
		})
		apply += " " + file
	}
	if len(changed) > 0 {
		steps = append(steps, Step{Title: d.describeApplication(), Commands: []string{apply}})
	}
	if len(change.Added) == 0 && len(change.Removed) > 0 {
		steps = append(steps, newRemovalStep(changed[0]))
	}
	if updated := d.selectUpdated(d.Instances, change); len(updated) > 0 {
		steps = append(steps, newInstallStep("Restart the services with updated files, one host at a time", updated))
	}
	if len(d.selectUpdated([]*Instance{d.GetWorker()}, change)) > 0 {
		steps = append(steps, Step{Title: "If you run workers, copy worker/ to their machines and restart them"})
	}
	isMonitor := func(instance *Instance) bool { return instance.Service == Monitor }
	if d.Chain != nil && slices.ContainsFunc(changed, isMonitor) {
		steps = append(steps, Step{Title: "If the portal's guardian is a Safe, have it enable a DeputyPauseModule " +
			"for each new monitor, and disable that of each removed one"})
	}
	steps = append(steps, auditStep)
	if slices.ContainsFunc(changed, (*Instance).isVotingReplica) {
		peer := d.getVoters(Node)[0].PeerAddress
		steps = append(steps, Step{
			Title:    "Take a backup that lists the new voters",
			Commands: []string{"arbiter backup --tls-dir admin/operator --output arbiter.backup --peer " + peer},
		})
	}
	return steps
}

// listDisplacedNames returns the removed instances on whose host change adds others.
func listDisplacedNames(change *Change) (names []string) {
	for _, instance := range change.Removed {
		if slices.Contains(listHosts(change.Added), instance.Host) {
			names = append(names, instance.Name)
		}
	}
	return names
}

func newRemovalStep(instance *Instance) Step {
	if instance.Host == Loopback {
		return Step{Title: fmt.Sprintf("Stop %s for good. If its directory is still here, move it into %s/",
			instance.Name, retiredName)}
	}
	return Step{Title: "Stop " + instance.Name + " for good, and delete it from its host"}
}

func (d *Deployment) listUpgradeSteps() []Step {
	hostsStep := Step{Title: "On one host at a time, install this version with the instances' directories, " +
		"and restart every service: " + strings.Join(listHosts(d.Instances), ", ")}
	historyStep := Step{
		Title:    "Complete the upgrade, and install any updated file. Do not repeat the steps above",
		Commands: []string{"arbiter init --dir . --upgrade"},
	}
	if nodes := d.listPlainRollupNodes(); len(nodes) > 0 {
		historyStep.Title += ". This also replaces plain HTTP with TLS for each of these rollup nodes that it can " +
			"reach: " + strings.Join(listHosts(nodes), ", ")
	}
	return []Step{hostsStep, historyStep, auditStep}
}

func (i *Instance) isVotingReplica() bool { return i.Service == Node && !i.IsNonVoting }

func (i *Instance) needsGovernorsToLeave() bool {
	return i.HasKey() && !i.IsNonVoting && i.Service != Relayer && i.Service != Finalizer
}

// HasStolenRole reports whether the governors must revoke the keys of a retired instance as compromised.
func (i *Instance) HasStolenRole() bool { return i.IsCompromised && i.needsGovernorsToLeave() }

func (d *Deployment) needsGovernorsToJoin(instance *Instance) bool {
	initial := d.Domain.GetInitialParameters()
	role := instance.FindRole(&initial)
	if role == &initial.Vanguards {
		return (len(initial.Vanguards) > 0 && !d.HasOutsideVanguards()) || d.Domain.RuleVersion < protocol.RuleVersion2
	}
	return role != nil || instance.isVotingReplica()
}

func (d *Deployment) describeApplication() string {
	if d.Domain.Vault == nil {
		return "Change the cluster. The custodian's key deposits any missing bond"
	}
	return "With ARBITER_L1_URL set, change the cluster and L1. The L1 owner's key pays for any missing bond and gas"
}

func (d *Deployment) selectUpdated(instances []*Instance, change *Change) []*Instance {
	return slices.DeleteFunc(slices.Clone(instances), func(instance *Instance) bool {
		isInDirectory := func(line string) bool {
			return strings.HasPrefix(filepath.Join(d.Directory, line), instance.Directory+string(filepath.Separator))
		}
		return !slices.ContainsFunc(slices.Concat(change.Updated, change.Conflicts), isInDirectory)
	})
}

// newInstallStep calls the shell function of docs/runbooks/set-up.md, which a deployment on one machine does not
// need.
func newInstallStep(title string, instances []*Instance) Step {
	step := Step{Title: title}
	for _, host := range listHosts(instances) {
		if host != Loopback {
			step.Commands = append(step.Commands, "install_host "+host)
		}
	}
	return step
}

func listHosts(instances []*Instance) (hosts []string) {
	for _, instance := range instances {
		if !slices.Contains(hosts, instance.Host) {
			hosts = append(hosts, instance.Host)
		}
	}
	return hosts
}

func (d *Deployment) listGovernanceCommands(file string, isCompromised bool) []string {
	draft := "arbiter governance draft --network . --deployment --output " + file
	if isCompromised {
		draft += " --compromised"
	}
	commands := []string{draft}
	for index := range cmp.Or(int(d.Domain.GovernorThreshold), defaultGovernorThreshold) {
		keystore := filepath.Join(adminName, GetGovernorKeyName(index+1)+".json")
		if _, err := os.Stat(filepath.Join(d.Directory, keystore)); err != nil {
			keystore = "GOVERNOR_KEYSTORE"
		}
		commands = append(commands,
			fmt.Sprintf("arbiter governance sign --genesis %s --keystore %s %s", genesisName, keystore, file))
	}
	return commands
}
