package config

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"arbiter/protocol"
)

var addressPattern = regexp.MustCompile(`^0[xX][0-9a-fA-F]{40}$`)

// ParseAddress decodes an address that a user typed. It refuses the zero address, whose key nobody has, and a wrong
// EIP-55 checksum.
func ParseAddress(text string) (protocol.Address, error) {
	text = strings.TrimSpace(text)
	if !addressPattern.MatchString(text) {
		return protocol.Address{}, fmt.Errorf("address is %.80q, expected 0x and 40 hex digits", text)
	}
	address := common.HexToAddress(text)
	if address == (protocol.Address{}) {
		return address, errors.New("the zero address is not allowed")
	}
	return address, checkAddressChecksum(text)
}

// checkAddressChecksum requires text to match addressPattern. An address in one letter case has no checksum.
func checkAddressChecksum(text string) error {
	digits := text[len("0x"):]
	hasOneCase := digits == strings.ToLower(digits) || digits == strings.ToUpper(digits)
	if hasOneCase || "0x"+digits == common.HexToAddress(text).Hex() {
		return nil
	}
	return fmt.Errorf("address %s has an invalid EIP-55 checksum: a digit or its letter case is wrong", text)
}

// checkAddressChecksums checks each address in a decoded TOML value, whose dotted name is key.
func checkAddressChecksums(key string, value any) (err error) {
	switch value := value.(type) {
	case string:
		if !addressPattern.MatchString(value) {
			return nil
		}
		if err := checkAddressChecksum(value); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	case []any:
		for _, element := range value {
			err = errors.Join(err, checkAddressChecksums(key, element))
		}
	case map[string]any:
		for name, element := range value {
			err = errors.Join(err, checkAddressChecksums(strings.TrimPrefix(key+"."+name, "."), element))
		}
	}
	return err
}

// AddressList is the value of a flag that takes comma-separated addresses or "none". Its zero value selects a default.
type AddressList struct {
	isSet     bool
	addresses []protocol.Address
}

// NewAddressList returns the list of exactly these addresses. Without any, it equals "none".
func NewAddressList(addresses ...protocol.Address) AddressList {
	return AddressList{isSet: true, addresses: addresses}
}

// GetAddresses returns a copy of the addresses, or defaults if the list was never set.
func (l AddressList) GetAddresses(defaults []protocol.Address) []protocol.Address {
	if !l.isSet {
		return defaults
	}
	return slices.Clone(l.addresses)
}

func (l AddressList) String() string {
	if l.isSet && len(l.addresses) == 0 {
		return "none"
	}
	texts := make([]string, len(l.addresses))
	for index, address := range l.addresses {
		texts[index] = address.Hex()
	}
	return strings.Join(texts, ",")
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *AddressList) UnmarshalText(text []byte) error {
	*l = NewAddressList()
	if string(text) == "none" {
		return nil
	}
	for field := range strings.SplitSeq(string(text), ",") {
		address, err := ParseAddress(field)
		if err != nil {
			return err
		}
		l.addresses = append(l.addresses, address)
	}
	return nil
}
