package epp_test

import (
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/record"
)

const ownServer = "<ns><hostAttr><hostName>ns.shop.ark</hostName><hostAddr>192.0.2.1</hostAddr></hostAttr></ns>"

func TestAHostKeepsAddressesThatWereSetElsewhere(t *testing.T) {
	r := newRegistrar(t)
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(r.cfg.Key.Public()), []byte("www A 192.0.2.9\nns A 192.0.2.1\n"), r.cfg.Key))
	r.want(2306, host("create", "www.shop.ark", ""))
	r.want(2306, host("create", "www.shop.ark", "<addr>192.0.2.2</addr>"))
	r.want(1000, host("create", "typo.shop.ark", ""))
	r.want(2306, host("update", "typo.shop.ark", chg("<name>www.shop.ark</name>")))
	r.want(1000, host("create", "www.shop.ark", "<addr>192.0.2.9</addr>"))

	r.want(1000, domain("create", "blog.ark", servers("ns.shop.ark")))
	r.want(1000, host("info", "ns.shop.ark", ""), "addr=192.0.2.1")
	r.want(1000, host("update", "ns.shop.ark", add(status("clientDeleteProhibited"))))
	r.wantServed("shop.ark", "www.shop.ark. A 192.0.2.9", "ns.shop.ark. A 192.0.2.1")
}

func TestRemovingAHostAttributeLeavesAnotherDomainItsServer(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ownServer))
	r.want(1000, domain("create", "blog.ark", servers("ns.shop.ark")))
	r.want(1000, domain("update", "shop.ark", rem(ownServer)))
	r.wantServed("shop.ark", "ns.shop.ark. A 192.0.2.1")

	r.want(1000, domain("delete", "blog.ark", ""))
	r.want(1000, domain("update", "shop.ark", add(ownServer)))
	r.want(1000, domain("update", "shop.ark", rem(ownServer)))
	r.wantServed("shop.ark")
}

func TestDeletingADomainDoesNotGetAroundItsHostsStatus(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ownServer))
	r.want(1000, host("update", "ns.shop.ark", add(status("clientDeleteProhibited"))))
	r.want(2305, domain("delete", "shop.ark", ""))
	r.want(1000, host("update", "ns.shop.ark", rem(status("clientDeleteProhibited"))))
	r.want(1000, domain("delete", "shop.ark", ""))
}

func TestARepositoryIDBelongsToOneHostOrContactForGood(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ownServer))
	r.want(1000, domain("update", "shop.ark", rem(hostObjects("ns.shop.ark"))))
	r.want(1000, host("create", "ns.example.net", ""))
	for _, name := range []string{"ns.shop.ark", "ns.example.net"} {
		first := r.want(1000, host("info", name, "")).Get("roid")
		r.want(1000, host("update", name, chg("<name>d"+name+"</name>")))
		r.want(1000, host("info", "d"+name, ""), "roid="+first)
		if r.want(1000, host("create", name, "")); r.want(1000, host("info", name, "")).Get("roid") == first {
			t.Errorf("two hosts have the id %s", first)
		}
	}
	ids := map[string]bool{}
	for range 2 {
		r.want(1000, epptest.NewContact("ada"))
		ids[r.want(1000, contact("info", "ada", "")).Get("roid")] = true
		r.want(1000, contact("delete", "ada", ""))
	}
	if len(ids) != 2 {
		t.Errorf("two contacts have the ids %v", ids)
	}
}
