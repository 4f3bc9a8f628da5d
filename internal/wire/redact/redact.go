// Package redact keeps the credentials in a URL out of logs, errors and health checks.
// Providers put API keys in the user information, the path or the query, so only the scheme and the host are public.
package redact

import (
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const (
	placeholder = "[redacted]"
	// minTokenLength keeps Error from replacing words such as "v1" or "rpc" wherever they occur in a message.
	minTokenLength = 6
)

// URL returns the scheme and the host of address, followed by a placeholder if address has any other part.
func URL(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" {
		return placeholder
	}
	origin := parsed.Scheme + "://" + parsed.Host
	if parsed.User == nil && parsed.RequestURI() == "/" && parsed.Fragment == "" {
		return origin
	}
	return origin + "/" + placeholder
}

// Error returns err with a message that has no private part of address, or nil if err is nil.
// That includes parts that a server has echoed. errors.Is and errors.As still find the original.
func Error(err error, address string) error {
	if err == nil {
		return nil
	}
	message := strings.ReplaceAll(err.Error(), address, URL(address))
	for _, secret := range listSecrets(address) {
		message = strings.ReplaceAll(message, secret, placeholder)
	}
	return &redactedError{message: message, cause: err}
}

// addressPattern matches the forms in which the errors of net, net/http, crypto/x509 and gRPC name a host.
var addressPattern = regexp.MustCompile(strings.Join([]string{
	`\b[a-z]+://[^\s"]+`,
	`\[[[:xdigit:].]*:[[:xdigit:].]*:[^\]\s]*\](:\d+)?`,
	`\b\d{1,3}(\.\d{1,3}){3}(:\d+)?`,
	`\b[\w.-]*[a-z][\w.-]*:\d{2,5}\b`,
	`\blookup [^\s:]+`,
	`\bvalid for [^"\n]*, not [^\s"]+`,
}, "|"))

// Addresses returns the text of an error without any URL, IP address or host name, for a response to the public.
func Addresses(text string) string {
	if !strings.Contains(text, ":") { // Those errors all have one, and a flood of other errors must stay cheap.
		return text
	}
	return addressPattern.ReplaceAllLiteralString(text, placeholder)
}

// listSecrets returns the private parts of address in each form in which they can be printed, longest first.
func listSecrets(address string) []string {
	parsed, err := url.Parse(address)
	if err != nil {
		return nil
	}
	var secrets []string
	if parsed.RequestURI() != "/" {
		secrets = append(secrets, parsed.RequestURI())
	}
	if parsed.User != nil {
		// net/http masks the password, but not the user name.
		secrets = append(secrets, parsed.User.String()+"@", parsed.User.Username()+":***@")
	}
	password, _ := parsed.User.Password()
	parts := []string{parsed.RequestURI(), parsed.Path, parsed.Fragment, parsed.User.Username(), password}
	for _, values := range parsed.Query() {
		parts = append(parts, values...)
	}
	isSeparator := func(character rune) bool { return strings.ContainsRune("/?&=", character) }
	for token := range strings.FieldsFuncSeq(strings.Join(parts, "/"), isSeparator) {
		if len(token) >= minTokenLength {
			secrets = append(secrets, token)
		}
	}
	slices.SortFunc(secrets, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	return secrets
}

type redactedError struct {
	message string
	cause   error
}

func (e *redactedError) Error() string { return e.message }

func (e *redactedError) Unwrap() error { return e.cause }
