// Package certify collects the signatures of a majority of the voters, for roots and for other statements.
// Each voter signs only what it has checked itself. Signatures are not replicated state.
package certify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// State is the replica's applied state.
type State interface {
	Domain() *protocol.Domain
	Watch() (protocol.Summary, <-chan struct{})
	// ReadArchive fails while the state cannot be trusted.
	ReadArchive(query func(tournament.Archive)) error
}

// Options is what both kinds of collector need.
type Options struct {
	Name       string
	Signer     protocol.DigestSigner
	State      State
	GetMembers func() *membership.Record
	Peers      *peers.Set
	// GetTournament returns the pending children of a claim, or nil.
	GetTournament func(parentID protocol.Hash) *protocol.Tournament
	// DataDir is the directory in FS that stores the signatures of an external Signer.
	DataDir string
	FS      vfs.FS
}

// StateTopic is the topic of a protocol.Statement. Only its signatures may have a path, because the contracts and the
// log accept none.
const StateTopic = "state"

// Check returns the digest of a statement that this replica has found to be true. It may block until ctx ends.
type Check = func(ctx context.Context, payload []byte) (protocol.Hash, error)

// Statements certifies statements of registered topics.
type Statements struct {
	options Options
	// checks and signFuncs have the topic as their key. They are not modified once the replica runs.
	checks    map[string]Check
	signFuncs map[string]signFunc
	// batchSigner signs the statements of StateTopic with an external key.
	batchSigner *batchSigner
}

// signFunc signs the digest that a Check has returned for payload.
type signFunc = func(ctx context.Context, payload []byte, digest protocol.Hash) (protocol.Signature, error)

// NewStatements returns a collector without topics.
func NewStatements(options Options) *Statements {
	return &Statements{
		options: options, checks: map[string]Check{}, signFuncs: map[string]signFunc{},
		batchSigner: newBatchSigner(options),
	}
}

// Register adds a topic. It must not be called once the replica runs.
func (s *Statements) Register(topic string, check Check) {
	s.checks[topic] = check
	if s.signFuncs[topic] == nil { // NewTransitions has set that of its topic.
		signer := newMeteredSigner(s.options, "")
		s.signFuncs[topic] = func(ctx context.Context, _ []byte, digest protocol.Hash) (protocol.Signature, error) {
			return signer.signLimited(ctx, digest)
		}
	}
}

// Sign returns this replica's signature if the statement passes its topic's check.
func (s *Statements) Sign(ctx context.Context, topic string, payload []byte) (protocol.BatchSignature, error) {
	digest, err := s.checkStatement(ctx, topic, payload)
	if err != nil {
		return protocol.BatchSignature{}, err
	} else if topic == StateTopic && !isLocalKey(s.options.Signer) {
		return s.batchSigner.signDigest(ctx, digest)
	}
	signature, err := s.signFuncs[topic](ctx, payload, digest)
	return protocol.BatchSignature{Signature: signature}, err
}

func (s *Statements) checkStatement(ctx context.Context, topic string, payload []byte) (protocol.Hash, error) {
	check, ok := s.checks[topic]
	if !ok {
		return protocol.Hash{}, fmt.Errorf("the replica is not configured to sign statements of topic %q", topic)
	}
	return check(ctx, payload)
}

// Collect checks a statement and asks each voter of members once. It returns as soon as it has verified a majority's
// signatures. Otherwise it returns no_quorum with each refusal, once all voters have answered or ctx has ended.
// topic must not be StateTopic.
func (s *Statements) Collect(
	ctx context.Context, members *membership.Record, topic string, payload []byte,
) ([]protocol.Signature, error) {
	var signers []protocol.Address
	for _, id := range members.VoterIDs {
		signers = append(signers, members.FindMember(id).Signer)
	}
	collected, err := s.CollectFrom(ctx, members, signers, topic, payload)
	var signatures []protocol.Signature
	for _, signed := range collected {
		signatures = append(signatures, signed.Signature)
	}
	return signatures, err
}

// CollectFrom is Collect for a majority of signers. It asks only the voters among them, so it also serves a verifier
// that has pinned an earlier set.
func (s *Statements) CollectFrom(
	ctx context.Context, members *membership.Record, signers []protocol.Address, topic string, payload []byte,
) ([]protocol.BatchSignature, error) {
	digest, err := s.checkStatement(ctx, topic, payload)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		signature protocol.BatchSignature
		err       error
	}
	answers := make(chan answer, len(members.VoterIDs))
	requestCount := 0
	for _, id := range members.VoterIDs {
		voter := members.FindMember(id)
		if !slices.Contains(signers, voter.Signer) {
			continue
		}
		requestCount++
		go func() {
			signed, err := s.RequestSignature(ctx, voter.Name, topic, payload)
			if topic != StateTopic {
				signed.Path = nil
			}
			if err == nil {
				signedDigest := s.options.State.Domain().HashBatch(digest, signed.Path)
				err = checkSignedBy(voter.Signer, signedDigest, signed.Signature)
			}
			if err != nil {
				err = fmt.Errorf("%s: %w", voter.Name, err)
			}
			signed.Signature = signed.Signature.Normalize()
			answers <- answer{signed, err}
		}()
	}
	var signatures []protocol.BatchSignature
	var refusals error
	for range requestCount {
		next := <-answers
		if next.err != nil {
			refusals = errors.Join(refusals, next.err)
			continue
		}
		signatures = append(signatures, next.signature)
		if len(signatures) == protocol.Majority(len(signers)) {
			return signatures, nil
		}
	}
	return nil, protocol.Errorf(protocol.ReasonNoQuorum, "%d of %d voters signed the %s statement: %v",
		len(signatures), len(signers), topic, refusals)
}

func checkSignedBy(expected protocol.Address, digest protocol.Hash, signature protocol.Signature) error {
	signer, err := signature.RecoverSigner(digest)
	if err == nil && signer != expected {
		return fmt.Errorf("the signature is from %s, expected %s", signer, expected)
	}
	return err
}

// RequestSignature returns one member's signature, unverified.
func (s *Statements) RequestSignature(
	ctx context.Context, name, topic string, payload []byte,
) (protocol.BatchSignature, error) {
	if name == s.options.Name {
		return s.Sign(ctx, topic, payload)
	}
	client := s.options.Peers.GetClient(membership.ComputeID(name))
	if client == nil {
		return protocol.BatchSignature{}, errors.New("not connected")
	}
	return client.SignStatement(ctx, topic, payload)
}
