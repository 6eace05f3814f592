package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// A driver works one tab of a real browser. It fails its test on any exception that the page does not catch.
type driver interface {
	navigate(url string)
	reload()
	resize(width, height int)
	// evaluate returns the value of an expression, which must be a string.
	evaluate(expression string) (string, error)
	upload(selector, path string)
	// clickAt presses the mouse's button at a place in the window: once, or twice for a double click.
	clickAt(x, y, times int)
	// press types into whatever has the focus. A carriage return is Enter.
	press(keys string)
	screenshot() []byte
}

// elsewhere is a host that both browsers find on the loopback interface, and that a page takes for somebody else's server.
const elsewhere = "mirror.test"

// patience is how long a test waits for the page. By its own limits, the page may work on a claim, and on the lookup after it, for a minute each.
const patience = 3 * time.Minute

// A browser is what a person can do with the page. Whatever it expects, it waits for.
type browser struct {
	driver
	t         *testing.T
	downloads string // a folder
}

func openBrowser(t *testing.T) *browser {
	dir := t.TempDir()
	return &browser{openChromium(t, dir), t, dir}
}

func inEachBrowser(t *testing.T, test func(*testing.T, *browser)) {
	t.Run("Chromium", func(t *testing.T) { test(t, openBrowser(t)) })
	t.Run("Firefox", func(t *testing.T) {
		dir := t.TempDir()
		test(t, &browser{openFirefox(t, dir), t, dir})
	})
}

// eval returns the value of an expression as text.
func (b *browser) eval(expression string) string {
	b.t.Helper()
	text, err := b.evaluate("String((" + expression + "))")
	if err != nil {
		b.t.Fatal(expression, err)
	}
	return text
}

// expect waits for the first element that selector finds to hold some text.
func (b *browser) expect(selector, text string) {
	b.t.Helper()
	b.match(selector, regexp.QuoteMeta(text))
}

func (b *browser) match(selector, pattern string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`document.querySelector(%q).textContent`, selector), pattern)
}

// await waits for the value of an expression to match a pattern.
func (b *browser) await(expression, pattern string) {
	b.t.Helper()
	wanted := regexp.MustCompile(pattern)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if text, err := b.evaluate("String((" + expression + "))"); err == nil && wanted.MatchString(text) {
			return
		}
	}
	b.t.Fatalf("%s never matched %q. The page says:\n%s", expression, pattern, b.eval(`document.body.innerText`))
}

// holds demands that a condition is true at once.
func (b *browser) holds(condition string) {
	b.t.Helper()
	if b.eval(condition) != "true" {
		b.t.Fatalf("false: %s. The page says:\n%s", condition, b.eval(`document.body.innerText`))
	}
}

func (b *browser) lookUp(name, selector, text string) {
	b.t.Helper()
	b.expect("#fingerprint code", "") // The page's script has run.
	b.eval(`document.getElementById('result').replaceChildren()`)
	b.typeIn("#name", name+"\r")
	b.expect(selector, text)
}

func (b *browser) fill(id, text string) {
	b.t.Helper()
	b.expect("#"+id+":enabled", "")
	b.eval(fmt.Sprintf(`document.getElementById(%q).value = %q`, id, text))
}

func (b *browser) click(selector string) {
	b.t.Helper()
	b.expect(selector+":not(:disabled)", "")
	b.eval(fmt.Sprintf(`document.querySelector(%q).click()`, selector))
}

// tap presses an element where it is on the screen, so unlike click it misses one that is hidden or covered.
func (b *browser) tap(selector string) {
	b.t.Helper()
	b.tapTimes(selector, 1)
}

func (b *browser) tapTimes(selector string, times int) {
	b.t.Helper()
	b.expect(selector+":not(:disabled)", "")
	b.await(fmt.Sprintf(`document.querySelector(%q).checkVisibility()`, selector), "true") // A tab changes only after its tap has returned.
	middle := `(e => (e.scrollIntoView({block: 'center'}), [e.getClientRects()[0]].flatMap(r => [r.x + r.width / 2, r.y + r.height / 2]).map(Math.round)))`
	var x, y int
	must(fmt.Sscanf(b.eval(fmt.Sprintf(`%s(document.querySelector(%q))`, middle, selector)), "%d,%d", &x, &y))
	b.clickAt(x, y, times)
}

// typeIn replaces what a field holds, key by key.
func (b *browser) typeIn(selector, text string) {
	b.t.Helper()
	b.tap(selector)
	b.eval(`document.activeElement.select()`)
	b.press(text)
}

func (b *browser) addRecord(name, kind, value string) {
	b.t.Helper()
	b.tap("#add-row")
	if kind == "A" {
		kind = "" // It is chosen already, and its letter would move on to AAAA.
	}
	b.press(name + "\t" + kind + "\t" + value)
}

func (b *browser) fitsTheScreen() {
	b.t.Helper()
	b.holds(`document.documentElement.scrollWidth <= document.documentElement.clientWidth`)
}

func (b *browser) openKey(path, selector, text string) {
	b.t.Helper()
	b.expect("#open-key:enabled", "")
	b.upload("#open-key", path)
	b.expect(selector, text)
}

// agree presses a button, demands that the page shows what will happen, and says yes.
func (b *browser) agree(button, pattern string) {
	b.t.Helper()
	b.click(button)
	b.match("#review[open]", pattern)
	b.photograph(strings.Fields(button)[0][1:])
	b.click("#review[open] .primary")
}

// outcome waits for an action to end, and demands that it ends as the pattern says.
func (b *browser) outcome(pattern string) {
	b.t.Helper()
	b.expect("#owner:enabled #outcome .verdict", "")
	b.match("#outcome", pattern)
}

// downloaded waits for the one file whose name matches a pattern.
func (b *browser) downloaded(pattern string) (path string) {
	b.t.Helper()
	await(b.t, "the download of "+pattern, func() bool {
		path = strings.Join(must(filepath.Glob(filepath.Join(b.downloads, pattern))), "")
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	})
	return path
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func (b *browser) photograph(name string) {
	// ARK_SCREENSHOTS names a directory for pictures of the page. It is off by default because no test judges them; set
	// it to look at a change of layout.
	dir := os.Getenv("ARK_SCREENSHOTS")
	if dir == "" {
		return
	}
	var width, height int
	must(fmt.Sscanf(b.eval(`[innerWidth, innerHeight]`), "%d,%d", &width, &height))
	defer b.resize(width, height)
	for device, size := range map[string][2]int{"phone": {390, 844}, "desktop": {1180, 900}} {
		b.resize(size[0], size[1])
		b.eval(`scrollTo(0, 0), window.outcome?.textContent && outcome.scrollIntoView({block: 'center'})`)
		must(0, os.WriteFile(filepath.Join(dir, name+"-"+device+".png"), b.screenshot(), 0o644))
	}
}
