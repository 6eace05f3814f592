package epp_test

import (
	"testing"
	"time"
)

func TestARepeatedCommandGetsItsReplyWhileTheRegistryCannotBeRead(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "old.ark", ""))
	frames := []string{domain("create", "shop.ark", ""), host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"), domain("delete", "old.ark", "")}
	for _, frame := range frames {
		r.want(1000, frame)
	}
	r.restart(func() { r.cfg.Timeout = 200 * time.Millisecond; r.cluster.Stop(0, 1) })
	for _, frame := range frames {
		r.want(1000, frame)
	}
	r.want(2400, domain("delete", "old.ark", ""))
}

func TestEachHostRemembersItsOwnLastCommand(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ownServer))
	create, update := host("create", "dns.shop.ark", "<addr>192.0.2.2</addr>"), host("update", "ns.shop.ark", add("<addr>192.0.2.3</addr>")+rem("<addr>192.0.2.1</addr>"))
	for range 2 {
		r.want(1000, create)
		r.want(1000, update)
		r.want(1000, domain("update", "shop.ark", add(servers("dns.shop.ark"))))
	}

	// A command on the domain that changes the host is its last.
	r.want(1000, domain("update", "shop.ark", rem(servers("dns.shop.ark"))))
	r.want(2303, host("info", "dns.shop.ark", ""))
	r.want(1000, create)
	r.want(1000, host("info", "dns.shop.ark", ""))
}

func TestAHostWithBothKindsOfAddressRemembersItsLastCommand(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	create := host("create", "ns.shop.ark", `<addr ip="v6">2001:db8::1</addr><addr>192.0.2.1</addr>`)
	for range 2 {
		r.want(1000, create)
		r.want(1000, domain("info", "shop.ark", ""))
	}
}

func TestAHostsOldDeleteIsNoRepeatOnceItsDomainHasComeAndGone(t *testing.T) {
	other := newRegistrar(t)
	r, deletion := join(t, other.cluster, "zenith"), host("delete", "ns.shop.ark", "")
	other.want(1000, domain("create", "shop.ark", withCode))
	r.want(1000, host("create", "ns.shop.ark", ""))
	r.want(1000, deletion)
	r.want(1000, domain(request, "shop.ark", withCode))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	r.want(1000, domain("create", "blog.ark", hostObjects("ns.shop.ark")))
	r.want(1000, domain("update", "shop.ark", chg(withCode)))
	other.want(1000, domain(request, "shop.ark", withCode))
	r.want(2305, deletion)
}

func TestTheLedgerShowsARepeatedCommandToAGatewayWithNoReceipts(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")))
	for i, frame := range []string{
		domain("update", "shop.ark", rem(servers("a.example.net"))), host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"),
		domain("delete", "shop.ark", ""),
	} {
		r.want(1000, frame)
		r.restart(r.loseDisk)
		r.want(1000, frame)
		r.wantVersion("shop.ark", uint64(2+i))
	}
}
