package web_test

import (
	"context"
	"os"
	"os/exec"
	"sync"
	"testing"

	downloads "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

type chromium struct {
	t   *testing.T
	ctx context.Context
}

// openChromium fails the test on any breach of the page's security policy, too.
func openChromium(t *testing.T, downloadsDir string, more ...chromedp.ExecAllocatorOption) driver {
	path, err := exec.LookPath("chromium")
	if err != nil {
		dnstest.Lacks(t, "chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.Flag("no-sandbox", os.Getuid() == 0), chromedp.WindowSize(1280, 900))
	options = append(options, chromedp.IgnoreCertErrors)           // the mirrors' certificates are the test's own
	options = append(options, chromedp.WSURLReadTimeout(patience)) // Chromium is slow to start from a cold disk
	options = append(options, chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP "+elsewhere+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	t.Cleanup(cancel)
	return openTab(t, ctx, downloadsDir)
}

// openTab opens a tab in the browser that a context has, or is to start.
func openTab(t *testing.T, ctx context.Context, downloadsDir string) driver {
	ctx, cancel := chromedp.NewContext(ctx)
	var listening sync.WaitGroup
	t.Cleanup(func() { cancel(); listening.Wait() })
	messages := chromedp.Console(ctx)
	listening.Go(func() {
		for m, err := range messages {
			if err == nil && (m.Type == chromedp.ConsoleException || m.Source == "security") {
				t.Error(m.Text)
			}
		}
	})
	c := &chromium{t, ctx}
	c.navigate("about:blank")
	must(chromedp.Call(ctx, downloads.SetDownloadBehavior, downloads.SetDownloadBehaviorParams{Behavior: downloads.SetDownloadBehaviorBehaviorAllow, DownloadPath: downloadsDir}))
	return c
}

func (c *chromium) run(action chromedp.Action[chromedp.Void]) {
	c.t.Helper()
	if err := chromedp.Do(c.ctx, action); err != nil {
		c.t.Fatal(err)
	}
}

func (c *chromium) navigate(url string) { c.run(chromedp.Navigate(url)) }
func (c *chromium) reload()             { c.run(chromedp.Reload()) }
func (c *chromium) press(keys string)   { c.run(chromedp.KeyEvent(keys)) }
func (c *chromium) screenshot() []byte {
	return must(chromedp.Run(c.ctx, chromedp.CaptureScreenshot()))
}

func (c *chromium) resize(width, height int) {
	c.run(chromedp.EmulateViewport(int64(width), int64(height)))
}

func (c *chromium) evaluate(expression string) (string, error) {
	return chromedp.Run(c.ctx, chromedp.Evaluate[string](expression))
}

func (c *chromium) upload(selector, path string) {
	c.run(chromedp.SetUploadFiles(chromedp.CSS(selector), []string{path}))
}

func (c *chromium) clickAt(x, y, times int) {
	for i := range times {
		c.run(chromedp.MouseClickXY(float64(x), float64(y), chromedp.ClickCount(i+1)))
	}
}
