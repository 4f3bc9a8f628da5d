package jsonrpc

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func decodeSubmission(text string) error {
	return Request{Params: []string{text}}.DecodeParams(1, new(protocol.Submission))
}

func TestListOfTinyValuesIsRefusedWithoutDecoding(t *testing.T) {
	err := decodeSubmission(`{"proveValidity":{"receipts":[` + strings.Repeat("{},", 60_000) + `{}]}}`)
	require.ErrorContains(t, err, "more values than a valid parameter")
}

func TestDensestValidSubmissionsAreDecoded(t *testing.T) {
	for _, submission := range []protocol.Submission{
		{BridgeControl: &protocol.BridgeControl{Note: strings.Repeat(`",`, protocol.MaxNoteSize/2)}},
		{Governance: &protocol.Governance{Change: new(protocol.Parameters)}},
		{Governance: &protocol.Governance{Change: &protocol.Parameters{Vanguards: make([]protocol.Address, 256)}}},
		{ProveValidity: &protocol.ProveValidity{Receipts: make([]protocol.Receipt, 600)}},
	} {
		encoded, err := json.Marshal(&submission)
		require.NoError(t, err)
		require.NoError(t, decodeSubmission(string(encoded)))
	}
}
