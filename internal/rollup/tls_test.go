package rollup_test

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func issuePublicFiles(t *testing.T, authority *pki.Authority, host string) pki.PublicFiles {
	certPath, keyPath := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	require.NoError(t, authority.IssuePublic(host, certPath, keyPath))
	return pki.PublicFiles{Cert: config.Path(certPath), Key: config.Path(keyPath)}
}

func TestClientRefusesAnAnswerThatWasChangedInTransit(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	stranger, err := pki.NewAuthority()
	require.NoError(t, err)
	caPath := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, authority.SaveCertificate(caPath))
	node := rolluptest.NewNode(t)
	host, _, _ := strings.Cut(node.Config.RPCListen, ":")
	node.Config.PriorityToken, node.Config.RPCTLS = "secret", issuePublicFiles(t, authority, host)
	node.Start(t)
	seal, _ := node.GetEpoch(t, 1) // That call uses plain HTTP on the same port.
	getInputsRoot := func(url string) (protocol.Hash, error) {
		urls := []string{gateway.FormatPriorityURL(url, "secret")}
		client, err := connect.NewRollupClient(urls, config.Path(caPath), &node.Domain.Genesis)
		require.NoError(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		seals, err := client.GetSeals(ctx, 1, 1)
		if err != nil {
			return protocol.Hash{}, err
		}
		return seals[0].InputsRoot, nil
	}
	root, err := getInputsRoot("https://" + node.Config.RPCListen)
	require.NoError(t, err)
	require.Equal(t, seal.InputsRoot, root)

	forgedRoot := protocol.Hash{1}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.Config.RPCListen})
	proxy.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		forged := strings.ReplaceAll(string(body), seal.InputsRoot.Hex(), forgedRoot.Hex())
		response.Body = io.NopCloser(strings.NewReader(forged))
		return err
	}
	for name, files := range map[string]pki.PublicFiles{
		"another authority": issuePublicFiles(t, stranger, "127.0.0.1"),
		"another host":      issuePublicFiles(t, authority, "b.example"),
		"control":           issuePublicFiles(t, authority, "127.0.0.1"),
	} {
		certificate, err := files.Load()
		require.NoError(t, err)
		server := httptest.NewUnstartedServer(proxy)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*certificate}}
		server.StartTLS()
		root, err := getInputsRoot(server.URL)
		server.Close()
		if name == "control" {
			require.Equal(t, forgedRoot, root)
		} else {
			require.ErrorContains(t, err, "certificate", name)
		}
	}
}
