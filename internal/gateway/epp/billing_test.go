package epp_test

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/rdap"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// These are what a registrar's billing software expects of a registry.

func TestANominalExpiryMovesOnceWithEachRenewal(t *testing.T) {
	r := newRegistrar(t)
	created := r.want(1000, domain("create", "shop.ark", `<period unit="y">2</period><authInfo><pw/></authInfo>`))
	expires := must(time.Parse(time.RFC3339, created.Get("crDate"))).AddDate(2, 0, 0)
	wantDate := func(frame string) {
		t.Helper()
		if got := must(time.Parse(time.RFC3339, r.want(1000, frame).Get("exDate"))); !got.Equal(expires) {
			t.Errorf("the date is %v, and not %v, after %s", got, expires, frame)
		}
	}
	renew := func(period string) string {
		return domain("renew", "shop.ark", "<curExpDate>"+expires.Format(time.DateOnly)+"</curExpDate>"+period)
	}
	wantDate(domain("info", "shop.ark", ""))

	first, again := renew(""), renew(`<period unit="y">3</period>`)
	expires = expires.AddDate(1, 0, 0)
	wantDate(first)
	wantDate(again)
	r.restart(func() {})
	second := renew(`<period unit="m">6</period>`)
	expires = expires.AddDate(0, 6, 0)
	wantDate(second)
	r.want(2004, renew(`<period unit="y">100</period>`))
	r.want(2306, renew(`<period unit="y">99</period>`))
	wantDate(domain("info", "shop.ark", ""))
	r.wantVersion("shop.ark", 1)

	must(r.reader.Claim(t.Context(), "other", record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	if got := must(time.Parse(time.RFC3339, r.want(1000, domain("info", "other.ark", "")).Get("exDate"))); time.Until(got) <= 0 {
		t.Errorf("a name that was claimed elsewhere has expired on %v", got)
	}
}

func TestInfoShowsACodeThatMovesTheName(t *testing.T) {
	loser := newRegistrar(t, func(r *registrar) { r.cfg.ShowCodes = true })
	winner := join(t, loser.cluster, "zenith")
	info := func() string { return loser.want(1000, domain("info", "shop.ark", "")).Get("pw") }
	with := func(code string) string { return "<authInfo><pw>" + code + "</pw></authInfo>" }
	create := domain("create", "shop.ark", with("2fooBAR"))
	loser.want(1000, create)
	withdrawn := info()
	loser.want(1000, create) // It is still the last command that changed the domain.
	if withdrawn == "" || info() != withdrawn {
		t.Fatalf("the code is %q, and then %q", withdrawn, info())
	}
	loser.wantVersion("shop.ark", 2)
	winner.want(1000, domain("info", "shop.ark", with(withdrawn)), "pw=")

	loser.want(1000, domain("update", "shop.ark", add(status("clientTransferProhibited"))+chg("<authInfo><null/></authInfo>")))
	code := info()
	winner.want(2202, domain(request, "shop.ark", with(code)))
	loser.want(1000, domain("update", "shop.ark", rem(status("clientTransferProhibited"))))
	loser.restart(func() { loser.cfg.ShowCodes = false })
	loser.want(1000, domain("info", "shop.ark", ""), "pw=")
	winner.want(2202, domain(request, "shop.ark", with(withdrawn)))
	if gained := winner.want(1000, domain(request, "shop.ark", with(code))); gained.Get("exDate") == "" {
		t.Errorf("the transfer has no date: %s", gained.XML)
	}
}

func TestGlueThatNoHostCanHaveIsRefused(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", "<authInfo><pw/></authInfo>"))
	for _, address := range []string{"0.0.0.0", "224.0.0.1", "255.255.255.255", "::", "ff02::1"} {
		r.want(2306, host("create", "ns.shop.ark", "<addr>"+address+"</addr>"))
		r.want(2306, domain("update", "shop.ark", add("<ns><hostAttr><hostName>ns.shop.ark</hostName><hostAddr>"+address+"</hostAddr></hostAttr></ns>")))
	}
	for _, frame := range []string{host("create", "ns.shop.ark", "<addr>10.0.0.1</addr>"), host("update", "ns.shop.ark", add("<addr>127.0.0.1</addr>"))} {
		if said := r.want(1000, frame).Get("msg"); !strings.Contains(said, "private or local") {
			t.Errorf("the reply says %q", said)
		}
	}
	r.want(2306, host("update", "ns.shop.ark", add("<addr>0.0.0.0</addr>")))
}

func TestRDAPShowsLocksAndHolds(t *testing.T) {
	r := newRegistrar(t)
	noDates := func(context.Context, record.Slot) (client.Dates, error) { return client.Dates{}, nil }
	want := func(statuses string) {
		t.Helper()
		reply := httptest.NewRecorder()
		rdap.New(zone.NewReader(r.reader), noDates).ServeHTTP(reply, httptest.NewRequest("GET", "/rdap/domain/shop.ark", nil))
		if !strings.Contains(reply.Body.String(), `"status":[`+statuses+`]`) {
			t.Errorf("the statuses are not %s: %s", statuses, reply.Body)
		}
	}
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")+"<authInfo><pw/></authInfo>"))
	want(`"active"`)
	r.want(1000, domain("update", "shop.ark", add(status("clientTransferProhibited")+status("clientHold"))))
	want(`"client hold","client transfer prohibited","inactive"`)
	must(r.reader.Set(t.Context(), r.record("shop.ark"), []byte("@ NS b.example.net.\n"), r.cfg.Key))
	want(`"client transfer prohibited"`)
}

// bill sends a command as Namingo's module for WHMCS does: in a session of its own, with a schema's location, and
// after a login that asks for an extension which the gateway lacks.
func (r *registrar) bill(code int, frame string, values ...string) *epptest.Reply {
	r.Helper()
	const schema = `<epp xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="urn:ietf:params:xml:ns:epp-1.0 epp-1.0.xsd" `
	login := epptest.Command("<login><clID>" + r.ID + "</clID><pw><![CDATA[" + r.Password + "]]></pw>" +
		"<options><version>1.0</version><lang>en</lang></options><svcs>" +
		epptest.Each("<objURI>urn:ietf:params:xml:ns:%s-1.0</objURI>", "domain", "contact", "host") + "<svcExtension>" +
		epptest.Each("<extURI>urn:ietf:params:xml:ns:%s</extURI>", "secDNS-1.1", "rgp-1.0") + "</svcExtension></svcs></login>")
	r.session = must(r.Dial())
	defer r.session.Close()
	r.want(1000, strings.Replace(login, "<epp ", schema, 1))
	defer r.want(1500, epptest.Command("<logout/>"))
	return r.want(code, strings.Replace(frame, "<epp ", schema, 1), values...)
}

func TestBillingSoftwareTakesADomainFromItsOrderToItsTransfer(t *testing.T) {
	r := newRegistrar(t, func(r *registrar) { r.cfg.ShowCodes, r.cfg.RandomCodes = true, false })
	const years, ownCode = `<period unit="y">1</period>`, "<authInfo><pw>aB3!dE6@gH9-jK2m</pw></authInfo>"
	info := epptest.Object("info", "domain", `<name hosts="all">shop.ark</name>`)
	r.bill(1000, domain("check", "shop.ark", ""), "name@avail=1")
	r.bill(1000, epptest.NewContact("ada"))
	r.bill(1000, host("check", "a.example.net", ""), "name@avail=1")
	r.bill(1000, host("create", "a.example.net", ""))
	contacts := "<registrant>ada</registrant>" + epptest.Each(`<contact type="%s">ada</contact>`, "admin", "tech", "billing")
	r.bill(1000, domain("create", "shop.ark", years+hostObjects("a.example.net")+contacts+ownCode))
	r.bill(1000, contact("update", "ada", chg(`<disclose flag="0"><name type="int"/><addr type="int"/><voice/><fax/><email/></disclose>`)))

	synced, _, _ := strings.Cut(r.bill(1000, info, "hostObj=a.example.net", "status@s=ok").Get("exDate"), "T")
	r.bill(1000, domain("renew", "shop.ark", "<curExpDate>"+synced+"</curExpDate>"+years))
	renewed := must(time.Parse(time.DateOnly, synced)).AddDate(1, 0, 0).Format(time.DateOnly)
	if got := r.bill(1000, info).Get("exDate"); !strings.HasPrefix(got, renewed) {
		t.Errorf("after a renewal from %s the date is %s", synced, got)
	}

	r.bill(1000, domain("update", "shop.ark", add(status("clientTransferProhibited"))))
	r.bill(1000, domain("update", "shop.ark", rem(status("clientTransferProhibited"))))
	r.bill(2202, domain("update", "shop.ark", chg(ownCode))) // Its other way to get a code is too weak.
	code := r.bill(1000, info).Get("pw")
	winner := join(t, r.cluster, "zenith")
	winner.bill(1000, domain(request, "shop.ark", years+"<authInfo><pw>"+code+"</pw></authInfo>"))
	winner.bill(1000, domain(`transfer op="query"`, "shop.ark", ""), "trStatus=serverApproved")
	if winner.bill(1000, info, "clID=zenith").Get("exDate") == "" {
		t.Error("the gaining registrar's sync finds no date")
	}
}
