package epp_test

import (
	"crypto/tls"
	"encoding/binary"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

func (r *registrar) wantClosed() {
	r.Helper()
	if reply, err := r.session.Send(epptest.Command("<logout/>")); err == nil {
		r.Errorf("the session goes on: %s", reply.XML)
	}
}

func TestClientNeedsTheCertificate(t *testing.T) {
	r := newRegistrar(t)
	other := epptest.Gateway{Dir: t.TempDir()}
	must(epp.Init(other.Dir, r.ID, nil))
	for _, certificates := range [][]tls.Certificate{nil, must(other.TLS()).Certificates} {
		config := must(r.TLS())
		config.Certificates = certificates
		if conn, err := tls.Dial("tcp", r.Addr, config); err == nil {
			if greeting, err := (epptest.Session{Conn: conn}).Receive(); err == nil {
				t.Errorf("a stranger is greeted: %s", greeting.XML)
			}
		}
	}
}

func TestLogins(t *testing.T) {
	r := newRegistrar(t, func(r *registrar) { r.cfg.Sessions = 1 })
	first, right, wrong := r.session, "<pw>"+r.Password+"</pw>", epptest.Login(r.ID, "<pw>wrong-one</pw>")
	r.want(2002, epptest.Login(r.ID, right))
	r.session = must(r.Dial())
	r.want(2502, epptest.Login(r.ID, right))
	r.wantClosed()
	r.session = first
	r.want(1500, epptest.Command("<logout/>"))
	r.wantClosed()

	r.session = must(r.Dial())
	r.want(0, `<epp xmlns="urn:ietf:params:xml:ns:epp-1.0"><hello/></epp>`, "version=1.0")
	r.want(2002, domain("create", "shop.ark", ""))
	r.want(2002, epptest.Command(`<poll op="req"/>`))
	r.want(2100, strings.Replace(epptest.Login(r.ID, right), ">1.0<", ">2.0<", 1))
	r.want(2200, epptest.Login("other", right))
	r.want(2004, epptest.Login(r.ID, right+"<newPW>short</newPW>"))
	r.want(2306, epptest.Login(r.ID, right+"<newPW>secret</newPW>"))
	r.want(1000, epptest.Login(r.ID, right+"<newPW>a-longer-secret</newPW>"))
	r.stop()
	if again := must(epp.Init(r.Dir, r.ID, nil)); again != "" {
		t.Error("a second init has replaced the password")
	}
	r.Password, r.cfg.Sessions = "a-longer-secret", 0
	r.start()

	for range 3 {
		r.session = must(r.Dial())
		r.want(2200, epptest.Login(r.ID, right))
		r.want(2200, epptest.Login(r.ID, "<pw/>"))
		r.want(2501, wrong)
		r.wantClosed()
	}
	r.session = must(r.Dial())
	r.want(2200, wrong)
	r.want(2501, epptest.Login(r.ID, "<pw>"+r.Password+"</pw>"))
}

func TestBadXMLIsRefusedAndTheSessionGoesOn(t *testing.T) {
	r := newRegistrar(t)
	good := contact("check", "ada", "")
	for frame, code := range map[string]int{
		"":                 2001,
		"GET / HTTP/1.1":   2001,
		good[:len(good)-3]: 2001,
		good + good:        2001,
		good + "more":      2001,
		strings.Replace(good, "epp-1.0", "epp-0.4", 1):                                            2001,
		`<?xml version="1.0" encoding="no-such"?>` + good:                                         2001,
		`<!DOCTYPE epp [<!ENTITY a "aaa"><!ENTITY b "&a;&a;&a;">]>` + contact("check", "&b;", ""): 2001,
		`<!DOCTYPE epp [<!ENTITY a SYSTEM "account.json">]>` + contact("check", "&a;", ""):        2001,
		contact("check", "ad&nbsp;", ""):                                                          2001,
		contact("check", "ada&#0;", ""):                                                           2001,
		contact("check", "ada\xff", ""):                                                           2001,
		epptest.Command(strings.Repeat("<a>", 5000) + strings.Repeat("</a>", 5000)):               2001,
		contact("check", "ada", strings.Repeat("<id>bob</id>", 100)):                              2306,
		contact("check", "ada<b/>", ""):                                                           2001,
		domain("create", "shop.ark", "<registrand>ada</registrand>"):                              2001,
		domain("create", "shop.ark", "<name>other.ark</name>"):                                    2001,
		domain("create", "shop.ark", `<ns xmlns="urn:other"/>`):                                   2001,
		domain("create", "shop.ark", "<ns>a.example.net</ns>"):                                    2001,
		domain("create", "shop.com", ""):                                                          2306,
		domain("create", "shop", ""):                                                              2005,
		domain("delete", "shop.ark", "", dsData("7")):                                             2103,
		epptest.Object("create", "domain", ""):                                                    2003,
		epptest.Object("create", "org", ""):                                                       2307,
		epptest.Command("<create/>"):                                                              2001,
		epptest.Command("<launch/>"):                                                              2000,
	} {
		r.want(code, frame)
	}
	r.want(1000, good)
	if r.record("shop.ark") != nil {
		t.Error("a bad command has claimed a name")
	}
}

// Each command is sent without each of its elements, attributes and texts in turn, and with each of them twice.
func TestNoPartOfACommandIsTakenForGranted(t *testing.T) {
	r := newRegistrar(t)
	glued := `<ns><hostAttr><hostName>ns.shop.ark</hostName><hostAddr ip="v4">192.0.2.1</hostAddr></hostAttr></ns>`
	part := regexp.MustCompile(`<(\w+)| \w+="[^"]*"|>[^<]+`)
	for _, frame := range []string{
		epptest.Login(r.ID, "<pw>"+r.Password+"</pw>", "domain-1.0"),
		epptest.NewContact("ada"),
		contact("update", "ada", chg(`<postalInfo type="loc"><addr><city>Ulm</city><cc>DE</cc></addr></postalInfo><fax x="1">+1.555</fax>`)),
		contact("info", "ada", withCode),
		domain("create", "shop.ark", glued+`<contact type="tech">ada</contact>`+withCode, dsData("7")),
		domain("update", "shop.ark", add(glued)+rem(status("clientHold"))+chg(withCode), rem("<all>1</all>")+add(dsData("7"))),
		domain("check", "shop.com", ""),
		domain("info", "shop.ark", withCode),
		domain(request, "shop.ark", withCode),
		host("create", "ns2.shop.ark", "<addr>192.0.2.2</addr>"),
		host("update", "ns2.shop.ark", add("<addr>192.0.2.3</addr>")+chg("<name>ns3.shop.ark</name>")),
		host("delete", "ns3.shop.ark", ""),
		epptest.Command(`<poll op="ack" msgID="1"/>`),
	} {
		for _, at := range part.FindAllStringSubmatchIndex(frame, -1) {
			from, to := at[0], at[1]
			if frame[from] == '>' {
				from++
			} else if at[2] >= 0 {
				end := "</" + frame[at[2]:at[3]] + ">"
				to += strings.Index(frame[to:], end) + len(end)
			}
			for _, changed := range []string{frame[:from] + frame[to:], frame[:to] + frame[from:]} {
				if reply, err := r.session.Send(changed); err != nil || reply.Code >= 2400 {
					t.Fatalf("%s\ngets %v, %v", changed, reply, err)
				}
			}
		}
	}
}

func TestFrameOfABadLengthEndsTheSessionBeforeItsBodyIsRead(t *testing.T) {
	r := newRegistrar(t)
	largest := contact("check", "ada", "")
	r.want(1000, largest+strings.Repeat(" ", epp.MaxFrame-4-len(largest)))
	r.want(2500, largest+strings.Repeat(" ", 16<<20))
	for _, length := range []uint32{0, 3, epp.MaxFrame + 1, 1<<32 - 1} {
		r.session = must(r.LogIn())
		must(r.session.Write(binary.BigEndian.AppendUint32(nil, length)))
		if reply := must(r.session.Receive()); reply.Code != 2500 {
			t.Errorf("a length of %d gets %s", length, reply.XML)
		}
		r.wantClosed()
	}
}

func TestPrefixesAndEncodingsMakeNoDifference(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, epptest.NewContact("jürgen"))
	const frame = "\r\n<!-- a comment -->\r\n" + `<e:epp xmlns:e="urn:ietf:params:xml:ns:epp-1.0" xmlns:domain="urn:ietf:params:xml:ns:contact-1.0">
		<e:command><e:check><domain:check><domain:id>
			jürgen
		</domain:id><domain:id>j&#252;r<![CDATA[gen]]></domain:id></domain:check></e:check></e:command></e:epp>` + "\r\n"
	for label, encoding := range map[string]encoding.Encoding{
		"UTF-8": unicode.UTF8, "utf-8": unicode.UTF8BOM, "ISO-8859-1": charmap.ISO8859_1,
		"UTF-16": unicode.UTF16(unicode.BigEndian, unicode.UseBOM), "utf-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
	} {
		r.want(1000, must(encoding.NewEncoder().String(`<?xml version="1.0" encoding="`+label+`"?>`+frame)), "id=jürgen jürgen", "id@avail=0 0")
	}
}

func TestANewPasswordThatIsRefusedNeverTakesEffect(t *testing.T) {
	r := newRegistrar(t)
	change := epptest.Login(r.ID, "<pw>"+r.Password+"</pw><newPW>another-password</newPW>")
	r.server.FailAccountSyncs(1)
	r.session = must(r.Dial())
	r.want(2400, change)
	r.restart(func() {}) // This logs in with the old password.

	r.server.FailAccountSyncs(2)
	if reply, err := must(r.Dial()).Send(change); err == nil {
		t.Errorf("a change that could not be undone gets %d", reply.Code)
	}
}
