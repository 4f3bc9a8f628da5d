// Package protocoltest generates deployments and signed submissions for tests.
package protocoltest

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// Deployment is a genesis and its keys. It signs submissions for a model rollup in which each segment hashes its
// pre-root.
type Deployment struct {
	Domain                         *protocol.Domain
	Sequencer, Custodian, Executor *protocol.Signer
	// Under rule version 2 these are the only governor, bridge and guardian, unless the genesis was given others.
	Governor, Bridge, Guardian *protocol.Signer
}

// NewDeployment returns a deployment with 4 segments and a window of one hour, unless changes set other values.
func NewDeployment(t testing.TB, changes ...func(*protocol.Genesis)) *Deployment {
	t.Helper()
	d := &Deployment{
		Sequencer: protocol.GenerateSigner(), Custodian: protocol.GenerateSigner(), Executor: protocol.GenerateSigner(),
		Governor: protocol.GenerateSigner(), Bridge: protocol.GenerateSigner(), Guardian: protocol.GenerateSigner(),
	}
	genesis := protocol.Genesis{
		ChainID: 901, GenesisRoot: GenerateHash(), BlocksPerEpoch: 40, BlocksPerSegment: 10, WindowMs: 3_600_000,
		Bond: protocol.NewAmount(1000), ProverSharePercent: 50, MaxExtraProposals: 4096,
		Sequencer: d.Sequencer.Address(), Custodian: d.Custodian.Address(), Treasury: protocol.Address{1},
		Executors: []protocol.Address{d.Executor.Address()},
	}
	for _, change := range changes {
		change(&genesis)
	}
	if genesis.RuleVersion >= protocol.RuleVersion2 {
		d.assignDefaultRoles(&genesis)
	}
	var err error
	d.Domain, err = protocol.NewDomain(genesis)
	require.NoError(t, err)
	return d
}

// WithLatestRules is a change for NewDeployment that selects the latest rule version instead of version 1.
func WithLatestRules(genesis *protocol.Genesis) { genesis.RuleVersion = protocol.LatestRuleVersion }

func (d *Deployment) assignDefaultRoles(genesis *protocol.Genesis) {
	if genesis.Governors == nil {
		genesis.Governors = []protocol.Address{d.Governor.Address()}
		genesis.GovernorThreshold = 1
	}
	if genesis.Bridges == nil {
		genesis.Bridges = []protocol.Address{d.Bridge.Address()}
	}
	if genesis.Guardians == nil {
		genesis.Guardians = []protocol.Address{d.Guardian.Address()}
	}
}

// GenerateHash returns a random hash.
func GenerateHash() (hash protocol.Hash) {
	_, _ = rand.Read(hash[:]) // It never fails.
	return hash
}

// Sign signs a submission. It panics if the submission is malformed.
func (d *Deployment) Sign(signer *protocol.Signer, submission protocol.Submission) *protocol.Submission {
	if _, err := d.Domain.Sign(&submission, signer); err != nil {
		panic(err)
	}
	return &submission
}

func computeInputsRoot(epoch protocol.Uint64) protocol.Hash {
	return sha256.Sum256(fmt.Append(nil, "inputs", epoch))
}

// SignSeal returns the seal of an epoch.
func (d *Deployment) SignSeal(epoch protocol.Uint64) *protocol.Submission {
	seal := &protocol.Seal{Epoch: epoch, InputsRoot: computeInputsRoot(epoch)}
	return d.Sign(d.Sequencer, protocol.Submission{Seal: seal})
}

// SignBond returns a new deposit of one bond.
func (d *Deployment) SignBond(account protocol.Address) *protocol.Submission {
	deposit := &protocol.Deposit{DepositID: GenerateHash(), Account: account, Amount: d.Domain.Bond}
	return d.Sign(d.Custodian, protocol.Submission{Deposit: deposit})
}

// Claim is the content of a claim.
type Claim struct {
	ID, Parent, ParentRoot protocol.Hash
	Epoch                  protocol.Uint64
	Checkpoints            []protocol.Hash
}

// GetRoot returns the claim's last checkpoint.
func (c Claim) GetRoot() protocol.Hash { return c.Checkpoints[len(c.Checkpoints)-1] }

// GetGenesisClaim returns the claim of epoch 0.
func (d *Deployment) GetGenesisClaim() Claim {
	return Claim{ID: d.Domain.GenesisHash, Checkpoints: []protocol.Hash{d.Domain.GenesisRoot}}
}

// ComputeChild returns the correct child of a claim.
func (d *Deployment) ComputeChild(parent Claim) Claim {
	child := Claim{Parent: parent.ID, ParentRoot: parent.GetRoot(), Epoch: parent.Epoch + 1}
	for root := parent.GetRoot(); len(child.Checkpoints) < d.Domain.SegmentCount(); {
		root = opstack.OutputRootProof{StateRoot: root}.Hash()
		child.Checkpoints = append(child.Checkpoints, root)
	}
	child.ID = protocol.ComputeClaimID(child.Parent, child.Checkpoints)
	return child
}

// GenerateFaultyChild returns a new child of a claim whose last segment is wrong.
func (d *Deployment) GenerateFaultyChild(parent Claim) Claim {
	child := d.ComputeChild(parent)
	child.Checkpoints[len(child.Checkpoints)-1] = GenerateHash()
	child.ID = protocol.ComputeClaimID(child.Parent, child.Checkpoints)
	return child
}

// SignProposal returns a proposal of a claim.
func (d *Deployment) SignProposal(proposer *protocol.Signer, claim Claim, nonce protocol.Uint64) *protocol.Submission {
	propose := &protocol.Propose{Parent: claim.Parent, Checkpoints: claim.Checkpoints, Nonce: nonce}
	return d.Sign(proposer, protocol.Submission{Propose: propose})
}

// SignReceipts returns the receipt of each segment of a correct claim.
func (d *Deployment) SignReceipts(correct Claim, beneficiary protocol.Address) (receipts []protocol.Receipt) {
	preRoot := correct.ParentRoot
	for segment, postRoot := range correct.Checkpoints {
		receipt := protocol.Receipt{
			Epoch: correct.Epoch, Segment: protocol.Uint64(segment), InputsRoot: computeInputsRoot(correct.Epoch),
			PreRoot: preRoot, PostRoot: postRoot, Beneficiary: beneficiary,
		}
		receipt.Signature = d.Executor.SignDigest(d.Domain.HashReceipt(&receipt))
		receipts = append(receipts, receipt)
		preRoot = postRoot
	}
	return receipts
}

// SignFaultProof returns a proof against targets with the last receipt of a correct claim.
func (d *Deployment) SignFaultProof(
	prover *protocol.Signer, correct Claim, targets ...protocol.Hash,
) *protocol.Submission {
	receipts := d.SignReceipts(correct, prover.Address())
	proof := &protocol.ProveFault{Receipt: receipts[len(receipts)-1], Targets: targets}
	return d.Sign(prover, protocol.Submission{ProveFault: proof})
}

// SignValidityProof returns the proof of a correct claim.
func (d *Deployment) SignValidityProof(prover *protocol.Signer, correct Claim) *protocol.Submission {
	proof := &protocol.ProveValidity{ClaimID: correct.ID, Receipts: d.SignReceipts(correct, prover.Address())}
	return d.Sign(prover, protocol.Submission{ProveValidity: proof})
}

// SignGovernance returns the submission of an action that d.Governor has signed.
func (d *Deployment) SignGovernance(action protocol.Governance) *protocol.Submission {
	action.Signatures = []protocol.Signature{d.Governor.SignDigest(d.Domain.HashGovernance(&action))}
	return d.Sign(d.Guardian, protocol.Submission{Governance: &action})
}
