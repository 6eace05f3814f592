package epp_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// moveToPlan moves the data of a name that the registrar owns to a plan, as if a customer had redeemed the name and given it back.
func (r *registrar) moveToPlan(name string) (plan string) {
	plan = handover.NewPlan(name)
	must(r.reader.Claim(r.Context(), plan, record.Sole(r.cfg.Key.Public()), r.record(name).Data, r.cfg.Key))
	must(r.reader.Set(r.Context(), r.record(name), zone.WithInclude(nil, zone.Include{Name: plan, Since: 1}), r.cfg.Key))
	return plan
}

func TestADomainThatHasLeftItsPlanHasThePlansLastLocks(t *testing.T) {
	r, names := newRegistrar(t), []string{"locked.ark", "unlocked.ark"}
	for _, name := range names {
		r.want(1000, domain("create", name, ""))
		r.moveToPlan(name)
		r.want(1000, domain("update", name, add(status("clientDeleteProhibited"))))
	}
	restore := r.backUp()
	r.want(1000, domain("update", "unlocked.ark", rem(status("clientDeleteProhibited"))))
	must(r.reader.Set(t.Context(), r.record("unlocked.ark"), nil, r.cfg.Key))
	restore()
	r.want(1000, domain("info", "unlocked.ark", ""), "status@s=inactive")
	r.restart(r.loseDisk)
	must(r.reader.Set(t.Context(), r.record("locked.ark"), nil, r.cfg.Key))
	r.want(2304, domain("delete", "locked.ark", ""))
}

func TestATransferLockStaysWhileANameGoesToANewKeyBeforeItsPlan(t *testing.T) {
	r, next := newRegistrar(t), record.GenerateKey()
	r.want(1000, domain("create", "shop.ark", ""))
	plan := r.moveToPlan("shop.ark")
	r.want(1000, domain("update", "shop.ark", add(status("clientTransferProhibited"))))
	must(r.reader.Transfer(t.Context(), r.record("shop.ark"), record.Sole(next.Public()), r.cfg.Key))
	r.want(1000, domain("update", "shop.ark", add(servers("a.example.net"))))
	r.want(1000, domain("info", "shop.ark", ""), "status@s=serverTransferProhibited")
	must(r.reader.Transfer(t.Context(), r.record(plan), record.Sole(next.Public()), r.cfg.Key))
	r.restart(func() { r.cfg.Key = next })
	r.want(1000, domain("info", "shop.ark", ""), "status@s=clientTransferProhibited")
}

func TestAnEmptyDiskHasAPublishedHostAndNoDeletedOne(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, host("create", "old.shop.ark", "<addr>192.0.2.2</addr>"))
	r.want(1000, host("update", "old.shop.ark", add(status("clientUpdateProhibited"))))
	r.moveToPlan("shop.ark")
	r.want(1000, host("delete", "old.shop.ark", ""))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	r.restart(r.loseDisk)
	r.want(1000, host("check", "old.shop.ark", "<name>ns.shop.ark</name>"), "name@avail=1 0")
	r.want(1000, host("info", "ns.shop.ark", ""), "addr=192.0.2.1")
}
