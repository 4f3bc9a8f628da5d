package deployment

import (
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

// keySettings are the settings about keys that several kinds of configuration file share.
type keySettings struct {
	Key     keys.File          `toml:"key"`
	Signers []protocol.Address `toml:"signers"`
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
	path := string(settings.Key.Keystore)
	if err != nil || path == "" {
		return
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(i.Directory, path)
	}
	if address, err := readKeystoreAddress(path); err == nil {
		i.Signer = address
	}
}

// FindRole returns the list in parameters that must name one of the instance's keys, or nil if there is none.
func (i *Instance) FindRole(parameters *protocol.Parameters) *[]protocol.Address {
	if !i.HasKey() {
		return nil
	}
	return map[Service]*[]protocol.Address{
		Executor: &parameters.Executors, Proposer: &parameters.Vanguards, Prover: &parameters.Vanguards,
		Monitor: &parameters.Monitors, Bridge: &parameters.Bridges,
	}[i.Service]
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

func selectHolders(instances []*Instance, key protocol.Address) (holders []*Instance, err error) {
	for _, instance := range instances {
		addresses, err := instance.listKeys()
		if err != nil {
			return nil, fmt.Errorf("list the keys of %s: %w", instance.Name, err)
		}
		if slices.Contains(addresses, key) {
			holders = append(holders, instance)
		}
	}
	return holders, nil
}

// rotateSequencerKey replaces the sequencer's key if a removed instance has a copy. Each remaining holder gets the new
// key beside the old one, and switches once the governors' change takes effect.
func (d *Deployment) rotateSequencerKey(change *Change) error {
	old, addressError := d.findAdminAddress(SequencerKey)
	removed, removedError := selectHolders(change.Removed, old)
	remaining, remainingError := selectHolders(d.Instances, old)
	if err := errors.Join(addressError, removedError, remainingError); err != nil || len(removed) == 0 {
		return err
	}
	successor := protocol.GenerateSigner()
	for _, instance := range remaining {
		path := filepath.Join(instance.Directory, fmt.Sprintf("key-%x.json", successor.Address().Bytes()[:4]))
		name, err := filepath.Rel(d.Directory, path)
		if err := errors.Join(err, keys.NewFile(path).Create(successor)); err != nil {
			return err
		}
		change.Updated = append(change.Updated, name)
	}
	// The admin key changes last, so that a repeated run finds the rotation either complete or due.
	admin := d.GetAdminKey(SequencerKey)
	retired := d.GetAdminKey(fmt.Sprintf("retired-%s-%x", SequencerKey, old[:4]))
	keystoreError := os.Rename(string(admin.Keystore), string(retired.Keystore))
	passwordError := os.Rename(string(admin.PasswordFile), string(retired.PasswordFile))
	return errors.Join(keystoreError, passwordError, admin.Create(successor))
}
