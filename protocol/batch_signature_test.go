package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestBatchSignatureCoversOnlyTheStatementsOfItsBatch(t *testing.T) {
	domain, voter := new(protocol.Domain), protocol.GenerateSigner()
	signers := []protocol.Address{voter.Address()}
	newStatement := func(index int) protocol.Statement { return protocol.Statement{Nonce: protocol.Hash{byte(index)}} }
	var digests []protocol.Hash
	for count := 1; count <= 9; count++ {
		digests = append(digests, domain.HashStatement(newStatement(count-1)))
		paths := protocol.ComputeBatchPaths(digests)
		signature := voter.SignDigest(domain.HashBatch(digests[0], paths[0]))
		for index, path := range paths {
			signed := protocol.BatchSignature{Signature: signature, Path: path}
			once, twice := []protocol.BatchSignature{signed}, []protocol.BatchSignature{signed, signed}
			require.NoError(t, domain.VerifyStatement(newStatement(index), once, signers))
			require.Error(t, domain.VerifyStatement(newStatement(count), once, signers))
			require.Error(t, domain.VerifyStatement(newStatement(index), once, []protocol.Address{{1}}))
			require.Error(t, domain.VerifyStatement(newStatement(index), twice, append(signers, protocol.Address{1})))
		}
	}
}
