package jsonrpc

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"arbiter/protocol"
)

func TestErrorsOfOtherServicesLoseTheirAddresses(t *testing.T) {
	const text = `node-2: dial tcp 10.0.0.2:7401: refused; node-3: Post "https://kms.corp/": EOF`
	for _, err := range []error{errors.New(text), protocol.Errorf(protocol.ReasonNoQuorum, text)} {
		assert.Equal(t, `node-2: dial tcp [redacted]: refused; node-3: Post "[redacted]": EOF`,
			ConvertError(err).Message)
	}
}
