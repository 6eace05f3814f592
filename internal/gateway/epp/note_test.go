package epp_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// backUp copies the gateway's store, and returns a function that restarts the gateway with that copy.
func (r *registrar) backUp() (restore func()) {
	backup, store := r.TempDir(), filepath.Join(r.Dir, "objects")
	r.restart(func() { must(0, os.CopyFS(backup, os.DirFS(store))) })
	return func() { r.restart(func() { r.loseDisk(); must(0, os.CopyFS(store, os.DirFS(backup))) }) }
}

func (r *registrar) awaitNote(name string) {
	r.Helper()
	dnstest.Eventually(r.TB.(*testing.T), "the ledger has the note", func() bool { return bytes.Contains(r.record(name).Memo, []byte("clientHold")) })
}

func TestLocksAndHoldsOutliveTheGatewaysDisk(t *testing.T) {
	r := newRegistrar(t)
	r.holdShop()
	r.entrust("blog.ark")
	r.want(1000, domain("update", "blog.ark", add(`<status s="clientUpdateProhibited">Unpaid</status>`), add(dsData("8"))))
	r.want(1000, domain("create", "wiki.ark", servers("a.example.net")))
	r.want(1000, host("create", "ns.wiki.ark", "<addr>192.0.2.2</addr>"))
	r.want(1000, host("update", "ns.wiki.ark", add(`<status s="clientDeleteProhibited">Unpaid</status>`)))
	if data := r.record("wiki.ark").Bytes(); bytes.Contains(data, []byte("Unpaid")) {
		t.Errorf("the ledger has the reason: %s", data)
	}

	r.restart(r.loseDisk)
	r.want(2304, domain("delete", "shop.ark", ""))
	r.want(2304, domain("update", "blog.ark", add(servers("a.example.net"))))
	r.want(1000, domain("info", "blog.ark", ""), "keyTag=8")
	r.want(2305, domain("delete", "wiki.ark", ""))
	r.wantHeldShop()
	r.want(1000, domain("update", "shop.ark", rem(status("clientHold"))))
	r.wantServed("shop.ark", "shop.ark. NS ns.shop.ark.", "ns.shop.ark. A 192.0.2.1", "shop.ark. DS 7 13 2 "+digest)
}

func TestABackupBringsBackNoOldLocksOrHeldServers(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")))
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold"))))
	r.want(1000, domain("update", "blog.ark", add(status("clientHold"))))
	restore := r.backUp()
	r.want(1000, domain("update", "shop.ark", add(servers("b.example.net")+status("clientDeleteProhibited"))+rem(servers("a.example.net"))))
	r.want(1000, domain("update", "blog.ark", rem(status("clientHold"))))

	restore()
	r.want(2304, domain("delete", "shop.ark", ""))
	r.want(1000, domain("update", "shop.ark", rem(status("clientHold"))))
	r.wantServed("shop.ark", "shop.ark. NS b.example.net.")
	r.want(1000, domain("info", "blog.ark", ""), "status@s=inactive")
}

func TestAnotherProgramsEditKeepsTheNote(t *testing.T) {
	r := newRegistrar(t)
	r.holdShop()
	must(r.reader.Set(t.Context(), r.record("shop.ark"), []byte("; edited\n"), r.cfg.Key))
	r.wantHeldShop()
	r.wantMessage("shop.ark has been changed outside", "msgQ@count=1")
	r.restart(r.loseDisk)
	r.wantHeldShop()
	r.wantVersion("shop.ark", 3)
}

func TestANoteThatATransferHasDroppedIsWrittenAgain(t *testing.T) {
	r := newRegistrar(t)
	r.holdShop()
	r.changeKey("shop.ark")
	r.start()
	r.awaitNote("shop.ark")
	r.wantHeldShop()
	r.wantVersion("shop.ark", 4)
}

// unamended starts a registry whose records have no memos.
func unamended(t *testing.T) *inproc.Cluster {
	rules := roster.DefaultRules()
	rules.Revision = roster.Revision1
	return inproc.Start(t, inproc.Options{Rules: &rules})
}

func (r *registrar) amend() {
	first := r.cluster.Genesis.Roster
	rules := first.Rules
	rules.Revision = roster.Revision3
	must(r.reader.Submit(r.Context(), must(must(first.Amend(rules)).Sign(r.cluster.Genesis.ID(), first.Record, r.cluster.OfflineKeys...))))
}

func TestMovingANoteIsNoUpdateOfItsDomain(t *testing.T) {
	t.Parallel()
	r := join(t, unamended(t), "acme")
	awaitDate := func() {
		dnstest.Eventually(t, "the ledger dates the newest version", func() bool {
			dates, _ := r.reader.Dates(t.Context(), r.record("shop.ark").Slot())
			return !dates.Changed.IsZero()
		})
	}
	redate := func(by time.Duration, asOlder bool) {
		server := must(epp.Open(r.cfg))
		must(0, errors.Join(server.Redate("shop.ark", by, asOlder), server.Close()))
	}
	dnstest.Eventually(t, "the registry has a time", func() bool {
		newest := r.reader.Status(t.Context())[0].Checkpoint
		return newest != nil && newest.Time != 0
	})
	r.holdShop()
	awaitDate()
	r.restart(func() { redate(time.Hour, true) }) // A slow machine may have certified the command late.
	r.amend()
	r.awaitNote("shop.ark")
	awaitDate()
	r.restart(func() { redate(-2*time.Hour, false) }) // as if the note had moved an hour after the command
	r.want(1000, domain("info", "shop.ark", ""), "upID=acme")
}

func TestNotesMoveFromCommentsToMemosWhenTheRegistryIsAmended(t *testing.T) {
	t.Parallel()
	r := join(t, unamended(t), "acme")
	r.holdShop()
	r.want(1000, domain("create", "plain.ark", servers("a.example.net")))
	if data := r.record("shop.ark").Data; !bytes.HasPrefix(data, []byte("; epp ")) {
		t.Fatalf("the data is %q", data)
	}
	r.amend()
	r.awaitNote("shop.ark")
	r.wantHeldShop("registrant=ada")
	r.restart(r.loseDisk)
	r.wantHeldShop()
	r.wantVersion("plain.ark", 1)
	if newest := r.record("shop.ark"); len(newest.Data) > 0 || newest.Version != 3 {
		t.Errorf("version %d has the data %q", newest.Version, newest.Data)
	}
}

func TestTheLocksInAStoreOfTheFirstFormatReachTheLedger(t *testing.T) {
	r := newRegistrar(t)
	r.restart(func() { r.restoreFirstFormat() })
	r.awaitNote("shop.ark")
	r.restart(r.loseDisk)
	r.want(1000, domain("info", "shop.ark", ""), "status@s=clientDeleteProhibited clientHold clientTransferProhibited", "hostObj=a.example.net b.example.net")
}

func TestANoteBindsNoOtherRegistrar(t *testing.T) {
	loser := newRegistrar(t)
	r := join(t, loser.cluster, "zenith")
	for _, name := range []string{"shop.ark", "gift.ark"} {
		loser.want(1000, domain("create", name, withCode))
		loser.want(1000, domain("update", name, add(status("clientDeleteProhibited"))))
	}
	if r.want(1000, domain(request, "shop.ark", withCode)); len(r.record("shop.ark").Memo) > 0 {
		t.Errorf("the memo is %q", r.record("shop.ark").Memo)
	}
	must(r.reader.Transfer(t.Context(), r.record("gift.ark"), record.Sole(r.cfg.Key.Public()), loser.cfg.Key))
	r.want(1000, domain("delete", "gift.ark", ""))

	forged := handover.WithNote(nil, r.cfg.Key.Public(), []byte(`{"n":1,"statuses":["clientHold"],"servers":["a.net.\n@ TXT injected"]}`))
	must(r.reader.Set(t.Context(), r.record("shop.ark"), forged, r.cfg.Key))
	r.want(1000, domain("info", "shop.ark", ""), "status@s=inactive")
}

func TestALockThatTheLedgerHasNoRoomForIsRefused(t *testing.T) {
	r := newRegistrar(t)
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(r.cfg.Key.Public()), []byte(strings.Repeat(";", record.MaxData)), r.cfg.Key))
	r.want(2306, domain("update", "shop.ark", add(status("clientDeleteProhibited"))))
}

func TestABackupLearnsTheLocksOfADomainThatWasCreatedAnew(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("update", "shop.ark", add(status("clientRenewProhibited"))))
	restore := r.backUp()
	r.want(1000, domain("delete", "shop.ark", ""))
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("update", "shop.ark", add(status("clientDeleteProhibited"))))
	restore()
	r.want(2304, domain("delete", "shop.ark", ""))
}

func TestARecordThatIsHeldBackIsJudgedOnlyWhenItIsAdded(t *testing.T) {
	r, unusual := newRegistrar(t), strings.Replace(dsData("7"), "<digestType>2", "<digestType>3", 1)
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(r.cfg.Key.Public()), []byte("@ NS a.example.net.\n@ DS 7 13 3 "+digest+"\n"), r.cfg.Key))
	r.want(1000, domain("update", "shop.ark", add(status("clientHold"))))
	r.want(1000, domain("update", "shop.ark", rem(status("clientHold"))))
	r.want(2306, domain("create", "blog.ark", "", unusual))
}
