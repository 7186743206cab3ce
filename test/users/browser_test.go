package users

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/input"
	wire "github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/sliceproof/sliceproof/test/e2e"
)

// A tab is a page in headless Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// openTab opens url, and fails the test if the page throws, breaks its own policy,
// or asks for any address that does not begin with own.
func openTab(t *testing.T, url, own string, width int) tab {
	chromium := os.Getenv("SLICEPROOF_CHROMIUM")
	if chromium == "" {
		t.Skip("needs SLICEPROOF_CHROMIUM and make wasm, which make test provides")
	}
	ctx, cancel := context.WithTimeout(context.Background(), e2e.Patience)
	// The sandbox refuses to run as root, and these pages are our own.
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(chromium), chromedp.NoSandbox, chromedp.StartTimeout(e2e.Patience))...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var watchers sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		cancel()
		watchers.Wait()
	})

	messages, requests := chromedp.Console(ctx), chromedp.Events(ctx, wire.RequestWillBeSent)
	watchers.Go(func() {
		for m, err := range messages {
			if err == nil && (m.Type == chromedp.ConsoleException || strings.Contains(m.Text, "Content Security Policy")) {
				t.Errorf("the page said: %s", m.Text)
			}
		}
	})
	watchers.Go(func() {
		for r, err := range requests {
			if err == nil && !strings.HasPrefix(r.Request.URL, own) && !strings.HasPrefix(r.Request.URL, "data:") {
				t.Errorf("the page asked for %s", r.Request.URL)
			}
		}
	})
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(int64(width), 800), chromedp.Navigate(url))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	e2e.Check(b.t, chromedp.Do(b.ctx, steps...))
}

// text is what a reader sees of the elements that a selector finds.
func (b tab) text(selector string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText ?? e.textContent).join("\n")`, selector)))
	e2e.Check(b.t, err)
	return text
}

// await waits until what the selector finds shows each of the texts, and returns all that it shows.
func (b tab) await(selector string, texts ...string) (shown string) {
	b.t.Helper()
	defer func() {
		if b.t.Failed() {
			b.t.Logf("%s shows %q, and should show %q", selector, shown, texts)
		}
	}()
	for _, text := range texts {
		e2e.Eventually(b.t, func() bool {
			shown = b.text(selector)
			return strings.Contains(shown, text)
		})
	}
	return shown
}

// enter replaces a field's text, as pasting would.
func (b tab) enter(selector, text string) {
	b.t.Helper()
	_, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](fmt.Sprintf(`document.querySelector(%q).select(), true`, selector)))
	e2e.Check(b.t, err)
	_, err = chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text})
	e2e.Check(b.t, err)
}

// drop drags files onto the page from outside the browser.
func (b tab) drop(paths ...string) {
	b.t.Helper()
	data := &input.DragData{Items: []*input.DragDataItem{}, Files: paths, DragOperationsMask: 1}
	for _, step := range []input.DispatchDragEventType{"dragEnter", "dragOver", "drop"} {
		_, err := chromedp.Call(b.ctx, input.DispatchDragEvent, input.DispatchDragEventParams{Type: step, X: 400, Y: 330, Data: data})
		e2e.Check(b.t, err)
	}
}

// screenshot is for people to look at: run with -artifacts to keep it.
func (b tab) screenshot(name string) {
	b.t.Helper()
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	e2e.Check(b.t, err)
	e2e.Check(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), png, 0o600))
}
