package devnet

import (
	"encoding/json"
	"path/filepath"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// DescriptorName is the file that `arbiter devnet` writes once every process is ready.
const DescriptorName = "devnet.json"

// Descriptor describes a running devnet to scripts. Its paths are absolute.
type Descriptor struct {
	RollupRPCURL   string             `json:"rollupRpcUrl"`
	BridgeRPCURL   string             `json:"bridgeRpcUrl"`
	BlocksPerEpoch uint64             `json:"blocksPerEpoch"`
	Genesis        string             `json:"genesis"`
	Network        string             `json:"network"`
	Signers        []protocol.Address `json:"signers"`
	Custodian      keys.File          `json:"custodian,omitzero"`
	// User has funds on the rollup, and on L1 if there is one.
	User     keys.File           `json:"user"`
	Replicas []ProcessDescriptor `json:"replicas"`
	// Services holds every process that is not a replica.
	Services []ProcessDescriptor `json:"services"`
	L1       *L1Descriptor       `json:"l1,omitempty"`
	L2       *L2Descriptor       `json:"l2,omitempty"`
}

// L1Descriptor describes the L1 of `arbiter devnet --l1`.
type L1Descriptor struct {
	RPCURL             string           `json:"rpcUrl"`
	ChainID            uint64           `json:"chainId"`
	Portal             protocol.Address `json:"portal"`
	DisputeGameFactory protocol.Address `json:"disputeGameFactory"`
	BondVault          protocol.Address `json:"bondVault"`
	RootRelay          protocol.Address `json:"rootRelay"`
}

// ProcessDescriptor describes one process. Running Command again restarts it.
type ProcessDescriptor struct {
	Name        string   `json:"name"`
	RPCURL      string   `json:"rpcUrl,omitzero"`
	PeerAddress string   `json:"peerAddress,omitzero"`
	MetricsURL  string   `json:"metricsUrl,omitzero"`
	PID         int      `json:"pid"`
	DataDir     string   `json:"dataDir"`
	LogFile     string   `json:"logFile"`
	Command     []string `json:"command"`
}

// GetDescriptorPath returns the path that WriteDescriptor writes.
func (d *Devnet) GetDescriptorPath() string { return filepath.Join(d.Directory, DescriptorName) }

// WriteDescriptor writes the Descriptor of the current processes.
func (d *Devnet) WriteDescriptor() error {
	network := d.GetNetwork()
	descriptor := Descriptor{
		RollupRPCURL:   network.RollupURL,
		BridgeRPCURL:   network.BridgeURL,
		BlocksPerEpoch: uint64(d.Domain.BlocksPerEpoch),
		Genesis:        d.GetGenesisPath(),
		Network:        filepath.Join(d.Directory, config.NetworkFileName),
		Signers:        network.Signers,
		User:           d.GetAdminKey(deployment.UserKey),
	}
	if d.L1 == nil {
		descriptor.Custodian = d.GetAdminKey(deployment.CustodianKey)
	} else {
		contracts := d.L1.Contracts
		descriptor.L1 = &L1Descriptor{
			RPCURL: d.L1.URL, ChainID: uint64(d.Domain.Vault.L1ChainID), Portal: contracts.Portal.Address,
			DisputeGameFactory: contracts.Factory.Address, BondVault: contracts.Vault.Address,
			RootRelay: contracts.Relay.Address,
		}
	}
	if d.L2 != nil {
		descriptor.L2 = d.L2.getDescriptor()
	}
	for _, process := range d.listAllProcesses() {
		list := &descriptor.Services
		if process.Service == deployment.Node {
			list = &descriptor.Replicas
		}
		*list = append(*list, process.getDescriptor())
	}
	encoded, err := json.MarshalIndent(descriptor, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(d.GetDescriptorPath(), append(encoded, '\n'), 0o644)
}

func (p *Process) getDescriptor() ProcessDescriptor {
	descriptor := ProcessDescriptor{
		Name: p.Name, PeerAddress: p.PeerAddress, PID: p.GetPID(),
		DataDir: p.GetDataDirectory(), LogFile: p.LogPath, Command: p.Command,
	}
	if p.MetricsAddress != "" {
		descriptor.MetricsURL = p.GetMetricsURL()
	}
	if p.RPCAddress != "" {
		descriptor.RPCURL = p.GetRPCURL()
	}
	return descriptor
}
