// Package governance reads and writes the files in which governors review and sign an action offline.
package governance

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// formatVersion stays 1 while keys are only added, because every release refuses a key that it does not know.
const formatVersion = 1

// file is the TOML form of a protocol.Governance.
type file struct {
	Version     int           `toml:"version" comment:"Version of this file's format."`
	GenesisHash protocol.Hash `toml:"genesis_hash" comment:"The only deployment that accepts this action."`
	Number      uint64        `toml:"number" comment:"One more than the number of the last accepted action."`
	Cancel      uint64        `toml:"cancel,omitempty" comment:"Number of the pending change to cancel."`

	// PreviousAction is no part of the signed action, so only checkPreviousAction enforces it.
	PreviousAction *protocol.Hash `toml:"previous_action,omitempty" comment:"Hash of the action that must precede this one."`

	WithoutVanguards   bool            `toml:"without_vanguards,omitempty" comment:"With the change, any lone claim resolves after one window."`
	RevokeCertificates []protocol.Hash `toml:"revoke_certificates,omitempty,multiline" comment:"Serial numbers of TLS certificates to revoke at once."`
	SpentWithdrawals   []protocol.Hash `toml:"spent_withdrawals,omitempty,multiline" comment:"These withdrawals can then never be claimed."`

	SignerSets []signerSet `toml:"signer_sets,omitempty" comment:"A majority of each of these sets can certify any root and empty the vault."`
	Change     *Parameters `toml:"change,omitempty" comment:"Replaces all parameters after the notice period."`
	Revoke     *revocation `toml:"revoke,omitempty" comment:"Takes effect at once, and can't be undone."`
	Signatures []signature `toml:"signatures,omitempty"`
}

type signerSet struct {
	Version uint64             `toml:"version"`
	Signers []protocol.Address `toml:"signers,multiline"`
}

type revocation struct {
	Keys        []protocol.Address `toml:"keys" comment:"Addresses that lose every role."`
	Compromised bool               `toml:"compromised" comment:"Also undo the proofs, and a sequencer's seals, in the unresolved epochs."`
	Executors   []protocol.Address `toml:"executors" comment:"Executors to appoint at once."`
	Vanguards   []protocol.Address `toml:"vanguards" comment:"Vanguards to appoint at once."`
}

// signature names its signer, so that an edit after signing is an error instead of a signature by a random address.
type signature struct {
	Governor  protocol.Address   `toml:"governor"`
	Signature protocol.Signature `toml:"signature"`
}

// CreateFile writes an unsigned action, with warnings as comments for the governors, who can't see the cluster's state.
// It never overwrites a file, which may hold signatures.
func CreateFile(path string, domain *protocol.Domain, action *protocol.Governance, warnings ...string) error {
	return createFileAfter(nil, path, domain, action, warnings...)
}

func createFileAfter(
	previousAction *protocol.Hash, path string, domain *protocol.Domain, action *protocol.Governance,
	warnings ...string,
) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	content := file{
		Version: formatVersion, GenesisHash: domain.GenesisHash,
		Number: uint64(action.Number), Cancel: uint64(action.Cancel), Revoke: (*revocation)(action.Revoke),
		WithoutVanguards: action.WithoutVanguards, RevokeCertificates: action.RevokeCertificates,
		SpentWithdrawals: action.SpentWithdrawals, PreviousAction: previousAction,
	}
	for _, set := range action.SignerSets {
		content.SignerSets = append(content.SignerSets, signerSet{uint64(set.Version), set.Signers})
	}
	if action.Change != nil {
		content.Change = new(NewParameters(action.Change))
	}
	lines := append([]string{"Governance action. Read it, then run: arbiter governance sign FILE"}, warnings...)
	return config.Save(path, strings.Join(lines, "\n# Warning: "), content)
}

// LoadFile returns the action in a file, after checking its content and its signatures.
func LoadFile(path string, domain *protocol.Domain) (*protocol.Governance, error) {
	var content file
	if err := config.Decode(path, &content); err != nil {
		return nil, err
	}
	action, err := content.toAction(domain)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return action, nil
}

func (f *file) toAction(domain *protocol.Domain) (*protocol.Governance, error) {
	switch {
	case f.Version != formatVersion:
		return nil, fmt.Errorf("version is %d, expected %d", f.Version, formatVersion)
	case f.GenesisHash != domain.GenesisHash:
		return nil, fmt.Errorf("genesis_hash is %s, but the deployment's is %s", f.GenesisHash, domain.GenesisHash)
	case f.Number == 0:
		return nil, errors.New("number is missing or 0")
	}
	action := &protocol.Governance{
		Number: protocol.Uint64(f.Number), Cancel: protocol.Uint64(f.Cancel), Revoke: (*protocol.Revocation)(f.Revoke),
		WithoutVanguards: f.WithoutVanguards, RevokeCertificates: f.RevokeCertificates,
		SpentWithdrawals: f.SpentWithdrawals, Signatures: []protocol.Signature{},
	}
	for _, set := range f.SignerSets {
		approved := protocol.SignerSet{Version: protocol.Uint64(set.Version), Signers: set.Signers}
		action.SignerSets = append(action.SignerSets, approved)
	}
	if f.Change != nil {
		parameters, err := f.Change.ToProtocol()
		if err != nil {
			return nil, err
		}
		action.Change = &parameters
	}
	if err := action.Validate(&domain.Genesis); err != nil {
		return nil, err
	}
	digest := domain.HashGovernance(action)
	for _, entry := range f.Signatures {
		if signer, err := entry.Signature.RecoverSigner(digest); err != nil || signer != entry.Governor {
			return nil, fmt.Errorf("the signature of %s is not for this content: the file was edited after signing; "+
				"undo the edit, or delete the signatures and collect them again", entry.Governor)
		}
		action.Signatures = append(action.Signatures, entry.Signature)
	}
	return action, nil
}

// LoadCopies returns the action of several copies of one file, with the signatures of all of them.
func LoadCopies(paths []string, domain *protocol.Domain) (*protocol.Governance, error) {
	var merged *protocol.Governance
	for _, path := range paths {
		action, err := LoadFile(path, domain)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = action
		}
		digest := domain.HashGovernance(action)
		if digest != domain.HashGovernance(merged) {
			return nil, fmt.Errorf("%s and %s hold different actions", paths[0], path)
		}
		for _, added := range action.Signatures {
			governor, _ := added.RecoverSigner(digest) // LoadFile has verified it.
			if !hasSignatureOf(governor, merged, digest) {
				merged.Signatures = append(merged.Signatures, added)
			}
		}
	}
	if merged == nil {
		return nil, errors.New("expected at least one FILE with a governance action")
	}
	return merged, nil
}

// hasSignatureOf compares signers, because two signatures of an external key over one digest can differ.
func hasSignatureOf(governor protocol.Address, action *protocol.Governance, digest protocol.Hash) bool {
	return slices.ContainsFunc(action.Signatures, func(existing protocol.Signature) bool {
		signer, err := existing.RecoverSigner(digest)
		return err == nil && signer == governor
	})
}

// SignFile appends a governor's signature over action to its file, unless the file has one of that governor.
// It keeps the file's comments.
func SignFile(
	ctx context.Context, path string, domain *protocol.Domain, action *protocol.Governance,
	governor protocol.DigestSigner,
) error {
	digest := domain.HashGovernance(action)
	if hasSignatureOf(governor.Address(), action, digest) {
		return nil
	}
	signed, err := governor.SignDigestContext(ctx, digest)
	if err != nil {
		return err
	}
	added := signature{Governor: governor.Address(), Signature: signed}
	text, readError := config.ReadText(path)
	table, encodeError := toml.Marshal(map[string][]signature{"signatures": {added}})
	if err := errors.Join(readError, encodeError); err != nil {
		return err
	}
	text = slices.Concat(text, []byte("\n"), table)
	if err := toml.Unmarshal(text, new(file)); err != nil {
		return fmt.Errorf("%s: can't append a [[signatures]] table: %w", path, err)
	}
	action.Signatures = append(action.Signatures, added.Signature)
	return atomicfile.Write(path, text, 0o644)
}
