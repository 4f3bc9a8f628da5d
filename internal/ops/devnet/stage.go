package devnet

import (
	"errors"
	"os"
)

// StagedConfigs holds configuration files, by path, that a workstation has and their hosts do not have yet.
type StagedConfigs map[string][]byte

// StageConfigs returns the configurations that edit writes, and puts the earlier files back. A process of the previous
// release, which refuses new keys, can then still restart.
func (d *Devnet) StageConfigs(edit func() error) (StagedConfigs, error) {
	earlier, err := d.readConfigs()
	if err != nil {
		return nil, err
	}
	if err := edit(); err != nil {
		return nil, err
	}
	staged, err := d.readConfigs()
	for _, process := range d.Processes {
		err = errors.Join(err, earlier.Install(process))
	}
	return staged, err
}

func (d *Devnet) readConfigs() (StagedConfigs, error) {
	configs := StagedConfigs{}
	for _, process := range d.Processes {
		content, err := os.ReadFile(process.GetConfigPath())
		if err != nil {
			return nil, err
		}
		configs[process.GetConfigPath()] = content
	}
	return configs, nil
}

// Install writes the configuration of a process.
func (s StagedConfigs) Install(process *Process) error {
	return os.WriteFile(process.GetConfigPath(), s[process.GetConfigPath()], 0o600)
}
