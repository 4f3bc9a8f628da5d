package protocol_test

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"arbiter/protocol"
)

func TestParseAmount(t *testing.T) {
	for text, wei := range map[string]uint64{
		"1.5 ETH": 15e17, "2ether": 2e18, " 0.000000001 gwei ": 1, "7.000 wei": 7, "0 ETH": 0, "007 Gwei": 7e9,
	} {
		amount, err := protocol.ParseAmount(text)
		require.NoError(t, err, text)
		require.Equal(t, protocol.NewAmount(wei), amount, text)
	}
	invalidTexts := []string{
		"",
		"1",
		"-1 wei",
		"0.5 wei",
		"1e3 wei",
		"0x10 wei",
		".5 ETH",
		"1 BTC",
		strings.Repeat("9", 60) + " ETH",
	}
	for _, text := range invalidTexts {
		_, err := protocol.ParseAmount(text)
		require.Error(t, err, text)
	}
}

func TestAmountJSONIsAHexQuantity(t *testing.T) {
	data, err := json.Marshal(protocol.NewAmount(255))
	require.NoError(t, err)
	require.Equal(t, `"0xff"`, string(data))
	for _, invalid := range []string{
		`255`, `"255"`, `"0x"`, `"0x01"`, `"-0x1"`, `"0x1` + strings.Repeat("0", 64) + `"`,
	} {
		require.Error(t, json.Unmarshal([]byte(invalid), new(protocol.Amount)), invalid)
	}
}

func toAmount(value *big.Int) protocol.Amount {
	return protocol.AmountFromBytes([32]byte(value.FillBytes(make([]byte, 32))))
}

func TestAmountArithmeticMatchesBigIntegers(t *testing.T) {
	values := rapid.Map(rapid.Make[[32]byte](), func(word [32]byte) *big.Int { return new(big.Int).SetBytes(word[:]) })
	rapid.Check(t, func(t *rapid.T) {
		a, b, percent := values.Draw(t, "a"), values.Draw(t, "b"), rapid.Int64Range(0, 100).Draw(t, "percent")
		share := new(big.Int).Mul(a, big.NewInt(percent))
		require.Equal(t, toAmount(share.Div(share, big.NewInt(100))), toAmount(a).Percent(uint64(percent)))
		require.Equal(t, a.Cmp(b), toAmount(a).Cmp(toAmount(b)))

		expectedSum := new(big.Int).Add(a, b)
		sum, overflow := toAmount(a).Add(toAmount(b))
		require.Equal(t, expectedSum.BitLen() > 256, overflow)
		if !overflow {
			require.Equal(t, toAmount(expectedSum), sum)
			require.Equal(t, toAmount(a), sum.Sub(toAmount(b)))
		}
	})
}

func FuzzParseAmount(f *testing.F) {
	texts := []string{"1.5 ETH", "0 wei", "999999999 wei", "1 gwei", "100 ETH", strings.Repeat("9", 77) + " wei"}
	for _, text := range texts {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if amount, err := protocol.ParseAmount(text); err == nil {
			reparsed, err := protocol.ParseAmount(amount.String())
			require.NoError(t, err)
			require.Equal(t, amount, reparsed)
		}
	})
}
