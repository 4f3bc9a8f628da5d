package l1test

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

//go:embed testdata
var artifactFiles embed.FS

// LoadArtifact returns a contract of contracts/test, or one of an earlier version if name is COMMIT/CONTRACT.
func LoadArtifact(t *testing.T, name string) *l1.Artifact {
	encoded, err := artifactFiles.ReadFile("testdata/" + name + ".json")
	require.NoError(t, err)
	artifact := &l1.Artifact{Name: name}
	require.NoError(t, json.Unmarshal(encoded, artifact))
	return artifact
}

// Double is a deployed artifact of LoadArtifact.
type Double struct {
	Address  protocol.Address
	artifact *l1.Artifact
	stack    *Stack
}

// NewCall returns the call of a method.
func (d Double) NewCall(method string, arguments ...any) l1.Call {
	d.stack.t.Helper()
	data, err := d.artifact.ABI.Pack(method, arguments...)
	require.NoError(d.stack.t, err)
	return l1.Call{Description: d.artifact.Name + "." + method, To: d.Address, Data: data}
}

// Call sends a transaction of the stack's owner, which must succeed.
func (d Double) Call(method string, arguments ...any) {
	d.stack.t.Helper()
	d.stack.sendCall(d.NewCall(method, arguments...))
}

// Stack is the governance of a chain whose portal and SuperchainConfig are test doubles of the current OP Stack's.
type Stack struct {
	Portal, Registry Double
	// Lockbox has the zero address while the portal holds its ETH.
	Lockbox          Double
	SuperchainConfig protocol.Address
	Factory          protocol.Address

	t     *testing.T
	ctx   context.Context
	owner *l1.Wallet
}

// UpgradeStack upgrades a portal that owner has created with l1.Deploy. Its guardian and its factory stay, and it gets
// a registry that respects the same game type. The proof maturity delay is 1 s.
func UpgradeStack(ctx context.Context, t *testing.T, owner *l1.Wallet, contracts *l1.Contracts) *Stack {
	s := &Stack{Factory: contracts.Factory.Address, t: t, ctx: ctx, owner: owner}
	var err error
	s.SuperchainConfig, err = l1.Read(ctx, contracts.Portal,
		bindings.Portal.PackSuperchainConfig(), bindings.Portal.UnpackSuperchainConfig)
	require.NoError(t, err)
	guardian, err := l1.Read(ctx, contracts.Portal, bindings.Portal.PackGuardian(), bindings.Portal.UnpackGuardian)
	require.NoError(t, err)
	s.SetGuardian(guardian)
	s.Registry = s.CreateRegistry(l1.GetGameType(contracts.Domain), 0)
	s.Portal = s.CreateDouble("LockboxPortal", s.SuperchainConfig, big.NewInt(1))
	initialize, err := s.Portal.artifact.ABI.Pack("initialize", protocol.Address{}, s.Registry.Address)
	require.NoError(t, err)
	s.upgradeProxy(contracts.Portal.Address, s.Portal.Address, initialize)
	s.Portal.Address = contracts.Portal.Address
	return s
}

// UpgradeStack is the function of that name for a deployment of Owner.
func (c *Chain) UpgradeStack(d *Deployment) *Stack {
	return UpgradeStack(c.Context, c.t, c.Owner, d.Contracts)
}

// CreateDouble deploys a new instance of an artifact.
func (s *Stack) CreateDouble(name string, arguments ...any) Double {
	artifact := LoadArtifact(s.t, name)
	encoded, err := artifact.ABI.Pack("", arguments...)
	require.NoError(s.t, err)
	return Double{Address: s.createContract(artifact, encoded), artifact: artifact, stack: s}
}

// CreateRegistry returns a registry of s.Factory that the portal does not use yet.
func (s *Stack) CreateRegistry(gameType uint32, finalityDelaySeconds int64) Double {
	return s.CreateDouble("GameRegistry", s.SuperchainConfig, s.Factory, gameType, big.NewInt(finalityDelaySeconds))
}

// SetGuardian upgrades the SuperchainConfig, which keeps its pauses.
func (s *Stack) SetGuardian(guardian protocol.Address) {
	implementation := s.CreateDouble("ExpiringPause", guardian)
	s.upgradeProxy(s.SuperchainConfig, implementation.Address, bindings.Portal.PackGuardian())
}

// InstallSafe makes a new Safe the guardian. Its first module is none of the deputies', and has no code.
func (s *Stack) InstallSafe(deputies ...*l1.Wallet) Double {
	safe := s.CreateDouble("GuardianSafe")
	modules := []protocol.Address{{0xaa}}
	for _, deputy := range deputies {
		module := s.CreateDouble("DeputyPause", safe.Address, s.SuperchainConfig)
		consent, err := deputy.SignDeputyConsent(s.ctx, module.Address)
		require.NoError(s.t, err)
		module.Call("setDeputy", deputy.Address(), consent[:])
		modules = append(modules, module.Address)
	}
	safe.Call("setModules", modules)
	s.SetGuardian(safe.Address)
	return safe
}

// ReplaceLockbox moves the ETH to a new lockbox, which changes the pause identifier.
func (s *Stack) ReplaceLockbox() {
	s.moveLiquidity("initialize")
}

// MigratePortal gives the portal a new lockbox, and a new factory whose registry respects a stock game type.
func (s *Stack) MigratePortal() {
	const superGameType = 5
	implementation := s.createContract(&l1.Artifact{Bytecode: bindings.DisputeGameFactoryMetaData.Bin}, nil)
	s.Factory = s.createContract(&l1.Artifact{Bytecode: bindings.ProxyMetaData.Bin},
		bindings.AdminProxy.PackConstructor(s.owner.Address()))
	s.upgradeProxy(s.Factory, implementation, bindings.Factory.PackInitialize(s.owner.Address()))
	s.Registry = s.CreateRegistry(superGameType, 0)
	s.moveLiquidity("migrateToSharedDisputeGame")
}

func (s *Stack) moveLiquidity(portalMethod string) {
	previous := s.Lockbox
	s.Lockbox = s.CreateDouble("Lockbox", s.Portal.Address)
	s.Portal.Call(portalMethod, s.Lockbox.Address, s.Registry.Address)
	if previous.Address == (protocol.Address{}) {
		s.Portal.Call("migrateLiquidity")
	} else {
		previous.Call("migrateLiquidity", s.Lockbox.Address)
	}
}

func (s *Stack) createContract(artifact *l1.Artifact, arguments []byte) protocol.Address {
	var salt protocol.Hash
	rand.Read(salt[:])
	call, address := l1.NewCreationCall(salt, artifact, arguments)
	s.sendCall(call)
	return address
}

func (s *Stack) upgradeProxy(proxy, implementation protocol.Address, calldata []byte) {
	s.sendCall(l1.Call{To: proxy, Data: bindings.AdminProxy.PackUpgradeToAndCall(implementation, calldata)})
}

func (s *Stack) sendCall(call l1.Call) {
	s.t.Helper()
	_, err := s.owner.Send(s.ctx, call)
	require.NoError(s.t, err)
}
