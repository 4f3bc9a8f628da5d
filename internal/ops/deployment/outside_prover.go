package deployment

import (
	"errors"
	"os"
	"path/filepath"

	"arbiter/internal/agent/prover"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// ConfigureOutsideProver completes and validates the configuration of a prover that has only network and c.Key.
func ConfigureOutsideProver(c *prover.Config, network config.Network) error {
	if len(network.Executors) == 0 {
		return errors.New("--network lists no executors, so its operator has opened none to outside provers")
	}
	c.Genesis = genesisName
	c.DataDir = dataName
	c.ArbiterURLs = network.ArbiterURLs
	c.ArbiterCA = network.ArbiterCA
	c.Signers = network.Signers
	c.RollupURLs = network.GetRollupURLs()
	c.Executors = network.Executors
	if _, err := os.Stat(string(c.Key.PasswordFile)); err != nil && !c.Key.IsExternal() {
		return errors.Join(errors.New("a prover starts unattended, so it needs a --password-file"), err)
	}
	for _, path := range []*config.Path{&c.ArbiterCA, &c.Key.Keystore, &c.Key.PasswordFile} {
		if *path == "" {
			continue
		}
		absolute, err := filepath.Abs(string(*path))
		if err != nil {
			return err
		}
		*path = config.Path(absolute)
	}
	return c.Validate()
}

// SaveOutsideProver creates directory with the genesis and c, and returns the path of c's file.
func SaveOutsideProver(directory string, domain *protocol.Domain, c *prover.Config) (path string, err error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return "", err
	}
	path = filepath.Join(directory, configName)
	err = errors.Join(
		config.SaveGenesis(filepath.Join(directory, string(c.Genesis)), domain.Genesis),
		config.Save(path, "Run with: arbiter prover --config FILE.", c),
	)
	if err != nil {
		return "", errors.Join(err, os.RemoveAll(directory))
	}
	return path, nil
}
