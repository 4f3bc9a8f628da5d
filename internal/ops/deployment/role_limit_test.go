package deployment

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestInstanceBeyondTheSizeOfItsRoleIsRefused(t *testing.T) {
	for role, service := range map[string]Service{
		"executors": Executor, "vanguards": Prover, "monitors": Monitor, "bridges": Bridge,
	} {
		t.Run(role, func(t *testing.T) {
			d := createOnThreeHosts(t)
			count := len(d.GetInstances(service))
			if service == Prover {
				count += len(d.GetInstances(Proposer))
			}
			for ; count < protocol.MaxRoleSize; count++ {
				require.NoError(t, d.checkRoleSize(d.appendInstance(service, fmt.Sprintf("host-%d.example", count))))
			}

			_, err := d.AddInstance(service, "d.example")

			require.ErrorContains(t, err, "257 "+role+", limit 256")
		})
	}
}
