package web_test

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/record"
)

func TestASiteIsServedFromItsSetupToItsRecovery(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, b *browser) {
		o := newSiteOwner(t, b)
		o.fill("wanted", "bakery")
		o.click("#claim")
		o.outcome("Saved")
		o.tap("#setup summary")
		o.typeIn("#setup-site", "192.0.2.1")
		o.typeIn("#setup-mail", "mx.example.net")
		o.tap("#set-up")
		o.agree("#review-edit", "Sign and save")
		o.outcome("Saved")
		o.siteIsAt("192.0.2.1")

		o.openKeys(o.spares[:]...)
		o.agree("#review-protection", "Claim bakery-records.ark")
		o.outcome("Protected.*everyday edits in bakery-records.ark")
		o.siteIsAt("192.0.2.1")
		o.expect("#included", "bakery.ark. A 192.0.2.1")
		o.photograph("protected")

		t.Log("the everyday key alone finds its way to the records, and its edit is served")
		o.restartWith(o.keyPath)
		o.choose("bakery", "Shared.*Open 1 more key.*its manager, bakery-records.ark")
		o.photograph("everyday")
		o.tap("#outcome .to-manager")
		o.outcome("Yours")
		o.expect("#role", "manager of bakery.ark")
		o.photograph("manager")
		o.setValue("A", "192.0.2.2")
		o.agree("#review-edit", "Sign and save")
		o.outcome("Saved")
		o.siteIsAt("192.0.2.2")

		t.Log("that key is lost, and the spares replace it")
		o.restartWith(o.spares[0])
		o.choose("bakery", "you have opened 1")
		o.openKeys(o.spares[1])
		o.outcome("Yours")
		o.photograph("again")
		fresh := o.newKey()
		o.openKeys(fresh)
		o.agree("#review-protection", `(?s)Claim bakery-records-2.ark, for new.key.*192.0.2.2.*Dismiss bakery-records.ark.*no longer own it: `+o.key.Public().Checksummed())
		o.outcome("Protected.*everyday edits in bakery-records-2.ark, with new.key")
		o.lostKeyIsPowerless()
		o.siteIsAt("192.0.2.2")

		o.restartWith(fresh)
		o.openManager("bakery-records-2")
		o.setValue("A", "192.0.2.3")
		o.agree("#review-edit", "Sign and save")
		o.outcome("Saved")
		o.siteIsAt("192.0.2.3")
	})
}

// page-protects-beside-a-lost-key
func TestATransferAwayFromALostKeyTakesItsManagerToo(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("", "bakery-records", siteText)
	fresh := o.newKey()
	o.restartWith(o.spares[0], o.spares[1], fresh)
	o.choose("bakery", "Yours")
	o.fill("recipient", readKey(fresh).Public().Checksummed())
	o.agree("#review-transfer", "Transfer it")
	o.outcome("Transferred")
	o.siteIsAt("192.0.2.1")
	o.lostKeyIsPowerless()
	o.agree("#review-protection", "any two")
	o.outcome("Protected.*everyday edits in bakery-records-2.ark")
	o.siteIsAt("192.0.2.1")
	o.serves("login.bakery.ark", dns.TypeA)
}

// page-protects-beside-a-lost-key, for a name that has left its lost key already
func TestProtectingReplacesAManagerThatAThiefHasMoved(t *testing.T) {
	for _, keys := range []int{1, 3} {
		t.Run(fmt.Sprint("the name has ", keys, " keys"), func(t *testing.T) {
			o, thief := newSiteOwner(t, openBrowser(t)), record.GenerateKey()
			o.protectElsewhere("blog A 192.0.2.7\n", "bakery-records", siteText)
			moved := saved(t)(o.other.Transfer(t.Context(), o.newest("bakery-records"), record.Sole(thief.Public()), o.key))
			all := []string{o.newKey(), o.spares[0], o.spares[1]}
			o.transferElsewhere(readKey(o.spares[1]), all[:keys]...)
			o.restartWith(all...)
			o.choose("bakery", "Yours")
			o.expect("#protect-form:not([hidden])", "")
			o.agree("#review-protection", "Protect it")
			o.outcome("Protected")
			saved(t)(o.other.Set(t.Context(), &moved, []byte("login A 203.0.113.6\n"), thief))
			o.serves("login.bakery.ark", dns.TypeA)
			o.serves("blog.bakery.ark", dns.TypeA, "192.0.2.7")
			o.siteIsAt("192.0.2.1")
		})
	}
}

func TestReplacingASpareKeepsTheManager(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.protectElsewhere("", "bakery-records", siteText)
	o.openKeys(o.spares[0], o.newKey())
	o.choose("bakery", "Yours")
	o.agree("#review-protection", "^Protect bakery.ark.Give")
	o.outcome("Protected.*everyday edits in bakery-records.ark, with everyday.key.*office.key and new.key")
	o.siteIsAt("192.0.2.1")
}

// cutOffWhen has the mirror drop writes once a condition holds. The owner stops waiting for the protection, and starts again with some keys.
func (o *siteOwner) cutOffWhen(condition func() bool, keys ...string) {
	o.t.Helper()
	before := o.cut.Load()
	o.cutsOff.Store(&condition)
	o.agree("#review-protection", "Protect it")
	await(o.t, "a write to be cut off", func() bool { return o.cut.Load() > before })
	o.click("#waiting button")
	o.outcome("Not known")
	o.restartWith(keys...)
	o.cutsOff.Store(nil)
	o.choose("bakery", "Yours|not confirmed")
}

func TestAProtectionAndARecoveryAreFinishedAfterACutAtEachStep(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.claimElsewhere("bakery", siteText)
	for run, manager := range []string{"bakery-records", "bakery-records-2"} {
		keys := []string{o.spares[0], o.spares[1], []string{o.keyPath, o.newKey()}[run]}
		o.restartWith(keys...)
		o.choose("bakery", "Yours")
		start := o.newest("bakery").Version
		for _, cut := range []func() bool{
			func() bool { return true },
			func() bool { return o.newest(manager) != nil },
			func() bool { return o.newest("bakery").Version > start },
		} {
			o.cutOffWhen(cut, keys...)
			o.siteIsAt("192.0.2.1")
		}
		o.agree("#review-protection", "^Protect bakery.ark.Give")
		o.outcome("Protected.*everyday edits in " + manager + ".ark")
		o.siteIsAt("192.0.2.1")
	}
	o.lostKeyIsPowerless()
}

func TestAnInterruptedProtectionMovesTheNewestRecords(t *testing.T) {
	o := newSiteOwner(t, openBrowser(t))
	o.claimElsewhere("bakery-records", "; records of bakery.ark\n@ A 192.0.2.9\n")
	o.claimElsewhere("bakery", siteText)
	o.openKeys(o.spares[:]...)
	o.choose("bakery", "Yours")
	o.agree("#review-protection", "^Protect bakery.ark.Move")
	o.outcome("Protected")
	o.hasData("bakery", "$INCLUDE bakery-records.ark 2\n")
	o.siteIsAt("192.0.2.1")
}

func TestAManagerThatAThiefHasHeldIsReplacedWhoeverHoldsItNow(t *testing.T) {
	for _, givesItToASpare := range []bool{false, true} {
		o, first := newSiteOwner(t, openBrowser(t)), record.GenerateKey()
		appointed := saved(t)(o.other.Claim(t.Context(), "bakery-records", record.Sole(first.Public()), []byte(siteText), first))
		o.claimElsewhere("bakery", "$INCLUDE bakery-records.ark 1\n")
		o.transferElsewhere(o.key, o.keyPath, o.spares[0], o.spares[1])
		stolen, last := saved(t)(o.other.Transfer(t.Context(), &appointed, record.Sole(o.key.Public()), first)), record.GenerateKey().Public()
		if givesItToASpare {
			last = readKey(o.spares[0]).Public()
		}
		saved(t)(o.other.Transfer(t.Context(), &stolen, record.Sole(last), o.key))
		o.restartWith(o.spares[0], o.spares[1], o.newKey())
		o.choose("bakery", "Yours")
		o.says(o.review("#review-protection"), "(?s)192.0.2.1.*Dismiss bakery-records.ark.*the thief may have changed")
	}
}
