// Package inputlog replicates the rollup's inputs: which blocks exist, and which signed transactions each holds.
//
// The leader of a term, the sequencer, publishes one State at a time, and the next only once a majority has the last
// on disk. So only the newest state can be uncommitted, and a node replaces it whole. Older inputs never change, and a
// node that lacks them fetches them from any other. A candidate collects promises from a majority and continues from
// the newest state among them. Members change one at a time, and a state's own members decide its majority.
//
// A node is untrusted if its directory may have lost a promise or a state. It follows, but counts toward no majority
// until it has won an election among enough other members to intersect every majority that included it.
package inputlog

import (
	"cmp"
	"slices"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// Term orders leaders. It includes the candidate's name, so no two nodes ever lead the same term.
type Term struct {
	Number uint64 `json:"number"`
	Leader string `json:"leader"`
}

func (t Term) compare(other Term) int {
	return cmp.Or(cmp.Compare(t.Number, other.Number), cmp.Compare(t.Leader, other.Leader))
}

// Position identifies and orders states.
type Position struct {
	Term    Term   `json:"term"`
	Version uint64 `json:"version"`
}

func (p Position) compare(other Position) int {
	return cmp.Or(p.Term.compare(other.Term), cmp.Compare(p.Version, other.Version))
}

// Member is a node that votes.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Acknowledged is a position that the member has had on disk. If it reports an earlier one, it was rolled back.
	Acknowledged Position `json:"acknowledged"`
}

// BlockInputs is the encoded signed transactions that are offered to a block. Execution skips the invalid ones.
type BlockInputs struct {
	Block        protocol.Uint64 `json:"block"`
	Transactions [][]byte        `json:"transactions"`
}

// Page is the committed inputs of a range of blocks that ends at LastBlock. Blocks without transactions are omitted.
type Page struct {
	Inputs    []BlockInputs   `json:"inputs,omitempty"`
	LastBlock protocol.Uint64 `json:"lastBlock"`
}

// State is the end of the log. Its slices are never modified.
type State struct {
	Position
	// Page covers the blocks after BaseBlock. The blocks up to BaseBlock are committed.
	Page
	BaseBlock protocol.Uint64 `json:"baseBlock"`
	Members   []Member        `json:"members"`
	// LeaderHead is the last block that the leader had executed. Other nodes compare their own with it.
	LeaderHead opstack.BlockID `json:"leaderHead"`
	// IsInitial means that Members comes from a configuration file, and that no leader has published it.
	IsInitial bool `json:"isInitial"`
	// IsCommitted is set once the holder knows that a majority has the state.
	IsCommitted bool `json:"isCommitted"`
}

// compareState orders every published state after every initial one, whose position comes from another history.
func (s *State) compareState(other *State) int {
	switch {
	case s.IsInitial == other.IsInitial:
		return s.compare(other.Position)
	case s.IsInitial:
		return -1
	}
	return 1
}

// HasMember reports whether the named node votes.
func (s *State) HasMember(name string) bool {
	return slices.ContainsFunc(s.Members, func(member Member) bool { return member.Name == name })
}

func (s *State) countMembers(isCounted func(Member) bool) int {
	count := 0
	for _, member := range s.Members {
		if isCounted(member) {
			count++
		}
	}
	return count
}

func (s *State) getMajority() int { return len(s.Members)/2 + 1 }

// Record is what a node stores besides the committed inputs.
type Record struct {
	Name      string `json:"name"`
	IsTrusted bool   `json:"isTrusted"`
	// Promised is the lowest term whose leader the node acknowledges. It is at least Accepted.Term.
	Promised Term  `json:"promised"`
	Accepted State `json:"accepted"`
	// CommittedBlock is the last block whose inputs are in storage. It is at least Accepted.BaseBlock.
	CommittedBlock protocol.Uint64 `json:"committedBlock"`
}

// Status is a node's answer to every exchange.
type Status struct {
	Record
	// IsLeader means that the node has committed a state in the term Promised.
	IsLeader bool `json:"isLeader"`
	// HasLeader means that the node leads or has recently heard from a leader or a candidate.
	HasLeader     bool            `json:"hasLeader"`
	ExecutedBlock protocol.Uint64 `json:"executedBlock"`
}

// Storage holds a node's record and committed inputs.
type Storage interface {
	// Save writes the record and adds the inputs, atomically and after all earlier writes.
	Save(record Record, inputs []BlockInputs, mustSync bool) error
	// ReadInputs returns a page of bounded size that starts after afterBlock and ends at or before lastBlock.
	ReadInputs(afterBlock, lastBlock protocol.Uint64) (Page, error)
}
