package admission

import "time"

// class is a share of the replica's capacity. A class without work leaves its share to the others.
type class int32

const (
	// classReserved holds the sequencer and the custodian.
	classReserved class = iota
	// classProver holds the clients that have delivered a proof that took effect.
	classProver
	classBonded
	// classNewcomer holds the clients that have proved nothing and have sent little junk.
	classNewcomer
	// classBulk holds the senders of extra proposals or of many costly queries.
	classBulk
	// classSpam holds the bonded senders of junk, and classSuspect the others.
	classSpam
	classSuspect
	classCount
)

var classParameters = [classCount]struct {
	name   string
	weight Cost
	// logWindowCount is the number of log windows that may be in flight when a job of the class starts.
	logWindowCount int
}{
	classReserved: {"reserved", 4, 4},
	classProver:   {"prover", 8, 4},
	classBonded:   {"bonded", 8, 3},
	classNewcomer: {"newcomer", 4, 2},
	classBulk:     {"bulk", 2, 1},
	classSpam:     {"spam", 1, 1},
	classSuspect:  {"suspect", 1, 1},
}

func (c class) hasPriority() bool { return c < classNewcomer }
func (c class) isJunk() bool      { return c >= classSpam }

// A client is demoted while it has more than toleratedStrikes. Honest agents get a few by losing races and by retrying.
const (
	toleratedStrikes = 16
	maxStrikes       = 32
	strikeLifetime   = time.Second
)

// client is the unit of fairness: all connections of one authenticated identity, or one anonymous connection.
// scheduler.mutex guards its fields.
type client struct {
	// flows is indexed by workKind.
	flows [workKindCount]flow
	// sessionCount counts the sessions of an identity. isRetained is set while a timer keeps the client without any.
	sessionCount int
	isRetained   bool

	isReserved, hasProved, isBonded bool
	// strikesExpireAt is when the last strike expires. Strikes expire one after another.
	strikesExpireAt time.Time
	// isLastStrikeJunk is false if the last strike was for valid bulk work.
	isLastStrikeJunk bool
}

func (c *client) getFlow(kind workKind) *flow {
	c.flows[kind].kind = kind
	return &c.flows[kind]
}

func (c *client) selectClass(now time.Time) class {
	isDemoted := c.strikesExpireAt.Sub(now) > toleratedStrikes*strikeLifetime
	switch {
	case c.isReserved:
		return classReserved
	case isDemoted && c.isLastStrikeJunk && c.isBonded:
		return classSpam
	case isDemoted && c.isLastStrikeJunk:
		return classSuspect
	case isDemoted:
		return classBulk
	case c.hasProved:
		return classProver
	case c.isBonded:
		return classBonded
	}
	return classNewcomer
}

func (c *client) addStrike(now time.Time, isJunk bool) {
	remaining := max(0, c.strikesExpireAt.Sub(now))
	c.strikesExpireAt, c.isLastStrikeJunk = now.Add(min(remaining+strikeLifetime, maxStrikes*strikeLifetime)), isJunk
}

// creditEffect rewards a submission that took effect and was not an extra proposal.
func (c *client) creditEffect(isProof bool) {
	if isProof {
		c.hasProved, c.strikesExpireAt = true, time.Time{}
	} else {
		c.strikesExpireAt = c.strikesExpireAt.Add(-strikeLifetime)
	}
}
