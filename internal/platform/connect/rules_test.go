package connect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/client"
)

func TestRepeatedEndpointIsOneReplica(t *testing.T) {
	endpoints := []string{"http://127.0.0.1:1", "ws://localhost:1/", "http://127.0.0.1:2"}
	arbiter, err := client.New(client.Options{Endpoints: endpoints})
	require.NoError(t, err)
	defer arbiter.Close()
	require.Len(t, ListReplicas(arbiter, endpoints), 2)
}
