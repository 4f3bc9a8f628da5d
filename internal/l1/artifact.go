// Package l1 deploys, reads and calls the arbiter's L1 contracts and the OP Stack's. Only a restore and the status of
// a finalized withdrawal search logs. Everything else works with nodes that limit or prune their log index.
package l1

import (
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"

	"arbiter/internal/l1/bindings"
)

// Artifact is a compiled contract.
type Artifact struct {
	Name string  `json:"-"`
	ABI  abi.ABI `json:"abi"`
	// Bytecode is the creation code in hexadecimal. An interface has none.
	Bytecode string `json:"bytecode"`
}

var (
	relayArtifact    = &Artifact{"RootRelay", bindings.Relay.GetABI(), bindings.RootRelayMetaData.Bin}
	gameArtifact     = &Artifact{"ArbiterGame", bindings.Game.GetABI(), bindings.ArbiterGameMetaData.Bin}
	vaultArtifact    = &Artifact{"BondVault", bindings.Vault.GetABI(), bindings.BondVaultMetaData.Bin}
	guardianArtifact = &Artifact{"PortalGuardian", bindings.Guardian.GetABI(), bindings.PortalGuardianMetaData.Bin}

	replacementArtifact = &Artifact{
		"ReplacementRelay", bindings.Replacement.GetABI(), bindings.ReplacementRelayMetaData.Bin,
	}
	successorArtifact = &Artifact{
		"SuccessorRelay", bindings.Successor.GetABI(), bindings.SuccessorRelayMetaData.Bin,
	}
	batcherArtifact = &Artifact{
		"WithdrawalBatcher", bindings.Batcher.GetABI(), bindings.WithdrawalBatcherMetaData.Bin,
	}
	probeArtifact          = &Artifact{"PauseProbe", bindings.Probe.GetABI(), bindings.PauseProbeMetaData.Bin}
	unchainedRelayArtifact = &Artifact{Name: "RootRelay", ABI: bindings.UnchainedRelay.GetABI()}

	portalArtifact  = &Artifact{"OptimismPortal2", bindings.Portal.GetABI(), bindings.OptimismPortal2MetaData.Bin}
	factoryArtifact = &Artifact{
		"DisputeGameFactory", bindings.Factory.GetABI(), bindings.DisputeGameFactoryMetaData.Bin,
	}
	proxyArtifact            = &Artifact{"Proxy", bindings.AdminProxy.GetABI(), bindings.ProxyMetaData.Bin}
	superchainConfigArtifact = &Artifact{
		"SuperchainConfig", bindings.Superchain.GetABI(), bindings.SuperchainConfigMetaData.Bin,
	}
	systemConfigArtifact = &Artifact{"SystemConfig", bindings.System.GetABI(), bindings.SystemConfigMetaData.Bin}

	registryArtifact  = &Artifact{Name: "AnchorStateRegistry", ABI: bindings.Registry.GetABI()}
	safeArtifact      = &Artifact{Name: "Safe", ABI: bindings.Safe.GetABI()}
	deputyArtifact    = &Artifact{Name: "DeputyPauseModule", ABI: bindings.Deputy.GetABI()}
	messengerArtifact = &Artifact{Name: "L1CrossDomainMessenger", ABI: bindings.Messenger.GetABI()}
)

// errorArtifacts have the custom errors that explainRevert names.
var errorArtifacts = []*Artifact{
	relayArtifact, vaultArtifact, gameArtifact, guardianArtifact, factoryArtifact, portalArtifact, deputyArtifact,
	{ABI: bindings.LockboxPortal.GetABI()}, {ABI: bindings.ExpiringPause.GetABI()},
}

// GetMulticallCode returns the runtime code of Multicall3, which viem expects on every L1.
func GetMulticallCode() []byte { return common.FromHex(bindings.Multicall3MetaData.Bin) }

// describeCall returns the names of the contract and of the method that calldata selects.
func (a *Artifact) describeCall(calldata []byte) string {
	method, err := a.ABI.MethodById(calldata)
	if err != nil {
		return a.Name
	}
	return a.Name + "." + method.RawName
}
