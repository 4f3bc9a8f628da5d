// Package l1admin has the checks and procedures with which an operator changes a deployment's L1 contracts.
package l1admin

import (
	"time"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// PollInterval is the time between two reads of a state for which a procedure waits.
const PollInterval = 500 * time.Millisecond

// Session is a deployment with its connections. The methods that read the cluster need Arbiter, and those that send a
// transaction need Wallet.
type Session struct {
	Network config.Network
	Domain  *protocol.Domain
	Client  *l1.Client
	Arbiter *client.Client
	Wallet  *l1.Wallet
	// Portal is zero if the deployment's vault leads to it, or if it is yet to be deployed.
	Portal protocol.Address
}
