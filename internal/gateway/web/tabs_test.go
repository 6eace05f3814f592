package web_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// A desktop has a Chromium whose profile outlasts it, and a gateway that can hold writes back. Its owner works the first tab.
type desktop struct {
	*owner
	profile     string
	holdsWrites atomic.Bool
	held        atomic.Int32           // how many writes have been held back. None of them is passed on.
	lastHeld    atomic.Pointer[[]byte] // the body of the last
}

func newDesktop(t *testing.T) *desktop {
	r := &honestRegistry{Cluster: inproc.Start(t, inproc.Options{Operators: 4, Mirrors: 1, IndexDir: t.TempDir()})}
	d := &desktop{owner: &owner{honestRegistry: r, keyPath: filepath.Join(t.TempDir(), "owner"), other: r.Client()}, profile: t.TempDir()}
	d.key = must(keyfile.Generate(d.keyPath))
	api := httpapi.New(r.Client(), nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; !d.holdsWrites.Load() || path != "/v1/records" && path != "/v1/claims" {
			api.ServeHTTP(w, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		d.lastHeld.Store(&body)
		d.held.Add(1)
		for d.holdsWrites.Load() && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(server.Close)
	r.gateway = server.URL
	d.start(t)
	return d
}

func (d *desktop) start(t *testing.T) {
	downloads := t.TempDir()
	b := &browser{openChromium(t, downloads, chromedp.UserDataDir(d.profile)), t, downloads}
	t.Cleanup(b.quit) // A browser that is killed leaves processes which go on writing in its profile.
	d.browser = d.visit(b)
}

func (b *browser) quit() {
	if ctx := b.driver.(*chromium).ctx; ctx.Err() == nil {
		must(0, chromedp.Cancel(ctx))
	}
}

func (d *desktop) restart() {
	d.quit()
	d.start(d.t)
}

func (d *desktop) visit(b *browser) *browser {
	b.navigate(d.gateway + "/#own")
	b.openKey(d.keyPath, "#keys", d.key.Public().Checksummed())
	return b
}

func (d *desktop) newTab() *browser {
	return &browser{openTab(d.t, d.driver.(*chromium).ctx, d.downloads), d.t, d.downloads}
}

func TestAStaleTabIsNotToldThatAnUndoneChangeIsSaved(t *testing.T) {
	d := newDesktop(t)
	d.claimElsewhere("shop", "@ A 192.0.2.1\n")
	second := d.visit(d.newTab())
	for _, tab := range []*browser{d.browser, second} {
		tab.fill("wanted", "shop")
		tab.click("#open-name")
		tab.outcome("Yours")
		tab.click("#switch-view")
	}
	set := func(tab *browser, text, outcome string) {
		tab.fill("data", text)
		tab.agree("#review-edit", "Sign and save")
		tab.outcome(outcome)
	}
	set(second, "@ A 192.0.2.2\n", "Saved.*version 2")
	set(second, "@ A 192.0.2.1\n", "Saved.*version 3")
	set(d.browser, "@ A 192.0.2.2\n", "^!Nothing was written.*moved on to version 3.*with your changes")
	d.agree("#review-edit", `\+ @ A 192.0.2.2`)
	d.outcome("Saved.*version 4")
	d.hasData("shop", "@ A 192.0.2.2\n")
}

func TestATransferThatIsLeftIsNotSentAgainAndNotForgotten(t *testing.T) {
	d, bob := newDesktop(t), record.GenerateKey().Public().Checksummed()
	d.claimElsewhere("shop", "")
	d.open("shop")
	d.holdsWrites.Store(true)
	d.fill("recipient", bob)
	d.agree("#review-transfer", "Nobody can undo")
	await(t, "the transfer to be sent", func() bool { return d.held.Load() > 0 })
	d.holds(asksBeforeLeaving)
	d.tap("#to-lookup")
	d.click("#waiting button")
	d.outcome("Not known")
	d.holds(`outcome.checkVisibility()`)
	d.holdsWrites.Store(false)
	time.Sleep(2 * time.Second) // A page that still tried would have the transfer saved in this time.
	d.click("#names .choose")
	d.outcome("not confirmed.*still at version 1.*A transfer to:" + bob)

	t.Log("after a restart it is still shown, and can be taken back")
	d.restart()
	d.expect("#names", "shop.arkchange not confirmed")
	d.click("#names .choose")
	d.outcome("not confirmed.*A transfer to:" + bob)
	d.agree("#review-edit", "as they were before it")
	d.outcome("Saved.*version 2")
	d.match("#names", "^shop.arkversion 2Forget$")
}

// Chromium writes localStorage to its disk late, so a kill can lose all of it.
func TestASentTransferOutlastsACrashOfTheBrowser(t *testing.T) {
	d := newDesktop(t)
	d.claimElsewhere("shop", "")
	d.open("shop")
	d.holdsWrites.Store(true)
	d.fill("recipient", record.GenerateKey().Public().Checksummed())
	d.agree("#review-transfer", "Nobody can undo")
	await(t, "the transfer to be sent", func() bool { return d.held.Load() > 0 })
	d.click("#waiting button")
	d.outcome("Not known")
	d.eval(`localStorage.clear()`)
	d.restart()
	d.expect("#names", "shop.arkchange not confirmed")
}

func TestThePageSaysThatItsEarlierTryWasSaved(t *testing.T) {
	d := newDesktop(t)
	d.claimElsewhere("shop", "")
	d.open("shop")
	d.click("#switch-view")
	d.holdsWrites.Store(true)
	d.fill("data", "@ A 192.0.2.1\n")
	d.agree("#review-edit", "Sign and save")
	await(t, "the change to be sent", func() bool { return d.held.Load() > 0 })
	d.click("#waiting button")
	d.outcome("Not known")
	d.holdsWrites.Store(false)
	must(http.Post(d.gateway+"/v1/records", "application/json", bytes.NewReader(*d.lastHeld.Load()))).Body.Close()
	d.hasData("shop", "@ A 192.0.2.1\n")
	d.fill("data", "@ A 192.0.2.2\n")
	d.agree("#review-edit", "Sign and save")
	d.outcome("^!This try was not writtenYour earlier change was saved as version 2")
}

func TestNoTabOrKeyTakesAnothersNamesOffTheList(t *testing.T) {
	d := newDesktop(t)
	second := d.visit(d.newTab())
	const rounds = 10
	for round := range rounds {
		tabs, at := []*browser{d.browser, second}, time.Now().Add(100*time.Millisecond).UnixMilli()
		for i, tab := range tabs {
			tab.eval(fmt.Sprintf(`wanted.value = 'n%d-%d', setTimeout(() => claim.click(), %d - Date.now())`, round, i, at))
		}
		for i, tab := range tabs {
			tab.outcome(fmt.Sprintf("Saved.*n%d-%d", round, i))
			tab.expect("#owner:enabled", "")
		}
	}

	t.Log("another key wins a name whose claim is not confirmed")
	d.holdsWrites.Store(true)
	d.fill("wanted", "coveted")
	d.click("#claim")
	d.click("#waiting button")
	d.outcome("Not known")
	d.holdsWrites.Store(false)
	rivalsFile := filepath.Join(t.TempDir(), "rival")
	second.reload()
	second.openKey(rivalsFile, "#keys", must(keyfile.Generate(rivalsFile)).Public().Checksummed())
	second.fill("wanted", "coveted")
	second.click("#claim")
	second.outcome("Saved")
	second.fill("wanted", "n0-0")
	second.click("#open-name")
	second.outcome("Not yours")

	t.Log("all are there after a restart, and so is a list as 691265f4 stored it")
	list := fmt.Sprintf(`[{"name":"before.ark","version":0,"owner":{"threshold":1,"keys":[%q]}}]`, d.key.Public().String())
	d.eval(fmt.Sprintf(`localStorage.setItem('ark/names/%s', %q)`, d.Genesis.ID(), list))
	d.restart()
	d.match("#names", fmt.Sprintf(`^before.arkclaim not confirmedForgetcoveted.arkclaim not confirmedForget(n\d-\d.arkversion 1Forget){%d}$`, 2*rounds))
}

func TestWhatThePageSaysOfANameFollowsTheRegistryAndTheClock(t *testing.T) {
	d, bob := newDesktop(t), record.GenerateKey()
	d.claimElsewhere("shop", "")
	d.open("shop")
	saved(t)(d.other.Release(t.Context(), d.newest("shop"), d.key))
	gift := saved(t)(d.other.Claim(t.Context(), "gift", record.Sole(bob.Public()), nil, bob))
	saved(t)(d.other.Transfer(t.Context(), &gift, record.Sole(d.key.Public()), bob))
	await(t, "the index", func() bool {
		l, err := d.other.NamesOf(t.Context(), d.key.Public(), 1)
		return err == nil && len(l.Given) == 1
	})

	t.Log("the owner comes back to the tab a minute later")
	d.eval(`Date.now = (now => () => now() + 60_000)(Date.now), dispatchEvent(new Event('visibilitychange'))`)
	d.outcome("^An earlier answer")
	d.expect("#names", "shop.arkno longer yours")
	d.expect("#found-names", "gift.arkgiven to your key")
	d.click("#names .choose")
	d.outcome("released in version 2, and servers can see that you asked")
}

func TestOpeningOneKeyDoesNotCallAnotherSaved(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	o.tap("#key-status button")
	o.tap("#make-key")
	made := o.downloaded("*.key")
	o.openKey(o.keyPath, "#key-status", "That is your public key")
	o.expect("#key-status", "Save it first")

	t.Log("a file that holds another key than it is named after is not opened")
	misnamed := filepath.Join(t.TempDir(), filepath.Base(made))
	must(keyfile.Generate(misnamed))
	o.openKey(misnamed, "#key-status", "probably damaged")
}
