package deployment

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// usedSignersName is the file in a deployment's directory that lists the signers of every restored cluster. A source
// from before a restore doesn't show that those keys have signed.
const usedSignersName = "restored-signers.json"

// GetUsedSignersFile returns the file to which each restore adds its signers.
func (d *Deployment) GetUsedSignersFile() statefile.File[[]protocol.Address] {
	return statefile.File[[]protocol.Address]{
		Path: filepath.Join(d.Directory, usedSignersName), OnDamage: statefile.Refuse,
		Remedy: "replace it with a copy, or with a JSON array of the signers of every restored cluster",
	}
}

// ReplaceSigners gives every voting replica a new key, as a restore with a vault or on new hosts requires, and pins
// those keys in every file. The old keys move to the directory of retired instances. The steps are those of the
// restore, and remain valid if no restore has followed the previous call.
func (d *Deployment) ReplaceSigners() (*Change, []Step, error) {
	network, networkError := config.LoadNetwork(d.GetNetworkPath())
	usedSigners, usedError := d.GetUsedSignersFile().LoadValue()
	if err := errors.Join(networkError, usedError); err != nil {
		return nil, nil, err
	}
	hasContracts := d.Domain.Vault != nil || network.Portal != protocol.Address{}
	voters := d.getVoters(Node)
	for _, voter := range voters {
		if address, err := readKeystoreAddress(string(voter.GetKey().Keystore)); err != nil || address != voter.Signer {
			return nil, nil, fmt.Errorf("first copy the key %s of %s to %s",
				voter.Signer, voter.Name, voter.GetKey().Keystore)
		}
	}
	previous := d.clone()
	var keyFlags, restoreFlags []string
	for _, voter := range voters {
		restoreFlags = append(restoreFlags, "--signer", d.findLastUsedSigner(voter, usedSigners).Hex())
		voter.ReplacedSigners = append(voter.listEarlierSigners(usedSigners), voter.Signer)
		oldPath := voter.getRetiredKeyPath(voter.Signer)
		newPath, pathError := filepath.Rel(d.Directory, string(voter.GetKey().Keystore))
		if err := errors.Join(pathError,
			d.replaceKey(voter, keys.NewFile(filepath.Join(d.Directory, oldPath)))); err != nil {
			return nil, nil, err
		}
		// The contracts have any one of these keys, because `l1 signers` may have followed an earlier call.
		for _, signer := range voter.ReplacedSigners {
			keyFlags = append(keyFlags, "--old-key", voter.getRetiredKeyPath(signer))
		}
		keyFlags = append(keyFlags, "--new-key", newPath)
		restoreFlags = append(restoreFlags, "--member",
			fmt.Sprintf("%s=%s@%s", voter.Name, voter.Signer, voter.PeerAddress))
	}
	// The contracts still have the key of a voter that was replaced only in the files.
	for _, retired := range d.RetiredInstances {
		if _, err := os.Stat(string(retired.GetKey().Keystore)); err == nil && retired.isVotingReplica() {
			keyFlags = append(keyFlags, "--old-key", filepath.Join(retiredName, retired.Name, keystoreName))
		}
		for _, signer := range retired.listEarlierSigners(usedSigners) {
			keyFlags = append(keyFlags, "--old-key", retired.getRetiredKeyPath(signer))
		}
	}
	change, err := d.applyChange(previous, &Change{})
	return change, d.listRestoreSteps(strings.Join(keyFlags, " "), strings.Join(restoreFlags, " "), hasContracts), err
}

// findPredecessor returns nil unless a replacement by instance is incomplete.
func (d *Deployment) findPredecessor(instance *Instance) *Instance {
	for _, retired := range d.RetiredInstances {
		if retired.Name == instance.Predecessor {
			return retired
		}
	}
	return nil
}

// findLastUsedSigner returns the key that the lost cluster had for voter. It never returns a stolen predecessor's.
func (d *Deployment) findLastUsedSigner(voter *Instance, usedSigners []protocol.Address) protocol.Address {
	signer := voter.Signer
	if earlier := voter.listEarlierSigners(usedSigners); len(earlier) > 0 {
		signer = earlier[0]
	}
	predecessor := d.findPredecessor(voter)
	if predecessor == nil || predecessor.IsCompromised || slices.Contains(usedSigners, signer) {
		return signer
	}
	return d.findLastUsedSigner(predecessor, usedSigners)
}

// ListUnreplacedSigners returns the keys of the listed voters that ReplaceSigners has not created.
func (d *Deployment) ListUnreplacedSigners() (signers []protocol.Address) {
	for _, voter := range d.getVoters(Node) {
		if !voter.IsUnlisted && !voter.HasRestoreKey {
			signers = append(signers, voter.Signer)
		}
	}
	return signers
}

// listEarlierSigners returns the keys that the contracts can have instead of Signer. A restore with Signer leaves none.
func (i *Instance) listEarlierSigners(usedSigners []protocol.Address) []protocol.Address {
	if !i.HasRestoreKey || slices.Contains(usedSigners, i.Signer) {
		return nil
	}
	return i.ReplacedSigners
}

// getRetiredKeyPath returns the keystore of a replaced signer, relative to the deployment's directory.
func (i *Instance) getRetiredKeyPath(signer protocol.Address) string {
	return filepath.Join(retiredName, fmt.Sprintf("%s-%x.json", i.Name, signer[:4]))
}

func (d *Deployment) replaceKey(i *Instance, retired keys.File) error {
	current := i.GetKey()
	if err := moveKey(current, retired); err != nil {
		return err
	}
	i.IsUnpinned = false // Every replica votes in a restored cluster.
	i.HasRestoreKey = true
	return d.createKey(i.Name, i.Service, current, &i.Signer)
}

func (d *Deployment) listRestoreSteps(keyFlags, restoreFlags string, hasContracts bool) []Step {
	owner := "--keystore " + filepath.Join(adminName, L1OwnerKey+".json")
	steps := []Step{{Title: "Stop every service, and the old replicas for good"}}
	if hasContracts {
		genesisFlag := "--genesis " + genesisName
		if d.Domain.Vault == nil {
			genesisFlag += " --network ." // Only that file names the portal.
		}
		steps = append(steps, Step{
			Title:    "With ARBITER_L1_URL set, move the contracts to the new keys, and wait for finality",
			Commands: []string{fmt.Sprintf("arbiter l1 signers --wait %s %s %s", genesisFlag, owner, keyFlags)},
		})
	}
	steps = append(steps, d.newRestoreStep(restoreFlags),
		Step{Title: "Replace each replica's data directory with its own from restored/"})
	if d.Domain.Vault != nil && len(d.GetInstances(Bridge)) > 0 {
		steps = append(steps, Step{Title: "Empty the data directory of each bridge whose record you did not pass"})
	}
	steps = append(steps, newInstallStep(
		"Install the new keys and pins, and then start every service that is still stopped", d.Instances))
	if hasContracts {
		steps = append(steps, Step{
			Title:    "If a monitor has paused the portal only now, wait until the last epoch on L1 has resolved again",
			Commands: []string{"arbiter l1 unpause --network . " + owner},
		})
	}
	return append(steps, auditStep, Step{Title: "Take a new backup"})
}

// newRestoreStep requires the bridges' records unless L1 has every payment.
func (d *Deployment) newRestoreStep(restoreFlags string) Step {
	title := "Create the data directories. Prefer one --bridge for each bridge's data directory to --no-bridge"
	recordFlags := "--no-bridge"
	bridgeFlags := mapInstances(d, Bridge, func(bridge *Instance) string {
		for older := d.findPredecessor(bridge); older != nil && !older.IsCompromised; older = d.findPredecessor(older) {
			bridge = older
		}
		return "--bridge record-" + bridge.Name
	})
	if d.Domain.Vault == nil && len(bridgeFlags) > 0 {
		title = "Copy each bridge's data directory to record-NAME, and create the replicas' data directories"
		recordFlags = strings.Join(bridgeFlags, " ")
	}
	title += ". If the voters wrote an archive, pass its URL as --source, because it is newer than a backup"
	return Step{Title: title, Commands: []string{fmt.Sprintf(
		"arbiter restore --genesis %s --source arbiter.backup %s --output restored %s",
		genesisName, recordFlags, restoreFlags)}}
}
