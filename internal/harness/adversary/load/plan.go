package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/url"
	"sync"

	"arbiter/internal/harness/adversary"
	"arbiter/protocol"
)

// The number of keys in each identity class that has many.
const (
	BondedIdentityCount       = 3000
	FormerProverIdentityCount = 300
	unbondedIdentityCount     = 1000
)

// Plan is a mix of loads, and everything that a sender must know about the deployment. It holds no secret.
type Plan struct {
	Loads []Load `json:"loads"`
	// Seed determines the identities and the arguments.
	Seed    uint64               `json:"seed"`
	Genesis protocol.Genesis     `json:"genesis"`
	URLs    map[Service][]string `json:"urls"`
	// SharesAddress sends from the address of the honest clients even if the target is on loopback.
	SharesAddress bool `json:"sharesAddress"`
	// CA is the PEM certificate that https URLs are verified with.
	CA string `json:"ca"`
	// Hashes are the IDs that queries ask for. Like the next two lists, it must not be empty.
	Hashes []protocol.Hash `json:"hashes"`
	// CorrectClaims are what bonded identities propose, in order to compete with the agents' own proposals.
	CorrectClaims []protocol.Propose `json:"correctClaims"`
	// Junk holds submissions that the replicas must refuse.
	Junk []*protocol.Submission `json:"junk"`
}

// ListIdentities returns the keys of a class. The former provers are the last of the bonded keys.
func ListIdentities(seed uint64, class IdentityClass) []*protocol.Signer {
	bondedSeed := adversary.NewSeed(seed).Derive("bonded load")
	switch class {
	case IdentityOneBonded:
		return bondedSeed.NewIdentities(1)
	case IdentityBonded:
		return bondedSeed.NewIdentities(BondedIdentityCount)
	case IdentityFormerProver:
		return bondedSeed.NewIdentities(BondedIdentityCount)[BondedIdentityCount-FormerProverIdentityCount:]
	}
	return adversary.NewSeed(seed).Derive("unbonded load").NewIdentities(unbondedIdentityCount)
}

// Serve sends the Plan that it reads from input as JSON. It writes two JSON values to output: true once the loads have
// started, and their statistics after ctx has ended.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	var plan Plan
	if err := json.NewDecoder(input).Decode(&plan); err != nil {
		return fmt.Errorf("decode the plan: %w", err)
	}
	statistics, err := plan.Send(ctx, func() { fmt.Fprintln(output, true) })
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(statistics)
}

// Send encodes all requests, calls onStart, and sends the loads until ctx ends. It returns one element per load.
func (p *Plan) Send(ctx context.Context, onStart func()) ([]Statistics, error) {
	loadCounters := make([]counters, len(p.Loads))
	var senders []*sender
	for index, load := range p.Loads {
		created, err := p.createSenders(load, &loadCounters[index])
		if err != nil {
			return nil, fmt.Errorf("load %d: %w", index+1, err)
		}
		senders = append(senders, created...)
	}
	onStart()
	var workers sync.WaitGroup
	for _, sender := range senders {
		workers.Go(func() { sender.run(ctx) })
	}
	workers.Wait()
	statistics := make([]Statistics, len(p.Loads))
	for index := range statistics {
		statistics[index] = loadCounters[index].getStatistics()
	}
	return statistics, nil
}

func (p *Plan) createSenders(load Load, counters *counters) ([]*sender, error) {
	if err := load.Validate(); err != nil {
		return nil, err
	}
	domain, err := protocol.NewDomain(p.Genesis)
	if err != nil {
		return nil, err
	}
	urls := p.URLs[load.Service]
	identities := ListIdentities(p.Seed, load.Identity)
	identities = identities[:min(len(identities), load.ConnectionCount*len(urls))]
	requests, err := p.encodeRequests(load, domain, identities)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(p.CA))
	var senders []*sender
	for _, text := range urls {
		target, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		tlsConfig := &tls.Config{RootCAs: roots, ServerName: target.Hostname()}
		clientHello := recordClientHello(tlsConfig)
		for index := range load.ConnectionCount {
			identityIndex := len(senders) % len(identities)
			dialer := new(net.Dialer)
			if net.ParseIP(target.Hostname()).To4().IsLoopback() && !p.SharesAddress {
				dialer = newLoopbackDialer(byte(index))
			}
			senders = append(senders, &sender{
				Load: load, target: target, dialer: dialer, domain: domain, counters: counters,
				tlsConfig: tlsConfig, clientHello: clientHello,
				identity: identities[identityIndex], requests: requests[identityIndex], nextIndex: index,
			})
		}
	}
	return senders, nil
}
