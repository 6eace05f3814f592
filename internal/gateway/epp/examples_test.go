package epp_test

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

func TestCommandsInTheFormsOfTheRFCsExamples(t *testing.T) {
	r := newRegistrar(t)
	winner := join(t, r.cluster, "zenith")
	const (
		period      = `<period unit="y">2</period>`
		keyData     = "<keyData><flags>257</flags><protocol>3</protocol><alg>13</alg><pubKey>AQID</pubKey></keyData>"
		wrappedCode = "<authInfo>\n  <pw>" + strongCode + "\n  </pw>\n</authInfo>"
	)
	r.want(1000, "\ufeff"+epptest.NewContact("ada"))
	r.want(1000, host("create", "a.example.net", ""))
	r.want(1000, domain("create", "shop.ark", period+hostObjects("a.example.net")+`<contact type="tech">ada</contact><authInfo><pw>weak</pw></authInfo>`,
		strings.Replace(dsData("7"), "</dsData>", keyData+"</dsData>", 1)))

	r.want(1000, host("create", "old.shop.ark", `<addr ip="v4">192.0.2.1</addr><addr ip="v6">2001:DB8:0:0:0:0:0:A</addr>`))
	r.want(1000, host("update", "old.shop.ark", add(status("clientUpdateProhibited"))+rem(`<addr ip="v6">2001:db8::a</addr>`)+chg("<name>ns.shop.ark</name>")))
	r.want(1000, host("info", "ns.shop.ark", ""), "addr=192.0.2.1", "crID=acme", "upID=acme")
	info := func(hosts string) string {
		return epptest.Object("info", "domain", `<name hosts="`+hosts+`">shop.ark</name>`)
	}
	r.want(1000, info("del"), "hostObj=a.example.net", "host=")
	r.want(1000, info("sub"), "hostObj=", "host=ns.shop.ark")

	r.want(2102, domain("update", "shop.ark", "", chg("<maxSigLife>86400</maxSigLife>")))
	r.want(2306, domain("update", "shop.ark", "", add(keyData)))
	r.want(1000, domain("update", "shop.ark", "", rem("<all>false</all>")))
	r.want(1000, info("none"), "hostObj=", "host=", "keyTag=7")
	r.want(1000, strings.Replace(domain("update", "shop.ark", "", rem("<all>true</all>")+add(dsData("8"))), `secDNS-1.1"`, `secDNS-1.1" urgent="true"`, 1))

	r.want(1000, domain("update", "shop.ark", add(status("clientTransferProhibited"))+chg("<authInfo><pw/></authInfo>")))
	r.want(1000, domain("update", "shop.ark", rem(status("clientTransferProhibited"))+chg(wrappedCode)))
	winner.want(1000, domain("info", "shop.ark", withCode), "keyTag=8")

	// RFC 5734 lets a client send a command before it has the last one's reply.
	must(0, epp.WriteFrame(winner.session, []byte(domain(request, "shop.ark", period+wrappedCode))))
	winner.want(1000, info("all"), "trStatus=serverApproved")
	winner.wantIn(must(winner.session.Receive()), "clID=zenith")
}
