package web_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// review presses a button, and returns what the review or the refusal says.
func (o *owner) review(button string) string {
	o.t.Helper()
	const either = "#review[open], #owner:enabled #outcome:has(.verdict)"
	o.click(button)
	o.expect(either, "")
	return o.eval(`document.querySelector('` + either + `').textContent`)
}

func (o *owner) says(text, pattern string) {
	o.t.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		o.t.Fatalf("the page says %q, want %q", text, pattern)
	}
}

// page-saves-edits-that-are-hidden
func TestAnEditThatTheNamesOwnRecordsWouldHideIsRefused(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere(siteText, "bakery-records", "")
	o.openManager("bakery-records")
	o.addRecord("@", "A", "192.0.2.2")
	o.says(o.review("#review-edit"), "^.Nothing was written.*bakery.ark. A 192.0.2.2 would not be served: the records in bakery.ark itself win")
	o.photograph("hidden")
	o.hasData("bakery-records", "")
}

func TestAManagerWithAnyNameIsKnownFromTheList(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere(siteText, "edits", "")
	o.choose("bakery", "Shared")
	o.openManager("edits")
	o.addRecord("@", "A", "192.0.2.2")
	o.says(o.review("#review-edit"), "bakery.ark. A 192.0.2.2 would not be served.*Sign anyway")
	o.cancel()
	o.addRecord("shop.bakery.ark", "A", "192.0.2.5")
	o.says(o.review("#review-edit"), "served as shop.bakery.ark.bakery.ark")
	o.cancel()

	t.Log("its records do not move to a manager of its own, from where they would not be served")
	o.openKeys(o.spares[:]...)
	o.says(o.review("#review-protection"), "Nothing was written.*bakery.ark includes this name")
}

func TestAManagerIsKnownByItsMemoOrItsInternationalSpelling(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("", "edits", "")
	from := o.newest("edits")
	next := must(client.DraftSet(from, []byte(siteText)))
	next.Memo = must(zone.WithDedication(nil, "bakery.ark"))
	saved(t)(o.other.Save(t.Context(), must(next.SignWith(o.Genesis.ID(), from, o.key))))
	o.choose("edits", "Yours")
	o.expect("#role", "This is the manager of bakery.ark")

	o.claimElsewhere("café-records", siteText)
	o.claimElsewhere("café", "$INCLUDE "+o.newest("café-records").Name+" 1\n")
	o.choose("café-records", "Yours")
	o.expect("#role", "This is the manager of café.ark")
}

func TestAnEditShowsWhatElseWouldStopBeingServed(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("", "bakery-records", siteText)
	o.openKeys(o.spares[0])
	o.choose("bakery", "Yours")
	o.addRecord("www", "TXT", "proof")
	const harm = "www.bakery.ark. CNAME bakery.ark., which the manager has set, would no longer be served"
	o.says(o.review("#review-edit"), harm+".*Sign anyway")
	o.cancel()

	t.Log("so does a draft")
	o.restartWith(o.keyPath)
	from := o.newest("bakery")
	o.offerDraft(o.draftOf(from, must(client.DraftSet(from, append(from.Data, "www TXT proof\n"...)))))
	o.expect("#review[open]", harm)
}

// page-dismissal-takes-the-site-down
func TestADismissalKeepsTheSiteUpOrSaysThatItWillNot(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("blog A 192.0.2.7\n", "bakery-records", "blog A 192.0.2.8\n"+siteText)
	o.openKeys(o.spares[0])
	o.choose("bakery", "Yours")
	o.says(o.review("#dismiss"), `192.0.2.1`)
	o.cancel()
	o.expect("#included pre", "bakery.ark. A 192.0.2.1")
	o.tap("#keep-records:checked")
	o.says(o.review("#dismiss"), "bakery.ark. A 192.0.2.1, which is kept in bakery-records.ark, would no longer be served.*Sign anyway")
	o.photograph("going-dark")
	o.cancel()
	o.tap("#keep-records")
	o.agree("#dismiss", "Sign and save")
	o.outcome("Saved")
	o.hasData("bakery", "blog A 192.0.2.7\n"+siteText)
	o.siteIsAt("192.0.2.1")

	t.Log("an edit of the manager that has been dismissed says that it changes nothing")
	o.openManager("bakery-records")
	o.addRecord("shop", "A", "192.0.2.5")
	o.says(o.review("#review-edit"), "not the manager of bakery.ark now.*Sign anyway")
}

func TestADismissalClosesThePortsThatAnAliasHasNotPinned(t *testing.T) {
	o, pin := newSiteOwner(t, openBrowser(t)), " TLSA 3 1 1 "+strings.Repeat("ab", 32)+"\n"
	o.protectElsewhere("www CNAME app\n_8443._tcp.www"+pin, "bakery-records", "app A 192.0.2.1\n_443._tcp.app"+pin)
	o.openKeys(o.spares[0])
	o.choose("bakery", "Yours")
	o.expect("#keep-records:checked", "")
	o.agree("#dismiss", "Sign")
	o.outcome("Saved")
	o.serves("www.bakery.ark", dns.TypeA, "192.0.2.1")
	o.serves("_443._tcp.www.bakery.ark", dns.TypeTLSA, "255 0 0 00")
}

// page-protects-the-manager
func TestAManagerGetsNoManager(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("", "bakery-records", siteText)
	o.openKeys(o.spares[:]...)
	o.openManager("bakery-records")
	o.says(o.review("#review-protection"), "Nothing was written.*Protect that name, and not its manager")
	o.expect("#protect-form[hidden]", "")
	o.expect("#manager-form[hidden]", "")

	t.Log("one that has got a manager already says where edits belong")
	o.claimElsewhere("bakery-records-records", "")
	o.setElsewhere("bakery-records", "$INCLUDE bakery-records-records.ark 1\n"+siteText)
	o.openManager("bakery-records-records")
	o.addRecord("shop", "A", "192.0.2.5")
	o.says(o.review("#review-edit"), "do not reach bakery.ark.*Sign anyway")
}

// page-gives-the-manager-away
func TestTheTransferOfAManagerSaysWhatElseGoes(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("", "bakery-records", siteText)
	o.openManager("bakery-records")
	o.fill("recipient", record.GenerateKey().Public().Checksummed())
	o.says(o.review("#review-transfer"), "holds the records of bakery.ark, so its new owner will decide")
	o.photograph("giving")
	o.cancel()
	o.expect("#names", "bakery-records.arkmanager of bakery.ark")
}

// page-judges-hosts-against-the-manager
func TestHostsInAManagerLieUnderTheNameThatItManages(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("", "bakery-records", siteText)
	o.openManager("bakery-records")
	o.addRecord("shop.bakery.ark", "A", "192.0.2.5")
	o.agree("#review-edit", "shop")
	o.outcome("Saved")
	o.serves("shop.bakery.ark", dns.TypeA, "192.0.2.5")
	o.click("#switch-view")
	o.eval(`data.value += 'blog.bakery.ark. A 192.0.2.6\nwiki.bakery.ark A 192.0.2.7\n'`)
	o.agree("#review-edit", "Sign and save")
	o.outcome("Saved")
	o.serves("blog.bakery.ark", dns.TypeA, "192.0.2.6")
	o.serves("wiki.bakery.ark", dns.TypeA, "192.0.2.7")

	o.tap("#to-lookup")
	o.lookUp("bakery-records", "#result", "served as the records of bakery.ark")
}

// page-drops-the-typed-setup
func TestASetupThatIsTypedIsReviewedOrAskedAbout(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.claimElsewhere("bakery", "")
	o.choose("bakery", "Yours")
	o.addRecord("blog", "A", "192.0.2.7")
	o.tap("#setup summary")
	o.typeIn("#setup-site", "192.0.2.1")
	o.typeIn("#setup-mail", "mx.example.net")
	o.typeIn("#setup-sender", "v=spf1 include:_spf.example.net -all")
	o.agree("#review-edit", "Sign and save")
	o.outcome("Saved")
	o.siteIsAt("192.0.2.1")
	o.serves("bakery.ark", dns.TypeTXT, `"v=spf1 include:_spf.example.net -all"`)

	o.tap("#setup summary")
	o.typeIn("#setup-site", "pages.example.net")
	o.holds(asksBeforeLeaving)
	o.says(o.review("#names .choose"), "Drop your changes.*pages.example.net")
	o.cancel()
	o.agree("#review-edit", "- @ A")
	o.outcome("Saved")
	o.serves("bakery.ark", dns.TypeA)
	o.serves("www.bakery.ark", dns.TypeCNAME, "pages.example.net.")
}

func TestAStrangerCannotMakeANameTheirManager(t *testing.T) {
	o, stranger := newSiteOwner(t, openBrowser(t)), record.GenerateKey()
	o.claimElsewhere("vinyl-records", siteText)
	listed := record.Owner{Threshold: 1, Keys: []record.PublicKey{stranger.Public(), o.key.Public()}}
	saved(t)(o.other.Claim(t.Context(), "vinyl", listed, []byte("$INCLUDE vinyl-records.ark 1\n@ NS ns.example.net.\n"), stranger))
	o.choose("vinyl-records", "Yours")
	o.addRecord("shop", "A", "192.0.2.5")
	o.says(o.review("#review-edit"), "^Change vinyl-records.ark.*Sign and save")
	o.cancel()
	o.openKeys(o.spares[:]...)
	o.agree("#review-protection", "Drop your changes")
	o.expect("#review[open]", "Claim vinyl-records-records.ark")
}

// The comment is left from a time when the name was a manager. Whoever has claimed the name in it since has signed with no key of this one's.
func TestAnOldCommentDoesNotMakeANameAStrangersManager(t *testing.T) {
	o, stranger := newSiteOwner(t, openBrowser(t)), record.GenerateKey()
	o.claimElsewhere("studio", "; records of shop.ark\n"+siteText)
	data := []byte("$INCLUDE studio.ark 1\n@ NS ns.example.net.\n")
	saved(t)(o.other.Claim(t.Context(), "shop", record.Sole(stranger.Public()), data, stranger))
	o.openManager("studio")
	o.addRecord("blog", "A", "192.0.2.5")
	o.says(o.review("#review-edit"), "^Change studio.ark.*Sign anyway") // The stranger can cause a question, but no refusal.
}

// That is how a recovery leaves a name, since only its spare keys sign the appointment.
func TestAManagerWhoseKeyHasNotSignedIsAskedAboutARecordThatItsNameHides(t *testing.T) {
	o, spare := newSiteOwner(t, openBrowser(t)), record.GenerateKey()
	o.claimElsewhere("studio", "; records of shop.ark\n"+siteText)
	data := []byte("$INCLUDE studio.ark 1\nblog A 192.0.2.9\n")
	saved(t)(o.other.Claim(t.Context(), "shop", record.Sole(spare.Public()), data, spare))
	o.openManager("studio")
	o.addRecord("blog", "A", "192.0.2.5")
	o.says(o.review("#review-edit"), "^Change studio.ark.*blog.shop.ark.*Sign anyway")
}
