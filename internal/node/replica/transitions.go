package replica

import "arbiter/internal/node/replica/certify"

// RegisterTransitions makes this replica sign transitions, and returns their collector. It must be called before Run.
// It signs and collects none while checkPortalPays returns an error.
func (r *Replica) RegisterTransitions(checkPortalPays func() error) *certify.Transitions {
	transitions := certify.NewTransitions(r.roots, r.statements, r.GetStateGeneration, checkPortalPays)
	r.RegisterStatement(certify.TransitionTopic, transitions.Check)
	return transitions
}
