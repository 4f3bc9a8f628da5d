package pki

// RoleRollup is the role of the nodes that replicate the rollup's inputs.
const RoleRollup Role = "rollup"
