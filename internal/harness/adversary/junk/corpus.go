package junk

import (
	"bytes"
	"fmt"
	"slices"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

const (
	// maxBytesPerKind bounds the distinct messages of one kind. The rest of its share repeats them.
	maxBytesPerKind = 2 << 20
	oversizedBytes  = 16 << 20
)

// buildFunc creates message number index of one kind. The seed differs for every message.
type buildFunc func(b *builder, sender *protocol.Signer, seed adversary.Seed, index int) wsconn.Message

// kind is one class of junk. Its weight is its number of messages in a corpus.
type kind struct {
	weight int
	build  buildFunc
}

// anonymousKinds are signed by a new unbonded key each, and sent on unauthenticated connections.
var anonymousKinds = []kind{
	{2500, encodeSubmissions((*builder).buildForgedProof)},
	{1500, encodeSubmissions((*builder).buildForgedReceipt)},
	{400, encodeSubmissions((*builder).buildForgedSeal)},
	{400, encodeSubmissions((*builder).buildForgedDeposit)},
	{2000, encodeSubmissions((*builder).buildUnbondedProposal)},
	{1000, encodeSubmissions((*builder).buildReplay)},
	{1200, encodeSubmissions((*builder).buildCopiedReceipt)},
	{200, encodeSubmissions((*builder).buildPaddedProof)},
	{300, encodeSubmissions((*builder).buildBadValidityProof)},
	{200, (*builder).buildTruncatedMessage},
	{194, (*builder).buildForgedAuthentication},
	{100, (*builder).buildExpensiveQuery},
	{4, (*builder).buildBatch},
	{2, (*builder).buildHugeBody},
}

// bondedKinds are signed by a bonded identity, on a connection that it has authenticated. Only the state rejects them.
var bondedKinds = []kind{
	{40, encodeSubmissions((*builder).buildOrphanProposal)},
	{20, encodeSubmissions((*builder).buildStaleWithdrawal)},
	{30, encodeSubmissions((*builder).buildCopiedReceipt)},
	{5, encodeSubmissions((*builder).buildPaddedProof)},
	{5, encodeSubmissions((*builder).buildBadValidityProof)},
}

// buildCorpus encodes all messages in advance, so that sending one costs only the write. If sender is nil,
// each message has a new key.
func (b *builder) buildCorpus(kinds []kind, sender *protocol.Signer, seed adversary.Seed) []wsconn.Message {
	return slices.Concat(adversary.GenerateOnCores(b.coreCount, len(kinds), func(kindIndex int) []wsconn.Message {
		var messages []wsconn.Message
		for size := 0; len(messages) < kinds[kindIndex].weight && (size < maxBytesPerKind || len(messages) < 4); {
			messageSeed, messageSender := seed.Derive(kindIndex, len(messages)), sender
			if sender == nil {
				messageSender = messageSeed.NewIdentity()
			}
			message := kinds[kindIndex].build(b, messageSender, messageSeed, len(messages))
			messages, size = append(messages, message), size+len(message.Data)
		}
		return slices.Repeat(messages, kinds[kindIndex].weight/len(messages)+1)[:kinds[kindIndex].weight]
	})...)
}

// encodeSubmissions alternates between the binary encoding and JSON, which costs more to decode.
func encodeSubmissions(build func(*builder, *protocol.Signer, adversary.Seed) *protocol.Submission) buildFunc {
	return func(b *builder, sender *protocol.Signer, seed adversary.Seed, index int) wsconn.Message {
		submission := build(b, sender, seed)
		if index%2 == 0 {
			return encodeRequest("arbiter_submit", submission)
		}
		return wsconn.Message{Data: mustEncode(jsonrpc.EncodeBinarySubmit(1, submission)), IsBinary: true}
	}
}

func encodeRequest(method string, params ...any) wsconn.Message {
	return wsconn.Message{Data: mustEncode(jsonrpc.EncodeRequest(1, method, params...))}
}

func mustEncode(data []byte, err error) []byte {
	if err != nil {
		panic(fmt.Sprintf("encode a generated request: %v", err))
	}
	return data
}

func (b *builder) buildTruncatedMessage(sender *protocol.Signer, seed adversary.Seed, index int) wsconn.Message {
	message := encodeSubmissions((*builder).buildUnbondedProposal)(b, sender, seed, index)
	message.Data = message.Data[:len(message.Data)-1]
	return message
}

func (b *builder) buildForgedAuthentication(sender *protocol.Signer, seed adversary.Seed, index int) wsconn.Message {
	if index%2 == 0 {
		return encodeRequest("arbiter_getChallenge")
	}
	return encodeRequest("arbiter_authenticate", b.Prover, sender.SignDigest(protocol.Hash(seed)))
}

var pagedMethods = []string{
	"arbiter_getClaims", "arbiter_getTournaments", "arbiter_getEpochs", "arbiter_getRoots",
	"arbiter_getAccounts", "arbiter_getSubmissions", "arbiter_getEvents",
}

func (b *builder) buildExpensiveQuery(_ *protocol.Signer, _ adversary.Seed, index int) wsconn.Message {
	index %= len(pagedMethods) + 1
	if index < len(pagedMethods) {
		return encodeRequest(pagedMethods[index], protocol.Uint64(0), protocol.Uint64(protocol.MaxPageSize))
	}
	return encodeRequest("arbiter_getDivergences", b.Receipts.Correct.ID, b.paddedTargets)
}

// batchLengths are beyond, at and within the limit of the API.
var batchLengths = []int{2000, 1000, 100}

func (b *builder) buildBatch(sender *protocol.Signer, seed adversary.Seed, index int) wsconn.Message {
	length := batchLengths[min(index, len(batchLengths)-1)]
	requests := slices.Repeat([][]byte{encodeRequest("arbiter_submit", b.buildForgedProof(sender, seed)).Data}, length)
	return wsconn.Message{Data: fmt.Appendf(nil, "[%s]", bytes.Join(requests, []byte(",")))}
}

// buildHugeBody alternates between the largest proposal that any genesis permits, and a message beyond every limit.
func (b *builder) buildHugeBody(sender *protocol.Signer, seed adversary.Seed, index int) wsconn.Message {
	if index%2 == 1 {
		return wsconn.Message{Data: bytes.Repeat([]byte("["), oversizedBytes)}
	}
	submission := b.buildUnbondedProposal(sender, seed)
	submission.Propose.Checkpoints = seed.NewHashes(protocol.MaxSegmentCount)
	return encodeRequest("arbiter_submit", submission)
}
