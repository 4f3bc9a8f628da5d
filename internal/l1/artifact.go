// Package l1 deploys, reads and calls the arbiter's L1 contracts and the OP Stack's. Only a restore searches
// logs. Everything else reads contract state, and so works with nodes that limit or prune their log index.
package l1

import (
	"embed"
	"encoding/json"
	"fmt"
	"path"
	"sync"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// contracts/build.js writes the artifacts.
//
//go:embed artifacts
var artifactFiles embed.FS

// Artifact is a compiled contract.
type Artifact struct {
	Name     string        `json:"-"`
	ABI      abi.ABI       `json:"abi"`
	Bytecode hexutil.Bytes `json:"bytecode"`
}

// Each artifact is decoded at its first use, so that a process without an L1 pays nothing for it.
var (
	relayArtifact    = loadArtifact("RootRelay")
	gameArtifact     = loadArtifact("ArbiterGame")
	vaultArtifact    = loadArtifact("BondVault")
	guardianArtifact = loadArtifact("PortalGuardian")

	portalArtifact           = loadArtifact("opstack/OptimismPortal2")
	factoryArtifact          = loadArtifact("opstack/DisputeGameFactory")
	proxyArtifact            = loadArtifact("opstack/Proxy")
	superchainConfigArtifact = loadArtifact("opstack/SuperchainConfig")
	systemConfigArtifact     = loadArtifact("opstack/SystemConfig")
	multicallArtifact        = loadArtifact("opstack/Multicall3")
)

func loadArtifact(name string) func() *Artifact {
	return sync.OnceValue(func() *Artifact {
		artifact := &Artifact{Name: path.Base(name)}
		encoded, err := artifactFiles.ReadFile("artifacts/" + name + ".json")
		if err == nil {
			err = json.Unmarshal(encoded, artifact)
		}
		if err != nil {
			panic(fmt.Sprintf("load the embedded artifact %s: %v", name, err))
		}
		return artifact
	})
}

// GetMulticallCode returns the runtime code of Multicall3, which viem expects on every L1.
func GetMulticallCode() []byte { return multicallArtifact().Bytecode }

// encodeCall returns the calldata of a method, or the constructor's arguments if method is empty. It panics if the
// argument types do not match the ABI, which is a programming error.
func (a *Artifact) encodeCall(method string, arguments ...any) []byte {
	data, err := a.ABI.Pack(method, arguments...)
	if err != nil {
		panic(fmt.Sprintf("encode %s.%s: %v", a.Name, method, err))
	}
	return data
}
