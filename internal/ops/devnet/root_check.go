package devnet

import (
	"errors"

	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
)

// DisableRootChecks lets the voters sign every resolved root from their next start, for a caller that seals epochs
// which no rollup node has.
func (d *Devnet) DisableRootChecks() (err error) {
	for _, instance := range d.GetInstances(deployment.Node) {
		err = errors.Join(err, deployment.EditConfig(instance, func(c *node.Config) { c.UnsafeSkipRootCheck = true }))
	}
	return err
}
