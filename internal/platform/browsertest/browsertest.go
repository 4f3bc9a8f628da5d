// Package browsertest drives a web page in headless Chromium.
package browsertest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/programtest"
)

// WaitTimeout limits each action and each wait.
const WaitTimeout = 30 * time.Second

// Page is the only tab of a browser that runs until the test ends.
type Page struct {
	T testing.TB
	// Context addresses the tab in calls of chromedp.
	Context context.Context
}

// OpenPage loads url. It fails the test on any uncaught exception or violation of the content security policy.
func OpenPage(t testing.TB, url string) *Page {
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
	p := &Page{T: t, Context: ctx}
	p.RunActions(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(url))
	return p
}

// RunActions fails the test unless every action succeeds.
func (p *Page) RunActions(actions ...chromedp.Action[chromedp.Void]) {
	p.T.Helper()
	ctx, cancel := context.WithTimeout(p.Context, WaitTimeout)
	defer cancel()
	require.NoError(p.T, chromedp.Do(ctx, actions...))
}

// WaitForText waits until the rendered text of selector's element, with its white space collapsed, matches pattern.
func (p *Page) WaitForText(selector, pattern string) {
	p.T.Helper()
	p.WaitForScript(fmt.Sprintf(`document.querySelector(%q)?.innerText.replace(/\s+/g, " ") ?? ""`, selector), pattern)
}

// WaitForScript waits until the value of an expression, as a string, matches pattern.
func (p *Page) WaitForScript(expression, pattern string) {
	p.T.Helper()
	require.EventuallyWithT(p.T, func(collect *assert.CollectT) {
		text, err := chromedp.Run(p.Context, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(collect, err)
		require.Regexp(collect, pattern, text, expression)
	}, WaitTimeout, 25*time.Millisecond)
}

// SaveScreenshot writes to the test's artifact directory, which go test -artifacts keeps.
func (p *Page) SaveScreenshot(name string) {
	image, err := chromedp.Run(p.Context, chromedp.FullScreenshot(100))
	require.NoError(p.T, err)
	require.NoError(p.T, os.WriteFile(filepath.Join(p.T.ArtifactDir(), name+".png"), image, 0o600))
}
