package rollup

import (
	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

var RunNode = runNode

// CreateDataDirectory pins an empty data_dir, so that a test can add files before the first start.
func CreateDataDirectory(settings *Config, domain *protocol.Domain) error {
	lock, err := datadir.OpenAndMigrate(string(settings.DataDir), newPin(domain), nil)
	if err != nil {
		return err
	}
	return lock.Close()
}
