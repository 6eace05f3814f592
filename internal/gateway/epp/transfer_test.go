package epp_test

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

func TestCodeMovesANameBetweenGatewaysOnce(t *testing.T) {
	loser := newRegistrar(t)
	winner := join(t, loser.cluster, "zenith")
	loser.want(1000, epptest.NewContact("ada"))
	loser.want(1000, domain("create", "shop.ark", servers("a.example.net")+"<registrant>ada</registrant><authInfo><pw/></authInfo>", dsData("7")))
	winner.want(2202, domain(request, "shop.ark", withCode))
	winner.want(2003, domain(request, "shop.ark", "<authInfo><pw/></authInfo>"))

	loser.want(1000, domain("update", "shop.ark", chg(withCode)))
	loser.want(1000, domain("update", "shop.ark", chg("<authInfo><null/></authInfo>")))
	winner.want(2202, domain(request, "shop.ark", withCode))
	loser.want(1000, domain("update", "shop.ark", chg(withCode)))
	loser.want(1000, domain("update", "shop.ark", add(status("clientTransferProhibited"))))
	winner.want(2202, domain(request, "shop.ark", withCode))
	loser.want(1000, domain("update", "shop.ark", rem(status("clientTransferProhibited"))))
	if info := loser.want(1000, domain("info", "shop.ark", ""), "pw="); !strings.Contains(info.XML, "authInfo") {
		t.Errorf("the registrar cannot see that a code is set: %s", info.XML)
	}
	loser.want(2106, domain(request, "shop.ark", withCode))
	winner.want(2202, domain("info", "shop.ark", "<authInfo><pw>wrong</pw></authInfo>"))
	winner.want(1000, domain("info", "shop.ark", withCode), "registrant=")

	loser.stop()
	winner.want(1000, domain(request, "shop.ark", withCode), "trStatus=serverApproved", "reID=zenith")
	winner.want(1000, domain("info", "shop.ark", ""), "clID=zenith", "hostObj=a.example.net", "keyTag=7")
	winner.want(1000, host("info", "a.example.net", ""), "status@s=ok linked")
	winner.want(2301, domain(`transfer op="cancel"`, "shop.ark", ""))

	loser.start()
	loser.wantMessage("transferred away", "name=shop.ark", "trStatus=serverApproved", "acID=acme", "msgQ@count=1")
	loser.want(1000, domain(`transfer op="query"`, "shop.ark", ""), "acID=acme")
	loser.want(2201, domain("update", "shop.ark", chg(withCode)))
	loser.want(2202, domain(request, "shop.ark", withCode))
	loser.want(1000, contact("delete", "ada", ""))
	loser.want(1300, epptest.Command(`<poll op="req"/>`))
	loser.want(2303, epptest.Command(`<poll op="ack" msgID="1"/>`))
	winner.want(1300, epptest.Command(`<poll op="req"/>`))
}

func TestWeakCodeNeverReachesTheLedger(t *testing.T) {
	r := newRegistrar(t)
	const weak = "<authInfo><pw>2fooBAR</pw></authInfo>"
	if said := r.want(1000, domain("create", "shop.ark", weak)).Get("msg"); !strings.Contains(said, "no transfer code") {
		t.Errorf("the reply says %q", said)
	}
	r.want(2202, domain("update", "shop.ark", chg(weak)))
	if got := r.record("shop.ark").Owner; !got.Equal(record.Sole(r.cfg.Key.Public())) {
		t.Errorf("the owner is %v", got)
	}
}

func TestRegistrarManagesANameThatItCannotTake(t *testing.T) {
	r, customer := newRegistrar(t), record.GenerateKey()
	plan := handover.NewPlan("shop.ark")
	line := zone.WithInclude(nil, zone.Include{Name: plan, Since: 1})
	must(r.reader.Claim(t.Context(), plan, record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	for _, name := range []string{"shop.ark", "thief.ark"} {
		must(r.reader.Claim(t.Context(), name, record.Sole(customer.Public()), line, customer))
	}
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	r.want(1000, domain("update", "shop.ark", add(hostObjects("ns.shop.ark")), add(dsData("7"))))
	r.wantServed("shop.ark", "shop.ark. NS ns.shop.ark.", "ns.shop.ark. A 192.0.2.1", "shop.ark. DS 7 13 2 "+digest)
	r.want(1000, domain("info", "shop.ark", ""), "status@s=serverTransferProhibited", "clID=acme", "hostObj=ns.shop.ark")
	r.want(2201, domain("update", "shop.ark", chg(withCode)))
	r.want(2201, domain("update", "thief.ark", add(servers("evil.example.net"))))
	r.want(2005, domain("delete", plan, ""))
	r.wantVersion("shop.ark", 1)

	must(r.reader.Set(t.Context(), r.record("shop.ark"), append(line, "www A 192.0.2.9\n"...), customer))
	r.want(1000, domain("info", "shop.ark", ""), "status@s=serverTransferProhibited serverHold")
	r.want(2306, domain("update", "shop.ark", add(servers("b.example.net"))))

	r.want(1000, domain("delete", "shop.ark", ""))
	r.want(2201, domain("update", "shop.ark", ""))
	if r.wantVersion("shop.ark", 2); r.record(plan).Held() {
		t.Error("the plan is still held")
	}
}

func TestPollTellsOfChangesMadeElsewhere(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")))
	r.want(1000, domain("update", "shop.ark", add(servers("b.example.net"))))
	must(r.reader.Set(t.Context(), r.record("shop.ark"), []byte("@ NS c.example.net.\n"), r.cfg.Key))
	r.wantMessage("shop.ark has been changed outside this gateway, and is at version 3", "msgQ@count=1")
	r.want(1000, host("check", "a.example.net", "<name>c.example.net</name>"), "name@avail=1 0")
	must(r.reader.Release(t.Context(), r.record("shop.ark"), r.cfg.Key))
	r.wantMessage("shop.ark has been released", "msgQ@count=1")
}

func TestATransferRemovesAnIncludeThatDoesNotCountYet(t *testing.T) {
	loser := newRegistrar(t)
	loser.want(1000, domain("create", "shop.ark", withCode))
	counted := "@ NS a.example.net.\n" + strings.Repeat("$TTL 300\n", 99)
	from := loser.record("shop.ark")
	unpinned := from.Next()
	unpinned.Data = []byte(counted + "$INCLUDE backdoor.ark 1\n")
	must(loser.reader.Save(t.Context(), must(unpinned.SignWith(loser.reader.Verifier().ID(), from, loser.cfg.Key))))
	join(t, loser.cluster, "zenith").want(1000, domain(request, "shop.ark", withCode))
	if data := string(loser.record("shop.ark").Data); data != counted {
		t.Errorf("the data is %q", data)
	}
}

func TestNoLockOrNewCodeRemovesASpareKey(t *testing.T) {
	r, spare := newRegistrar(t), record.GenerateKey().Public()
	r.want(1000, domain("create", "shop.ark", ""))
	both := record.Owner{Threshold: 1, Keys: []record.PublicKey{r.cfg.Key.Public(), spare}}
	must(r.reader.Transfer(t.Context(), r.record("shop.ark"), both, r.cfg.Key))
	r.want(1000, domain("update", "shop.ark", add(servers("a.example.net")+status("clientDeleteProhibited"))))
	r.want(2306, domain("update", "shop.ark", add(status("clientTransferProhibited"))))
	r.want(2306, domain("update", "shop.ark", chg(withCode)))
	if got := r.record("shop.ark").Owner; !got.Equal(both) {
		t.Errorf("the owner is %v", got)
	}

	// It may be a code that the gateway has forgotten, so it can be withdrawn.
	if said := r.want(1000, domain("update", "shop.ark", chg("<authInfo><null/></authInfo>"))).Get("msg"); !strings.Contains(said, spare.Checksummed()) {
		t.Errorf("the reply says %q", said)
	}
	r.want(1000, domain("update", "shop.ark", chg(withCode)))
}

func TestOnlyACodeThatArkHasDrawnIsTakenByDefault(t *testing.T) {
	r := newRegistrar(t, func(r *registrar) { r.cfg.RandomCodes = false })
	r.want(1000, domain("create", "shop.ark", withCode))
	r.want(2202, domain("update", "shop.ark", chg(withCode)))
	r.want(2202, domain("info", "shop.ark", withCode))
	drawn := "<authInfo><pw>" + handover.NewCode() + "</pw></authInfo>"
	r.want(1000, domain("update", "shop.ark", chg(drawn)))
	join(t, r.cluster, "other").want(1000, domain(request, "shop.ark", drawn))
}
