package epp_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// changeKey moves some names to a new key under the eyes of the gateway, which it leaves stopped and set up for that key.
func (r *registrar) changeKey(names ...string) {
	next := record.GenerateKey()
	for _, name := range names {
		must(r.reader.Transfer(r.Context(), r.record(name), record.Sole(next.Public()), r.cfg.Key))
		r.want(2201, domain("update", name, ""))
		r.wantMessage("transferred away")
	}
	r.stop()
	r.cfg.Key = next
}

func TestANewKeyHasItsDomainsBeforeAnyCommandNamesThem(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada"))
	r.want(1000, domain("create", "hoster.ark", ""))
	r.want(1000, domain("create", "shop.ark", servers("ns.hoster.ark")+"<registrant>ada</registrant>"))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold"))))
	r.changeKey("hoster.ark", "shop.ark")
	r.start()
	r.want(2305, contact("delete", "ada", ""))
	r.want(2305, domain("delete", "hoster.ark", ""))
	for range 2 {
		r.wantMessage("has been changed outside")
	}
	r.writeOutside("shop.ark", r.release)
	r.wantMessage("shop.ark has been released")
}

func TestANewKeyWithAnEmptyDiskKeepsTheOldKeysLocks(t *testing.T) {
	r := newRegistrar(t)
	r.holdShop()
	r.changeKey("shop.ark")
	r.loseDisk()
	r.start()
	r.want(2304, domain("delete", "shop.ark", ""))
	r.wantHeldShop()
}

func TestAnEmptyDiskFindsANoteThatHasBeenRemoved(t *testing.T) {
	t.Parallel()
	r := join(t, unamended(t), "acme")
	r.want(1000, domain("create", "hoster.ark", ""))
	r.want(1000, domain("create", "shop.ark", servers("ns.hoster.ark")))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold")+status("clientDeleteProhibited"))))
	r.restart(func() {
		r.loseDisk()
		must(r.reader.Set(t.Context(), r.record("shop.ark"), nil, r.cfg.Key))
		r.awaitFeed("shop.ark")
	})
	r.want(2305, domain("delete", "hoster.ark", ""))
	r.want(2304, domain("delete", "shop.ark", ""))
}

func TestABackupGivesTheNextCustomerNothingOfTheLasts(t *testing.T) {
	r := newRegistrar(t)
	other, names := join(t, r.cluster, "zenith"), []string{"deleted.ark", "sold.ark"}
	r.want(1000, epptest.NewContact("ada"))
	for _, name := range names {
		r.want(1000, domain("create", name, servers("a.example.net")+"<registrant>ada</registrant>"+withCode))
		r.want(1000, domain("update", name, add(status("clientHold"))))
	}
	restore := r.backUp()
	r.want(1000, domain("delete", "deleted.ark", ""))
	r.want(1000, domain("create", "deleted.ark", ""))
	other.want(1000, domain(request, "sold.ark", withCode))
	other.want(1000, domain("update", "sold.ark", chg(withCode)))
	r.want(1000, domain(request, "sold.ark", withCode))
	restore()
	for _, name := range names {
		r.want(1000, domain("info", name, ""), "status@s=inactive", "hostObj=", "registrant=")
	}
}

func TestTheLocksOfManyHostsFitANote(t *testing.T) {
	r := newRegistrar(t)
	var hosts []string
	var data string
	for i := range 90 {
		hosts, data = append(hosts, fmt.Sprintf(`"ns%d."`, i)), data+fmt.Sprintf("ns%d A 192.0.2.%[1]d\n", i)
	}
	text := fmt.Appendf(nil, `{"locked":{"clientDeleteProhibited":[%s],"clientUpdateProhibited":[%[1]s]}}`, strings.Join(hosts, ","))
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(r.cfg.Key.Public()), handover.WithNote([]byte(data), r.cfg.Key.Public(), text), r.cfg.Key))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold"))))
	r.restart(r.loseDisk)
	r.want(1000, host("info", "ns89.shop.ark", ""), "status@s=clientDeleteProhibited clientUpdateProhibited", "addr=192.0.2.89")
}

// Only a note that is a comment can lose its room to another program.
func TestADomainWhoseNoteHasNoRoomCanStillBeUnlocked(t *testing.T) {
	t.Parallel()
	r := join(t, unamended(t), "acme")
	r.want(1000, domain("create", "shop.ark", withCode))
	r.want(1000, domain("update", "shop.ark", add(status("clientDeleteProhibited")+status("clientRenewProhibited"))))
	must(r.reader.Set(t.Context(), r.record("shop.ark"), []byte(strings.Repeat(";", record.MaxData-80)+"\n"), r.cfg.Key))
	r.want(1000, domain("update", "shop.ark", chg("<authInfo><null/></authInfo>")))
	r.want(2202, domain("info", "shop.ark", withCode))
	r.want(1000, domain("update", "shop.ark", add(servers("a.example.net"))))
	r.want(2306, domain("update", "shop.ark", add(status("clientUpdateProhibited"))))
	r.restart(r.loseDisk)
	r.want(1000, domain("update", "shop.ark", rem(status("clientRenewProhibited"))))
	r.want(2304, domain("delete", "shop.ark", ""))
	r.want(1000, domain("update", "shop.ark", rem(status("clientDeleteProhibited"))))
	r.want(1000, domain("delete", "shop.ark", ""))
}

func TestAGiftBringsNoNoteThatCommandsCouldNotHaveSet(t *testing.T) {
	r := newRegistrar(t)
	for i, text := range []string{
		`{"statuses":["clientHold"],"servers":["a.net.\n@ TXT injected"]}`, `{"statuses":["serverHold"]}`,
		`{"glue":{"a\n@ TXT x.":["192.0.2.1"],"other":["192.0.2.1"]}}`, `{"glue":{"ns.":[""]}}`, `{"locked":{"linked":["ns."]}}`,
	} {
		name := fmt.Sprintf("gift%d.ark", i)
		must(r.reader.Claim(t.Context(), name, record.Sole(r.cfg.Key.Public()), handover.WithNote(nil, r.cfg.Key.Public(), []byte(text)), r.cfg.Key))
		r.want(1000, domain("info", name, ""), "status@s=inactive", "host=")
	}
}

func TestAManagedDomainFollowsItsPlanToANewKey(t *testing.T) {
	r, next := newRegistrar(t), record.GenerateKey()
	plan := r.entrust("shop.ark")
	r.want(1000, epptest.NewContact("ada"))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold"))+chg("<registrant>ada</registrant>")))
	must(r.reader.Transfer(t.Context(), r.record(plan), record.Sole(next.Public()), r.cfg.Key))
	r.wantMessage("no longer managed")
	r.restart(func() { r.cfg.Key = next })
	r.want(2305, contact("delete", "ada", ""))
	r.want(1000, domain("info", "shop.ark", ""), "registrant=ada", "status@s=serverTransferProhibited inactive clientHold")
}

func TestACustomersNoteUnlocksNoManagedDomain(t *testing.T) {
	r, customer, plan := newRegistrar(t), record.GenerateKey(), handover.NewPlan("shop.ark")
	line := zone.WithInclude(nil, zone.Include{Name: plan, Since: 1})
	must(r.reader.Claim(t.Context(), plan, record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	last := must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(customer.Public()), line, customer)).Certified.Record
	r.want(1000, domain("update", "shop.ark", add(status("clientDeleteProhibited"))))
	digest := last.Digest()
	must(r.reader.Set(t.Context(), last, handover.WithNote(line, r.cfg.Key.Public(), fmt.Appendf(nil, `{"by":"acme","after":"%x"}`, digest[:8])), customer))
	r.want(2304, domain("delete", "shop.ark", ""))
}

// moveOutside transfers a name with no transfer code.
func (r *registrar) moveOutside(name string, from, to record.Signer) {
	r.writeOutside(name, func(last *record.Record) error {
		_, err := r.reader.Transfer(r.Context(), last, record.Sole(to.Public()), from)
		return err
	})
}

func TestANameThatReturnsFromAnotherOwnerHasNoOldHold(t *testing.T) {
	r, buyer := newRegistrar(t), record.GenerateKey()
	names := []string{"watched.ark", "unwatched.ark", "by-code.ark"}
	r.want(1000, epptest.NewContact("ada"))
	for _, name := range append(names, "unused.ark") {
		r.want(1000, domain("create", name, servers("a.example.net")+"<registrant>ada</registrant>"+withCode))
		r.want(1000, domain("update", name, add(status("clientHold"))))
	}
	restore := r.backUp()
	r.moveOutside("watched.ark", r.cfg.Key, buyer)
	r.wantMessage("transferred away")
	r.restart(func() {
		r.moveOutside("unwatched.ark", r.cfg.Key, buyer)
		r.moveOutside("unused.ark", r.cfg.Key, buyer)
		r.moveOutside("by-code.ark", must(handover.CodeKey(r.cluster.Genesis.ID(), "by-code.ark", strongCode)), buyer)
		must(r.reader.Set(t.Context(), r.record("watched.ark"), []byte("@ A 192.0.2.1\n"), buyer))
		must(r.reader.Set(t.Context(), r.record("unwatched.ark"), append([]byte("@ A 192.0.2.1\n"), r.record("unwatched.ark").Data...), buyer))
		for _, name := range append(names, "unused.ark") {
			r.moveOutside(name, buyer, r.cfg.Key)
		}
	})
	for _, mishap := range []func(){func() {}, restore, func() { r.restart(r.loseDisk) }} {
		mishap()
		for _, name := range names {
			r.want(1000, domain("info", name, ""), "status@s=inactive", "hostObj=", "registrant=")
		}
		// That may have been a change of key that was called off.
		r.want(1000, domain("info", "unused.ark", ""), "status@s=clientHold", "hostObj=a.example.net")
	}
}

func TestPollDoesNotTakeTheRegistrarsOwnKeysForACustomers(t *testing.T) {
	r, next := newRegistrar(t), record.GenerateKey()
	r.want(1000, domain("create", "shop.ark", ""))
	shared := record.Owner{Threshold: 1, Keys: []record.PublicKey{next.Public(), r.cfg.Key.Public()}}
	must(r.reader.Transfer(t.Context(), r.record("shop.ark"), shared, r.cfg.Key))
	r.wantMessage("shop.ark now has other owners too")

	plan := handover.NewPlan("blog.ark")
	must(r.reader.Claim(t.Context(), plan, record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	must(r.reader.Claim(t.Context(), "blog.ark", record.Sole(r.cfg.Key.Public()), zone.WithInclude(nil, zone.Include{Name: plan, Since: 1}), r.cfg.Key))
	r.want(1000, domain("info", "blog.ark", ""))
	r.moveOutside("blog.ark", r.cfg.Key, next)
	r.wantMessage("blog.ark has gone to the key " + next.Public().Checksummed())
}
