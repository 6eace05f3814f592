package web_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// openSpare makes a key's file, and opens it beside those that are open.
func (o *owner) openSpare(name string) record.Signer {
	path := filepath.Join(o.t.TempDir(), name)
	key := must(keyfile.Generate(path))
	o.openKey(path, "#keys", key.Public().Checksummed())
	return key
}

func TestThePageProtectsANameWithTwoKeysOfThree(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	o.claimElsewhere("shop", "@ A 192.0.2.1\n")
	o.open("shop")
	o.tap("#review-protection")
	o.outcome("Nothing was written.*Choose two spare keys")
	office, safe := o.openSpare("office.key"), o.openSpare("safe.key")

	t.Log("a stranger's gift under the usual name does not become the manager")
	stranger := record.GenerateKey()
	gift := saved(t)(o.other.Claim(t.Context(), "shop-records", record.Sole(stranger.Public()), []byte("www A 203.0.113.6\n"), stranger))
	saved(t)(o.other.Transfer(t.Context(), &gift, record.Sole(o.key.Public()), stranger))
	o.tap("#review-protection")
	o.outcome("Nothing was written.*shop-records.ark has been claimed already")

	o.typeIn("#everyday-name", "shop-edits")
	o.agree("#review-protection", `Claim shop-edits.ark.*Appoint.*any two.*office.key.*safe.key`)
	o.outcome("Protected.*everyday edits in shop-edits.ark.*office.key and safe.key")
	o.hasData("shop", "$INCLUDE shop-edits.ark 1\n")
	o.hasData("shop-edits", "; records of shop.ark\n@ A 192.0.2.1\n")
	if manager := o.newest("shop-edits"); !manager.Owner.Equal(record.Sole(o.key.Public())) {
		t.Fatal("the manager's owner is", manager.Owner)
	}
	if _, err := o.other.Set(t.Context(), o.newest("shop"), nil, o.key); err == nil {
		t.Fatal("one key still changes the name")
	}
	saved(t)(o.other.Set(t.Context(), o.newest("shop"), nil, office, safe))
	o.holds(`document.getElementById('protect-form').hidden`)
}

func TestANewNameGoesToTheChosenKeyAndTheLongestFitsAPhone(t *testing.T) {
	o, longest := newOwner(t, openBrowser(t)), strings.Repeat("w", 63)
	o.resize(360, 740)
	second := o.openSpare(strings.Repeat("k", 80) + ".key")
	o.openSpare("third.key")
	o.tap("#keys li:nth-child(2) input")
	o.typeIn("#wanted", longest)
	o.tap("#claim")
	o.outcome("Saved")
	if got := o.newest(longest).Owner; !got.Equal(record.Sole(second.Public())) {
		t.Fatal("the owner is", got)
	}
	o.fitsTheScreen()
	o.tap("#review-protection")
	o.outcome("Choose another name for everyday edits")
	o.fill("everyday-name", "")
	o.tap("#review-protection")
	o.expect("#review[open]", "any two")
	o.holds(`review.scrollWidth <= review.clientWidth`)
	o.tap("#review[open] .primary")
	o.outcome("Protected")
	o.fitsTheScreen()
	if got := o.newest(longest); got.Owner.Threshold != 2 || len(got.Data) != 0 {
		t.Fatalf("the name is %+v", got.Content)
	}
}

func TestThePageSetsUpASiteAndMail(t *testing.T) {
	o := newOwner(t, openBrowser(t))
	o.claimElsewhere("shop", "blog A 192.0.2.7\n")
	o.open("shop")
	o.tap("#setup summary")
	o.typeIn("#setup-site", "192.0.2.1")
	o.typeIn("#setup-mail", "me@example.net\r")
	o.expect("#setup-problem", "not a server’s name")
	o.typeIn("#setup-mail", "mx.example.net")
	o.tap("#set-up")
	o.agree("#review-edit", "Sign and save")
	o.outcome("Saved")
	o.hasData("shop", "blog A 192.0.2.7\n@ A 192.0.2.1\nwww CNAME @\n@ MX 10 mx.example.net.\n@ TXT \"v=spf1 mx ~all\"\n")
}

func TestAnUnconfirmedChangeIsSentAgainAfterARestart(t *testing.T) {
	d, bob := newDesktop(t), record.GenerateKey().Public()
	d.claimElsewhere("shop", "")
	d.open("shop")
	interrupt := func(button, review string) {
		before := d.held.Load()
		d.holdsWrites.Store(true)
		d.agree(button, review)
		await(t, "the change to be sent", func() bool { return d.held.Load() > before })
		d.click("#waiting button")
		d.outcome("Not known")
		d.holdsWrites.Store(false)
		d.restart()
		d.click("#names .choose")
		d.outcome("not confirmed")
		d.agree("#outcome .resend", review)
	}
	d.addRecord("www", "A", "192.0.2.1")
	interrupt("#review-edit", `\+ www A 192.0.2.1`)
	d.outcome("Saved.*version 2")
	d.hasData("shop", "www A 192.0.2.1\n")
	d.fill("recipient", bob.Checksummed())
	interrupt("#review-transfer", "To"+bob.Checksummed())
	d.outcome("Transferred.*version 3")
}
