package main

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

// startLeavingOut has the gateway create shop.ark, and stops the only operator whose ledger will be left once that has the name.
func startLeavingOut(t *testing.T) (*inproc.Cluster, epptest.Session) {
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
	return cluster, session
}

// rescueFromFirst rescues a registry that has lost all ledgers but the first.
func rescueFromFirst(cluster *inproc.Cluster) {
	for seat := 1; seat < 4; seat++ {
		cluster.Wipe(seat)
	}
	cluster.Rescue(0, 1, 2, 3)
}

func TestAnUpdateThatARescueHasLeftOutCanBeSentAgain(t *testing.T) {
	cluster, session := startLeavingOut(t)
	info := epptest.Domain("info", "shop.ark", "")
	update := epptest.Domain("update", "shop.ark", "<add>"+epptest.Servers("a.example.net")+"</add>")
	clitest.Must(session.Want(1000, update))
	rescueFromFirst(cluster)
	dnstest.Eventually(t, "the gateway finds the update gone", func() bool {
		reply := clitest.Must(session.Send(info))
		return reply.Code == 1000 && reply.Get("hostObj") == ""
	})
	clitest.Must(session.Want(1000, update))
	if reply := clitest.Must(session.Send(info)); reply.Get("hostObj") != "a.example.net" {
		t.Errorf("the update was taken for a repetition: %s", reply.XML)
	}
}

func TestPollTellsOfACreateThatARescueLeavesOutAndThatComesBack(t *testing.T) {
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
	clitest.Must(session.Want(1000, epptest.NewContact("ada")))
	clitest.Must(session.Want(1000, epptest.Domain("create", "shop.ark", "<registrant>ada</registrant>")))
	saved := clitest.Must(cluster.Client().Lookup(t.Context(), "shop.ark")).Record
	rescueFromFirst(cluster)
	await(2303, epptest.Domain("info", "shop.ark", ""))
	wantMessage("A rescue has left out version 1 of shop.ark")
	clitest.Must(cluster.Client().Submit(t.Context(), saved))
	wantMessage("shop.ark is this registrar's again")
	if reply := await(1000, epptest.Domain("info", "shop.ark", "")); reply.Get("registrant") != "ada" {
		t.Errorf("the domain has not come back whole: %s", reply.XML)
	}
}

// rescueByTwoCertificates wipes all operators but the first, which collects two certificates. If one of those rests on a checkpoint that
// no ledger has any more, the plan rightly refuses until it is told to go on. It reports whether that was so.
func rescueByTwoCertificates(t *testing.T, cluster *inproc.Cluster, handIn func(context.Context)) (hasNewerCheckpoint bool) {
	for seat := 1; seat < 4; seat++ {
		cluster.Wipe(seat)
	}
	handedIn := 0
	dnstest.Eventually(t, "both certificates are handed in", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		go handIn(ctx)
		handedIn += cluster.Halt(ctx, 0, 0).Added
		return handedIn >= 2
	})
	survey := clitest.Must(rescue.Halt(cluster.Disks[0][0], cluster.Genesis, 0, cluster.Keys[0]))
	isNewer := func(c *cert.Certified) bool {
		return c.Checkpoint != nil && c.Checkpoint.Number > survey.Checkpoint.Number
	}
	if hasNewerCheckpoint = slices.ContainsFunc(survey.Certificates, isNewer); hasNewerCheckpoint {
		cluster.RescueWithoutNewestLedger(0, 1, 2, 3)
	} else {
		cluster.Rescue(0, 1, 2, 3)
	}
	return hasNewerCheckpoint
}

// A writer that hears of its outcome late gets a path in a checkpoint, in place of nine endorsements.
func TestWritesThatOnlyALostCheckpointProvesAreKept(t *testing.T) {
	t.Parallel()
	cluster := inproc.Start(t, inproc.Options{})
	c, key := cluster.Client(), record.GenerateKey()
	dnstest.Eventually(t, "the first ledger has a checkpoint", func() bool { k := c.Status(t.Context())[0].Checkpoint; return k != nil && k.Number > 0 })
	cluster.Stop(0)
	var kept []*cert.Certified
	keep := func(outcome *client.Outcome, err error) *record.Record {
		saved := clitest.Must(outcome, err).Certified.Record
		var found *client.Result
		dnstest.Eventually(t, "a checkpoint has the write", func() bool {
			found, _ = c.Lookup(t.Context(), saved.Name)
			return found != nil && found.Certified().Checkpoint != nil
		})
		kept = append(kept, found.Certified())
		return saved
	}
	claim := keep(c.Claim(t.Context(), "late.ark", record.Sole(key.Public()), nil, key))
	update := keep(c.Set(t.Context(), claim, []byte("; later"), key))
	handIn := func(ctx context.Context) {
		for pace.Sleep(ctx, 100*time.Millisecond) {
			c.HandInToHalted(ctx, func() []*cert.Certified { return kept })
		}
	}
	if !rescueByTwoCertificates(t, cluster, handIn) {
		t.Fatal("no certificate has shown a newer checkpoint")
	}
	var found *client.Result
	dnstest.Eventually(t, "the registry answers", func() bool {
		found, _ = c.Lookup(t.Context(), claim.Name)
		return found != nil
	})
	if found.Record == nil || found.Record.Digest() != update.Digest() {
		t.Errorf("the rescue has left %v of %v", found.Record, update.Slot())
	}
}

// Every operator that has heard of the update loses its disk, so only the gateway can prove it.
func TestARunningGatewayLosesNothingWhenAllTheSignersAreGone(t *testing.T) {
	cluster, session := startLeavingOut(t)
	clitest.Must(session.Want(1000, epptest.Domain("update", "shop.ark", "<add>"+epptest.Servers("a.example.net")+"</add>")))
	clitest.Must(session.Want(1000, epptest.Domain("create", "late.ark", "")))
	rescueByTwoCertificates(t, cluster, func(context.Context) {})
	for name, server := range map[string]string{"shop.ark": "a.example.net", "late.ark": ""} {
		var reply *epptest.Reply
		dnstest.Eventually(t, "the registry answers", func() bool {
			reply = clitest.Must(session.Send(epptest.Domain("info", name, "")))
			return reply.Code != 2400
		})
		if reply.Code != 1000 || reply.Get("hostObj") != server {
			t.Errorf("%s has lost a write: %s", name, reply.XML)
		}
	}
}
