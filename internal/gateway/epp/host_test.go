package epp_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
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

func TestAHostAttributeKeepsAddressesThatWereSetElsewhere(t *testing.T) {
	r := newRegistrar(t)
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(r.cfg.Key.Public()), []byte("ns A 192.0.2.1\nns AAAA 2001:db8::1\n"), r.cfg.Key))
	r.want(2306, domain("update", "shop.ark", add(ownServer)))
	r.wantVersion("shop.ark", 1)
	r.want(1000, domain("update", "shop.ark", add(servers("ns.shop.ark"))))
	r.wantServed("shop.ark", "shop.ark. NS ns.shop.ark.", "ns.shop.ark. A 192.0.2.1", "ns.shop.ark. AAAA 2001:db8::1")
}

// A failingKey signs only if its check returns nil.
type failingKey struct {
	record.Signer
	check func() error
}

func (k failingKey) SignMessage(message []byte) (signature record.Signature, err error) {
	if err := k.check(); err != nil {
		return signature, err
	}
	return k.Signer.SignMessage(message)
}

func TestNoDomainStartsToUseAHostAttributeThatIsBeingRemoved(t *testing.T) {
	var dies atomic.Bool
	disk := t.TempDir()
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Key = failingKey{r.cfg.Key, func() error {
			if !dies.Swap(false) {
				return nil
			}
			// This is what a kill would leave: the write is stored, and nothing is signed.
			must(0, os.CopyFS(disk, os.DirFS(filepath.Join(r.Dir, "objects"))))
			return errors.New("the gateway is dead")
		}}
	})
	r.want(1000, domain("create", "shop.ark", ownServer))
	removal := domain("update", "shop.ark", rem(ownServer))
	dies.Store(true)
	r.want(2400, removal)
	r.stop()
	r.loseDisk()
	must(0, os.CopyFS(filepath.Join(r.Dir, "objects"), os.DirFS(disk)))

	var hasResumed atomic.Bool
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	r.cfg.Key = watchedKey{r.cfg.Key, func() {
		if !hasResumed.Swap(true) {
			<-released
		}
	}}
	r.start()
	dnstest.Eventually(t, "the removal is resumed", hasResumed.Load)
	r.want(2304, domain("create", "blog.ark", servers("ns.shop.ark")))
	r.want(2304, domain("create", "blog.ark", hostObjects("ns.shop.ark")))

	release()
	r.wantMessage("successfully", "name=shop.ark")
	r.want(1000, removal)
	r.wantVersion("shop.ark", 2)
	r.want(2303, domain("create", "blog.ark", hostObjects("ns.shop.ark")))
}

// A consultedKey lets a test act whenever the gateway asks for its public key, which it does at several steps of a write.
type consultedKey struct {
	record.Signer
	act func()
}

func (k consultedKey) Public() record.PublicKey {
	k.act()
	return k.Signer.Public()
}

func TestADomainThatOvertakesTheRemovalOfAHostAttributeKeepsItsServer(t *testing.T) {
	var step, stepsLeft atomic.Int64
	user := func() string { return fmt.Sprintf("blog%d.ark", step.Load()) }
	var other epptest.Session
	created := make(chan int, 1)
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Key = consultedKey{r.cfg.Key, func() {
			if stepsLeft.Add(-1) == 0 {
				created <- must(other.Send(domain("create", user(), hostObjects("ns.shop.ark")))).Code
			}
		}}
	})
	other = must(r.LogIn())
	r.want(1000, domain("create", "shop.ark", ownServer))
	for { // The create comes one step later each time, until it is too late.
		stepsLeft.Store(step.Add(1))
		removal := domain("update", "shop.ark", rem(ownServer))
		must(r.session.Send(removal))
		if stepsLeft.Swap(0) > 0 {
			t.Fatal("no create came too late")
		} else if code := <-created; code == 2304 && step.Load() > 1 {
			return
		} else if code != 1000 {
			t.Fatalf("the create at step %d got %d", step.Load(), code)
		}
		r.want(1000, removal)
		r.wantServed("shop.ark", "ns.shop.ark. A 192.0.2.1")
		r.want(1000, domain("delete", user(), ""))
		r.want(1000, domain("update", "shop.ark", add(ownServer)))
	}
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

func TestAHostKeepsItsIDAndStatusesWhenItsDomainComesOrGoes(t *testing.T) {
	other := newRegistrar(t)
	r := join(t, other.cluster, "zenith")
	lock := status("clientDeleteProhibited")
	for name, gain := range map[string]func(){
		"shop.ark": func() { r.want(1000, domain(request, "shop.ark", withCode)) },
		"gift.ark": func() {
			must(r.reader.Transfer(t.Context(), r.record("gift.ark"), record.Sole(r.cfg.Key.Public()), other.cfg.Key))
		},
		"anew.ark": func() {
			other.want(1000, domain("delete", "anew.ark", ""))
			r.want(1000, domain("create", "anew.ark", strings.ReplaceAll(ownServer, "shop", "anew")))
		},
	} {
		other.want(1000, domain("create", name, strings.ReplaceAll(ownServer, "shop.ark", name)+withCode))
		for _, label := range []string{"ns.", "spare."} {
			r.want(1000, host("create", label+name, ""))
			r.want(1000, host("update", label+name, add(lock)))
		}
		id := r.want(1000, host("info", "ns."+name, "")).Get("roid")
		gain()
		r.want(1000, host("info", "ns."+name, ""), "roid="+id, "status@s=clientDeleteProhibited linked", "addr=192.0.2.1")
		r.want(1000, domain("info", name, ""), "host=ns."+name+" spare."+name)
		r.want(1000, host("update", "ns."+name, rem(lock)))
		r.want(2305, domain("delete", name, ""))
	}

	r.want(1000, domain("create", "blog.ark", hostObjects("spare.shop.ark")))
	id := r.want(1000, host("info", "spare.shop.ark", "")).Get("roid")
	r.want(1000, domain("update", "shop.ark", chg(withCode)))
	other.want(1000, domain(request, "shop.ark", withCode))
	r.want(1000, host("info", "spare.shop.ark", ""), "roid="+id, "status@s=clientDeleteProhibited linked")
	r.want(2303, host("info", "ns.shop.ark", ""))
}

func TestQueriesShowWhatIsPendingForAHost(t *testing.T) {
	var stalls atomic.Bool
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Key = watchedKey{r.cfg.Key, func() {
			if stalls.Load() {
				<-t.Context().Done()
			}
		}}
	})
	r.want(1000, domain("create", "shop.ark", ownServer))
	for _, name := range []string{"blog.ark", "wiki.ark", "news.ark", "mail.ark"} {
		r.want(1000, domain("create", name, ""))
		r.want(1000, host("create", "ns."+name, "<addr>192.0.2.1</addr>"))
	}
	r.stop()
	r.cfg.Timeout = time.Second
	r.start()
	stalls.Store(true)
	r.await(1001, host("delete", "ns.blog.ark", ""))
	r.await(1000, host("info", "ns.blog.ark", ""), "status@s=pendingDelete")
	r.await(1001, domain("update", "shop.ark", rem(ownServer)))
	r.await(1000, host("info", "ns.shop.ark", ""), "status@s=pendingDelete linked")
	r.await(1001, domain("delete", "news.ark", ""))
	r.await(1000, host("info", "ns.news.ark", ""), "status@s=pendingDelete")
	r.await(1001, domain("update", "mail.ark", add(strings.ReplaceAll(ownServer, "ns.shop", "dns.mail"))))
	r.await(1000, host("info", "dns.mail.ark", ""), "status@s=pendingCreate linked")
	r.await(1001, host("update", "ns.wiki.ark", chg("<name>dns.wiki.ark</name>")))
	r.await(1000, host("info", "ns.wiki.ark", ""), "status@s=pendingUpdate")
	r.want(1000, host("check", "dns.wiki.ark", "<name>www.wiki.ark</name>"), "name@avail=0 1")
}

// Software that knows no host objects changes glue by removing a server and adding it again.
func TestAHostAttributeThatIsRemovedAndAddedAtOnceStaysTheSameHost(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, host("create", "ns.shop.ark", "<addr>192.0.2.9</addr>"))
	r.want(1000, domain("update", "shop.ark", add(servers("ns.shop.ark", "a.example.net"))))
	id := r.want(1000, host("info", "ns.shop.ark", "")).Get("roid")
	r.want(1000, domain("update", "shop.ark", add(ownServer)+rem(servers("ns.shop.ark"))))
	r.want(1000, host("info", "ns.shop.ark", ""), "roid="+id, "addr=192.0.2.1")
	r.want(1000, domain("update", "shop.ark", add(servers("ns.shop.ark"))+rem(servers("ns.shop.ark"))))
	r.want(1000, host("info", "ns.shop.ark", ""), "roid="+id, "addr=192.0.2.1")
}

func TestAHostExistsBeforeAnyCommandHasNamedItsDomain(t *testing.T) {
	r := newRegistrar(t)
	for _, name := range []string{"a.ark", "b.ark", "c.ark"} {
		must(r.reader.Claim(t.Context(), name, record.Sole(r.cfg.Key.Public()), []byte("@ NS ns\nns A 192.0.2.1\n"), r.cfg.Key))
	}
	r.want(1000, host("check", "ns.a.ark", "<name>other.a.ark</name><name>ns.free.ark</name>"), "name@avail=0 1 1")
	r.want(1000, domain("create", "shop.ark", hostObjects("ns.b.ark")))
	r.want(1000, domain("update", "shop.ark", add(hostObjects("ns.c.ark"))))
}

func TestAHostThatIsBeingUnlockedShowsOnlyThatItsUpdateIsPending(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ownServer))
	r.want(1000, host("update", "ns.shop.ark", add(status("clientUpdateProhibited"))))
	r.restart(func() { r.cfg.Timeout, r.cfg.Key = time.Second, watchedKey{r.cfg.Key, func() { <-t.Context().Done() }} })
	r.await(1001, host("update", "ns.shop.ark", rem(status("clientUpdateProhibited"))))
	r.await(1000, host("info", "ns.shop.ark", ""), "status@s=pendingUpdate linked")
}

func TestAHostMayHaveHyphensWhereADomainMayNot(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, host("create", "r3---sn.example.net", ""))
	r.want(2005, host("create", "r3-.example.net", ""))
}
