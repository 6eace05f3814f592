package main

import (
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

// One survey says that the registrar's claim has won, and another that a thief's has. The only ledger that is left has neither.
func TestRenewPutsBackAGatewaysCreateThatARescueHasFrozen(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{})
	cluster.Stop(0)
	p := newParty(t, cluster.Genesis)
	g, kill := p.initGateway("acme"), func() {}
	restart := func() epptest.Session {
		g.Addr, kill = p.startGateway()
		return clitest.Must(g.LogIn())
	}
	session := restart()
	clitest.Must(session.Want(1000, epptest.NewContact("ada")))
	clitest.Must(session.Want(1000, epptest.Domain("create", "shop.ark", "<registrant>ada</registrant>")))
	kill()

	saved, thief := clitest.Must(cluster.Client().Lookup(t.Context(), "shop.ark")).Record, record.GenerateKey()
	rival := clitest.Must(record.Content{Name: "shop.ark", Version: 1, Owner: record.Sole(thief.Public())}.Sign(cluster.Genesis.ID(), nil, thief))
	for seat := 1; seat < 4; seat++ {
		cluster.Wipe(seat)
	}
	cluster.RescueFrom(func(seat int, s *rescue.Survey) { s.Won = map[int][]*record.Record{1: {saved}, 3: {rival}}[seat] }, 0, 1, 2, 3)
	session = restart()
	info := epptest.Domain("info", "shop.ark", "")
	dnstest.Eventually(t, "the gateway finds the name gone", func() bool { return clitest.Must(session.Send(info)).Code == 2303 })

	p.ark(exit.OK, "renew")
	if reply := clitest.Must(session.Send(info)); reply.Get("registrant") != "ada" {
		t.Errorf("the domain has not come back whole: %s", reply.XML)
	}
}

// startLeavingOut has the gateway create shop.ark, and stops the only operator whose ledger will be left once that has the name.
func startLeavingOut(t *testing.T) (*inproc.Cluster, party, epptest.Session) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{})
	p := newParty(t, cluster.Genesis)
	g := p.initGateway("acme")
	g.Addr, _ = p.startGateway()
	session := clitest.Must(g.LogIn())
	clitest.Must(session.Want(1000, epptest.Domain("create", "shop.ark", "")))
	c := cluster.Client()
	dnstest.Eventually(t, "the first ledger has the claim", func() bool { k := c.Status(t.Context())[0].Checkpoint; return k != nil && k.Names > 0 })
	cluster.Stop(0)
	return cluster, p, session
}

// rescueFromFirst rescues a registry that has lost all ledgers but the first.
func rescueFromFirst(cluster *inproc.Cluster) {
	for seat := 1; seat < 4; seat++ {
		cluster.Wipe(seat)
	}
	cluster.Rescue(0, 1, 2, 3)
}

func TestAGatewayLeavesTheVersionsThatARescueHasGivenUpToRenew(t *testing.T) {
	cluster, p, session := startLeavingOut(t)
	info := epptest.Domain("info", "shop.ark", "")
	for _, added := range []string{epptest.Servers("a.example.net"), `<status s="clientDeleteProhibited"/>`} {
		clitest.Must(session.Want(1000, epptest.Domain("update", "shop.ark", "<add>"+added+"</add>")))
	}
	rescueFromFirst(cluster)
	dnstest.Eventually(t, "the gateway finds the updates gone", func() bool {
		reply := clitest.Must(session.Send(info))
		return reply.Code == 1000 && reply.Get("hostObj") == ""
	})
	time.Sleep(3 * time.Second) // A gateway that mended its note would have done so by now.
	if reply := clitest.Must(session.Send(epptest.Domain("update", "shop.ark", `<add><status s="clientHold"/></add>`))); !strings.Contains(reply.Get("msg"), "ark renew") {
		t.Errorf("an update takes a saved write's version: %s", reply.XML)
	}
	p.ark(exit.OK, "renew")
	if reply := clitest.Must(session.Send(info)); reply.Get("hostObj") != "a.example.net" || reply.Get("status@s") != "clientDeleteProhibited" {
		t.Errorf("the updates have not come back: %s", reply.XML)
	}
}

func TestAGatewayTakesNoCommandThatRenewWouldUndo(t *testing.T) {
	cluster, p, session := startLeavingOut(t)
	const ds = "<dsData><keyTag>1</keyTag><alg>13</alg><digestType>1</digestType><digest>49FD46E6C4B45C55D4AC69CBD3CD34AC1AFE51DE</digest></dsData>"
	clitest.Must(session.Want(1000, epptest.Domain("update", "shop.ark", "<add>"+epptest.Servers("a.example.net")+"</add>", "<add>"+ds+"</add>")))
	rescueFromFirst(cluster)
	dnstest.Eventually(t, "the gateway reads the name", func() bool { return clitest.Must(session.Send(epptest.Domain("info", "shop.ark", ""))).Code == 1000 })
	unsign := epptest.Domain("update", "shop.ark", "", "<rem><all>true</all></rem>") // The rescued ledger is as this asks.
	clitest.Must(session.Want(2400, unsign))
	p.ark(exit.OK, "renew")
	clitest.Must(session.Want(1000, unsign))
}

func TestAGatewayDeletesNoDomainThatALeftOutWriteHasItsServerIn(t *testing.T) {
	cluster, p, session := startLeavingOut(t)
	clitest.Must(session.Want(1000, epptest.Domain("create", "cafe.ark", epptest.Servers("ns.shop.ark"))))
	rescueFromFirst(cluster)
	dnstest.Eventually(t, "the gateway finds the name gone", func() bool { return clitest.Must(session.Send(epptest.Domain("info", "cafe.ark", ""))).Code == 2303 })
	dnstest.Eventually(t, "the delete is judged", func() bool {
		reply := clitest.Must(session.Send(epptest.Domain("delete", "shop.ark", "")))
		if reply.Code < 2000 {
			t.Fatalf("the delete is taken, with %d", reply.Code)
		}
		return strings.Contains(reply.Get("msg"), "left out version 1 of cafe.ark")
	})
	p.ark(exit.OK, "renew")
}

func TestAGatewayWaitsForALeftOutPlanThatHasItsOwnWrite(t *testing.T) {
	cluster, p, session := startLeavingOut(t)
	other := newParty(t, cluster.Genesis)
	other.ark(exit.OK, "entrust", "shop", p.home+"/owner.pub", "--key", p.home+"/owner.key")
	clitest.Must(session.Want(1000, epptest.Domain("update", "shop.ark", `<add><status s="clientHold"/></add>`)))
	rescueFromFirst(cluster)
	info := epptest.Domain("info", "shop.ark", "")
	dnstest.Eventually(t, "the gateway reads the name", func() bool { return clitest.Must(session.Send(info)).Code == 1000 })
	update := epptest.Domain("update", "shop.ark", "<add>"+epptest.Servers("a.example.net")+"</add>")
	clitest.Must(session.Want(2400, update))
	other.ark(exit.OK, "renew")
	p.ark(exit.OK, "renew")
	clitest.Must(session.Want(1000, update))
	if reply := clitest.Must(session.Send(info)); !strings.Contains(reply.Get("status@s"), "clientHold") {
		t.Errorf("the hold has not come back: %s", reply.XML)
	}
}

func TestAGatewayWritesNoNoteIntoALeftOutVersionOfAnotherHome(t *testing.T) {
	cluster, p, session := startLeavingOut(t)
	other, info := newParty(t, cluster.Genesis), epptest.Domain("info", "shop.ark", "")
	other.ark(exit.OK, "add", "shop", "www A 192.0.2.1", "--key", p.home+"/owner.key")
	clitest.Must(session.Want(1000, epptest.Domain("update", "shop.ark", `<add><status s="clientDeleteProhibited"/></add>`)))
	rescueFromFirst(cluster)
	dnstest.Eventually(t, "the gateway reads the name", func() bool { return clitest.Must(session.Send(info)).Code == 1000 })
	time.Sleep(3 * time.Second) // A gateway that mended its note would have done so by now.
	clitest.Must(session.Want(2400, epptest.Domain("update", "shop.ark", `<add><status s="clientHold"/></add>`)))
	other.ark(exit.OK, "renew")
	p.ark(exit.OK, "renew")
}

func TestPollTellsOfACreateThatARescueLeavesOutAndRenewPutsBack(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{})
	cluster.Stop(0)
	p := newParty(t, cluster.Genesis)
	g := p.initGateway("acme")
	g.Addr, _ = p.startGateway()
	session := clitest.Must(g.LogIn())
	await := func(code int, frame string) (reply *epptest.Reply) {
		dnstest.Eventually(t, frame, func() bool { reply = clitest.Must(session.Send(frame)); return reply.Code == code })
		return reply
	}
	wantMessage := func(text string) {
		reply := await(1301, epptest.Command(`<poll op="req"/>`))
		if !strings.Contains(reply.Get("msg"), text) {
			t.Fatalf("the message is %q", reply.Get("msg"))
		}
		clitest.Must(session.Want(1000, epptest.Command(`<poll op="ack" msgID="`+reply.Get("msgQ@id")+`"/>`)))
	}
	clitest.Must(session.Want(1000, epptest.Domain("create", "shop.ark", "")))
	rescueFromFirst(cluster)
	await(2303, epptest.Domain("info", "shop.ark", ""))
	wantMessage("A rescue has left out version 1 of shop.ark")
	clitest.Must(session.Want(2400, epptest.Domain("create", "shop.ark", "")))
	p.ark(exit.OK, "renew")
	wantMessage("shop.ark is this registrar's again")
}
