package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// signersTopic names the statement whose payload is a SignerChange in JSON. The payload's signatures are those
// of the incoming signers, which prove with them that they have their keys.
const signersTopic = "signers"

// signerApprovals are the sets of signers to which a voter may agree.
type signerApprovals struct {
	// isGoverned is false in a deployment without governors, which may change to any set.
	isGoverned bool
	sets       []protocol.SignerSet
	// history holds the verified actions.
	history []protocol.GovernanceRecord
	// ruleVersion explains a refusal. It waives no check, because the state may lie about it.
	ruleVersion protocol.Uint64
}

// loadSignerApprovals trusts only the genesis, and this replica's configuration and governancePin. Whoever controls one
// voter can write anything to the log or to a snapshot, so the state merely supplies the signed actions, which are
// verified again.
func (r *Replica) loadSignerApprovals() (signerApprovals, error) {
	var history []protocol.GovernanceRecord
	err := r.ReadArchive(func(archive tournament.Archive) {
		for next := new(protocol.Uint64); next != nil; {
			page := archive.GetGovernance(*next, 0)
			history = append(history, page.Items...)
			next = page.Next
		}
	})
	if err != nil {
		return signerApprovals{}, err
	}
	options := &r.options
	if _, err := tournament.ReplayGovernance(options.Domain, history, 0); err != nil {
		return signerApprovals{}, fmt.Errorf("the state's governance history is forged: %w", err)
	}
	// The pinned actions have passed this check, so a later edit of the configuration blocks nothing.
	if !r.governance.hasPinnedPrefix(history) &&
		!tournament.HasTrustedFirstGovernors(options.Domain, history, options.FirstGovernors) {
		return signerApprovals{}, protocol.Errorf(protocol.ReasonUnauthorized,
			"governors and governor_threshold in the configuration of %q differ from governance action 1", options.Name)
	}
	return signerApprovals{
		isGoverned:  len(options.Domain.Governors) > 0 || len(options.FirstGovernors.Governors) > 0 || len(history) > 0,
		sets:        protocol.ListApprovedSigners(history),
		history:     history,
		ruleVersion: r.host.GetState().RuleVersion,
	}, nil
}

// findVersion returns the version under which signers may follow the set of members.
func (a signerApprovals) findVersion(members *membership.Record, signers []protocol.Address) (protocol.Uint64, error) {
	return a.findNextSet(members, fmt.Sprintf("the signers %v", signers), func(approved []protocol.Address) bool {
		return protocol.AreSignersEqual(approved, signers)
	})
}

// checkFutureVoter returns an error if a learner with this signer could never be promoted.
func (a signerApprovals) checkFutureVoter(members *membership.Record, signer protocol.Address) error {
	_, err := a.findNextSet(members, "the signer "+signer.Hex(), func(approved []protocol.Address) bool {
		return slices.Contains(approved, signer)
	})
	return err
}

func (a signerApprovals) findNextSet(
	members *membership.Record, description string, isMatch func([]protocol.Address) bool,
) (protocol.Uint64, error) {
	nextVersion := members.GetNextSignerVersion()
	if !a.isGoverned {
		return nextVersion, nil
	}
	for _, set := range a.sets {
		if set.Version >= nextVersion && isMatch(set.Signers) {
			return set.Version, nil
		}
	}
	if a.ruleVersion < protocol.RuleVersion3 {
		return 0, newUpgradeError("a change of the signers", a.ruleVersion)
	}
	return 0, protocol.Errorf(protocol.ReasonUnauthorized,
		"the governors have not approved %s for version %d or later: see arbiter governance draft --help",
		description, nextVersion)
}

// checkSignerChange returns the digest of an approved set whose new signers have their keys. L1 follows a certificate
// even if the cluster never commits its change, and never returns from a set that cannot sign.
func (r *Replica) checkSignerChange(ctx context.Context, payload []byte) (protocol.Hash, error) {
	var change protocol.SignerChange
	if err := json.Unmarshal(payload, &change); err != nil {
		return protocol.Hash{}, err
	}
	if err := r.WaitForReadIndex(ctx); err != nil {
		return protocol.Hash{}, err
	}
	members := r.host.GetState().Members
	if !members.CanChangeSignersTo(change.Signers) {
		return protocol.Hash{}, fmt.Errorf("no change of one member yields the signers %v", change.Signers)
	}
	approvals, err := r.loadSignerApprovals()
	if err != nil {
		return protocol.Hash{}, err
	}
	if err := r.governance.extendHistory(approvals.history); err != nil {
		return protocol.Hash{}, err
	}
	expected, err := approvals.findVersion(members, change.Signers)
	if err != nil {
		return protocol.Hash{}, err
	}
	if change.Version != expected {
		return protocol.Hash{}, fmt.Errorf("signer version is %d, expected %d", change.Version, expected)
	}
	digest := r.Domain().HashSigners(change.Version, change.Signers)
	for _, signer := range change.Signers {
		needsProof := !slices.Contains(members.Signers, signer) && signer != r.options.Signer.Address()
		if needsProof && len(protocol.SelectMajority(digest, change.Signatures, []protocol.Address{signer})) == 0 {
			return protocol.Hash{}, fmt.Errorf("the new voter has not proved that it has the key of %s", signer)
		}
	}
	return digest, r.checkPeerGovernance(ctx, approvals.history)
}

// certifySigners collects the outgoing voters' signatures for the signers that result from a change of member.
// They are published only if the change takes effect.
func (r *Replica) certifySigners(
	ctx context.Context, outgoing *membership.Record, member Member, signers []protocol.Address,
) (*protocol.SignerChange, error) {
	approvals, err := r.loadSignerApprovals()
	if err != nil {
		return nil, err
	}
	signed := &protocol.SignerChange{Signers: signers}
	signed.Version, err = approvals.findVersion(outgoing, signers)
	if err != nil {
		return nil, err
	}
	if isPromotion := len(signers) > len(outgoing.Signers); isPromotion {
		proof, err := r.statements.RequestSignature(ctx, member.Name, signersTopic, encodeSignerChange(signed))
		if err != nil {
			return nil, fmt.Errorf("request the proof of key from %q: %w", member.Name, err)
		}
		signed.Signatures = []protocol.Signature{proof.Signature}
	}
	signed.Signatures, err = r.statements.Collect(ctx, outgoing, signersTopic, encodeSignerChange(signed))
	return signed, err
}

func encodeSignerChange(change *protocol.SignerChange) []byte {
	payload, _ := json.Marshal(change) // No field has an encoding that can fail.
	return payload
}
