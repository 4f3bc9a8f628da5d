package protocol

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// SigningConcurrency is the number of signatures that one call of SignDigests requests at a time.
const SigningConcurrency = 16

// DigestSigner signs with a secp256k1 key that it does not reveal, such as one in a hardware security module.
// *Signer implements it with a key in memory. An implementation must be safe for concurrent use.
type DigestSigner interface {
	// Address returns the key's Ethereum address. It does not block.
	Address() Address
	// SignDigestContext returns a signature in the form of Signature.Normalize. It returns promptly once ctx ends.
	// Two signatures of one digest can differ.
	SignDigestContext(ctx context.Context, digest Hash) (Signature, error)
}

// SignDigestContext implements DigestSigner. It neither blocks nor fails.
func (s *Signer) SignDigestContext(_ context.Context, digest Hash) (Signature, error) {
	return s.SignDigest(digest), nil
}

// SignDigests returns the signature of each digest, or the first error. Requests to an external signer overlap.
func SignDigests(ctx context.Context, signer DigestSigner, digests []Hash) ([]Signature, error) {
	signatures := make([]Signature, len(digests))
	if local, isLocal := signer.(*Signer); isLocal {
		// Local signing is CPU-bound, so the caller chooses the number of goroutines.
		for index, digest := range digests {
			signatures[index] = local.SignDigest(digest)
		}
		return signatures, nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(SigningConcurrency)
	for index, digest := range digests {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			signatures[index], err = signer.SignDigestContext(ctx, digest)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return signatures, nil
}

// SignAll sets the sender and the signature of each submission. After an error, it has set no signature.
func (d *Domain) SignAll(ctx context.Context, signer DigestSigner, submissions ...*Submission) error {
	ids := make([]Hash, len(submissions))
	for index, submission := range submissions {
		submission.Sender = signer.Address()
		identified, err := d.Identify(submission)
		if err != nil {
			return err
		}
		ids[index] = identified.ID
	}
	signatures, err := SignDigests(ctx, signer, ids)
	for index, signature := range signatures {
		submissions[index].Signature = signature
	}
	return err
}
