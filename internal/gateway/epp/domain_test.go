package epp_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestLifeOfADomain(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada-1815"))
	create := func() string {
		return domain("create", "Shop.ARK", `<period unit="y">2</period>`+servers("a.example.net")+`<registrant>ada-1815</registrant><contact type="tech">ada-1815</contact>`, dsData("7"))
	}
	r.want(1000, create(), "name=shop.ark")
	r.want(2302, create())
	r.wantServed("shop.ark", "shop.ark. NS a.example.net.", "shop.ark. DS 7 13 2 "+digest)
	if data := r.record("shop.ark").Data; bytes.Contains(data, []byte("ada")) {
		t.Errorf("the ledger has the contact: %s", data)
	}
	r.want(1000, domain("check", "shop.ark", "<name>free.ark</name><name>shop.com</name><name>shop</name><name>a.shop.ark</name>"), "name@avail=0 1 0 0 0")
	r.want(1000, domain("info", "shop.ark", ""), "status@s=ok", "clID=acme", "registrant=ada-1815", "hostObj=a.example.net", "keyTag=7")

	r.want(1000, domain("update", "shop.ark", add(servers("b.example.net"))+rem(servers("a.example.net"))+chg("<registrant/>"+withCode), rem("<all>true</all>")+add(dsData("8"))))
	r.wantVersion("shop.ark", 2)
	r.wantServed("shop.ark", "shop.ark. NS b.example.net.", "shop.ark. DS 8 13 2 "+digest)
	r.want(1000, domain("renew", "shop.ark", "<curExpDate>2030-01-01</curExpDate>"))
	r.want(2305, contact("delete", "ada-1815", ""))
	r.wantVersion("shop.ark", 2)

	r.want(1000, domain("delete", "shop.ark", ""))
	r.want(2303, domain("info", "shop.ark", ""))
	r.want(1000, contact("info", "ada-1815", ""), "status@s=ok")
	r.want(1000, create())
	r.wantVersion("shop.ark", 4)
}

// A nosyConn notes the hashes that a server is asked for.
type nosyConn struct {
	transport.Conn
	asked *sync.Map
}

func (c nosyConn) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if lookup, ok := m.(*wire.Ask); ok {
		for _, hash := range lookup.Names {
			c.asked.Store(hash, true)
		}
	}
	return m, err
}

func TestNoCommandShowsAFreeNameToAServer(t *testing.T) {
	t.Parallel()
	var asked sync.Map
	r := join(t, inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return nosyConn{conn, &asked} }
	}}), "acme")
	r.want(1000, domain("check", "wanted.ark", ""), "name@avail=1")
	for _, verb := range []string{"info", "update", "delete", "renew", `transfer op="query"`} {
		r.want(2303, domain(verb, "wanted.ark", ""))
	}
	r.want(2303, domain(request, "wanted.ark", withCode))
	r.want(2303, host("create", "ns.wanted.ark", ""))
	r.want(2306, domain("create", "shop.ark", servers("ns.wanted.ark")))
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("info", "shop.ark", ""))
	for name, isPublic := range map[string]bool{"wanted.ark": false, "shop.ark": true} {
		if _, shown := asked.Load(record.HashName(name)); shown != isPublic {
			t.Errorf("%s has been shown to a server: %v", name, shown)
		}
	}
}

// A branchCounter counts the branches of the tree that private lookups fetch.
type branchCounter struct {
	transport.Conn
	fetched *atomic.Int64
}

func (c branchCounter) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if request, ok := m.(*wire.GetLeaves); ok {
		c.fetched.Add(int64(len(request.Branches)))
	}
	return m, err
}

func TestANameThatServesADomainAlreadyTakesNoPrivateLookup(t *testing.T) {
	t.Parallel()
	var fetched atomic.Int64
	r := join(t, inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return branchCounter{conn, &fetched} }
	}}), "acme")
	r.want(1000, domain("create", "host.ark", ""))
	r.want(1000, host("create", "ns.host.ark", "<addr>192.0.2.53</addr>"))
	r.want(1000, domain("create", "first.ark", hostObjects("ns.host.ark")))
	// Each would wait for a checkpoint. A few may be late copies of an earlier command's request.
	const creates = 10
	before := fetched.Load()
	for i := range creates {
		r.want(1000, domain("create", fmt.Sprintf("shop-%d.ark", i), hostObjects("ns.host.ark")))
	}
	if n := fetched.Load() - before; n >= creates {
		t.Errorf("%d creates have fetched %d branches", creates, n)
	}
}

func TestChecksThatShareABatchGetTheirOwnAnswers(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	var sessions []epptest.Session
	for range 32 {
		sessions = append(sessions, must(r.LogIn()))
	}
	for i, s := range sessions {
		must(0, epp.WriteFrame(s, []byte(epptest.Object("check", "domain", strings.Repeat("<name>free.ark</name>", i)+"<name>shop.ark</name>"))))
	}
	for i, s := range sessions {
		r.wantIn(must(s.Receive()), "name@avail="+strings.Repeat("1 ", i)+"0")
	}
}

func TestRefusedCommandChangesNothing(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("ada"))
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")))
	for fields, code := range map[string]int{
		add(hostObjects("unknown.example.net")):     2303,
		add(`<contact type="tech">bob</contact>`):   2303,
		add(`<contact type="friend">ada</contact>`): 2005,
		add(status("serverHold")):                   2306,
		add(status("clientHeld")):                   2005,
		add("<status/>"):                            2003,
		rem(servers("typo.example.net")):            2306,
		add(servers("ns.shop.ark")):                 2003,
		add(servers("ns.unowned.ark")):              2306,
		add(servers("localhost")):                   2005,
		add(servers("a.net.&#10;@ TXT injected")):   2005,
		add(servers("a;b.example.net")):             2005,
		add(servers(strings.Fields(epptest.Each("%s.example.org ", strings.Split("abcdefghijklm", "")...))...)):     2306,
		add("<ns><hostAttr><hostName>b.example.net</hostName><hostAddr>192.0.2.1</hostAddr></hostAttr></ns>"):       2306,
		add(`<ns><hostAttr><hostName>ns.shop.ark</hostName><hostAddr ip="v6">192.0.2.1</hostAddr></hostAttr></ns>`): 2005,
	} {
		r.want(code, domain("update", "shop.ark", fields+chg("<registrant>ada</registrant>")))
	}
	for secDNS, code := range map[string]int{
		add(strings.Replace(dsData("7"), "49fd", "", 1)): 2005,
		add(strings.Replace(dsData("7"), "49", "zz", 1)): 2005,
		add(dsData("65536")):                             2004,
		add(dsData("seven")):                             2005,
		rem(dsData("7")):                                 2306,
		add("<keyData/>"):                                2306,
		chg("<maxSigLife>600</maxSigLife>"):              2102,
	} {
		r.want(code, domain("update", "shop.ark", chg("<registrant>ada</registrant>"), secDNS))
	}
	r.want(1000, domain("info", "shop.ark", ""), "registrant=", "upDate=", "hostObj=a.example.net")
	r.want(1000, contact("delete", "ada", ""))
	r.wantVersion("shop.ark", 1)
}

func TestStrangersNameCanOnlyBeRead(t *testing.T) {
	r, stranger := newRegistrar(t), record.GenerateKey()
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(stranger.Public()), []byte("@ NS a.example.net.\n"), stranger))
	r.want(1000, epptest.NewContact("ada"))
	r.want(2302, domain("create", "shop.ark", "<registrant>ada</registrant>"))
	r.want(1000, contact("delete", "ada", ""))
	r.want(1000, domain("info", "shop.ark", ""), "clID="+stranger.Public().Checksummed()[:16], "hostObj=a.example.net", "crID=")
	for _, verb := range []string{"update", "delete", "renew"} {
		r.want(2201, domain(verb, "shop.ark", ""))
	}
	r.want(2306, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	r.want(1000, host("create", "ns.shop.ark", ""))
}

func TestRecordsThatEPPCannotExpressAreKept(t *testing.T) {
	r := newRegistrar(t)
	mine := record.Sole(r.cfg.Key.Public())
	must(r.reader.Claim(t.Context(), "site.ark", mine, []byte("www A 192.0.2.1\n"), r.cfg.Key))
	r.want(2306, domain("update", "site.ark", add(servers("a.example.net"))))
	r.want(2306, domain("update", "site.ark", add(status("clientHold"))))
	r.wantServed("site.ark", "www.site.ark. A 192.0.2.1")

	must(r.reader.Claim(t.Context(), "shop.ark", mine, []byte("; a note\n@ 7200 NS a.example.net.\n"), r.cfg.Key))
	r.want(1000, domain("update", "shop.ark", add(servers("b.example.net"))))
	if data := string(r.record("shop.ark").Data); data != "; a note\n@ 7200 NS a.example.net.\n@ 7200 NS b.example.net.\n" {
		t.Errorf("the data is %q", data)
	}

	must(r.reader.Claim(t.Context(), "bare.ark", mine, nil, r.cfg.Key))
	r.want(2302, domain("create", "bare.ark", ""))
}

func TestStatuses(t *testing.T) {
	r := newRegistrar(t)
	glued := "<ns><hostAttr><hostName>ns.shop.ark</hostName><hostAddr>192.0.2.1</hostAddr></hostAttr></ns>"
	r.want(1000, domain("create", "shop.ark", "", dsData("7")))
	r.want(1000, domain("info", "shop.ark", ""), "status@s=inactive", "keyTag=7")
	r.want(1000, domain("update", "shop.ark", add(glued)))
	locks := status("clientHold") + status("clientDeleteProhibited") + status("clientRenewProhibited") + status("clientUpdateProhibited")
	r.want(1000, domain("update", "shop.ark", add(locks)))
	r.wantServed("shop.ark")
	for _, verb := range []string{"update", "delete", "renew"} {
		r.want(2304, domain(verb, "shop.ark", ""))
	}
	r.want(2304, domain("update", "shop.ark", add(servers("b.example.net"))+rem(status("clientUpdateProhibited"))))
	r.want(1000, domain("update", "shop.ark", "<add/>"+rem(status("clientUpdateProhibited"))+"<chg/>"))
	r.want(1000, domain("update", "shop.ark", add(servers("b.example.net"))))
	r.want(1000, domain("info", "shop.ark", ""), "status@s=clientDeleteProhibited clientHold clientRenewProhibited", "hostObj=ns.shop.ark b.example.net")
	r.wantServed("shop.ark")
	r.want(1000, domain("update", "shop.ark", rem(status("clientHold"))))
	r.wantServed("shop.ark", "shop.ark. NS ns.shop.ark.", "shop.ark. NS b.example.net.", "ns.shop.ark. A 192.0.2.1", "shop.ark. DS 7 13 2 "+digest)

	r.session = must(r.Dial())
	r.want(1000, epptest.Login(r.ID, "<pw>"+r.Password+"</pw>", "domain-1.0"))
	r.want(1000, domain("info", "shop.ark", ""), "hostObj=", "hostName=ns.shop.ark b.example.net", "hostAddr=192.0.2.1")
}

func TestHosts(t *testing.T) {
	r := newRegistrar(t)
	r.want(2303, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	r.want(2306, host("create", "a.example.net", "<addr>192.0.2.1</addr>"))
	r.want(1000, host("create", "typo.example.net", ""))
	r.want(1000, host("update", "typo.example.net", chg("<name>A.Example.NET.</name>")))
	r.want(2302, host("create", "a.example.net", ""))
	r.want(1000, host("check", "a.example.net", "<name>typo.example.net</name><name>-</name>"), "name@avail=0 1 0")
	r.want(1000, domain("create", "shop.ark", hostObjects("a.example.net")))
	r.want(2305, host("delete", "a.example.net", ""))
	r.want(2305, host("update", "a.example.net", chg("<name>b.example.net</name>")))

	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	r.wantVersion("shop.ark", 1)
	r.want(1000, domain("update", "shop.ark", add(hostObjects("ns.shop.ark"))+rem(hostObjects("a.example.net"))))
	r.want(1000, host("update", "ns.shop.ark", add(`<addr ip="v6">2001:DB8::1</addr>`+status("clientDeleteProhibited"))+rem("<addr>192.0.2.1</addr>")))
	r.wantServed("shop.ark", "shop.ark. NS ns.shop.ark.", "ns.shop.ark. AAAA 2001:db8::1")
	r.want(1000, host("info", "ns.shop.ark", ""), "status@s=clientDeleteProhibited linked", "addr=2001:db8::1", "addr@ip=v6")
	r.want(2306, host("update", "ns.shop.ark", rem(`<addr ip="v6">2001:db8::1</addr>`)))
	r.want(2304, host("delete", "ns.shop.ark", ""))
	r.want(1000, host("update", "ns.shop.ark", rem(status("clientDeleteProhibited"))))
	r.want(2305, host("delete", "ns.shop.ark", ""))
	r.want(1000, host("delete", "a.example.net", ""))

	r.want(1000, domain("create", "blog.ark", hostObjects("ns.shop.ark")))
	r.want(2305, domain("delete", "shop.ark", ""))
	r.want(1000, domain("delete", "blog.ark", ""))
	r.want(1000, domain("delete", "shop.ark", ""))
	r.want(2303, host("info", "ns.shop.ark", ""))
}

func TestContacts(t *testing.T) {
	r := newRegistrar(t)
	postal := func(kind, name string) string {
		return `<postalInfo type="` + kind + `"><name>` + name + "</name><org>Quill &amp; Co</org><addr><street>1 High St</street><city>Köln</city><cc>DE</cc></addr></postalInfo>"
	}
	const id, email = "a&lt;b&quot;", "<email>ada@example.org</email>"
	r.want(2005, contact("create", id, postal("int", "Ada")+email))
	r.want(2005, contact("create", id, postal("loc", "Ada")+"<email>ada</email>"))
	r.want(2005, contact("create", id, postal("loc", "Ada")+"<voice>555</voice>"+email))
	r.want(2003, contact("create", id, postal("loc", "Ada")))
	r.want(2003, contact("create", id, `<postalInfo type="loc"><name>Ada</name></postalInfo>`+email))
	r.want(2004, contact("create", "ab", postal("loc", "Ada")+email))
	create := contact("create", id, postal("loc", "<![CDATA[</name><x>&amp;]]>")+`<voice x="&quot;/&gt;">+49.221555</voice>`+email+`<disclose flag="false"><addr type="loc"/><voice/></disclose>`)
	r.want(1000, create)
	r.want(1000, create)
	r.want(2302, epptest.NewContact(id))
	r.want(1000, contact("update", id, add(status("clientDeleteProhibited"))+chg(`<postalInfo type="loc"><org/></postalInfo><email>new@example.org</email>`)))

	r.stop()
	r.start()
	r.want(1000, contact("info", id, ""), `id=a<b"`, "name=</name><x>&amp;", "org=", "city=Köln", `voice@x="/>`, "email=new@example.org", "disclose@flag=0")
	r.want(1000, contact("check", id, "<id>other</id>"), "id@avail=0 1")
	r.want(2101, contact(request, id, withCode))
	r.want(2304, contact("delete", id, ""))
	r.want(1000, contact("update", id, rem(status("clientDeleteProhibited"))))
	r.want(1000, contact("delete", id, ""))
	r.want(2303, contact("info", id, ""))
}

func TestNoCommandHidesAManagersRecords(t *testing.T) {
	r, manager := newRegistrar(t), record.GenerateKey()
	must(r.reader.Claim(t.Context(), "hosting.ark", record.Sole(manager.Public()), []byte("www A 192.0.2.9\n"), manager))
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(r.cfg.Key.Public()), []byte("$INCLUDE hosting.ark 1\n"), r.cfg.Key))
	r.want(2306, domain("update", "shop.ark", add(servers("a.example.net"))))
	r.want(2306, host("create", "www.shop.ark", "<addr>192.0.2.1</addr>"))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.1</addr>"))
	r.wantServed("shop.ark", "www.shop.ark. A 192.0.2.9", "ns.shop.ark. A 192.0.2.1")
}
