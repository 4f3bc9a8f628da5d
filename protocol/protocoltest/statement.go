package protocoltest

import "arbiter/protocol"

// Voter is the only signer of a fake cluster.
var Voter = protocol.GenerateSigner()

// CertifyIfEqual returns the certificate of requested if actual, which has no nonce, is the same statement.
func CertifyIfEqual(domain *protocol.Domain, requested, actual protocol.Statement) ([]protocol.BatchSignature, error) {
	if actual.Nonce = requested.Nonce; actual != requested {
		return nil, protocol.Errorf(protocol.ReasonNoQuorum, "the voters have %+v, and not %+v", actual, requested)
	}
	return []protocol.BatchSignature{{Signature: Voter.SignDigest(domain.HashStatement(actual))}}, nil
}
