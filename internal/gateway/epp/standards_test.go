package epp_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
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
	r.want(1000, domain("create", "wiki.ark", "<ns><hostAttr><hostName>ns.wiki.ark</hostName><hostAddr>192.0.2.1</hostAddr></hostAttr></ns>"))
	r.stop()
	r.cfg.Timeout = time.Second
	r.start()
	stalls.Store(true)
	await := r.await
	await(1001, domain("update", "shop.ark", add(servers("b.example.net"))))
	await(1000, domain("info", "shop.ark", ""), "status@s=pendingUpdate", "hostObj=a.example.net")
	await(1001, domain("delete", "blog.ark", ""))
	await(1000, domain("info", "blog.ark", ""), "status@s=pendingDelete")
	await(1001, host("update", "ns.wiki.ark", add("<addr>192.0.2.2</addr>")))
	await(1000, host("info", "ns.wiki.ark", ""), "status@s=pendingUpdate linked", "addr=192.0.2.1")
	await(1001, domain("create", "news.ark", ""))
	await(1000, domain("check", "news.ark", "<name>free.ark</name>"), "name@avail=0 1")
}

// await is want for a gateway with a short timeout, which a lookup may exceed on a slow machine.
func (r *registrar) await(code int, frame string, values ...string) {
	r.Helper()
	var reply *epptest.Reply
	dnstest.Eventually(r.TB.(*testing.T), "the reply has the code", func() bool { reply = must(r.session.Send(frame)); return reply.Code == code })
	r.wantIn(reply, values...)
}

// A writeDropper keeps clients' writes from a server, for as long as it is told to.
type writeDropper struct {
	transport.Conn
	drops *atomic.Bool
}

func (c writeDropper) Recv() (wire.Message, error) {
	for {
		m, err := c.Conn.Recv()
		if _, isWrite := m.(*wire.Submit); !isWrite || !c.drops.Load() {
			return m, err
		}
	}
}

func TestQueriesShowAnIncomingTransferThatIsPending(t *testing.T) {
	t.Parallel()
	var dropsWrites atomic.Bool
	cluster := inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return writeDropper{conn, &dropsWrites} }
	}})
	loser := join(t, cluster, "acme")
	loser.want(1000, domain("create", "shop.ark", servers("a.example.net")+withCode))
	loser.want(1000, domain("create", "wiki.ark", strings.ReplaceAll(ownServer, "shop", "wiki")+withCode))
	r := join(t, cluster, "zenith", func(r *registrar) { r.cfg.Timeout = time.Second })
	plan := handover.NewPlan("blog.ark")
	must(r.reader.Claim(t.Context(), plan, record.Sole(r.cfg.Key.Public()), nil, r.cfg.Key))
	loser.want(1000, domain("create", "blog.ark", withCode))
	must(r.reader.Set(t.Context(), r.record("blog.ark"), zone.WithInclude(nil, zone.Include{Name: plan, Since: 1}), loser.cfg.Key))
	dropsWrites.Store(true)
	r.await(1001, domain(request, "shop.ark", withCode), "trStatus=pending")
	r.await(1000, domain(`transfer op="query"`, "shop.ark", ""), "trStatus=pending", "reID=zenith")
	r.await(1000, domain("info", "shop.ark", ""), "status@s=pendingTransfer", "hostObj=a.example.net")
	r.want(2300, domain(request, "shop.ark", withCode))
	r.await(1001, domain(request, "wiki.ark", withCode))
	r.await(1000, host("info", "ns.wiki.ark", ""), "status@s=pendingTransfer linked", "addr=192.0.2.1")
	r.await(1001, domain(request, "blog.ark", withCode))
	r.await(1000, domain("info", "blog.ark", ""), "status@s=pendingTransfer inactive")
}

func TestADomainsContactNeedsNoType(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada"))
	r.want(1000, domain("create", "shop.ark", "<contact>ada</contact>"))
	r.want(1000, domain("info", "shop.ark", ""), "contact=ada", "contact@type=")
	r.want(1000, domain("update", "shop.ark", rem("<contact>ada</contact>")))
	r.want(1000, contact("delete", "ada", ""))
}

func TestAStatusKeepsItsLanguage(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada"))
	r.want(2005, contact("update", "ada", add(`<status s="clientDeleteProhibited" lang="fr_FR"/>`)))
	r.want(1000, contact("update", "ada", add(`<status s="clientDeleteProhibited" lang="fr">Impayé</status>`)))
	r.want(1000, contact("update", "ada", add(status("clientUpdateProhibited"))))
	r.want(1000, contact("info", "ada", ""), "status@lang=fr", "status=Impayé")
	r.want(1000, contact("update", "ada", rem(status("clientDeleteProhibited")+status("clientUpdateProhibited"))))
	r.want(1000, contact("update", "ada", add(status("clientDeleteProhibited"))))
	r.want(1000, contact("info", "ada", ""), "status@lang=")
}

func TestAContactsPasswordIsNoTransferCode(t *testing.T) {
	loser := newRegistrar(t)
	winner := join(t, loser.cluster, "zenith")
	of := func(roid string) string {
		return `<authInfo><pw roid="` + roid + `">` + strongCode + "</pw></authInfo>"
	}
	loser.want(1000, domain("create", "shop.ark", withCode))
	loser.want(2202, domain("update", "shop.ark", chg(of("ADA-ARK"))))
	winner.want(2202, domain("info", "shop.ark", of("ADA-ARK")))
	winner.want(2202, domain(request, "shop.ark", of("ADA-ARK")))
	winner.want(1000, domain(request, "shop.ark", of(winner.want(1000, domain("info", "shop.ark", "")).Get("roid"))))
}

func TestADSRecordInAChangeIsRefused(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", servers("a.example.net"), dsData("7")))
	r.want(2001, domain("update", "shop.ark", "", chg(dsData("8"))))
}

func TestFramesMayHaveAnyPrefixesAndNameTheirSchemas(t *testing.T) {
	r := newRegistrar(t)
	located := func(prefix, schema string) string {
		const space = "urn:ietf:params:xml:ns:"
		return " xmlns:" + prefix + `="` + space + schema + `" xsi:schemaLocation="` + space + schema + " " + schema + `.xsd"`
	}
	frame := func(body string) string {
		return `<?xml version="1.0" encoding="UTF-8" standalone="no"?>` + "\r\n" + `<e:epp xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"` +
			located("e", "epp-1.0") + ">\r\n<!-- a comment --><e:command>" + body + "<e:clTRID>one-for-all</e:clTRID></e:command></e:epp>\r\n"
	}
	r.want(1000, frame("<e:create><c:create"+located("c", "contact-1.0")+`><c:id>ada</c:id>
		<c:postalInfo type="int"><c:name>Ada</c:name><c:org/><c:addr><c:street/><c:city>Leeds</c:city><c:sp/><c:pc/><c:cc>GB</c:cc></c:addr></c:postalInfo>
		<c:voice x="12">+44.1135550100</c:voice><c:fax/><c:email>ada@example.org</c:email><c:authInfo><c:pw>secret</c:pw></c:authInfo>
		<c:disclose flag="0"><c:voice/></c:disclose></c:create></e:create>`))
	r.want(1000, frame("<e:create><d:create"+located("d", "domain-1.0")+"><d:name> shop.ark </d:name><d:registrant>ada</d:registrant></d:create></e:create>"+
		"<e:extension><s:create"+located("s", "secDNS-1.1")+">"+strings.NewReplacer("</", "</s:", "<", "<s:").Replace(dsData("7"))+"</s:create></e:extension>"))
	r.want(1000, domain("info", "shop.ark", ""), "registrant=ada", "keyTag=7")
}

func TestADomainThatIsCreatedAnewHasAnotherRepositoryID(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	first := r.want(1000, domain("info", "shop.ark", "")).Get("roid")
	r.want(1000, domain("delete", "shop.ark", ""))
	r.want(1000, domain("create", "shop.ark", ""))
	if r.want(1000, domain("info", "shop.ark", "")).Get("roid") == first {
		t.Errorf("two domains have the id %s", first)
	}
}

func TestAnEncodingMayHavePythonsName(t *testing.T) {
	r := newRegistrar(t)
	for name, id := range map[string]string{"ASCII": "ad&#233;", "utf8": "adé", "latin-1": "ad\xe9", "cp1252": "ad\xe9"} {
		r.want(1000, "<?xml version='1.0' encoding='"+name+"'?>\n"+contact("check", id, ""), "id=adé")
	}
}

func TestEveryGatewayGivesADomainThatWasCreatedAnewOneRepositoryID(t *testing.T) {
	r := newRegistrar(t)
	other := join(t, r.cluster, "zenith")
	other.want(1000, domain("create", "shop.ark", ""))
	other.writeOutside("shop.ark", other.release)
	r.want(1000, domain("create", "shop.ark", withCode))
	roid := r.want(1000, domain("info", "shop.ark", "")).Get("roid")
	r.want(1000, domain("update", "shop.ark", add(status("clientRenewProhibited"))))
	r.restart(r.loseDisk)
	r.want(1000, domain("info", "shop.ark", ""), "roid="+roid)
	other.want(1000, domain("info", "shop.ark", ""), "roid="+roid)
	other.want(1000, domain(request, "shop.ark", `<authInfo><pw roid="`+roid+`">`+strongCode+"</pw></authInfo>"))
	other.want(1000, domain("info", "shop.ark", ""), "roid="+roid)
}

func TestAContactComesBackAsItsSchemaReadsIt(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada"))
	r.want(1000, contact("update", "ada", add(`<status s="clientDeleteProhibited">Case  7</status>`)+
		chg("<postalInfo type=\"int\"><addr><street>Flat 1,  High\tSt</street><city>Leeds</city><cc>GB</cc></addr></postalInfo>"+`<disclose flag="0"/>`)))
	r.want(1000, contact("info", "ada", ""), "street=Flat 1,  High St", "status=Case  7", "disclose@flag=")
}

func TestAnotherRegistrarSeesADomainsLocksAndHold(t *testing.T) {
	r := newRegistrar(t)
	other := join(t, r.cluster, "zenith")
	statuses := status("clientHold") + status("clientTransferProhibited")
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")+withCode))
	r.want(1000, domain("update", "shop.ark", add(`<status s="clientTransferProhibited">Unpaid</status>`)))
	other.want(1000, domain("info", "shop.ark", ""), "status@s=clientTransferProhibited", "status=")
	r.want(1000, domain("update", "shop.ark", add(statuses)))
	other.want(1000, domain("info", "shop.ark", ""), "status@s=inactive clientHold clientTransferProhibited")
	noted, buyer := r.record("shop.ark").Data, record.GenerateKey()
	r.want(1000, domain("update", "shop.ark", rem(statuses)))
	other.want(1000, domain("info", "shop.ark", ""), "status@s=ok")

	// A note counts only while its key owns the name.
	must(r.reader.Claim(t.Context(), "blog.ark", record.Sole(buyer.Public()), noted, buyer))
	r.want(1000, domain("info", "blog.ark", ""), "status@s=inactive")
}
