package web_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// TestNewcomerOnAPhone uses the page with taps and keystrokes, on a narrow screen, against an honest registry and one ordinary mirror.
func TestNewcomerOnAPhone(t *testing.T) { inEachBrowser(t, newcomerOnAPhone) }

func newcomerOnAPhone(t *testing.T, b *browser) {
	dir := t.TempDir()
	r := openHonestRegistry(t)
	other := r.Client()
	alicesFile, bobsFile := filepath.Join(dir, "alice"), filepath.Join(dir, "bob")
	alice, bob := must(keyfile.Generate(alicesFile)), must(keyfile.Generate(bobsFile))
	newest := func(name string) *record.Record { return must(other.Lookup(t.Context(), name)).Record }
	const written = "; ask Alice\n@   60 A  192.0.2.1\n       MX 10 mail.example.net.\n"
	saved(t)(other.Claim(t.Context(), "harbour.ark", record.Sole(alice.Public()), []byte(written), alice))

	t.Log("the page warns before a lookup, and carries the name over to the claim")
	b.resize(360, 740)
	b.navigate(r.gateway)
	b.expect("#trusting", "Page and genesis file") // On a narrow screen this moves all that is below it.
	b.expect("#lookup-warning", "shows no server a name that has never been claimed")
	b.typeIn("#name", "hasty")
	b.tap("#claim-instead")
	b.openKey(alicesFile, "#none-listed:not([hidden])", "knows of none")
	b.holds(`wanted.value == 'hasty'`)

	t.Log("Enter sends nothing, and a lookup does not show a free name")
	b.tap("#wanted")
	b.press("\r\r")
	b.expect("#choose:not([hidden])", "Nothing has been sent")
	b.tap("#open-name")
	b.outcome("Free.*No server has been told")

	t.Log("a claimed name is listed, and what is typed in the form becomes sound zone text")
	b.typeIn("#wanted", "lighthouse")
	b.tap("#claim")
	b.outcome("Saved.*version 1")
	b.match("#names", "^lighthouse.arkversion 1Forget$")
	b.holds(`Math.abs(outcome.getBoundingClientRect().top) < 20 && rows.getBoundingClientRect().bottom < innerHeight`)
	b.typeIn("#rows .value", "192.0.2.10")
	b.addRecord("www.lighthouse.ark", "CNAME", "pages.example.net")
	b.addRecord("_dmarc", "TXT", "v=DMARC1; p=reject")
	b.fitsTheScreen()
	b.tap("#review-edit")
	b.match("#review[open]", `\+ @ A 192.0.2.10\+ www CNAME pages.example.net.\+ _dmarc TXT "v=DMARC1; p=reject"Sign and save`)
	b.tap("#review[open] .cancel")
	if version := newest("lighthouse.ark").Version; version != 1 {
		t.Fatal("a change that was cancelled is saved as version", version)
	}
	b.addRecord("mail._domainkey", "TXT", strings.Repeat("k", 300))
	b.agree("#review-edit", "Sign and save as version 2")
	b.outcome("Saved.*version 2")
	data := newest("lighthouse.ark").Data
	if records, err := zone.Parse("lighthouse.ark", data); err != nil || len(records) != 4 || len(compose.Slips("lighthouse.ark", data)) > 0 {
		t.Fatalf("the form wrote %q: %v", data, err)
	}

	t.Log("changes are not dropped unasked")
	b.tap("#rows .remove")
	b.tap("#names .choose")
	b.expect("#review[open]", "Drop your changes")
	b.tap("#review[open] .cancel")
	b.holds(`document.querySelectorAll('#rows .record').length == 3`)
	b.agree("#names .choose", "Drop your changes")
	b.outcome("Yours")
	b.holds(`document.querySelectorAll('#rows .record').length == 4`)

	t.Log("the form and the zone text show the same edit, and leave the rest of the text as it was")
	b.typeIn("#wanted", "harbour")
	b.tap("#open-name")
	b.outcome("Yours")
	b.typeIn("#rows .value", "192.0.2.2")
	b.tap("#switch-view")
	b.eval(`data.focus(), data.setSelectionRange(data.value.length, data.value.length)`)
	b.press("www CNAME @")
	b.tap("#switch-view")
	b.holds(`[...document.querySelectorAll('#rows .name')].map(input => input.value).join() == '@,@,www'`)
	b.agree("#review-edit", `- @   60 A  192.0.2.1\+ @ 60 A 192.0.2.2`)
	b.outcome("Saved.*version 2")
	if data := string(newest("harbour.ark").Data); data != "; ask Alice\n@ 60 A 192.0.2.2\n       MX 10 mail.example.net.\nwww CNAME @\n" {
		t.Fatalf("the data is %q", data)
	}

	t.Log("text that the form would misread stays as text")
	saved(t)(other.Set(t.Context(), newest("harbour.ark"), []byte("$ORIGIN dock\nwww A 192.0.2.3\n"), alice))
	b.tap("#names .choose")
	b.outcome("Yours.*version 3")
	b.holds(`data.checkVisibility() && document.getElementById('text-only').checkVisibility() && !rows.checkVisibility()`)

	t.Log("on a later visit each key has its own names, and a name that has gone leaves the list once it is opened")
	saved(t)(other.Transfer(t.Context(), newest("harbour.ark"), record.Sole(record.GenerateKey().Public()), alice))
	b.reload()
	b.openKey(bobsFile, "#keys", bob.Public().Checksummed())
	b.match("#names", "^$")
	b.tap("#key-status button")
	b.openKey(alicesFile, "#names", "harbour.arkno longer yoursForgetlighthouse.arkversion 2")
	b.fitsTheScreen()
	b.tap("#names .choose")
	b.outcome("Not yours")
	b.match("#names", "^lighthouse.arkversion 2Forget$")
	b.tap("#names .forget")
	b.expect("#names", "Forgotten")
	b.reload()
	b.openKey(alicesFile, "#none-listed:not([hidden])", "knows of none")

	if _, asked := r.paths.Load("/v1/names/hasty.ark"); asked || newest("hasty.ark") != nil {
		t.Fatal("a free name was shown to the mirror, or claimed without the press of its button")
	}
	if _, asked := r.paths.Load("/v1/names/harbour.ark"); !asked {
		t.Fatal("lookups are not noted, so this test shows nothing")
	}
}

// An honestRegistry has four operators, and one gateway that no seat has certified.
type honestRegistry struct {
	*inproc.Cluster
	gateway string   // the URL of the page
	paths   sync.Map // all that the gateway has been asked for
}

func openHonestRegistry(t *testing.T) *honestRegistry {
	r := &honestRegistry{Cluster: inproc.Start(t, inproc.Options{Operators: 4})}
	api := httpapi.New(r.Client(), nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.paths.Store(request.URL.Path, true)
		api.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	r.gateway = server.URL
	return r
}
