package dashboard_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/programtest"
)

const waitTimeout = 30 * time.Second

// page is the dashboard of one replica in headless Chromium.
type page struct {
	t     *testing.T
	ctx   context.Context
	proxy *faultProxy
}

// openPage fails the test on any uncaught exception or violation of the content security policy.
func openPage(t *testing.T, replica api.Replica, settings dashboard.Config) *page {
	return openPageOf(t, api.Options{Replica: replica, Dashboard: dashboard.New(settings, nil)})
}

func openPageOf(t *testing.T, server api.Options) *page {
	proxy := startFaultProxy(t, nodetest.ServeAPI(t, server))
	browser := programtest.FindProgram(t, "chromium", "chromium-browser", "google-chrome")
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(browser), chromedp.DisableGPU, chromedp.Flag("disable-component-update", true),
	}
	options = append(options, chromedp.DefaultExecAllocatorOptions[:]...)
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, cancel := chromedp.NewContext(allocator)
	messages := chromedp.Console(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for message, err := range messages {
			if err == nil && message.Source != "network" {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	t.Cleanup(func() {
		cancel()
		cancelAllocator()
		group.Wait()
	})
	p := &page{t: t, ctx: ctx, proxy: proxy}
	p.runActions(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(proxy.URL))
	p.waitForText("#totals", `Resolved epoch`)
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, actions...))
}

func evaluateScript[T any](p *page, format string, args ...any) T {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
	require.NoError(p.t, err)
	return result
}

func (p *page) clickElement(selector string) {
	p.t.Helper()
	p.waitForScript(fmt.Sprintf("Boolean(document.querySelector(%q))", selector), `true`)
	evaluateScript[bool](p, "document.querySelector(%q).click(), true", selector)
}

func (p *page) countElements(selector string) int {
	p.t.Helper()
	return evaluateScript[int](p, "document.querySelectorAll(%q).length", selector)
}

// waitForText waits until the rendered text of selector's element, with its white space collapsed, matches pattern.
func (p *page) waitForText(selector, pattern string) {
	p.t.Helper()
	p.waitForScript(fmt.Sprintf(`document.querySelector(%q)?.innerText.replace(/\s+/g, " ") ?? ""`, selector), pattern)
}

// waitForScript waits until the value of an expression, as a string, matches pattern.
func (p *page) waitForScript(expression, pattern string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(collect, err)
		require.Regexp(collect, pattern, text, expression)
	}, waitTimeout, 25*time.Millisecond)
}

func (p *page) submitSearch(text, expectedPattern string) {
	p.t.Helper()
	evaluateScript[string](p, `document.querySelector("#query").value = %q`, text)
	p.clickElement("#search button")
	p.waitForText("#results", expectedPattern)
}

func (p *page) openRoute(route, expectedPattern string) {
	p.t.Helper()
	evaluateScript[string](p, `location.hash = %q`, route)
	p.waitForText("#details-body", expectedPattern)
}

func (p *page) closeDialog() {
	p.t.Helper()
	p.clickElement("#details button")
	p.waitForScript("location.hash", `^$`)
}

// requireNoOverflow fails if the page or one of its regions scrolls horizontally.
func (p *page) requireNoOverflow() {
	p.t.Helper()
	require.Empty(p.t, evaluateScript[[]string](p, `[...document.querySelectorAll("html, .scrollable")]
		.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.id || "html")`))
}

func (p *page) setColorScheme(scheme string) {
	features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
	_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features})
	require.NoError(p.t, err)
}

// saveScreenshot writes to the test's artifact directory, which go test -artifacts keeps.
func (p *page) saveScreenshot(name string) {
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o600))
}
