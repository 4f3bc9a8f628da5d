package config

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"arbiter/internal/wire/redact"
)

// CheckRequired returns an error that names the field if value is the zero value.
func CheckRequired[T comparable](field string, value T) error {
	var zero T
	if value == zero {
		return fmt.Errorf("%s is required", field)
	}
	return nil
}

// CheckRange returns an error that names the field unless minimum <= value <= maximum.
func CheckRange[T cmp.Ordered](field string, value, minimum, maximum T) error {
	if minimum <= value && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, minimum, maximum)
}

// CheckAddress returns an error that names the field unless address has the form host:port.
func CheckAddress(field, address string) error {
	_, port, splitError := net.SplitHostPort(address)
	if _, portError := strconv.ParseUint(port, 10, 16); splitError != nil || portError != nil {
		return fmt.Errorf(`%s is %q, expected host:port, such as "127.0.0.1:8545"`, field, address)
	}
	return nil
}

// CheckURLs returns an error that names the field unless urls holds one or more HTTP or WebSocket URLs.
func CheckURLs(field string, urls ...string) error {
	for _, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Host == "" || !slices.Contains([]string{"http", "https", "ws", "wss"}, parsed.Scheme) {
			return fmt.Errorf(`%s has %q, expected a URL such as "http://127.0.0.1:8545"`, field, redact.URL(text))
		}
	}
	return CheckRequired(field, len(urls))
}

// CheckProtectedURLs returns an error that names the field if a URL has neither TLS nor a loopback host.
func CheckProtectedURLs(field string, urls ...string) error {
	if err := CheckURLs(field, urls...); err != nil {
		return err
	}
	for _, text := range urls {
		parsed, _ := url.Parse(text) // CheckURLs has parsed it.
		isLoopback := strings.EqualFold(parsed.Hostname(), "localhost") || net.ParseIP(parsed.Hostname()).IsLoopback()
		if parsed.Scheme != "https" && parsed.Scheme != "wss" && !isLoopback {
			return fmt.Errorf("%s has %q, expected https or a loopback host: the network could alter the responses",
				field, redact.URL(text))
		}
	}
	return nil
}
