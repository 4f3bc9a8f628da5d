package tournament

import "arbiter/protocol"

// checkReleaseBatch applies the rules for a single release to each one whose withdrawal has none yet, and keeps those
// in the command for applyReleaseBatch.
func (m *Machine) checkReleaseBatch(command *Command) error {
	command.newReleases = m.selectUnreleased(command.ReleaseBatch.Releases)
	if len(command.newReleases) == 0 {
		return protocol.Errorf(protocol.ReasonAlreadyReleased, "each withdrawal of the batch has a release")
	}
	checker := m.newReleaseChecker(command.Sender)
	for _, release := range command.newReleases {
		if err := checker.checkUnreleased(release); err != nil {
			return err
		}
	}
	return nil
}

// selectUnreleased returns the first of releases for each withdrawal that the list lacks.
func (m *Machine) selectUnreleased(releases []protocol.Release) (selected []*protocol.Release) {
	keys := make([][]byte, len(releases))
	for index := range releases {
		keys[index] = tableReleaseHash.makeHashKey(releases[index].WithdrawalHash)
	}
	isSelected := make(map[protocol.Hash]bool, len(releases))
	for index, number := range m.store.GetAll(keys) {
		if release := &releases[index]; number == nil && !isSelected[release.WithdrawalHash] {
			isSelected[release.WithdrawalHash] = true
			selected = append(selected, release)
		}
	}
	return selected
}

func (m *Machine) applyReleaseBatch(command *Command, result *protocol.Result) {
	for _, release := range command.newReleases {
		m.appendRelease(*release)
	}
	result.Number = m.releases.count
	result.ReleasedCount = protocol.Uint64(len(command.newReleases))
}
