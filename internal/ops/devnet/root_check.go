package devnet

import (
	"errors"

	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// DisableRootChecks lets the voters sign every resolved root from their next start, for a caller that seals epochs
// which no rollup node has.
func (d *Devnet) DisableRootChecks() (err error) {
	disableCheck := func(c *node.Config) {
		c.RollupURLs = nil
		// An earlier version, which has written an earlier genesis, needs no more and rejects this key.
		c.UnsafeSkipRootCheck = d.Domain.RuleVersion >= protocol.RuleVersion4
	}
	for _, instance := range d.GetInstances(deployment.Node) {
		err = errors.Join(err, deployment.EditConfig(instance, disableCheck))
	}
	return err
}
