// Package prover holds back proofs as follows.
//
// A proof can leave one claim without siblings, which then resolves. That is harmless in an epoch whose correct claim
// the prover backs. So the prover backs every epoch that it can judge before it submits a proof. It also reads the
// arbiter just before each proof, and holds the proof in two cases:
//
//   - The first epoch that it can't judge has a claim within P of its deadline.
//   - Its own proposal is refused, with entry_closed, insufficient_bond or eliminated, and the proof would leave one
//     wrong claim that can resolve. It submits the other proofs, one at a time. Convicting the endorsed claim reopens
//     the tournament.
package prover
