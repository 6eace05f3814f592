package web_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/web"
	"github.com/ark-registry/ark/record"
)

// An owner has a key, the page in one browser, and a client on another device.
type owner struct {
	*browser
	*honestRegistry
	key     record.Signer
	keyPath string
	other   *client.Client
}

// newOwner opens the copy that `ark page` writes, as a file, and a key in it.
func newOwner(t *testing.T, b *browser) *owner {
	o := &owner{browser: b, honestRegistry: openHonestRegistry(t), keyPath: filepath.Join(t.TempDir(), "owner")}
	o.key, o.other = must(keyfile.Generate(o.keyPath)), o.Client()
	b.navigate(pageFile(t, web.Settings{Gateway: o.gateway, Genesis: string(quote(o.Genesis))}) + "#own")
	b.openKey(o.keyPath, "#keys", o.key.Public().Checksummed())
	return o
}

// pageFile returns the address of a copy of the page.
func pageFile(t *testing.T, settings web.Settings) string {
	path := filepath.Join(t.TempDir(), "ark.html")
	must(0, os.WriteFile(path, web.File(settings), 0o600))
	return "file://" + path
}

// claimElsewhere claims a name on the other device.
func (o *owner) claimElsewhere(name, data string) {
	saved(o.t)(o.other.Claim(o.t.Context(), name, record.Sole(o.key.Public()), []byte(data), o.key))
}

func (o *owner) setElsewhere(name, data string) {
	saved(o.t)(o.other.Set(o.t.Context(), o.newest(name), []byte(data), o.key))
}

func (o *owner) newest(name string) *record.Record {
	return must(o.other.Lookup(o.t.Context(), name)).Record
}

func (o *owner) hasData(name, want string) {
	o.t.Helper()
	if got := string(o.newest(name).Data); got != want {
		o.t.Fatalf("%s has the data %q, want %q", name, got, want)
	}
}

// open opens a name that is not on the page's list.
func (o *owner) open(name string) {
	o.t.Helper()
	o.typeIn("#wanted", name)
	o.tap("#open-name")
	o.outcome("Yours")
}

func (o *owner) decline() {
	o.t.Helper()
	o.tap("#review[open] .cancel")
	o.expect("#owner:enabled", "")
}

// asksBeforeLeaving is whether the page would have the browser ask before a reload.
const asksBeforeLeaving = `!dispatchEvent(new Event('beforeunload', {cancelable: true}))`

func TestAnEditKeepsWhatAnotherDeviceHasSaved(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o := newOwner(t, b)
		o.claimElsewhere("shop", "@ A 192.0.2.1\nold A 192.0.2.9\n")
		o.open("shop")
		o.setElsewhere("shop", "@ A 192.0.2.1\n@ MX 10 mail.example.net.\n")
		o.addRecord("www", "CNAME", "pages.example.net")
		o.agree("#review-edit", `\+ www CNAME`)
		o.outcome("Nothing was written.*version 2.*with your changes")
		o.holds(`[...document.querySelectorAll('#rows .type')].map(type => type.value).join() == 'A,MX,CNAME'`)
		o.agree("#review-edit", `  @ MX 10 mail.example.net.\+ www CNAME`)
		o.outcome("Saved.*version 3")
		o.hasData("shop", "@ A 192.0.2.1\n@ MX 10 mail.example.net.\nwww CNAME pages.example.net.\n")

		t.Log("a record that both have changed is pointed out")
		o.setElsewhere("shop", "@ A 192.0.2.3\n")
		o.typeIn("#rows .value", "192.0.2.2")
		o.agree("#review-edit", `\+ @ A 192.0.2.2`)
		o.outcome("Both that version and you have changed @ A 192.0.2.1")
		o.photograph("contested")

		t.Log("what was typed stays on the screen when the name has gone")
		saved(t)(o.other.Transfer(t.Context(), o.newest("shop"), record.Sole(record.GenerateKey().Public()), o.key))
		o.agree("#review-edit", `\+ @ A 192.0.2.2`)
		o.outcome(`no longer holds it.*are not saved.*\+ @ A 192.0.2.2`)
	})
}

func TestATransferDropsNothingUnaskedAndLeavesNoRecipientBehind(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o, bob, carol := newOwner(t, b), record.GenerateKey().Public().Checksummed(), record.GenerateKey().Public().Checksummed()
		o.claimElsewhere("first", "@ A 192.0.2.1\n")
		o.claimElsewhere("second", "")
		o.open("second")
		o.fill("recipient", carol)
		o.open("first")
		o.holds(`recipient.value == '' && !(` + asksBeforeLeaving + `)`)

		for typed, complaint := range map[string]string{
			bob + "\n" + carol + "\n" + strings.ToUpper(bob): bob + " is given twice",
			o.key.Public().Checksummed():                     "the owner already",
		} {
			o.fill("recipient", typed)
			o.click("#review-transfer")
			o.outcome(complaint)
		}

		t.Log("a row that is not saved is asked about, and outlasts a transfer that is cancelled or has lost")
		o.addRecord("www", "A", "192.0.2.2")
		o.holds(asksBeforeLeaving)
		o.fill("recipient", bob)
		o.tap("#review-transfer")
		o.match("#review[open]", `Drop your changes.*\+ www A 192.0.2.2`)
		o.decline()
		o.holds(`document.activeElement.id == 'review-transfer'`)
		transfer := func() {
			o.agree("#review-transfer", "Drop your changes")
			o.expect("#review[open]", "Transfer first.ark?")
			o.click("#review[open] .primary")
		}
		o.setElsewhere("first", "@ A 192.0.2.3\n")
		transfer()
		o.outcome("Nothing was written")
		o.holds(`[...document.querySelectorAll('#rows .value')].map(input => input.value).join() == '192.0.2.3,192.0.2.2'`)

		transfer()
		o.outcome("^✓Transferred to" + bob + "first.ark version 3")
		o.photograph("transferred")
		o.holds(`!(` + asksBeforeLeaving + `)`)
		o.tap("#names .choose")
		o.outcome("Yours.*second.ark")
		o.holds(`recipient.value == ''`)
	})
}

func TestADoubleClickActsOnce(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o := newOwner(t, b)
		o.claimElsewhere("a", "")
		o.claimElsewhere("b", "a A 192.0.2.1\nb A 192.0.2.2\nc A 192.0.2.3\n")
		o.open("a")
		o.open("b")
		o.tapTimes("#rows .remove", 2)
		o.holds(`document.querySelectorAll('#rows .record').length == 2`)

		t.Log("Forget takes one name, and has a way back")
		o.tapTimes("#names .forget", 2)
		o.match("#names", "^a.arkPut it backForgottenb.arkversion 1Forget$")
		o.photograph("forgotten")
		o.tap("#names .forget") // as a screen does that counts no taps
		o.match("#names", "^a.arkPut it backForgottenb.arkversion 1Forget$")
		o.tap("#names .undo")
		o.match("#names", "^a.arkversion 1Forgetb.arkversion 1Forget$")

		t.Log("Make a key makes one, however often it is pressed")
		o.tap("#key-status button")
		o.typeIn("#passphrase", "correct horse")
		o.eval(`[1, 2].forEach(() => document.getElementById('make-key').click())`)
		o.expect("#key-status", "locked with your passphrase")
		o.photograph("made")
		path := o.downloaded("*.key")
		o.eval(`document.getElementById('make-key').click()`)
		o.openKey(path, "#key-status", "type the key’s passphrase first")
		o.expect("#key-status", filepath.Base(path))
		if keys := must(filepath.Glob(filepath.Join(o.downloads, "*.key"))); len(keys) != 1 {
			t.Fatal("the keys are", keys)
		}
		o.agree("#key-status button", "Keep it if it has been used")
		o.click("#make-key")
		o.expect("#key-status", "It has no passphrase")
	})
}

func TestTheFormExplainsAndConvertsWhatIsTyped(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o := newOwner(t, b)
		o.typeIn("#wanted", "Café")
		o.tap("#claim")
		o.outcome("Saved.*café.ark version 1")
		o.holds(`document.activeElement == outcome`)

		t.Log("a bad value is explained beside its field, and is not signed")
		o.typeIn("#rows .value", "192.0.2.300")
		o.addRecord("@", "MX", "mail.example.net")
		o.tap("#review-edit")
		o.expect("#rows li:nth-child(1) .problem", "four numbers from 0 to 255")
		o.expect("#rows li:nth-child(2) .problem", "a priority, and then the name of a mail server")
		o.holds(`!review.open && document.activeElement.matches('#rows li:first-child .value[aria-invalid=true]')`)
		o.photograph("problems")

		t.Log("international hosts are converted")
		o.typeIn("#rows .value", "192.0.2.1")
		o.typeIn("#rows li:nth-child(2) .value", "10 mail.bücher.example")
		o.addRecord("www", "CNAME", "café.ark")
		o.addRecord("blog.café.ark", "A", "192.0.2.2")
		o.agree("#review-edit", "Sign and save as version 2")
		o.outcome("Saved.*version 2")
		o.hasData("café", "@ A 192.0.2.1\n@ MX 10 mail.xn--bcher-kva.example.\nwww CNAME xn--caf-dma.ark.\nblog A 192.0.2.2\n")

		t.Log("zone text is mended as the command line mends it")
		o.tap("#switch-view")
		o.fill("data", "www CNAME café.ark\n_dmarc TXT v=DMARC1; p=reject\n@ TXT “v=spf1 -all”\n")
		o.agree("#review-edit", "as zone text needs them.*Sign and save")
		o.outcome("Saved.*version 3")
		o.hasData("café", "www CNAME xn--caf-dma.ark.\n_dmarc TXT \"v=DMARC1; p=reject\"\n@ TXT \"v=spf1 -all\"\n")

		t.Log("a record that is signed in spite of a warning is marked wherever it is shown")
		o.fill("data", "@ A 192.0.2.1\n@ MX mail.example.net.\n")
		o.agree("#review-edit", "Not served by DNS: @ MX mail.example.net. — An MX record takes a priority.*Sign anyway")
		o.outcome("Saved.*version 4")
		o.expect("#unserved", "Not served by DNS: @ MX")
		o.tap("#switch-view")
		o.expect("#rows li:nth-child(2) .problem", "Not served by DNS: An MX record")
		o.tap("#to-lookup")
		o.lookUp("café", ".facts .unserved", "Not served by DNS: @ MX")
		o.photograph("unserved")
	})
}

func TestAMirrorCannotSlipARecordIntoTheReview(t *testing.T) {
	o := newPageOwner(t, "/v1/advice", func(_ http.Handler, w http.ResponseWriter, _ *http.Request) {
		w.Write(quote(map[string]any{"warnings": []string{}, "mended": "www CNAME pages.examp1e.net.\n"}))
	})
	o.fill("wanted", "shop")
	o.click("#claim")
	o.outcome("Saved")
	o.click("#switch-view")
	o.fill("data", "www CNAME pages.example.net.\n")
	o.agree("#review-edit", `\+ www CNAME pages.example.net.Sign and save`)
}
