// Package dashboard serves the embedded web page that shows a cluster's roots, disputes, delays, fleet and replicas.
// The page calls only the replica that served it, which relays its lookups in the bridge and the rollup.
package dashboard

import (
	"context"
	"embed"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"

	"arbiter/internal/opstack"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy permits no inline code and no other origin. Trusted Types with no policy make the browser
// refuse every assignment of a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// New returns the handler of "/", "/assets/" and "/lookup/". readPortal is nil if the deployment has no portal.
func New(settings Config, readPortal PortalReader) http.Handler {
	mux := http.NewServeMux()
	for pattern, handler := range newRoutes(settings, readPortal) {
		mux.Handle(pattern, handler)
	}
	return mux
}

// ListRoutes returns the pattern of every route of New.
func ListRoutes() []string { return slices.Sorted(maps.Keys(newRoutes(Config{}, nil))) }

func newRoutes(settings Config, readPortal PortalReader) map[string]http.HandlerFunc {
	bridges := newUpstream(settings.BridgeURLs, nil)
	rollupNodes := newUpstream(settings.RollupURLs, settings.RollupTLS)
	routes := map[string]http.HandlerFunc{
		"GET /{$}":                          newFileHandler("static/index.html"),
		"GET /lookup/bridge":                bridges.newHandler("bridge_getStatus"),
		"GET /lookup/hold/{argument}":       bridges.newHandler("bridge_getRoot"),
		"GET /lookup/release/{argument}":    bridges.newHandler("bridge_getRelease"),
		"GET /lookup/withdrawal/{argument}": rollupNodes.newHandler("rollup_getWithdrawal"),
		"GET /lookup/receipt/{argument}":    rollupNodes.newHandler("eth_getTransactionReceipt"),
		"GET /lookup/portal/{argument}":     newPortalHandler(readPortal),

		"GET /lookup/withdrawals/{address}/{cursor}": newAddressHandler(rollupNodes, bridges, readPortal != nil),
		"GET /lookup/schedule": newLookupHandler("schedule", func(ctx context.Context, _ string) (any, error) {
			return queryUpstream(ctx, rollupNodes, opstack.ReadSchedule)
		}),
		"GET /lookup/services": func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, map[string]any{
				"replicaUrls": settings.ReplicaURLs,
				"hasBridge":   len(bridges.urls) > 0, "hasRollup": len(rollupNodes.urls) > 0,
			})
		},
	}
	assets, _ := fs.Glob(files, "static/assets/*") // The pattern is valid.
	for _, name := range assets {
		routes["GET /assets/"+path.Base(name)] = newFileHandler(name)
	}
	return routes
}

func newFileHandler(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, files, name)
	}
}
