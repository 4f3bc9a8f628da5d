package keys

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// keyURL is a parsed URL of an external key.
type keyURL struct {
	backend backend
	// address is zero unless the URL has the attribute "address".
	address protocol.Address
}

// CheckURL returns an error unless text is a well-formed URL of an external key. It makes no request.
func CheckURL(field, text string) error {
	if _, err := parseKeyURL(text); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}

// GetSharedService names the remote service that every host reaches through the URL text. It returns "" if that depends
// on the host, as a token and the SDK's default region do.
func GetSharedService(text string) string {
	parsed, err := parseKeyURL(text)
	if key, isKMS := parsed.backend.(*kmsKey); isKMS && err == nil {
		return cmp.Or(key.endpoint, key.region)
	}
	return ""
}

// parseKeyURL quotes no attribute value of a malformed URL, because that could be a PIN.
func parseKeyURL(text string) (parsed keyURL, err error) {
	scheme, remainder, _ := strings.Cut(text, ":")
	path, queryText, _ := strings.Cut(remainder, "?")
	query, err := parseAttributes(queryText, "&")
	if err != nil {
		return keyURL{}, err
	}
	if address, isSet := query["address"]; isSet {
		if parsed.address, err = config.ParseAddress(address); err != nil {
			return keyURL{}, fmt.Errorf("attribute address: %w", err)
		}
		delete(query, "address")
	}
	switch scheme {
	case "pkcs11":
		parsed.backend, err = newTokenKey(path, query)
	case "awskms":
		parsed.backend, err = newKMSKey(path, query)
	default:
		err = errors.New("expected a pkcs11: or awskms: URL")
	}
	return parsed, err
}

// attributes holds the percent-decoded NAME=VALUE pairs of a URL's path or query.
type attributes map[string]string

// parseAttributes follows RFC 7512, in which "+" is not a space.
func parseAttributes(text, separator string) (attributes, error) {
	parsed := attributes{}
	if text == "" {
		return parsed, nil
	}
	for index, pair := range strings.Split(text, separator) {
		name, encoded, _ := strings.Cut(pair, "=")
		value, err := url.PathUnescape(encoded)
		if err != nil || value == "" {
			return nil, fmt.Errorf("attribute %d is malformed, expected NAME=VALUE with percent-encoding", index+1)
		}
		if parsed[name] != "" {
			return nil, fmt.Errorf("attribute %s is repeated", name)
		}
		parsed[name] = value
	}
	return parsed, nil
}

func (a attributes) checkNames(allowed ...string) (err error) {
	for _, name := range slices.Sorted(maps.Keys(a)) {
		if !slices.Contains(allowed, name) {
			err = cmp.Or(err, fmt.Errorf("attribute %s is not supported, expected one of %v", name, allowed))
		}
	}
	return err
}
