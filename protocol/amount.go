package protocol

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
)

// Amount is a uint256 number of wei. It is comparable, and JSON encodes it as a hex quantity.
type Amount struct{ value uint256.Int }

const etherDecimals = 18

var (
	amountPattern = regexp.MustCompile(`^(\d+)(?:\.(\d+))?\s*(wei|gwei|eth|ether)$`)
	unitDecimals  = map[string]int{"wei": 0, "gwei": 9, "eth": etherDecimals, "ether": etherDecimals}
)

// NewAmount returns an amount of wei.
func NewAmount(wei uint64) Amount { return Amount{*uint256.NewInt(wei)} }

// AmountFromBytes decodes a big-endian amount.
func AmountFromBytes(word [32]byte) Amount { return Amount{*new(uint256.Int).SetBytes32(word[:])} }

// ParseAmount parses a decimal number with a unit (wei, gwei or ETH), such as "1.5 ETH".
func ParseAmount(text string) (Amount, error) {
	match := amountPattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if match == nil {
		return Amount{}, fmt.Errorf(
			`amount %q: expected a decimal number and a unit (wei, gwei or ETH), such as "1.5 ETH"`, text)
	}
	fraction := strings.TrimRight(match[2], "0")
	decimals := unitDecimals[match[3]]
	if len(fraction) > decimals {
		return Amount{}, fmt.Errorf("amount %q is not a whole number of wei", text)
	}
	var amount Amount
	digits := match[1] + fraction + strings.Repeat("0", decimals-len(fraction))
	if err := amount.value.SetFromDecimal(digits); err != nil {
		return Amount{}, fmt.Errorf("amount %q: %w", text, err)
	}
	return amount, nil
}

// Add returns a + b, and whether the sum overflowed.
func (a Amount) Add(b Amount) (sum Amount, overflow bool) {
	_, overflow = sum.value.AddOverflow(&a.value, &b.value)
	return sum, overflow
}

// Sub returns a - b. The caller ensures that b <= a.
func (a Amount) Sub(b Amount) (difference Amount) {
	difference.value.Sub(&a.value, &b.value)
	return difference
}

// Percent returns a x percent / 100, rounded down, for percent <= 100.
func (a Amount) Percent(percent uint64) (share Amount) {
	share.value.MulDivOverflow(&a.value, uint256.NewInt(percent), uint256.NewInt(100))
	return share
}

// Cmp returns -1, 0 or 1 if a is less than, equal to or greater than b.
func (a Amount) Cmp(b Amount) int { return a.value.Cmp(&b.value) }

// IsZero reports whether a is 0.
func (a Amount) IsZero() bool { return a.value.IsZero() }

// Bytes returns the big-endian encoding.
func (a Amount) Bytes() [32]byte { return a.value.Bytes32() }

// String formats the exact amount with a unit that ParseAmount accepts.
func (a Amount) String() string {
	digits := a.value.Dec()
	if !a.IsZero() && len(digits) <= unitDecimals["gwei"] {
		return digits + " wei"
	}
	digits = strings.Repeat("0", max(0, etherDecimals+1-len(digits))) + digits
	point := len(digits) - etherDecimals
	return strings.TrimSuffix(digits[:point]+"."+strings.TrimRight(digits[point:], "0"), ".") + " ETH"
}

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return hexutil.U256(a.value).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error {
	return (*hexutil.U256)(&a.value).UnmarshalText(text)
}
