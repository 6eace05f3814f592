package epp_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

var poll = epptest.Command(`<poll op="req"/>`)

// holdShop makes a domain of which DNS shows nothing.
func (r *registrar) holdShop() {
	r.want(1000, epptest.NewContact("ada"))
	r.want(1000, domain("create", "shop.ark", ownServer+"<registrant>ada</registrant>", dsData("7")))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold")+status("clientDeleteProhibited"))))
}

func (r *registrar) wantHeldShop(values ...string) {
	r.Helper()
	r.want(1000, domain("info", "shop.ark", ""), append(values, "status@s=clientDeleteProhibited clientHold", "hostObj=ns.shop.ark", "keyTag=7")...)
	r.want(1000, host("info", "ns.shop.ark", ""), "addr=192.0.2.1")
}

// entrust makes a customer's name that the registrar manages, and returns its plan.
func (r *registrar) entrust(name string) (plan string) {
	plan, customer := handover.NewPlan(name), record.GenerateKey()
	must(r.reader.Claim(r.Context(), plan, record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	must(r.reader.Claim(r.Context(), name, record.Sole(customer.Public()), zone.WithInclude(nil, zone.Include{Name: plan, Since: 1}), customer))
	return plan
}

func TestARunWithTheWrongKeyErasesNothing(t *testing.T) {
	r := newRegistrar(t)
	right := r.cfg.Key
	r.holdShop()
	r.entrust("blog.ark")
	r.want(1000, domain("update", "blog.ark", chg("<registrant>ada</registrant>")))
	r.want(1000, domain("create", "wiki.ark", "<registrant>ada</registrant>"))

	r.restart(func() { r.cfg.Key = record.GenerateKey() })
	must(r.reader.Set(t.Context(), r.record("wiki.ark"), []byte("@ TXT changed\n"), right))
	names := []string{"shop.ark", "blog.ark", "wiki.ark"}
	for _, name := range names {
		r.want(1000, domain("info", name, ""), "registrant=")
		r.want(2201, domain("delete", name, ""))
	}
	r.want(1300, poll)
	r.want(2201, host("delete", "ns.shop.ark", ""))
	r.want(2305, contact("delete", "ada", ""))

	r.restart(func() { r.cfg.Key = right })
	r.wantHeldShop()
	r.wantMessage("wiki.ark has been changed outside")
	for _, name := range names {
		r.want(1000, domain("info", name, ""), "registrant=ada")
	}
}

func TestDomainsFollowTheRegistrarToItsNextKey(t *testing.T) {
	r, next := newRegistrar(t), record.GenerateKey()
	r.holdShop()
	must(r.reader.Transfer(t.Context(), r.record("shop.ark"), record.Sole(next.Public()), r.cfg.Key))
	r.wantMessage("transferred away")
	r.restart(func() { r.cfg.Key = next })
	r.wantHeldShop("registrant=ada")
}

func TestPollTellsOfChangesToAPlan(t *testing.T) {
	r := newRegistrar(t)
	plan := r.entrust("shop.ark")
	r.want(1000, domain("update", "shop.ark", add(servers("a.example.net"))))
	for _, data := range []string{"www A 192.0.2.1\n", "www A 192.0.2.66\n"} {
		must(r.reader.Set(t.Context(), r.record(plan), []byte(data), r.cfg.Key))
		r.wantMessage("shop.ark has been changed outside", "msgQ@count=1")
	}
	must(r.reader.Release(t.Context(), r.record(plan), r.cfg.Key))
	r.wantMessage("shop.ark is no longer managed", "msgQ@count=1")
}
