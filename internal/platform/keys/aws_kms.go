package keys

import (
	"cmp"
	"context"
	"encoding/asn1"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/arn"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/aws-sdk-go-v2/service/kms/types"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// kmsKey is a key of type ECC_SECG_P256K1 in AWS KMS. The credentials come from the SDK's default chain.
type kmsKey struct {
	// keyID is an ID, an alias or an ARN. region and endpoint are empty if the SDK's configuration selects them.
	keyID, region, endpoint string
	// hasFailed makes loadClient replace the client, which reads the credentials again and drops silent connections.
	hasFailed atomic.Bool

	// mutex guards client and loadTime.
	mutex    sync.Mutex
	client   *kms.Client
	loadTime time.Time
}

// minClientAge limits the replacements of a failing client. Each opens connections and can request credentials, and its
// idle connections stay open for 90 s.
const minClientAge = time.Second

// newKMSKey parses awskms:///KEY?region=REGION&endpoint=URL.
func newKMSKey(path string, query attributes) (*kmsKey, error) {
	key := &kmsKey{keyID: strings.TrimLeft(path, "/"), region: query["region"], endpoint: query["endpoint"]}
	if key.keyID == "" {
		return nil, errors.New("expected awskms:///KEY, where KEY is a key ID, an ARN or alias/NAME")
	}
	if resource, err := arn.Parse(key.keyID); err == nil {
		key.region = cmp.Or(key.region, resource.Region)
	}
	if key.endpoint != "" {
		if err := config.CheckProtectedURLs("attribute endpoint", key.endpoint); err != nil {
			return nil, err
		}
	}
	return key, query.checkNames("region", "endpoint")
}

func (k *kmsKey) loadClient(ctx context.Context) (*kms.Client, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.client != nil && (!k.hasFailed.Load() || time.Since(k.loadTime) < minClientAge) {
		return k.client, nil
	}
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConnsPerHost = maxRequestCount
	})
	settings, err := awsconfig.LoadDefaultConfig(ctx, awsconfig.WithRegion(k.region),
		awsconfig.WithBaseEndpoint(k.endpoint), awsconfig.WithHTTPClient(httpClient))
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if settings.Region == "" {
		return nil, errors.New("no AWS region is set: use the key's ARN, the attribute region or AWS_REGION")
	}
	k.client, k.loadTime = kms.NewFromConfig(settings), time.Now()
	k.hasFailed.Store(false)
	return k.client, nil
}

func (k *kmsKey) signDigest(ctx context.Context, digest protocol.Hash) (rawSignature, error) {
	client, err := k.loadClient(ctx)
	if err != nil {
		return rawSignature{}, err
	}
	// KMS does not hash a digest again, so the algorithm's name only fixes its length.
	output, err := client.Sign(ctx, &kms.SignInput{
		KeyId: &k.keyID, Message: digest[:], MessageType: types.MessageTypeDigest,
		SigningAlgorithm: types.SigningAlgorithmSpecEcdsaSha256,
	})
	if err != nil {
		k.hasFailed.Store(true)
		return rawSignature{}, err
	}
	var signature rawSignature
	if _, err := asn1.Unmarshal(output.Signature, &signature); err != nil {
		return rawSignature{}, fmt.Errorf("decode the signature from KMS: %w", err)
	}
	return signature, nil
}
