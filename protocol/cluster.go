package protocol

import "encoding/json"

// Config is what a client needs to sign submissions and verify roots.
type Config struct {
	Genesis     Genesis `json:"genesis"`
	GenesisHash Hash    `json:"genesisHash"`
	// Signers are the certificate addresses of the voting replicas.
	Signers []Address `json:"signers"`
	Rules
}

// UnmarshalJSON implements json.Unmarshaler. It derives Rules from the genesis if the reply has none, as that of a
// replica that knows only rule version 1.
func (c *Config) UnmarshalJSON(data []byte) error {
	type plainConfig Config
	err := json.Unmarshal(data, (*plainConfig)(c))
	if err == nil && c.RuleVersion == 0 {
		c.Rules = c.Genesis.GetInitialRules()
	}
	return err
}

// Member is one replica of the cluster, as the answering replica last observed it.
type Member struct {
	Name   string  `json:"name"`
	Signer Address `json:"signer"`
	// Voter is false until an added replica has caught up as a learner.
	Voter        bool   `json:"voter"`
	Reachable    bool   `json:"reachable"`
	Ready        bool   `json:"ready"`
	AppliedIndex Uint64 `json:"appliedIndex"`
	// NonVoting is set for a replica that serves clients and never becomes a voter.
	NonVoting bool `json:"nonVoting,omitzero"`
	// MaxRuleVersion is the highest rule version that the replica's release supports, or 0 if that is unknown.
	MaxRuleVersion Uint64 `json:"maxRuleVersion,omitzero"`
}

// Status is the local view of one replica. A replica reports it even while it serves nothing else.
type Status struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Ready   bool   `json:"ready"`
	// Detail explains why the replica is not ready.
	Detail string `json:"detail,omitzero"`
	// Leader is the leader's name, or "" if none is known.
	Leader       string `json:"leader"`
	Term         Uint64 `json:"term"`
	AppliedIndex Uint64 `json:"appliedIndex"`
	// StateHash is equal on all replicas at equal AppliedIndex.
	StateHash Hash `json:"stateHash"`
	// LogRejectionCount counts the committed submissions that the state machine rejected since the process started.
	LogRejectionCount Uint64    `json:"logRejectionCount"`
	Members           []Member  `json:"members"`
	RuleVersion       Uint64    `json:"ruleVersion,omitzero"`
	RootCheck         RootCheck `json:"rootCheck,omitzero"`
	// SealedEpoch is that of the replica's own state, which can lag.
	SealedEpoch Uint64 `json:"sealedEpoch,omitzero"`
	// NextSignerVersion is the lowest version that the next set of signers can have.
	NextSignerVersion Uint64 `json:"nextSignerVersion,omitzero"`
}

// RootCheck is the state of a voter's comparison of the resolved roots with its rollup node.
type RootCheck struct {
	// ConfirmedEpoch is the last epoch whose root the voter may sign.
	ConfirmedEpoch Uint64 `json:"confirmedEpoch"`
	// Problem is empty unless the rollup node is not configured, is down or disagrees.
	Problem string `json:"problem,omitzero"`
}
