package deployment

import (
	"errors"
	"path/filepath"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Find returns the deployment whose directory contains the first of paths that is in one. It skips empty paths, and
// deployments other than that of domain, unless domain is nil. The error wraps ErrNotFound if there is none.
func Find(domain *protocol.Domain, paths ...string) (*Deployment, error) {
	for _, path := range paths {
		if path == "" {
			continue
		}
		directory, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
			found, err := config.LoadGenesis(config.Path(filepath.Join(directory, genesisName)))
			if err != nil || (domain != nil && found.GenesisHash != domain.GenesisHash) {
				continue
			}
			if loaded, err := Load(directory); !errors.Is(err, ErrNotFound) {
				return loaded, err
			}
		}
	}
	return nil, ErrNotFound
}
