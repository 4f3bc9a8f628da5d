package deployment

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// keySettings are the settings about keys and L1 that several kinds of configuration file share.
type keySettings struct {
	Key     keys.File          `toml:"key"`
	Signers []protocol.Address `toml:"signers"`
	L1URL   string             `toml:"l1_url"`
	// Sequencer has the key of a rollup node.
	Sequencer struct {
		Key keys.File `toml:"key"`
	} `toml:"sequencer"`
}

func readKeySettings(path string) (settings keySettings, err error) {
	text, err := config.ReadText(path)
	if err == nil {
		err = toml.Unmarshal(text, &settings)
	}
	return settings, err
}

// refreshSigner follows a restore or a rotation, which gives an instance another key without a change of the manifest.
// If a file is absent or invalid, the manifest's address stands, and whatever needs that file reports the error.
func (i *Instance) refreshSigner() {
	settings, err := readKeySettings(i.GetConfigPath())
	path := string(cmp.Or(settings.Key.Keystore, settings.Sequencer.Key.Keystore))
	if err != nil || path == "" {
		return
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(i.Directory, path)
	}
	if address, err := readKeystoreAddress(path); err == nil && address != i.Signer {
		if i.HasKey() {
			i.FormerSigners = protocol.AppendMissing(i.FormerSigners, i.Signer)
		}
		i.Signer = address
		i.HasRestoreKey = false
	}
}

// FindRole returns the list in parameters that must name one of the instance's keys, or nil if there is none.
func (i *Instance) FindRole(parameters *protocol.Parameters) *[]protocol.Address {
	if !i.HasKey() {
		return nil
	}
	return i.Service.findRole(parameters)
}

func (s Service) findRole(parameters *protocol.Parameters) *[]protocol.Address {
	return map[Service]*[]protocol.Address{
		Executor: &parameters.Executors, Proposer: &parameters.Vanguards, Prover: &parameters.Vanguards,
		Monitor: &parameters.Monitors, Bridge: &parameters.Bridges,
	}[s]
}

// listKeys returns Signer, and the address of each further keystore that a rotation has added to the directory.
func (i *Instance) listKeys() (addresses []protocol.Address, err error) {
	if i.HasKey() {
		addresses = append(addresses, i.Signer)
	}
	entries, err := os.ReadDir(i.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" || entry.Name() == config.TrustedHistoryName {
			continue
		}
		address, err := readKeystoreAddress(filepath.Join(i.Directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		addresses = protocol.AppendMissing(addresses, address)
	}
	return addresses, nil
}

// readKeystoreAddress decrypts nothing, because the password may exist only on the instance's host.
func readKeystoreAddress(path string) (protocol.Address, error) {
	text, err := config.ReadText(path)
	if err != nil {
		return protocol.Address{}, err
	}
	var keystore struct {
		Address string `json:"address"`
	}
	if err := json.Unmarshal(text, &keystore); err != nil {
		return protocol.Address{}, fmt.Errorf("parse keystore %s: %w", path, err)
	}
	if !common.IsHexAddress(keystore.Address) {
		return protocol.Address{},
			fmt.Errorf("keystore %s has address %q, expected 40 hex digits", path, keystore.Address)
	}
	return common.HexToAddress(keystore.Address), nil
}

// findAdminAddress returns the zero address if the admin directory lacks the key.
func (d *Deployment) findAdminAddress(name string) (protocol.Address, error) {
	address, err := readKeystoreAddress(string(d.GetAdminKey(name).Keystore))
	if errors.Is(err, fs.ErrNotExist) {
		return protocol.Address{}, nil
	}
	return address, err
}

// checkSequencerKey returns an error if a new instance would seal with an admin key that no other instance has.
func (d *Deployment) checkSequencerKey(instance *Instance, previous *Deployment, change *Change) error {
	if !d.isSealing(instance) {
		return nil
	}
	if previous.isFromArbiter1() {
		return errArbiter1Directory
	}
	address, err := d.findAdminAddress(SequencerKey)
	if err != nil || slices.ContainsFunc(change.Removed, d.isSealing) {
		return err
	}
	for _, other := range previous.GetInstances(instance.Service) {
		if addresses, err := other.listKeys(); err != nil || slices.Contains(addresses, address) {
			return err
		}
	}
	return fmt.Errorf("copy the current keystore and password of a %s instance to %s/%s.json and .password",
		instance.Service, adminName, SequencerKey)
}

func (d *Deployment) isSealing(instance *Instance) bool {
	return instance.Service == getSealingService(d.Chain)
}

// rotateSequencerKey replaces the sequencer's key if a sealing instance is removed, whose host may have every earlier
// key. Each remaining one gets the new key beside the old one, and switches once the governors' change takes effect.
func (d *Deployment) rotateSequencerKey(change *Change) error {
	for _, instance := range change.Removed {
		if _, err := instance.listKeys(); err != nil {
			return fmt.Errorf("list the keys of %s: %w", instance.Name, err)
		}
	}
	if !slices.ContainsFunc(change.Removed, d.isSealing) {
		return nil
	}
	old, err := d.findAdminAddress(SequencerKey)
	if err != nil {
		return err
	}
	admin := d.GetAdminKey(SequencerKey)
	if err := moveKey(admin, d.GetAdminKey(fmt.Sprintf("retired-%s-%x", SequencerKey, old[:4]))); err != nil {
		return err
	}
	var successor protocol.Address
	if err := d.createKey(SequencerKey, getSealingService(d.Chain), admin, &successor); err != nil {
		return err
	}
	for _, instance := range d.Instances {
		if !d.isSealing(instance) || slices.Contains(change.Added, instance) {
			continue
		}
		path := filepath.Join(instance.Directory, fmt.Sprintf("key-%x.json", successor[:4]))
		name, nameError := filepath.Rel(d.Directory, path)
		_, copyError := copyKey(admin, keys.NewFile(path))
		if err := errors.Join(nameError, copyError); err != nil {
			return err
		}
		change.Updated = append(change.Updated, name)
	}
	return nil
}

// moveKey moves those files of a key that exist. It copies their content, because in an Edit they are symbolic links.
func moveKey(source, target keys.File) error {
	for _, paths := range [][2]config.Path{
		{source.PasswordFile, target.PasswordFile}, {source.Keystore, target.Keystore},
	} {
		if !pathExists(string(paths[0])) {
			continue
		}
		if err := moveFile(string(paths[0]), string(paths[1])); err != nil {
			return err
		}
	}
	return nil
}
