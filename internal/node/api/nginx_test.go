package api_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/client"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/programtest"
	"arbiter/protocol"
)

// The user directive keeps the test's directory writable if the test runs as root. Otherwise nginx ignores it.
const nginxMainConfig = `daemon off; user root; pid nginx.pid; events {}
http {
	access_log off; client_body_temp_path body; proxy_temp_path proxy;
	fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	%s
}`

// startNginx runs the shipped configuration in front of a replica, and returns its URL and a client that trusts it.
func startNginx(t *testing.T, replicaURL string) (string, *http.Client) {
	binary := programtest.FindProgram(t, "nginx")
	directory := t.TempDir()
	writeFile := func(name string, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	certificateSource := httptest.NewTLSServer(nil)
	t.Cleanup(certificateSource.Close)
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	writeFile("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	writeFile(
		"cert.pem",
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}),
	)

	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socketFile, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socketFile.Close()
	shipped, err := os.ReadFile("../../../deploy/nginx/arbiter.conf")
	require.NoError(t, err)
	writeFile("nginx.conf", fmt.Appendf(nil, nginxMainConfig, strings.NewReplacer(
		"127.0.0.1:8545", strings.TrimPrefix(replicaURL, "http://"), "listen 443", "listen "+listener.Addr().String(),
		"/etc/ssl/arbiter", directory, "/var/cache", directory,
	).Replace(string(shipped))))

	command := exec.CommandContext(t.Context(), binary, "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	// nginx adopts the listening sockets that this variable names, so no other process can take the port.
	command.Env = []string{"NGINX=3;"}
	command.ExtraFiles = []*os.File{socketFile}
	command.Stderr = t.Output()
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // This also stops its worker.
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return "https://" + listener.Addr().String(), certificateSource.Client()
}

// sendJunkUntilCleanup posts padded batches of forged and malformed requests on 48 connections.
func sendJunkUntilCleanup(t *testing.T, chain *nodetest.Chain, httpClient *http.Client, url string) {
	forged := chain.SignProposal(chain.Prover, chain.GenerateFaultyChild(chain.Head), 0)
	forged.Sender = protocol.Address{9}
	batch := formatBatch(slices.Repeat([]string{formatRequest("arbiter_submit", forged), "5"}, 20)...)
	batch += strings.Repeat(" ", 512<<10)
	var senders, firstAnswers sync.WaitGroup
	t.Cleanup(senders.Wait)
	post := func(ctx context.Context) { _, _, _, _ = exchangeHTTP(ctx, httpClient, http.MethodPost, url, batch) }
	for range 48 {
		firstAnswers.Go(func() { post(t.Context()) })
		senders.Go(func() {
			for t.Context().Err() == nil {
				post(t.Context())
			}
		})
	}
	firstAnswers.Wait()
}

func requireRootReads(t *testing.T, httpClient *http.Client, url string) {
	request := formatRequest("arbiter_getRoot", "latest")
	for range 3 {
		_, _, body, err := exchangeHTTP(t.Context(), httpClient, http.MethodGet, url+"/v1/roots/latest", "")
		require.NoError(t, err)
		require.Equal(t, "0x1", gjson.Get(body, "epoch").Str, body)
		_, _, body, err = exchangeHTTP(t.Context(), httpClient, http.MethodPost, url, formatBatch(request, request))
		require.NoError(t, err)
		require.JSONEq(t, `[[7,"0x1"],[7,"0x1"]]`, gjson.Get(body, "#.[id,result.epoch]").Raw, body)
	}
}

func TestRootReadsShareConnectionsWithJunk(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	pooled := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 32, MaxIdleConnsPerHost: 32}}
	t.Cleanup(pooled.CloseIdleConnections)
	sendJunkUntilCleanup(t, chain, pooled, chain.URL)
	requireRootReads(t, pooled, chain.URL)
}

func TestNginxConfiguration(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	url, httpClient := startNginx(t, chain.URL)
	sendJunkUntilCleanup(t, chain, httpClient, url)
	requireRootReads(t, httpClient, url)
	getRoot := func(epoch string) (cacheStatus, resultEpoch string) {
		_, header, body, err := exchangeHTTP(t.Context(), httpClient, http.MethodGet, url+"/v1/roots/"+epoch, "")
		require.NoError(t, err)
		return header.Get("X-Cache-Status"), gjson.Get(body, "epoch").Str
	}
	for _, expected := range []string{"MISS", "HIT"} {
		cacheStatus, _ := getRoot("1")
		require.Equal(t, expected, cacheStatus)
	}
	_, resultEpoch := getRoot("2")
	require.Empty(t, resultEpoch)

	chain.Client = nodetest.OpenClient(t, client.Options{
		Endpoints: []string{url}, TLS: httpClient.Transport.(*http.Transport).TLSClientConfig, Identity: chain.Prover,
	})
	chain.ResolveEpochs(t, 1)
	for root, err := range chain.Client.StreamRoots(t.Context(), 2) {
		require.NoError(t, err)
		require.Equal(t, chain.Head.ID, root.ClaimID)
		break
	}
	for _, epoch := range []string{"2", "latest"} {
		_, resultEpoch = getRoot(epoch)
		require.Equal(t, "0x2", resultEpoch)
	}
}
