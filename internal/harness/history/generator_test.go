package history

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

const (
	generatedWindowMs = 10
	identityCount     = 12
)

// The keys of the roles. Identities 1 to identityCount propose claims, and the first four can be vanguards.
var (
	operator   = protocol.Address{0xa0}
	sequencer  = protocol.Address{0xf0}
	prover     = protocol.Address{0xa1}
	vanguards  = []protocol.Address{{1}, {2}, {3}, {4}}
	executors  = []protocol.Address{{0xe0}, {0xe1}, {0xe2}, {0xe3}}
	governors  = []protocol.Address{{0xc0}, {0xc1}, {0xc2}, {0xc3}}
	bridgeKeys = []protocol.Address{{0xb0}, {0xb1}, {0xb2}}
)

// generator draws unsigned submissions from small ranges, so that they collide with each other and with the state.
type generator struct {
	*rand.Rand
	model *model
	// claimIDs holds the genesis and the claim of each accepted proposal.
	claimIDs []protocol.Hash
	// forgesReceipts lets receipts have any post-root.
	forgesReceipts bool
}

func pickItem[T any](g *generator, items []T) T { return items[g.IntN(len(items))] }

func (g *generator) drawSubset(addresses []protocol.Address, percent int) (subset []protocol.Address) {
	for _, address := range addresses {
		if g.IntN(100) < percent {
			subset = append(subset, address)
		}
	}
	return subset
}

func (g *generator) drawNumber(limit protocol.Uint64) protocol.Uint64 {
	return protocol.Uint64(g.Uint64N(uint64(limit)))
}

// drawNear usually returns expected, and otherwise an adjacent number.
func (g *generator) drawNear(expected protocol.Uint64) protocol.Uint64 {
	if g.IntN(5) > 0 {
		return expected
	}
	return max(expected, 1) - 1 + g.drawNumber(3)
}

func (g *generator) drawIdentity() protocol.Address {
	return protocol.Address{byte(1 + g.IntN(identityCount))}
}

// drawSequencer returns the sequencer, or a key that may have been or may become it.
func (g *generator) drawSequencer() protocol.Address {
	if current := g.model.parameters.Sequencer; current != (protocol.Address{}) && g.IntN(2) == 0 {
		return current
	}
	return protocol.Address{0xf0, byte(g.IntN(4))}
}

func (g *generator) drawGenesis() protocol.Genesis {
	genesis := protocol.Genesis{
		ChainID: 1, BlocksPerEpoch: 2, BlocksPerSegment: 1, WindowMs: generatedWindowMs, Bond: protocol.NewAmount(10),
		ProverSharePercent: 50, MaxExtraProposals: g.drawNumber(3),
		Sequencer: sequencer, Custodian: operator, Treasury: protocol.Address{0xd0}, Executors: executors[:3],
	}
	if g.IntN(4) == 0 {
		return genesis
	}
	genesis.RuleVersion = protocol.RuleVersion2 + g.drawNumber(2)
	genesis.AnchorBlock = g.drawNumber(2)
	genesis.NoticePeriodMs = g.drawNumber(2 * generatedWindowMs)
	genesis.FallbackWindowMs = generatedWindowMs + g.drawNumber(4*generatedWindowMs)
	genesis.Vanguards = g.drawSubset(vanguards, 50)
	genesis.Governors = governors[:3]
	genesis.GovernorThreshold = 2
	genesis.Bridges, genesis.Monitors, genesis.Guardians = bridgeKeys[:1], bridgeKeys[1:2], bridgeKeys[2:]
	return genesis
}

// generatedReleases are in the storage of every correct root.
var _, generatedReleases = protocoltest.NewReleases(0, 16, protocol.Address{0xaa}, protocol.NewAmount(3))

func executeSegment(preRoot protocol.Hash) protocol.Hash {
	preimage := generatedReleases[0].Proof.OutputRootProof
	preimage.StateRoot = preRoot
	return preimage.Hash()
}

func newCorrectProposal(parent *claim) *protocol.Propose {
	first := executeSegment(parent.getRoot())
	return &protocol.Propose{Parent: parent.id, Checkpoints: []protocol.Hash{first, executeSegment(first)}}
}

// drawClaim returns a recent claim of any status, or the last resolved one.
func (g *generator) drawClaim() *claim {
	recent := g.model.claims[pickItem(g, g.claimIDs[max(0, len(g.claimIDs)-8):])]
	if recent == nil || g.IntN(4) == 0 {
		return g.model.resolved[g.model.getResolvedEpoch()]
	}
	return recent
}

func (g *generator) drawProposal() *protocol.Propose {
	proposal := newCorrectProposal(g.drawClaim())
	proposal.Nonce = g.drawNumber(3)
	if g.IntN(4) == 0 {
		proposal.Checkpoints[g.IntN(2)] = protocol.Hash{byte(g.IntN(2))}
	}
	return proposal
}

func (g *generator) drawReceipts(target *claim) (receipts []protocol.Receipt) {
	for segment := range protocol.Uint64(2) {
		receipt := protocol.Receipt{Epoch: target.epoch, Segment: segment, Beneficiary: prover}
		if target.epoch > 0 {
			receipt.PreRoot = target.getPreRoot(segment)
			receipt.PostRoot = executeSegment(receipt.PreRoot)
		}
		if g.forgesReceipts && g.IntN(8) == 0 {
			receipt.PostRoot = protocol.Hash{byte(g.IntN(2))}
		}
		receipts = append(receipts, receipt)
	}
	return receipts
}

func (g *generator) drawGovernance() *protocol.Governance {
	action := &protocol.Governance{Number: g.drawNear(g.model.governanceCount + 1)}
	switch g.IntN(10) {
	case 0, 1:
		action.Cancel = max(1, g.drawNear(g.model.governanceCount))
	case 2, 3:
		role := pickItem(g, [][]protocol.Address{vanguards, vanguards, governors, executors, bridgeKeys})
		action.Revoke = &protocol.Revocation{Keys: []protocol.Address{pickItem(g, role)}}
	case 4:
		action.Revoke = &protocol.Revocation{
			Keys: []protocol.Address{pickItem(g, executors[:2])}, Compromised: true,
			Executors: g.drawSubset(executors[2:], 50), Vanguards: g.drawSubset(vanguards, 20),
		}
	case 5:
		action.Revoke = &protocol.Revocation{Keys: []protocol.Address{g.drawSequencer()}, Compromised: g.IntN(4) > 0}
	}
	if action.Cancel == 0 && (action.Revoke == nil || g.IntN(3) == 0) {
		change := g.model.parameters.Clone()
		change.WindowMs = generatedWindowMs + g.drawNumber(generatedWindowMs)
		change.FallbackWindowMs = change.WindowMs + g.drawNumber(3*generatedWindowMs)
		change.Bond = protocol.NewAmount(5 + g.Uint64N(15))
		change.MaxExtraProposals = g.drawNumber(3)
		change.Treasury = protocol.Address{0xd0, byte(g.IntN(2))}
		change.Sequencer = g.drawSequencer()
		change.Vanguards = g.drawSubset(vanguards, 40)
		change.Governors = subtractAddresses(governors, g.model.revokedKeys)
		change.GovernorThreshold = min(2, protocol.Uint64(len(change.Governors)))
		change.Bridges = g.drawSubset(bridgeKeys, 50)
		change.Guardians = g.drawSubset(bridgeKeys, 50)
		if action.Revoke == nil || !slices.ContainsFunc(action.Revoke.Keys, change.HasAddress) {
			action.Change = &change
			action.WithoutVanguards = len(change.Vanguards) == 0 && g.IntN(2) == 0
		}
	}
	if action.Cancel == 0 && g.IntN(10) == 0 {
		action.SignerSets = []protocol.SignerSet{{Version: 1, Signers: []protocol.Address{operator}}}
	}
	if action.Cancel == 0 && g.IntN(10) == 0 {
		action.SpentWithdrawals = []protocol.Hash{g.drawRelease().WithdrawalHash, g.drawRelease().WithdrawalHash}
	}
	return action
}

func (g *generator) drawRelease() *protocol.Release {
	epoch := g.drawNear(g.model.getResolvedEpoch())
	release := pickItem(g, generatedReleases)
	release.Epoch = epoch
	proof := *release.Proof
	if epoch > 0 && epoch <= g.model.getResolvedEpoch() {
		proof.OutputRootProof.StateRoot = g.model.resolved[epoch].checkpoints[0]
	}
	release.Proof = &proof
	switch g.IntN(8) {
	case 0, 1:
		release.Proof = nil
	case 2:
		release.Proof = nil
		release.Imported = true
	case 3:
		release.Target = g.drawIdentity()
	}
	return &release
}

func (g *generator) drawBridgeControl() *protocol.BridgeControl {
	control := &protocol.BridgeControl{Version: g.drawNear(g.model.bridge.Version), Note: g.drawNumber(2).String()}
	control.Action = pickItem(g, []protocol.BridgeAction{
		protocol.BridgePause, protocol.BridgeResume, protocol.BridgeResume, protocol.BridgeDeny, protocol.BridgeOpen,
	})
	if control.Action == protocol.BridgeDeny || control.Action == protocol.BridgePause {
		control.Epoch = max(1, g.drawNear(g.model.getResolvedEpoch()))
	}
	return control
}

// drawSubmission returns a well-formed submission, and the signers of its receipts or of its governance action.
func (g *generator) drawSubmission() (s protocol.Submission, cosigners []protocol.Address) {
	s.Sender = g.drawIdentity()
	target := g.drawClaim()
	switch weight := g.IntN(100); {
	case weight < 8:
		s.Seal = &protocol.Seal{Epoch: g.drawNear(protocol.Uint64(len(g.model.seals) + 1))}
		s.Sender = pickItem(g, []protocol.Address{cmp.Or(g.model.parameters.Sequencer, s.Sender), g.drawSequencer()})
	case weight < 25:
		id := hashName(g.drawNumber(500).String())
		s.Deposit = &protocol.Deposit{DepositID: id, Account: s.Sender, Amount: protocol.NewAmount(5 + g.Uint64N(20))}
		s.Sender = operator
	case weight < 65:
		s.Propose = g.drawProposal()
	case weight < 77:
		targets := []protocol.Hash{target.id, g.drawClaim().id}
		s.ProveFault = &protocol.ProveFault{Receipt: pickItem(g, g.drawReceipts(target)), Targets: targets}
		cosigners = []protocol.Address{pickItem(g, executors)}
	case weight < 83:
		s.ProveValidity = &protocol.ProveValidity{ClaimID: target.id, Receipts: g.drawReceipts(target)}
		cosigners = []protocol.Address{pickItem(g, executors)}
	case weight < 86:
		s.Withdraw = &protocol.Withdraw{Version: g.drawNear(g.model.getAccount(s.Sender).version)}
	case weight < 92:
		s.Governance = g.drawGovernance()
		cosigners = append(g.drawSubset(governors, 80), operator)
	case weight < 96:
		s.Release = g.drawRelease()
		if g.model.ruleVersion >= protocol.RuleVersion4 && g.IntN(3) > 0 {
			s.ReleaseBatch, s.Release = &protocol.ReleaseBatch{Releases: []protocol.Release{*s.Release}}, nil
			for range g.IntN(3) {
				s.ReleaseBatch.Releases = append(s.ReleaseBatch.Releases, *g.drawRelease())
			}
		}
		s.Sender = pickItem(g, bridgeKeys)
	default:
		s.BridgeControl = g.drawBridgeControl()
		s.Sender = pickItem(g, bridgeKeys)
	}
	return s, cosigners
}
