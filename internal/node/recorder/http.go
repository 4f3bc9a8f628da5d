package recorder

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"arbiter/internal/timeline"
)

const (
	cacheLifetime = time.Second
	// queueTimeout is how long a request waits for its turn to build a response.
	queueTimeout = 3 * time.Second
	// maxRetainedSize limits the compressed timelines that slow clients are still reading.
	maxRetainedSize  = 32 << 20
	decompressorSize = 64 << 10
)

// response is a compressed JSON value.
type response struct {
	body       []byte
	expiryTime time.Time
}

// responseCache builds one response at a time, and then pauses. So any number of clients together get a fixed share of
// a core, and that also bounds the responses in the cache.
type responseCache struct {
	turn *semaphore.Weighted
	// compressor requires the turn.
	compressor *gzip.Writer
	// retained counts the bytes that clients are still reading.
	retained  *semaphore.Weighted
	mutex     sync.Mutex
	responses map[string]response
}

func newResponseCache() *responseCache {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return &responseCache{
		turn: semaphore.NewWeighted(1), compressor: compressor, retained: semaphore.NewWeighted(maxRetainedSize),
		responses: map[string]response{},
	}
}

// findBody also removes the expired responses.
func (c *responseCache) findBody(key string) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(c.responses, func(_ string, cached response) bool { return now.After(cached.expiryTime) })
	return c.responses[key].body
}

// getBody returns the encoded result of build, or nil if build reports that there is none.
func (c *responseCache) getBody(ctx context.Context, key string, build func() (any, bool)) ([]byte, error) {
	if body := c.findBody(key); body != nil {
		return body, nil
	}
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if err := c.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	startTime := time.Now()
	defer func() { time.AfterFunc(pauseFactor*time.Since(startTime), func() { c.turn.Release(1) }) }()
	if body := c.findBody(key); body != nil {
		return body, nil
	}
	value, exists := build()
	if !exists {
		return nil, nil
	}
	var body bytes.Buffer
	c.compressor.Reset(&body)
	if err := errors.Join(json.NewEncoder(c.compressor).Encode(value), c.compressor.Close()); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The lifetime outlasts the pause, so that the waiting requests for the same key share this response.
	c.responses[key] = response{body.Bytes(), time.Now().Add(cacheLifetime + pauseFactor*time.Since(startTime))}
	return body.Bytes(), nil
}

// server serves the routes of package timeline.
type server struct {
	*Recorder
	// Timelines have their own cache, so that requests for them delay no other route.
	timelines, lists *responseCache
}

// NewHandler returns a handler that serves the recorder's routes, and passes all other requests to next.
// Each handler has its own limits.
func (r *Recorder) NewHandler(next http.Handler) http.Handler {
	s := &server{r, newResponseCache(), newResponseCache()}
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("GET "+timeline.TimelinesPath+"/{epoch}", s.serveTimeline)
	mux.HandleFunc("GET "+timeline.TimelinesPath, func(writer http.ResponseWriter, request *http.Request) {
		s.serveCached(writer, request, s.lists, "summaries", func() (summaries any, _ bool) {
			r.history.update(func() { summaries = r.history.listSummaries() })
			return summaries, true
		})
	})
	mux.HandleFunc("GET "+timeline.FleetPath, func(writer http.ResponseWriter, request *http.Request) {
		fleet := *r.fleet.Load()
		if request.URL.Query().Get("machines") == "none" {
			fleet.Machines = []timeline.Machine{}
			writeJSON(writer, http.StatusOK, fleet)
			return
		}
		s.serveCached(writer, request, s.lists, "fleet", func() (any, bool) { return fleet, true })
	})
	mux.HandleFunc("GET "+timeline.OutagesPath, func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, r.listOpenOutages())
	})
	return mux
}

func (s *server) serveTimeline(writer http.ResponseWriter, request *http.Request) {
	epoch, err := strconv.ParseUint(request.PathValue("epoch"), 10, 64)
	if err != nil {
		writeError(writer, http.StatusBadRequest,
			fmt.Sprintf("epoch is %.32q, expected a decimal number", request.PathValue("epoch")))
		return
	}
	onlyCritical := request.URL.Query().Get("tasks") == "critical"
	s.serveCached(writer, request, s.timelines, fmt.Sprint(epoch, onlyCritical), func() (any, bool) {
		result := s.findTimeline(epoch, onlyCritical)
		return result, result != nil
	})
}

func (s *server) serveCached(
	writer http.ResponseWriter, request *http.Request, cache *responseCache, key string, build func() (any, bool),
) {
	body, err := cache.getBody(request.Context(), key, build)
	if err == nil && body == nil {
		writeError(writer, http.StatusNotFound, "the replica has no record of that epoch")
		return
	}
	isCompressed := strings.Contains(request.Header.Get("Accept-Encoding"), "gzip")
	size := int64(len(body))
	if !isCompressed {
		size += decompressorSize
	}
	if err != nil || !cache.retained.TryAcquire(size) {
		writer.Header().Set("Retry-After", "1")
		writeError(writer, http.StatusServiceUnavailable, "the replica is busy with other timelines")
		return
	}
	defer cache.retained.Release(size)
	var content io.Reader = bytes.NewReader(body)
	if isCompressed {
		writer.Header().Set("Content-Encoding", "gzip")
	} else {
		content, _ = gzip.NewReader(content) // This process has compressed it.
	}
	writeHeader(writer, http.StatusOK)
	_, _ = io.Copy(writer, content) // It fails only if the client has disconnected.
}

func writeHeader(writer http.ResponseWriter, status int) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writeHeader(writer, status)
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has disconnected.
}

func writeError(writer http.ResponseWriter, status int, message string) {
	writeJSON(writer, status, map[string]any{"error": map[string]string{"message": message}})
}
