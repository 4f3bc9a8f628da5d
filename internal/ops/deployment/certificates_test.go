package deployment

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
)

func loadPublicPair(t *testing.T, replica *Instance) tls.Certificate {
	pair, err := pki.LoadKeyPair(
		filepath.Join(replica.Directory, publicCertName), filepath.Join(replica.Directory, publicKeyName))
	require.NoError(t, err)
	return pair
}

// runHandshake returns the error of a client that trusts the ca.crt in directory.
func runHandshake(t *testing.T, directory string, server tls.Certificate) error {
	clientConfig, err := pki.LoadPublicClientConfig(config.Path(filepath.Join(directory, "ca.crt")))
	require.NoError(t, err)
	clientConfig.ServerName = pki.GetName(server.Leaf)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{server}})
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = connection.Read(make([]byte, 1))
			connection.Close()
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	return tls.Client(connection, clientConfig).HandshakeContext(t.Context())
}

func TestClientsRefuseEveryPublicCertificateOfACompromisedHost(t *testing.T) {
	d := createOnThreeHosts(t)
	renewCertificate := func(instance *Instance) {
		authority, err := pki.LoadAuthority(d.getAuthorityDirectory())
		require.NoError(t, err)
		_, err = authority.Renew(instance.Directory)
		require.NoError(t, err)
	}
	var stolen []tls.Certificate
	for _, index := range []int{0, 2} { // The second replacement is that of the first one's successor.
		replica := d.GetInstances(Node)[index]
		stolen = append(stolen, loadPublicPair(t, replica))
		renewCertificate(replica)
		stolen = append(stolen, loadPublicPair(t, replica))
		require.NoError(t, runHandshake(t, d.Directory, loadPublicPair(t, replica)))

		var err error
		d, _, err = Edit(d.Directory, "replace", func(staged *Deployment) (*Change, error) {
			change, err := replaceFirstHost(staged)
			require.NoError(t, err)
			return change, staged.MarkCompromised(change)
		})
		require.NoError(t, err)
	}
	renewCertificate(d.GetInstances(Prover)[0])
	directories := mapInstances(d, Node, func(instance *Instance) string { return instance.Directory })
	for _, directory := range append(directories, d.Directory, d.GetInstances(Prover)[0].Directory) {
		for _, pair := range stolen {
			require.ErrorIs(t, runHandshake(t, directory, pair), pki.ErrRevoked, directory)
		}
		for _, replica := range d.GetInstances(Node) {
			require.NoError(t, runHandshake(t, directory, loadPublicPair(t, replica)), directory)
		}
	}
}
