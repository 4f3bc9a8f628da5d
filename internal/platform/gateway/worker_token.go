package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"slices"

	"arbiter/internal/wire/priority"
	"arbiter/protocol"
)

// DeriveWorkerToken returns the token of untrusted machines, which is valid until the certificate with serial is
// revoked. Anonymous clients cannot take its capacity, and its holders cannot take that of priorityToken. It is "" if
// that is.
func DeriveWorkerToken(priorityToken string, serial protocol.Hash) string {
	if priorityToken == "" {
		return ""
	}
	digest := hmac.New(sha256.New, []byte(priorityToken))
	digest.Write([]byte("arbiter workers " + serial.Hex()))
	return priority.FormatLabeledToken(serial.Hex(), hex.EncodeToString(digest.Sum(nil)[:16]))
}

// SplitWorkerURL returns the serial of the result of DeriveWorkerToken in a URL, and the URL without that token.
func SplitWorkerURL(rawURL string) (baseURL string, serial protocol.Hash, hasToken bool) {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return "", serial, false
	}
	token, path := priority.SplitPath(parsed.Path)
	label, _ := priority.SplitLabel(token)
	parsed.Path = path
	hasToken = serial.UnmarshalText([]byte(label)) == nil && label != ""
	return parsed.String(), serial, hasToken
}

func newWorkerVerifier(options Options) *priority.Verifier {
	return priority.NewLabelVerifier(func(label string) string {
		var serial protocol.Hash
		if label == "" || serial.UnmarshalText([]byte(label)) != nil ||
			(options.GetRevokedSerials != nil && slices.Contains(options.GetRevokedSerials(), serial)) {
			return ""
		}
		return DeriveWorkerToken(options.PriorityToken, serial)
	})
}
