package web_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// A meddledOwner has a mirror that answers writes with a text of the test's, if there is one, and passes none on.
type meddledOwner struct {
	*owner
	lie  atomic.Pointer[string]
	lies atomic.Int32
}

func newMeddledOwner(t *testing.T, b *browser) *meddledOwner {
	r := &honestRegistry{Cluster: inproc.Start(t, inproc.Options{})}
	o := &meddledOwner{owner: &owner{browser: b, honestRegistry: r, keyPath: filepath.Join(t.TempDir(), "owner"), other: r.Client()}}
	o.key = must(keyfile.Generate(o.keyPath))
	api := httpapi.New(r.Client(), nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if lie := o.lie.Load(); lie != nil && request.URL.Path == "/v1/records" {
			o.lies.Add(1)
			io.WriteString(w, *lie)
		} else {
			api.ServeHTTP(w, request)
		}
	}))
	t.Cleanup(server.Close)
	b.navigate(server.URL + "/#own")
	b.openKey(o.keyPath, "#keys", o.key.Public().Checksummed())
	return o
}

// interrupt has the mirror lie about the write that send begins. The owner then gives up.
func (o *meddledOwner) interrupt(send func()) {
	before := o.lies.Load()
	o.lie.Store(new(`{"status": "saved", "certificate": "AAAA"}`))
	send()
	await(o.t, "the write to be sent", func() bool { return o.lies.Load() > before })
	o.click("#waiting button")
	o.outcome("Not known")
	o.lie.Store(nil)
}

func (o *meddledOwner) startAfresh() {
	o.reload()
	o.openKey(o.keyPath, "#keys", o.key.Public().Checksummed())
}

// draftOf returns the file of a draft that nobody has signed.
func (o *owner) draftOf(previous *record.Record, next record.Content) string {
	return string(must(json.Marshal(map[string]any{
		"format": "ark/draft/1", "registry": o.Genesis.ID(),
		"previous": previous.Bytes(), "record": must(next.With(nil)).Bytes(),
	})))
}

func TestADraftThatIsInterruptedOrHostile(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o := newMeddledOwner(t, b)
		o.claimElsewhere("shop", "")
		first := o.newest("shop")
		next := must(client.DraftSet(first, []byte("; <img src=x>\n")))
		draft := o.draftOf(first, next)

		asClaim := next // Its signature would be good for a claim of the name, after any release.
		asClaim.Tenure, asClaim.Since = record.Tenure{}, 1<<40
		for text, complaint := range map[string]string{
			o.draftOf(first, asClaim):          "does not follow",
			draft + strings.Repeat(" ", 1<<20): "too large",
			"null":                             "not a draft",
			strings.Replace(draft, "{", `{"signatures": {"__proto__": 1},`, 1): "damaged",
		} {
			o.offerDraft(text)
			o.outcome("Nothing was written.*" + complaint)
		}

		o.interrupt(func() {
			o.offerDraft(draft)
			o.expect("#review[open] pre", "<img src=x>")
			o.click("#review[open] .primary")
		})
		o.startAfresh()
		o.expect("#names .choose", "change not confirmed")
		o.click("#names .choose")
		o.outcome("not confirmed.*choose its draft again")

		t.Log("it is saved from elsewhere after all, and the name moves on")
		saved(t)(o.other.Save(t.Context(), must(next.SignWith(o.Genesis.ID(), first, o.key))))
		o.setElsewhere("shop", "; later\n")
		o.offerDraft(draft)
		o.outcome("Saved already.*version 2.*moved on to version 3")

		t.Log("another writer comes first while the review is open")
		third := o.newest("shop")
		o.offerDraft(o.draftOf(third, must(client.DraftSet(third, []byte("; late\n")))))
		o.expect("#review[open]", "; late")
		o.setElsewhere("shop", "; first\n")
		o.click("#review[open] .primary")
		o.outcome("Nothing was written.*Another record is version 4")
		o.holds(`!document.getElementById('names').textContent.includes('not confirmed')`)
	})
}

func TestAProtectionThatIsRacedOrInterrupted(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o := newMeddledOwner(t, b)
		o.claimElsewhere("shop", "@ A 192.0.2.1\n")
		o.open("shop")
		o.openSpare("office.key")
		o.openSpare("safe.key")

		t.Log("while the review is open, a stranger claims the second name and gives it to the owner's key")
		o.click("#review-protection")
		o.expect("#review[open]", "Claim shop-records.ark")
		stranger := record.GenerateKey()
		gift := saved(t)(o.other.Claim(t.Context(), "shop-records", record.Sole(stranger.Public()), []byte("www A 203.0.113.6\n"), stranger))
		saved(t)(o.other.Transfer(t.Context(), &gift, record.Sole(o.key.Public()), stranger))
		o.click("#review[open] .primary")
		o.outcome("shop-records.ark has been claimed already")
		o.hasData("shop", "@ A 192.0.2.1\n")

		t.Log("the appointment is cut off, and the page is loaded again")
		o.fill("everyday-name", "shop-edits")
		o.interrupt(func() { o.agree("#review-protection", "Claim shop-edits.ark") })
		o.fill("wanted", "shop")
		o.agree("#open-name", "Drop your changes") // Otherwise the browser would ask before it left the page.
		o.outcome("not confirmed")
		o.startAfresh()
		o.fill("wanted", "shop")
		o.click("#open-name")
		o.outcome("not confirmed")
		o.agree("#outcome .resend", `\+ \$INCLUDE shop-edits.ark 1`)
		o.outcome("Saved")
		office, safe := o.openSpare("office.key"), o.openSpare("safe.key")
		o.agree("#review-protection", "any two")
		o.outcome("Protected.*everyday edits in shop-edits.ark")
		o.hasData("shop", "$INCLUDE shop-edits.ark 1\n")
		o.hasData("shop-edits", "; records of shop.ark\n@ A 192.0.2.1\n")
		saved(t)(o.other.Set(t.Context(), o.newest("shop"), nil, office, safe))
	})
}
