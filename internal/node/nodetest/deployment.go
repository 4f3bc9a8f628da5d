package nodetest

import (
	"slices"
	"testing"

	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

type (
	// Deployment is a genesis and its keys.
	Deployment = protocoltest.Deployment
	// Claim is the content of a claim.
	Claim = protocoltest.Claim
)

// NewDeployment is protocoltest.NewDeployment at the latest rule version, unless changes set another.
func NewDeployment(t testing.TB, changes ...func(*protocol.Genesis)) *Deployment {
	t.Helper()
	return protocoltest.NewDeployment(t, slices.Insert(slices.Clip(changes), 0, protocoltest.WithLatestRules)...)
}

// GenerateHash returns a random hash.
func GenerateHash() protocol.Hash { return protocoltest.GenerateHash() }
