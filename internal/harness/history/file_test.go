package history

import (
	"bytes"
	"compress/bzip2"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeHistory(t *testing.T, history *History) []byte {
	var encoded bytes.Buffer
	require.NoError(t, history.Write(&encoded))
	return encoded.Bytes()
}

func TestReadReversesWrite(t *testing.T) {
	f := newFixture(t)
	f.addCall(nil, methodGetRoot, "0x2")
	encoded := encodeHistory(t, f.History)
	decoded, err := Read(bytes.NewReader(encoded))
	require.NoError(t, err)
	require.Equal(t, f.History, decoded)

	_, err = Read(bytes.NewReader(encoded[:len(encoded)-5]))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = Read(strings.NewReader(`{"version":3}`))
	require.ErrorIs(t, err, ErrUnsupportedVersion)
}

// The file and the expected counts are from `arbiter-bench chaos --seed 5 --duration 1s --faults kill` at 41e9406.
func TestVersion1HistoryGivesItsOriginalReport(t *testing.T) {
	input, err := os.Open("testdata/version1.jsonl.bz2")
	require.NoError(t, err)
	defer input.Close()
	history, err := Read(bzip2.NewReader(input))
	require.NoError(t, err)
	require.Equal(t, 1, history.Header.Version)
	report, err := Check(history)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, []int{327, 4, 8, 2735}, []int{
		report.AcknowledgedWrites, report.ResolvedEpochs, report.Eliminations, report.Deliveries,
	})
	require.GreaterOrEqual(t, report.LinearizedCalls, 1543)
}

func FuzzReadAndCheck(f *testing.F) {
	f.Add(`{"call":{"method":"arbiter_submit","params":[null],"result":{}}}`)
	f.Add(`{"call":{"method":"arbiter_getSubmissions","end":9000000000,"result":{"items":[{"sequence":"0x1"}]}}}`)
	f.Add(`{"delivery":{"event":{"number":"0x1","kind":"resolved","epoch":"0x9"}}}`)
	f.Fuzz(func(t *testing.T, records string) {
		if history, err := Read(
			bytes.NewReader(append(encodeHistory(t, newFixture(t).History), records...)),
		); err == nil {
			_, err = Check(history)
			require.NoError(t, err)
		}
	})
}
