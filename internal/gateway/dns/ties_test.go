package dns

import (
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// save writes the next version of a name in a format, with its pins. No data releases the name.
func (r *liveRig) save(format record.Format, name, data string) {
	prev := r.newest(name)
	next := record.After(name, prev, format)
	if next.Owner, next.Data = record.Sole(r.key.Public()), []byte(data); data == "" {
		next.Give(record.Owner{})
	}
	must(0, zonetext.Pin(&next, prev, func(target string) (*record.Record, error) { return r.newest(target), nil }))
	r.sign(next, prev)
}

func TestADelegationLapsesWithTheTenureOfItsServersName(t *testing.T) {
	const referral, noName = "NOERROR | | shop.ark. 60 NS ns.plan.ark.", "NXDOMAIN aa | | SOA"
	for _, format := range []record.Format{record.Format1, record.Format2} {
		synctest.Test(t, func(t *testing.T) {
			r := newLiveRig(t)
			r.followLedger()
			r.save(format, "plan.ark", "ns A 192.0.2.1")
			r.save(format, "shop.ark", "@ NS ns.plan.ark.")
			r.save(format, "blog.ark", "@ NS ns.plan.ark.\n@ NS ns.example.")
			r.save(format, "manager.ark", "@ NS ns.plan.ark.")
			r.save(format, "managed.ark", "$INCLUDE manager.ark 1")
			r.save(record.Format2, "plan.ark", "ns A 192.0.2.2")
			r.expect("www.shop.ark.", referral)
			r.expect("www.managed.ark.", "NOERROR | | managed.ark. 60 NS ns.plan.ark.")

			r.all.planless.Store(true)
			r.expect("www.shop.ark.", "SERVFAIL")
			r.all.planless.Store(false)

			r.save(record.Format2, "plan.ark", "")
			r.expect("www.shop.ark.", noName)
			r.save(record.Format2, "plan.ark", "ns A 203.0.113.66")
			r.save(record.Format2, "shop.ark", "; edited\n@ NS ns.plan.ark.")
			r.expect("www.shop.ark.", noName)
			r.expect("www.managed.ark.", noName)
			r.expect("www.blog.ark.", "NOERROR | | blog.ark. 60 NS ns.example.")

			r.save(record.Format2, "shop.ark", "; no servers")
			r.save(record.Format2, "shop.ark", "@ NS ns.plan.ark.")
			r.expect("www.shop.ark.", referral)
		})
	}
}
