package replica

import "arbiter/internal/node/replica/certify"

// RegisterTransitions makes this replica sign transitions, and returns their collector. It must be called before Run.
func (r *Replica) RegisterTransitions() *certify.Transitions {
	transitions := certify.NewTransitions(r.roots, r.statements, r.GetStateGeneration)
	r.RegisterStatement(certify.TransitionTopic, transitions.Check)
	return transitions
}
