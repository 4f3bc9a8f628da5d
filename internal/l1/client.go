package l1

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/wire/httpconn"
)

const (
	// RoundTimeout ends a service's round of requests if one of them hangs.
	RoundTimeout = 30 * time.Second
	// maxHeadAge is five slots of Ethereum. A node with an older latest block has stalled or lags.
	maxHeadAge = time.Minute
)

// Client is a client of one L1 node. It is safe for concurrent use.
type Client struct {
	*ethclient.Client
	// CheckpointDirectory, unless it is empty, keeps the progress of an unfinished scan for the next process.
	CheckpointDirectory string
	url                 string
	transport           *rateLimitTransport
}

// CheckURL returns an error that names the field unless text is an HTTP URL. The error does not repeat the text,
// which can contain an API key.
func CheckURL(field, text string) error {
	_, err := parseURL(field, text)
	return err
}

func parseURL(field, text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf(`%s: expected an L1 node's http or https URL, such as "http://l1.example:8545"`, field)
	}
	return parsed, nil
}

// NewClient returns a client of the node at rawURL, and makes no request. Its errors name only the node's host.
func NewClient(rawURL string) (*Client, error) {
	target, err := parseURL("L1 URL", rawURL)
	if err != nil {
		return nil, err
	}
	transport := &rateLimitTransport{next: secretURLTransport{target}, retryDelay: rateLimitRetryDelay}
	httpClient := &http.Client{Transport: hedgingTransport{transport}}
	origin := target.Scheme + "://" + target.Host
	connection, err := rpc.DialOptions(context.Background(), origin, rpc.WithHTTPClient(httpClient))
	if err != nil {
		return nil, err
	}
	return &Client{Client: ethclient.NewClient(connection), url: rawURL, transport: transport}, nil
}

// GetHead returns the header of the node's latest block.
func (c *Client) GetHead(ctx context.Context) (*types.Header, error) {
	head, err := c.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, fmt.Errorf("read the latest L1 block: %w", err)
	}
	return head, nil
}

// GetCurrentHead is GetHead followed by CheckHeadAge.
func (c *Client) GetCurrentHead(ctx context.Context) (*types.Header, error) {
	head, err := c.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	return head, CheckHeadAge(head)
}

// CheckHeadAge returns an error if head is too old to be the chain's latest block.
func CheckHeadAge(head *types.Header) error {
	if time.Since(time.Unix(int64(head.Time), 0)) > maxHeadAge {
		return fmt.Errorf("the L1 node lags: its latest block, %d, is more than %s old", head.Number, maxHeadAge)
	}
	return nil
}

var sharedTransport = httpconn.NewTransport()

// secretURLTransport sends each request to target. It works below http.Client, whose errors quote the request's URL.
type secretURLTransport struct{ target *url.URL }

func (t secretURLTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL = t.target
	if user := t.target.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	return sharedTransport.RoundTrip(request)
}

// Nodes report these cases with one error code, and each implementation has its own words for them.
var (
	revertMessages = []string{
		"revert", "vm execution error", "invalid opcode", "out of gas", "gas required exceeds",
	}
	underpricedMessages = []string{
		"underpriced", "below minimum", "fee too low", "feetoolow", "replacementnotallowed", "could not replace",
	}
	alreadyKnownMessages = []string{"already known", "alreadyknown", "already imported"}
	feeLimitMessages     = []string{"exceeds the configured cap", "fee cap exceeded"}
)

// isRejectedAs reports whether the node answered with a JSON-RPC error that contains one of the lowercase messages.
func isRejectedAs(err error, messages []string) bool {
	rejection, ok := errors.AsType[rpc.Error](err)
	return ok && slices.ContainsFunc(messages, func(message string) bool {
		return strings.Contains(strings.ToLower(rejection.Error()), message)
	})
}

// isRevert reports whether the node executed a call, and the call failed.
func isRevert(err error) bool { return isRejectedAs(err, revertMessages) }

// getRevertData returns the output of a reverted call, or nil. Unlike ethclient's, it accepts any error code.
func getRevertData(err error) []byte {
	rejection, ok := errors.AsType[rpc.DataError](err)
	if !ok {
		return nil
	}
	text, _ := rejection.ErrorData().(string)
	data, _ := hexutil.Decode(text)
	return data
}

// explainRevert adds the name and the arguments of a known contract's custom error to err.
func explainRevert(err error) error {
	const selectorLength = 4
	data := getRevertData(err)
	if len(data) < selectorLength {
		return err
	}
	for _, artifact := range errorArtifacts {
		definition, lookupError := artifact.ABI.ErrorByID([selectorLength]byte(data))
		if lookupError != nil {
			continue
		}
		arguments, _ := definition.Inputs.Unpack(data[selectorLength:])
		return fmt.Errorf("%w: %s%v", err, definition.Name, arguments)
	}
	return err
}
