// Package bindings encodes the calls and decodes the results of the L1 contracts. contracts/build.js generates the
// other files with abigen. opstack.LICENSE covers the OP Stack's bytecode.
package bindings

// The bindings have no state, and are safe for concurrent use.
var (
	Relay    = NewRootRelay()
	Game     = NewArbiterGame()
	Vault    = NewBondVault()
	Guardian = NewPortalGuardian()
	Batcher  = NewWithdrawalBatcher()

	Probe          = NewPauseProbe()
	Successor      = NewSuccessorRelay()
	Replacement    = NewReplacementRelay()
	UnchainedRelay = NewIUnchainedRelay()

	Portal     = NewOptimismPortal2()
	Factory    = NewDisputeGameFactory()
	AdminProxy = NewProxy()
	Superchain = NewSuperchainConfig()
	System     = NewSystemConfig()

	Registry      = NewIAnchorStateRegistry()
	ExpiringPause = NewIExpiringPause()
	LockboxPortal = NewILockboxPortal()
	GasToken      = NewIGasTokenConfig()
	Safe          = NewISafe()
	Deputy        = NewIDeputyPauseModule()
	Messenger     = NewIMessenger()
)
