package archive

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// s3Options are the query parameters that the S3 driver accepts. None is a secret.
var s3Options = []string{
	"region", "endpoint", "use_path_style", "hostname_immutable", "disable_https", "dualstack", "fips", "accelerate",
	"profile", "anonymous", "role", "role_session_name", "role_external_id", "role_duration", "web_identity_token_file",
	"ssetype", "kmskeyid", "request_checksum_calculation", "rate_limiter_capacity",
}

var (
	errURLSyntax      = errors.New("expected file:///ABSOLUTE_PATH or s3://BUCKET/PREFIX?OPTIONS")
	errURLCredentials = errors.New("the URL has credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
)

// IsURL reports whether source names an archive, and not a path.
func IsURL(source string) bool {
	return strings.Contains(source, "://") || strings.HasPrefix(source, "file:/")
}

// CheckURL returns an error unless text is file:///PATH or s3://BUCKET[/PREFIX][?OPTIONS]. A valid URL has no secret.
// An invalid one can, so the error quotes no value, and neither may the caller.
func CheckURL(text string) error {
	_, err := parseURL(text)
	return err
}

func parseURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil, parsed.Fragment != "":
	case parsed.User != nil:
		return nil, errURLCredentials
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.Path != "" && parsed.RawQuery == "":
		return parsed, nil
	case parsed.Scheme == "s3" && parsed.Host != "" && !strings.Contains(parsed.Host, ":"):
		return parsed, checkS3Options(parsed.RawQuery)
	}
	return nil, errURLSyntax
}

func checkS3Options(query string) error {
	options, err := url.ParseQuery(query)
	if err != nil {
		return errors.New("expected options of the form NAME=VALUE&NAME=VALUE")
	}
	for name := range options {
		if !slices.Contains(s3Options, name) {
			return fmt.Errorf("the URL has the option %q, expected any of %s", name, strings.Join(s3Options, ", "))
		}
	}
	for _, text := range options["endpoint"] {
		if strings.Contains(text, "@") {
			return errURLCredentials
		}
		endpoint, err := url.Parse(text)
		if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return errors.New("expected endpoint=https://HOST[:PORT] or endpoint=http://HOST[:PORT]")
		}
	}
	return nil
}
