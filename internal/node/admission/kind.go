package admission

// Kind is a kind of work. Each class of clients has one queue per kind, so a flood of one kind delays no other.
type Kind uint8

// The kinds of work.
const (
	// KindCredential is the verification of a connection credential or of an authentication.
	KindCredential Kind = iota
	// KindTLSHandshake is the key exchange and the signature of a TLS handshake.
	KindTLSHandshake
	// KindSetup is the overhead of an HTTP request, and the calls that precede an authentication.
	KindSetup
	// KindReceive is the reading of bytes beyond a connection's allowance.
	KindReceive
	// KindDecode is the parsing of a large message.
	KindDecode
	// KindStatus is a reply of constant size, or a notification of roots, that needs no access to the store.
	KindStatus
	// KindLookup is a reply of constant size from the store.
	KindLookup
	// KindDispute is a part of a list that provers or bridges need.
	KindDispute
	// KindPage is a part of any other list or of a dashboard file. A bond gives it no priority.
	KindPage
	// KindCertificate is the collection of signatures from other replicas.
	KindCertificate
	// KindStatement is the start of a collection of signatures for a payer.
	KindStatement
	// KindEventStream is one notification of a subscription to events.
	KindEventStream
	// KindSubmission is one step of a submission's checks.
	KindSubmission
	kindCount
)

// dependency is what a job can block on. Each has its own workers, so that a job never waits for another's.
type dependency uint8

const (
	dependsOnNothing dependency = iota
	// dependsOnStore blocks while a log entry is applied, and on the disk.
	dependsOnStore
	// dependsOnAccounts blocks likewise. It keeps an agent's credential from waiting for the public's slow reads.
	dependsOnAccounts
	dependsOnPeers
	dependencyCount
)

func (k Kind) getDependency() dependency {
	switch k {
	case KindCredential:
		return dependsOnAccounts
	case KindLookup, KindDispute, KindPage, KindEventStream, KindSubmission:
		return dependsOnStore
	case KindCertificate, KindStatement:
		return dependsOnPeers
	}
	return dependsOnNothing
}

// isHandshake reports whether a connection credential gives priority to the kind.
func (k Kind) isHandshake() bool { return k <= KindSetup }

// isCapped reports whether a queue of the kind is limited to a small share of the processors even if the others are
// idle, since those may be another process's.
func (k Kind) isCapped() bool {
	switch k {
	case KindSetup, KindStatus, KindSubmission:
		return false
	}
	return true
}

// class is a group of clients with a guaranteed share of its tier.
type class uint8

const (
	// classReserved holds the identities that the parameters name.
	classReserved class = iota
	// classParticipant holds the clients that have a pending proposal, or have delivered a proof that took effect.
	classParticipant
	classBonded
	// classDefault holds the clients that have proved nothing.
	classDefault
	// classBulk holds everybody's KindPage work, and the submissions of clients that send many extra proposals.
	classBulk
	// classDemoted holds the submissions and the input of clients that send junk.
	classDemoted
	classCount
)

// tier is a set of classes with its own workers, CPU budget and bandwidth. No tier can use another's.
type tier uint8

const (
	tierReserved tier = iota
	tierBonded
	tierPublic
	tierCount
)

var classParameters = [classCount]struct {
	metricLabel string
	tier        tier
	weight      int
	// logWindowCount is the number of log windows that may be in flight when a submission's job starts.
	// It is equal within tierBonded, or a flood of participants would starve a bonded agent's first proposal.
	logWindowCount int
	// protectionLevel is connlimit.Protection.Level.
	protectionLevel int
}{
	classReserved:    {"reserved", tierReserved, 4, 5, 3},
	classParticipant: {"participant", tierBonded, 8, 3, 2},
	classBonded:      {"bonded", tierBonded, 4, 3, 1},
	classDefault:     {"default", tierPublic, 4, 2, 0},
	classBulk:        {"bulk", tierPublic, 2, 1, 0},
	classDemoted:     {"demoted", tierPublic, 1, 1, 0},
}

func (c class) hasPriority() bool { return c < classDefault }
