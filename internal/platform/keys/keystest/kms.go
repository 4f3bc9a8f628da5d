package keystest

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/aws-sdk-go-v2/service/kms/types"
	localkmsconfig "github.com/nsmithuk/local-kms/src/config"
	localkmsdata "github.com/nsmithuk/local-kms/src/data"
	localkmshandler "github.com/nsmithuk/local-kms/src/handler"
	"github.com/sirupsen/logrus"
	"github.com/stretchr/testify/require"
)

const region = "eu-west-2"

var configureLocalKMS = sync.OnceFunc(func() {
	localkmsconfig.AWSRegion, localkmsconfig.AWSAccountId = region, "111122223333"
})

// KMS serves CreateKey and Sign of local-kms, whose own program would listen on every interface.
type KMS struct {
	// Delay is the time.Duration that each request takes at least.
	Delay atomic.Int64
	// IsSerial makes each request wait for the previous one, so that Delay limits their rate.
	IsSerial atomic.Bool
	// IsSilent makes each new request hang until its client cancels it.
	IsSilent     atomic.Bool
	RequestCount atomic.Int64
	// ConnectionCount is the number of accepted connections. The first SilentConnectionCount of them behave as with
	// IsSilent, as they do after the failover of a load balancer.
	ConnectionCount, SilentConnectionCount atomic.Int64

	t           testing.TB
	url         string
	serialMutex sync.Mutex
}

type connectionIndexKey struct{}

// StartKMS also gives the AWS SDK dummy credentials, and disables its metadata lookup and its configuration files.
func StartKMS(t testing.TB) *KMS {
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_PROFILE": "", "AWS_REGION": "",
		"AWS_DEFAULT_REGION": "",
	} {
		t.Setenv(name, value)
	}
	configureLocalKMS()
	database := localkmsdata.NewDatabase(t.TempDir())
	t.Cleanup(database.Close)
	k := &KMS{t: t}
	logger := logrus.New()
	logger.SetOutput(io.Discard)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		k.RequestCount.Add(1)
		if k.IsSerial.Load() {
			k.serialMutex.Lock()
			defer k.serialMutex.Unlock()
		}
		isSilent := k.IsSilent.Load() ||
			request.Context().Value(connectionIndexKey{}).(int64) < k.SilentConnectionCount.Load()
		delay := time.After(time.Duration(k.Delay.Load()))
		handler := localkmshandler.NewRequestHandler(request, logger, database)
		operation := handler.Sign
		if request.Header.Get("X-Amz-Target") == "TrentService.CreateKey" {
			operation = handler.CreateKey
		}
		response := operation()
		if isSilent {
			delay = nil
		}
		select {
		case <-delay:
			writer.WriteHeader(response.Code)
			_, _ = io.WriteString(writer, response.Body)
		case <-request.Context().Done():
		case <-t.Context().Done():
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectionIndexKey{}, k.ConnectionCount.Add(1)-1)
	}
	server.Start()
	t.Cleanup(server.Close)
	k.url = server.URL
	return k
}

// CreateKey generates a secp256k1 key, and returns its URL.
func (k *KMS) CreateKey() string {
	client := kms.New(kms.Options{Region: region, BaseEndpoint: &k.url})
	created, err := client.CreateKey(k.t.Context(), &kms.CreateKeyInput{
		KeySpec: types.KeySpecEccSecgP256k1, KeyUsage: types.KeyUsageTypeSignVerify,
	})
	require.NoError(k.t, err)
	return fmt.Sprintf("awskms:///%s?endpoint=%s", *created.KeyMetadata.Arn, k.url)
}
