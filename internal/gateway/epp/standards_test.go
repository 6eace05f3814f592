package epp_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

// Package xml accepts all of these, although they are not well-formed.
func TestWhatTheXMLLibraryForgivesIsRefused(t *testing.T) {
	r := newRegistrar(t)
	const declaration = `<?xml version="1.0" encoding="ISO-8859-1"?>`
	r.want(1000, declaration+contact("check", "ad\xe9", ""), "id=adé")
	r.want(2001, declaration+declaration+contact("check", "ad\xe9", ""))
	r.want(2001, contact("check", "ad"+declaration+"é", ""))
	r.want(1000, epptest.NewContact("ada"))
	r.want(2001, contact("update", "ada", add(`<status s="clientDeleteProhibited" s="clientUpdateProhibited"/>`)))
}

func TestAnEmptyCodeMatchesNothing(t *testing.T) {
	loser := newRegistrar(t)
	winner := join(t, loser.cluster, "zenith")
	loser.want(1000, domain("create", "shop.ark", withCode))
	loser.want(1000, domain("create", "blog.ark", ""))
	for _, name := range []string{"shop.ark", "blog.ark"} {
		winner.want(2202, domain("info", name, "<authInfo><pw/></authInfo>"))
		winner.want(1000, domain("info", name, ""))
		loser.want(1000, domain("info", name, "<authInfo><pw/></authInfo>"))
	}
}

func TestAHostAttributeDoesNotGetAroundAHostsStatus(t *testing.T) {
	r := newRegistrar(t)
	glued := func(address string) string {
		return "<ns><hostAttr><hostName>ns.shop.ark</hostName><hostAddr>" + address + "</hostAddr></hostAttr></ns>"
	}
	r.want(1000, domain("create", "shop.ark", glued("192.0.2.1")))
	r.want(1000, host("update", "ns.shop.ark", add(status("clientDeleteProhibited")+status("clientUpdateProhibited"))))
	r.want(2304, domain("update", "shop.ark", add(glued("192.0.2.66"))+rem(servers("ns.shop.ark"))))
	r.want(1000, domain("update", "shop.ark", rem(servers("ns.shop.ark"))))
	r.want(1000, host("info", "ns.shop.ark", ""), "addr=192.0.2.1")
}

func TestQueriesShowWhatIsPending(t *testing.T) {
	var stalls atomic.Bool
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Key = watchedKey{r.cfg.Key, func() {
			if stalls.Load() {
				<-t.Context().Done()
			}
		}}
	})
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")))
	r.want(1000, domain("create", "blog.ark", servers("a.example.net")))
	r.stop()
	r.cfg.Timeout = time.Second
	r.start()
	stalls.Store(true)
	await := func(code int, frame string, values ...string) { // On a slow machine a lookup may take more than the timeout.
		t.Helper()
		var reply *epptest.Reply
		dnstest.Eventually(t, "the reply has the code", func() bool { reply = must(r.session.Send(frame)); return reply.Code == code })
		r.wantIn(reply, values...)
	}
	await(1001, domain("update", "shop.ark", add(servers("b.example.net"))))
	await(1000, domain("info", "shop.ark", ""), "status@s=pendingUpdate", "hostObj=a.example.net")
	await(1001, domain("delete", "blog.ark", ""))
	await(1000, domain("info", "blog.ark", ""), "status@s=pendingDelete")
}
