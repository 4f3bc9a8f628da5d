package dashboard_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/browsertest"
)

// page is the dashboard of one replica in headless Chromium.
type page struct {
	*browsertest.Page
	proxy *faultProxy
}

func openPage(t testing.TB, replica api.Replica, settings dashboard.Config) *page {
	return openPageOf(t, newServerOptions(replica, settings))
}

func newServerOptions(replica api.Replica, settings dashboard.Config) api.Options {
	return api.Options{Replica: replica, Dashboard: dashboard.New(settings, nil)}
}

func openPageOf(t testing.TB, server api.Options) *page {
	proxy := startFaultProxy(t, nodetest.ServeAPI(t, server))
	p := &page{Page: browsertest.OpenPage(t, proxy.URL), proxy: proxy}
	p.WaitForText("#totals", `Resolved epoch`)
	return p
}

func evaluateScript[T any](p *page, format string, args ...any) T {
	p.T.Helper()
	script := fmt.Sprintf(format, args...)
	result, err := chromedp.Run(p.Context, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	require.NoError(p.T, err)
	return result
}

func (p *page) clickElement(selector string) {
	p.T.Helper()
	p.WaitForScript(fmt.Sprintf("Boolean(document.querySelector(%q))", selector), `true`)
	evaluateScript[bool](p, "document.querySelector(%q).click(), true", selector)
}

func (p *page) countElements(selector string) int {
	p.T.Helper()
	return evaluateScript[int](p, "document.querySelectorAll(%q).length", selector)
}

func (p *page) submitSearch(text, expectedPattern string) {
	p.T.Helper()
	evaluateScript[string](p, `document.querySelector("#query").value = %q`, text)
	p.clickElement("#search button")
	p.WaitForText("#results", expectedPattern)
}

func (p *page) openRoute(route, expectedPattern string) {
	p.T.Helper()
	evaluateScript[string](p, `location.hash = %q`, route)
	p.WaitForText("#details-body", expectedPattern)
}

func (p *page) closeDialog() {
	p.T.Helper()
	p.clickElement("#details button")
	p.WaitForScript("location.hash", `^$`)
}

// requireNoOverflow fails if the page or one of its regions scrolls horizontally.
func (p *page) requireNoOverflow() {
	p.T.Helper()
	require.Empty(p.T, evaluateScript[[]string](p, `[...document.querySelectorAll("html, .scrollable")]
		.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.id || "html")`))
}

func (p *page) setColorScheme(scheme string) {
	features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
	_, err := chromedp.Call(p.Context, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features})
	require.NoError(p.T, err)
}
