package tournament

import (
	"slices"

	"arbiter/internal/opstack"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

func visitBridge(b *protocol.BridgeState, c *codec.Codec) {
	visitNumbers(c, &b.Version, &b.PausedEpoch, &b.DeniedEpoch)
	c.Bool(&b.Open)
	c.Bool(&b.Paused)
	visitBytes(c, b.PausedBy[:])
	codec.String(c, &b.Note)
}

// NewContinuedState returns the first state of a deployment that continues a chain: its list of releases is closed.
// The genesis alone implies that only for an anchor block after 0.
func NewContinuedState(domain *protocol.Domain) *MemoryStore {
	store := NewMemoryStore()
	if m := Open(domain, store); m.bridge.Open {
		writeRecord(m, tableBridge.makeKey(), visitBridge, &protocol.BridgeState{})
	}
	return store
}

func (m *Machine) checkRelease(command *Command) error {
	release := command.Release
	if release.Proof != nil && !m.hasVersion3() {
		// This keeps the proof out of the log, in which a replica of the previous version could not decode it.
		return protocol.Errorf(protocol.ReasonRuleVersion,
			"a release's proof requires rule version 3, but version %d is in force", m.rules.RuleVersion)
	}
	if err := m.checkNotReleased(release.WithdrawalHash); err != nil {
		return err
	}
	return m.newReleaseChecker(command.Sender).checkUnreleased(release)
}

// releaseChecker checks the releases of one command.
type releaseChecker struct {
	machine  *Machine
	control  protocol.BridgeState
	verifier opstack.ReleaseVerifier
	// root is that of the previous release.
	root protocol.Root
}

func (m *Machine) newReleaseChecker(sender protocol.Address) *releaseChecker {
	checker := &releaseChecker{machine: m, control: m.bridge}
	// A guardian, who could end the pause, adds the releases that a restore has lost before doing so.
	if m.hasVersion3() && slices.Contains(m.rules.Parameters.Guardians, sender) {
		checker.control.Paused = false
	}
	return checker
}

// checkUnreleased returns the rejection of a release whose withdrawal has none yet, or nil.
func (c *releaseChecker) checkUnreleased(release *protocol.Release) error {
	m := c.machine
	if release.Imported {
		return m.checkImportAllowed()
	}
	if err := c.control.CheckRelease(release.Epoch); err != nil {
		return err
	}
	if release.Epoch == 0 || release.Epoch > m.header.resolvedEpoch {
		return protocol.Errorf(protocol.ReasonEpochUnresolved, "release is for epoch %d, expected epoch 1 to %d",
			release.Epoch, m.header.resolvedEpoch)
	}
	if !m.hasVersion3() {
		return nil
	}
	if c.root.Epoch != release.Epoch {
		c.root = *m.archive.GetRoot(release.Epoch)
	}
	return c.verifier.VerifyRelease(c.root.Root, release)
}

// checkImportAllowed keeps a single key from blocking a user's withdrawal for good.
func (m *Machine) checkImportAllowed() error {
	if m.hasVersion3() && m.bridge.Open {
		return protocol.Errorf(protocol.ReasonUnauthorized,
			"the list of releases is open, so only the governors can mark a withdrawal as spent")
	}
	return nil
}

func (m *Machine) checkNotReleased(withdrawalHash protocol.Hash) error {
	if data := m.store.Get(tableReleaseHash.makeHashKey(withdrawalHash)); data != nil {
		return protocol.Errorf(protocol.ReasonAlreadyReleased, "withdrawal %s was paid as release %d",
			withdrawalHash, decodeNumber(data))
	}
	return nil
}

func (m *Machine) applyRelease(command *Command, result *protocol.Result) {
	m.appendRelease(*command.Release)
	result.Number = m.releases.count
	result.Epoch = command.Release.Epoch
	result.Amount = command.Release.Value
}

// markSpent imports each of the withdrawals that has no release yet.
func (m *Machine) markSpent(withdrawalHashes []protocol.Hash) {
	for _, hash := range withdrawalHashes {
		if m.checkNotReleased(hash) == nil {
			m.appendRelease(protocol.Release{WithdrawalHash: hash, Imported: true})
		}
	}
}

// appendUnlisted appends each of releases whose withdrawal has none yet. One without a proof is only marked as spent.
func (m *Machine) appendUnlisted(releases []protocol.Release) {
	for _, release := range releases {
		if m.checkNotReleased(release.WithdrawalHash) == nil {
			release.Imported = release.Proof == nil
			m.appendRelease(release)
		}
	}
}

func (m *Machine) checkBridgeControl(command *Command) error {
	if version := command.BridgeControl.Version; version != m.bridge.Version {
		return protocol.Errorf(protocol.ReasonStaleVersion,
			"bridge control is for version %d, but the bridge state is at version %d", version, m.bridge.Version)
	}
	return nil
}

func (m *Machine) applyBridgeControl(command *Command, result *protocol.Result) {
	control := command.BridgeControl
	switch control.Action {
	case protocol.BridgePause:
		m.bridge = m.bridge.Merge(protocol.BridgeState{
			Paused: true, PausedBy: command.Sender, PausedEpoch: control.Epoch, Note: control.Note,
		})
	case protocol.BridgeResume:
		m.bridge = protocol.BridgeState{
			Version: m.bridge.Version, Open: m.bridge.Open, DeniedEpoch: m.bridge.DeniedEpoch,
		}
	case protocol.BridgeDeny:
		m.bridge = m.bridge.Merge(protocol.BridgeState{DeniedEpoch: control.Epoch})
	case protocol.BridgeOpen:
		m.bridge.Open = true
	}
	m.saveBridge(command.Sender)
	result.Number = m.bridge.Version
	result.Epoch = control.Epoch
}

func (m *Machine) saveBridge(sender protocol.Address) {
	m.bridge.Version++
	writeRecord(m, tableBridge.makeKey(), visitBridge, &m.bridge)
	m.emitEvent(protocol.Event{Kind: protocol.EventBridgeControlled, Account: sender})
}
