package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/gateway/web"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func TestALookupSaysWhoseTheNameIsAndGrowsOld(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o, stranger := newOwner(t, b), record.GenerateKey()
		saved(t)(o.other.Claim(t.Context(), "theirs", record.Sole(stranger.Public()), nil, stranger))
		both := record.Owner{Threshold: 2, Keys: []record.PublicKey{o.key.Public(), stranger.Public()}}
		saved(t)(o.other.Claim(t.Context(), "ours", both, nil, o.key, stranger))
		o.typeIn("#wanted", "ours")
		o.tap("#open-name")
		o.outcome("Shared.*needs 2 of its 2 keys.*you have opened 1")

		o.tap("#to-lookup")
		o.lookUp("theirs", "#result .verdict.info b", "Taken")
		o.photograph("taken")
		o.lookUp("ours", "#result .verdict.info b", "Shared")
		o.lookUp("shop", "#result .verdict.good b", "Free")
		o.photograph("free")

		t.Log("the answer does not outlast the claim that it leads to")
		o.tap("#result .next")
		o.outcome("Saved.*shop.ark version 1")
		o.tap("#to-lookup")
		o.holds(`result.textContent == ''`)
		o.lookUp("shop", "#result .verdict.good b", "Yours")
		o.tap("#result .next")
		o.outcome("Yours.*version 1")

		t.Log("an answer that is an hour old says so")
		o.tap("#to-lookup")
		o.lookUp("shop", "#result .verdict b", "Yours")
		saved(t)(o.other.Transfer(t.Context(), o.newest("shop"), record.Sole(stranger.Public()), o.key))
		o.eval(`Date.now = (now => () => now() + 3600e3)(Date.now)`)
		o.expect("#result .verdict.idle", "may have changed since")
		o.photograph("old")
		o.tap("#result .verdict button")
		o.expect("#result .verdict b", "Taken")
	})
}

// The page has the browser's own tables and URL parser, so only a real browser shows whether it agrees with the operators.
func TestThePageAndTheOperatorsAgreeOnWhatIsAName(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		b.navigate(openHonestRegistry(t).gateway)
		for name, reason := range map[string]string{
			"l’été": "“’” cannot stand in a name", "i❤you": "“❤”", "a·b": "“·” cannot stand there", "joe’s": "“’”", "joe's": "“'”", "xn--e28h": "“😀”",
			"ab--cd": "third and fourth", "é--cd": "third and fourth", "-é": "begin or end", strings.Repeat("a", 64): "at most 63 characters before .ark, and this has 64",
			strings.Repeat("é", 60): "is stored as 66", "www.shop.ark": "one part before .ark", "my shop": "A space", "xn--a": "",
			"a・b": "“・”", "αβ͵": "“͵”", "بـب": "“ـ”", "a\u20d7": "cannot stand", "a\u200db": "international", "aא": "international", "1א": "international", "ب٠۰": "", "5€": "“€”",
			"col·legi": "Free", "Bücher": "Free", "straße": "Free", "ア・イ": "Free", "א׳": "Free", "हिन्दी": "Free", "〇": "Free", "ａｂｃ": "Free", "a--b": "Free", "éb--cd": "Free", "123": "Free",
		} {
			if _, err := record.Canonical(name); (err == nil) != (reason == "Free") {
				t.Fatalf("the operators say of %q: %v", name, err)
			}
			b.expect("#fingerprint code", "")
			b.eval(fmt.Sprintf(`result.replaceChildren(), document.getElementById('name').value = %s, search.requestSubmit()`, quote(name)))
			b.expect("#result .verdict:not(.idle)", "")
			if reason == "Free" {
				b.expect("#result .verdict b", "Free")
			} else if said := b.eval(`result.textContent`); !strings.HasPrefix(said, "!Not a name") || !strings.Contains(said, reason) {
				t.Errorf("of %q the page says: %.200s", name, said)
			}
		}
	})
}

func TestAPageFromSomebodyElsesServerOnlyReads(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		r := openHonestRegistry(t)
		served := strings.Replace(r.gateway, "127.0.0.1", elsewhere, 1)
		uploaded := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write(web.File(web.Settings{Gateway: served, Genesis: string(quote(r.Genesis))}))
		}))
		t.Cleanup(uploaded.Close)
		for _, page := range []string{served, strings.Replace(uploaded.URL, "127.0.0.1", elsewhere, 1)} {
			b.navigate(page)
			b.lookUp("shop", "#result .verdict b", "Free")
			b.tap("#result .next")
			b.expect("#reads-only", "ark page --gateway "+served+" --out ark.html")
			b.holds(`document.getElementById('reads-only').checkVisibility() && !document.querySelector('#owner, #open-key, #make-key, [type=password]')`)
			b.holds(`trusting.textContent.startsWith('Page and genesis file from ` + elsewhere + `')`)
		}
		b.photograph("reads-only")
		b.navigate(r.gateway + "/#own")
		b.expect("#make-key:enabled", "")
		b.holds(`!document.getElementById('reads-only')`)
	})
}

func TestLongRecordsAndALongHistoryCanBeReadWhole(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	data := strings.Repeat("; "+strings.Repeat("x", 97)+"\n", 40) // so that a page of the history has some 30 versions
	o.claimElsewhere("shop", "")
	const versions = 50
	last := *o.newest("shop")
	for last.Version < versions {
		last = saved(t)(o.other.Set(t.Context(), &last, fmt.Appendf(nil, "%s; %d\n", data, last.Version), o.key))
	}
	o.tap("#to-lookup")
	o.lookUp("shop", "#history button", "40 earlier versions")
	o.holds(`[...document.querySelectorAll('.facts pre, #history ol')].every(box => box.scrollHeight <= box.clientHeight + 1)`)
	for rows := `document.querySelectorAll('#history summary').length`; o.eval(rows) != fmt.Sprint(versions); {
		o.click("#history button")
		o.await(`!document.querySelector('#history button:disabled')`, "true")
	}
	o.match("#history", "(?s)v1Claimed.*Every hash link and owner’s signature checked.$")
}

func TestThePageOutlastsAMirrorThatHangs(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		seat := httptest.NewUnstartedServer(nil)
		cluster := inproc.Start(t, inproc.Options{Operators: 4, Mirrors: 1, Certified: true, URLs: []string{"http://" + seat.Listener.Addr().String()}})
		c := cluster.Client()
		api := httpapi.New(c, cluster.Seats[0])
		await(t, "the seat's mirror to be listed", func() bool {
			listed, _ := forwarding.Through(c).CertifiedMirrors(t.Context())
			return len(listed) > 0
		})
		var gatewayHangs, seatHangs atomic.Bool
		unless := func(hangs *atomic.Bool) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if !hangs.Load() {
					api.ServeHTTP(w, r)
					return
				}
				select {
				case <-r.Context().Done():
				case <-t.Context().Done():
				}
			}
		}
		seat.Config.Handler = unless(&seatHangs)
		seat.Start()
		t.Cleanup(seat.Close)
		gateway := httptest.NewServer(unless(&gatewayHangs))
		t.Cleanup(gateway.Close)
		keyPath := filepath.Join(t.TempDir(), "owner")
		key := must(keyfile.Generate(keyPath)).Public().Checksummed()

		b.navigate(pageFile(t, web.Settings{Gateway: gateway.URL, Genesis: string(quote(cluster.Genesis))}))
		b.await(`Object.values(localStorage)`, "warrant")

		t.Log("the copy starts, reads and writes through a mirror that it has learnt of on an earlier visit")
		gatewayHangs.Store(true)
		b.reload()
		b.expect("#operators .state", "up")
		b.lookUp("shop", "#result .verdict b", "Free")
		b.expect(".proof", "This answer came from "+seat.Listener.Addr().String())
		b.tap("#result .next")
		b.openKey(keyPath, "#keys", key)
		b.tap("#claim")
		b.outcome("Saved.*shop.ark version 1")
		b.typeIn("#rows .value", "192.0.2.1")
		b.agree("#review-edit", "Sign and save")
		b.outcome("Saved.*version 2")

		t.Log("with too few operators the page says so, and a write can be left")
		cluster.Stop(2, 3)
		b.typeIn("#rows .value", "192.0.2.2")
		b.agree("#review-edit", "192.0.2.2")
		b.expect("#waiting", "only 2 of the 4 operators are up")
		b.photograph("waiting")
		b.tap("#waiting button")
		b.outcome("Not known.*you stopped waiting")
		b.holds(`document.querySelector('#rows .value').value == '192.0.2.2'`)
		b.tap("#to-lookup")
		b.lookUp("shop", "#result .verdict", "only 2 of the 4 operators are up, and 3 are needed")
		b.photograph("outage")

		t.Log("with no mirror, it does not blame the operators")
		seatHangs.Store(true)
		b.lookUp("shop", "#result .verdict", "No mirror that this page knows of is answering")
		b.expect("#agreement", "cannot tell which operators are up")
		b.holds(`[...document.querySelectorAll('#operators .state')].every(state => state.textContent == 'not known')`)
	})
}
