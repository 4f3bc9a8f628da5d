// Package l1admin has the checks and procedures with which an operator changes a deployment's L1 contracts.
package l1admin

import (
	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Session is a deployment with its connections. The methods that read the cluster need Arbiter.
type Session struct {
	Network config.Network
	Domain  *protocol.Domain
	Client  *l1.Client
	Arbiter *client.Client
	// Portal is zero if the deployment's vault leads to it, or if it is yet to be deployed.
	Portal protocol.Address
}
