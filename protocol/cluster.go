package protocol

// Config is what a client needs to sign submissions and verify roots.
type Config struct {
	Genesis     Genesis `json:"genesis"`
	GenesisHash Hash    `json:"genesisHash"`
	// Signers are the certificate addresses of the voting replicas.
	Signers []Address `json:"signers"`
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
	LogRejectionCount Uint64   `json:"logRejectionCount"`
	Members           []Member `json:"members"`
}
