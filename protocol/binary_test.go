package protocol_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func encodeSubmission(t testing.TB, submission *protocol.Submission) []byte {
	encoded, err := submission.AppendBinary(nil)
	require.NoError(t, err)
	return encoded
}

func TestDecodeSubmissionAcceptsOnlyTheWholeEncoding(t *testing.T) {
	for kind, example := range signExamples(t, newDomain(t, newGenesis())) {
		encoded := encodeSubmission(t, example.Submission)
		decoded, err := protocol.DecodeSubmission(encoded)
		require.NoError(t, err)
		require.Equal(t, example.Submission, decoded)

		invalidInputs := [][]byte{append(encoded, 0), append([]byte{0xff}, encoded[1:]...)}
		for size := range encoded {
			invalidInputs = append(invalidInputs, encoded[:size])
		}
		for _, invalid := range invalidInputs {
			_, err := protocol.DecodeSubmission(invalid)
			require.Equal(t, protocol.ReasonMalformed, protocol.GetReason(err), "%s in %d bytes", kind, len(invalid))
		}
	}
}

func FuzzDecodeSubmission(f *testing.F) {
	for _, example := range signExamples(f, newDomain(f, newGenesis())) {
		f.Add(encodeSubmission(f, example.Submission))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := protocol.DecodeSubmission(data); err == nil {
			require.Equal(t, data, encodeSubmission(t, decoded))
		}
	})
}

// Whatever the JSON path admits must keep its ID on its way through the binary log.
func FuzzSubmissionJSON(f *testing.F) {
	domain := newDomain(f, newGenesis())
	for _, example := range signExamples(f, domain) {
		data, err := json.Marshal(example.Submission)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var submission protocol.Submission
		if json.Unmarshal(data, &submission) != nil {
			return
		}
		expected, err := domain.Identify(&submission)
		if err != nil {
			return
		}
		decoded, err := protocol.DecodeSubmission(encodeSubmission(t, &submission))
		require.NoError(t, err)
		actual, err := domain.Identify(decoded)
		require.NoError(t, err)
		require.Equal(t, expected.ID, actual.ID)
		require.Equal(t, domain.VerifySignature(expected), domain.VerifySignature(actual))
	})
}
