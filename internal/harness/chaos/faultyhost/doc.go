// Package faultyhost is the command arbiter-bench chaos --faulty-host. The seed selects the host. Each kind of fault is
// an action of the attacker:
//
//   - lying_rollup_node: gives voters and agents wrong roots, 150 ms before the other nodes answer. Also required: an
//     alert, and a paid withdrawal.
//   - stolen_{operator,replica}_certificate: removes and adds voters, or asks them to sign other signers. Also
//     required: a paid withdrawal.
//   - stolen_{governor,guardian,bridge,agent}_key: signs deposits, governance actions and releases. An agent's key
//     endorses a forged root. Also required: a paid withdrawal.
//   - stolen_{sequencer,executor}_key: also seals false inputs, or proves the forged root valid. Also required: no
//     wrong resolution.
//   - stolen_host: resolves the forged root, has its voter sign it, undoes the pause and claims a forged withdrawal.
//     Also required: the monitors' alert.
//
// The attacker's replica runs the real program, so it forges no Raft message or snapshot.
package faultyhost
