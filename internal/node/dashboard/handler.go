// Package dashboard serves the embedded web page that shows a cluster's roots, disputes, ledger and replicas.
// The page calls only the replica that served it, which relays its lookups in the bridge and the rollup.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy permits no inline code and no other origin. Trusted Types with no policy make the browser
// refuse every assignment of a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// NewHandler returns the handler of an empty Config.
func NewHandler() http.Handler { return New(Config{}) }

// New returns the handler of "/", "/assets/" and "/lookup/".
func New(settings Config) http.Handler {
	bridges := newUpstream(settings.BridgeURLs)
	rollupNodes := newUpstream(settings.RollupURLs)
	mux := http.NewServeMux()
	mux.Handle("GET /lookup/bridge", bridges.newHandler("bridge_getStatus"))
	mux.Handle("GET /lookup/hold/{argument}", bridges.newHandler("bridge_getRoot"))
	mux.Handle("GET /lookup/release/{argument}", bridges.newHandler("bridge_getRelease"))
	mux.Handle("GET /lookup/withdrawal/{argument}", rollupNodes.newHandler("rollup_getWithdrawal"))
	mux.Handle("GET /lookup/receipt/{argument}", rollupNodes.newHandler("eth_getTransactionReceipt"))
	mux.HandleFunc("GET /lookup/services", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, map[string]any{
			"replicaUrls": settings.ReplicaURLs,
			"hasBridge":   len(settings.BridgeURLs) > 0,
			"hasRollup":   len(settings.RollupURLs) > 0,
		})
	})
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, "static/index.html")
	})
	mux.HandleFunc("GET /assets/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, path.Join("static/assets", request.PathValue("name")))
	})
	return mux
}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	if info, err := fs.Stat(files, name); err != nil || info.IsDir() {
		http.NotFound(writer, request)
		return
	}
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, files, name)
}
