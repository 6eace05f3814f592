package web_test

import (
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestAManagerIsAppointedShownAndDismissed(t *testing.T) {
	o, manager := newOwner(t, openBrowser(t)), record.GenerateKey()
	const own = "@ MX 10 mail\n"
	o.claimElsewhere("shop", own)
	saved(t)(o.other.Claim(t.Context(), "plan", record.Sole(manager.Public()), []byte("www A 192.0.2.1\n@ MX 5 evil\nbad MX x"), manager))
	o.open("shop")
	o.typeIn("#managing-name", "Plan")
	o.agree("#appoint", `(?s)\+ \$INCLUDE plan.ark 1.*`+manager.Public().Checksummed())
	o.outcome("Saved")
	o.hasData("shop", "$INCLUDE plan.ark 1\n"+own)
	o.fill("recipient", record.GenerateKey().Public().Checksummed())
	o.click("#review-transfer")
	o.outcome("Your manager could go on writing")

	o.tap("#to-lookup")
	o.lookUp("shop", "#result .manager .unserved", "MX 5 evil would join")
	o.expect("#result .manager", "Not served by DNS: bad MX x")
	o.match("#result .manager pre", `^shop.ark. MX 10 mail\swww.shop.ark. A 192.0.2.1$`)
	saved(t)(o.other.Release(t.Context(), o.newest("plan"), manager))
	o.claimElsewhere("plan", "www A 192.0.2.66")
	o.lookUp("shop", "#result .manager", "has lapsed")

	o.tap("#to-own")
	o.agree("#dismiss", `- \$INCLUDE plan.ark 1`)
	o.outcome("Saved")
	o.hasData("shop", own)
}
