// Package junk loads a cluster's public API with requests that must never reach its log.
package junk

import (
	"context"
	"crypto/tls"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/wsconn"
	"arbiter/protocol"
)

const (
	anonymousConnectionCount = 256
	httpConnectionCount      = 64
	// One anonymous socket in newcomerStride reconnects after newcomerAnswerCount answers, before admission demotes it.
	newcomerStride      = 5
	newcomerAnswerCount = 15
	// Of 100 bursts, bondedPercent come from bonded identities and httpPercent use HTTP while it has a free connection.
	bondedPercent = 15
	httpPercent   = 5
	pacerInterval = 2 * time.Millisecond
	// maxBurstsPerSecond bounds the number of writes. A higher rate makes each burst longer.
	maxBurstsPerSecond = 4000
	zipfExponent       = 1.1
)

// Options configures a Generator.
type Options struct {
	// URLs are the http URLs of the replicas. Each gets about half the connections of the one before it.
	URLs []string
	// TLS is used for https URLs.
	TLS *tls.Config
	// PerMinute is the number of messages to send. A batch counts as one.
	PerMinute int
	Seed      adversary.Seed
	// Spammers are bonded identities, at least one. They never propose a claim, so they stay bonded.
	Spammers []*protocol.Signer
	// RebuildsOnOneCore keeps SetTarget from occupying every core of a process that also relays measured traffic.
	RebuildsOnOneCore bool
}

// Generator sends junk open-loop: it never waits for an answer, and drops a message only if every connection is full.
type Generator struct {
	options  Options
	counters counters
	corpora  atomic.Pointer[corpora]

	anonymous, bonded []*socket
	httpQueue         chan []byte
	startTime         time.Time
	cancel            context.CancelFunc
	workers           sync.WaitGroup
}

type corpora struct {
	anonymous []wsconn.Message
	// bonded has one corpus per spammer.
	bonded [][]wsconn.Message
}

// Start sends junk and holds stalled connections until Stop.
func Start(ctx context.Context, options Options, target Target) *Generator {
	g := &Generator{options: options, httpQueue: make(chan []byte)}
	g.SetTarget(target)
	ctx, g.cancel = context.WithCancel(ctx)
	for index := range anonymousConnectionCount {
		g.anonymous = append(g.anonymous, g.startSocket(ctx, index, target.Receipts.Domain, nil))
	}
	for index, spammer := range options.Spammers {
		g.bonded = append(g.bonded, g.startSocket(ctx, index, target.Receipts.Domain, spammer))
	}
	for index := range httpConnectionCount {
		g.workers.Go(func() { postMessages(ctx, g.chooseEndpoint(index), g.httpQueue, &g.counters) })
	}
	for index := range stalledConnectionsPerKind {
		for _, stall := range stallKinds {
			g.workers.Go(
				func() { repeatConnection(ctx, func(ctx context.Context) { stall(ctx, g.chooseEndpoint(index)) }) },
			)
		}
	}
	g.startTime = time.Now()
	g.workers.Go(func() { g.paceMessages(ctx) })
	return g
}

// SetTarget replaces the junk with messages derived from another epoch.
func (g *Generator) SetTarget(target Target) {
	seed := g.options.Seed.Derive(target.Receipts.Correct.Epoch)
	builder := newBuilder(target, seed)
	if g.options.RebuildsOnOneCore && g.corpora.Load() != nil {
		builder.coreCount = 1
	}
	next := &corpora{anonymous: builder.buildCorpus(anonymousKinds, nil, seed)}
	for index, spammer := range g.options.Spammers {
		next.bonded = append(next.bonded, builder.buildCorpus(bondedKinds, spammer, seed.Derive("spammer", index)))
	}
	g.corpora.Store(next)
}

// Stop closes all connections and returns the totals.
func (g *Generator) Stop() Statistics {
	statistics := g.counters.getStatistics(time.Since(g.startTime))
	g.cancel()
	g.workers.Wait()
	return statistics
}

func (g *Generator) chooseEndpoint(connectionIndex int) Endpoint {
	index := bits.TrailingZeros(uint(connectionIndex+1)) % len(g.options.URLs)
	return Endpoint{URL: g.options.URLs[index], TLS: g.options.TLS}
}

func (g *Generator) startSocket(
	ctx context.Context, index int, domain *protocol.Domain, identity *protocol.Signer,
) *socket {
	s := &socket{endpoint: g.chooseEndpoint(index), domain: domain, identity: identity, counters: &g.counters}
	if identity == nil && index%newcomerStride == 0 {
		s.maxAnswerCount = newcomerAnswerCount
	}
	g.workers.Go(func() { repeatConnection(ctx, s.serveConnection) })
	return s
}

func (g *Generator) paceMessages(ctx context.Context) {
	random := g.options.Seed.NewRandom()
	popularity := rand.NewZipf(random, zipfExponent, 4, anonymousConnectionCount-1)
	burstLength := 1 + g.options.PerMinute/60/maxBurstsPerSecond
	for count := 0; service.Sleep(ctx, pacerInterval); {
		dueCount := int(time.Since(g.startTime).Minutes() * float64(g.options.PerMinute))
		for ; count < dueCount && ctx.Err() == nil; count += burstLength {
			g.sendBurst(random, int(popularity.Uint64()), burstLength)
		}
	}
}

func (g *Generator) sendBurst(random *rand.Rand, socketIndex, length int) {
	corpora, percentile := g.corpora.Load(), random.IntN(100)
	sockets, corpus := g.anonymous, corpora.anonymous
	if index := findWritable(g.bonded, socketIndex); percentile < bondedPercent && index >= 0 {
		sockets = g.bonded
		corpus = corpora.bonded[index]
		socketIndex = index
	} else {
		socketIndex = findWritable(sockets, socketIndex)
	}
	if socketIndex < 0 {
		return
	}
	for range length {
		message := corpus[random.IntN(len(corpus))]
		if percentile < 100-httpPercent || message.IsBinary || !g.tryPost(message.Data) {
			sockets[socketIndex].sendMessage(message)
		}
	}
}

func (g *Generator) tryPost(body []byte) bool {
	select {
	case g.httpQueue <- body:
		return true
	default:
		return false
	}
}

// findWritable returns the index of the first writable socket from start on, cyclically, or -1.
func findWritable(sockets []*socket, start int) int {
	for offset := range sockets {
		if index := (start + offset) % len(sockets); sockets[index].isWritable() {
			return index
		}
	}
	return -1
}
