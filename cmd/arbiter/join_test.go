package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

func TestJoinRefusesOutdatedSigners(t *testing.T) {
	domain := nodetest.NewDeployment(t).Domain
	server := nodetest.Start(t, domain)
	privateKey, err := crypto.GenerateKey()
	require.NoError(t, err)
	keystorePath := filepath.Join(t.TempDir(), "key.json")
	require.NoError(t, keys.NewFile(keystorePath).Create(protocol.NewSigner(privateKey)))
	runJoin := func(signers []protocol.Address) error {
		directory := t.TempDir()
		networkPath := filepath.Join(directory, config.NetworkFileName)
		// join only copies RollupURL and Executors, and connects to neither.
		require.NoError(t, config.Save(networkPath, "Test network.", &config.Network{
			GenesisHash: domain.GenesisHash, Signers: signers, ArbiterURLs: []string{server.URL},
			RollupURL: server.URL, Executors: []string{strings.TrimPrefix(server.URL, "http://")},
		}))
		command := newRootCommand()
		command.Writer, command.ErrWriter = io.Discard, io.Discard
		return command.Run(t.Context(), []string{
			"arbiter", "join", "--network", networkPath, "--keystore", keystorePath,
			"--dir", filepath.Join(directory, "prover"), "--timeout", "1m",
		})
	}
	current := server.Replica.GetSigners()
	require.NoError(t, runJoin(current))
	require.NoError(t, runJoin(nil))
	require.ErrorContains(t, runJoin([]protocol.Address{{1}, {2}, current[0]}), "only 1 of the 3 signers")
}
