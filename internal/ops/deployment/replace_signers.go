package deployment

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"arbiter/internal/platform/keys"
)

// ReplaceSigners gives every voting replica a new key, as the restore of a deployment with a vault requires, and pins
// those keys in every file. The old keys move to the directory of retired instances. The steps are those of the
// restore.
func (d *Deployment) ReplaceSigners() (*Change, []Step, error) {
	if d.Domain.Vault == nil {
		return nil, nil, errors.New("only the restore of a deployment with a vault needs new signers")
	}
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
		restoreFlags = append(restoreFlags, "--signer", voter.Signer.Hex())
		oldPath := filepath.Join(retiredName, fmt.Sprintf("%s-%x.json", voter.Name, voter.Signer[:4]))
		newPath, pathError := filepath.Rel(d.Directory, string(voter.GetKey().Keystore))
		if err := errors.Join(pathError,
			voter.replaceKey(keys.NewFile(filepath.Join(d.Directory, oldPath)))); err != nil {
			return nil, nil, err
		}
		keyFlags = append(keyFlags, "--old-key", oldPath, "--new-key", newPath)
		restoreFlags = append(restoreFlags, "--member",
			fmt.Sprintf("%s=%s@%s", voter.Name, voter.Signer, voter.PeerAddress))
	}
	change, err := d.applyChange(previous, &Change{})
	return change, d.listRestoreSteps(strings.Join(keyFlags, " "), strings.Join(restoreFlags, " ")), err
}

func (i *Instance) replaceKey(retired keys.File) error {
	current := i.GetKey()
	err := errors.Join(
		os.MkdirAll(filepath.Dir(string(retired.Keystore)), 0o700),
		os.Rename(string(current.PasswordFile), string(retired.PasswordFile)),
	)
	if err == nil {
		err = os.Rename(string(current.Keystore), string(retired.Keystore))
	}
	if err != nil {
		return err
	}
	return generateKey(current, &i.Signer)
}

func (d *Deployment) listRestoreSteps(keyFlags, restoreFlags string) []Step {
	owner := "--keystore " + filepath.Join(adminName, L1OwnerKey+".json")
	return []Step{
		{Title: "Stop every service, and the old replicas for good"},
		{
			Title: "With ARBITER_L1_URL set, move the contracts to the new keys, and wait for finality",
			Commands: []string{fmt.Sprintf("arbiter l1 signers --wait --genesis %s %s %s",
				genesisName, owner, keyFlags)},
		},
		{
			Title: "Create the data directories. Prefer one --bridge for each bridge's data directory to --no-bridge",
			Commands: []string{fmt.Sprintf(
				"arbiter restore --genesis %s --source arbiter.backup --no-bridge --output restored %s",
				genesisName, restoreFlags)},
		},
		{Title: "Replace each replica's data directory with its own from restored/"},
		newInstallStep("Install the new keys and pins, and start every service", d.Instances),
		{
			Title:    "If a monitor has paused the portal only now, wait until the last epoch on L1 has resolved again",
			Commands: []string{"arbiter l1 unpause --network . " + owner},
		},
		auditStep,
	}
}
