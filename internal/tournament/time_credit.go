package tournament

import (
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// maxTimeCreditMs is the most that all changes of leader together take from the windows of one claim.
const maxTimeCreditMs = 1000

// timeCredit is arbiter time that a new leader has added for the change of leader.
type timeCredit struct {
	// sequence is that of the next submission, so the credit has shortened the windows of claims with a lower one.
	sequence, durationMs protocol.Uint64
}

func visitTimeCredits(credits *[]timeCredit, c *codec.Codec) {
	codec.Length(c, credits, 2*numberSize)
	for index := range *credits {
		codec.Uint64(c, &(*credits)[index].sequence)
		codec.Uint64(c, &(*credits)[index].durationMs)
	}
}

func (m *Machine) loadTimeCredits() {
	if stored := readRecord(m.store, tableTimeCredit.makeKey(), visitTimeCredits); stored != nil {
		m.timeCredits = *stored
	}
}

// listRunningCredits returns the credits that have shortened a window of the oldest pending claim, which must exist.
func (m *Machine) listRunningCredits() []timeCredit {
	oldest := m.pending.entries[0].sequence
	index := slices.IndexFunc(m.timeCredits, func(credit timeCredit) bool { return credit.sequence > oldest })
	if index < 0 {
		return nil
	}
	return m.timeCredits[index:]
}

// GetAvailableTimeCreditMs returns how much arbiter time the next leader may add for the change of leader.
func (m *Machine) GetAvailableTimeCreditMs() protocol.Uint64 {
	if !m.hasVersion5() || m.pending.count == 0 {
		return 0
	}
	available := protocol.Uint64(maxTimeCreditMs)
	for _, credit := range m.listRunningCredits() {
		available -= credit.durationMs
	}
	return available
}

// RecordTimeCredit precedes Apply for the entry with which a new leader adds time. nowMs is that entry's.
func (m *Machine) RecordTimeCredit(nowMs uint64) {
	durationMs := min(max(protocol.Uint64(nowMs), m.nowMs)-m.nowMs, m.GetAvailableTimeCreditMs())
	if durationMs == 0 {
		return
	}
	m.timeCredits = append(m.listRunningCredits(), timeCredit{m.getSequence(), durationMs})
	writeRecord(m, tableTimeCredit.makeKey(), visitTimeCredits, &m.timeCredits)
}
