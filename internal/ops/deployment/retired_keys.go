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

	"arbiter/internal/platform/config"
)

// listRetiredKeys returns the sorted addresses of every key that instances with a governed role have held. The manifest
// has only an instance's first key, and a rotation adds keystores to its directory, so both are read.
func (d *Deployment) listRetiredKeys(instances []*Instance) (addresses []string, err error) {
	for _, instance := range instances {
		if d.getGovernedRole(instance) == "" {
			continue
		}
		stored, err := readKeystoreAddresses(instance.Directory)
		if err != nil {
			return nil, fmt.Errorf("list the keys of %s: %w", instance.Name, err)
		}
		addresses = append(addresses, instance.Signer.Hex())
		addresses = append(addresses, stored...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), nil
}

// readKeystoreAddresses decrypts nothing, because the passwords may exist only on the instance's host.
func readKeystoreAddresses(directory string) (addresses []string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		text, err := config.ReadText(path)
		if err != nil {
			return nil, err
		}
		var keystore struct {
			Address string `json:"address"`
		}
		if err := json.Unmarshal(text, &keystore); err != nil {
			return nil, fmt.Errorf("parse keystore %s: %w", path, err)
		}
		if !common.IsHexAddress(keystore.Address) {
			return nil, fmt.Errorf("keystore %s has address %q, expected 40 hex digits", path, keystore.Address)
		}
		addresses = append(addresses, common.HexToAddress(keystore.Address).Hex())
	}
	return addresses, nil
}
