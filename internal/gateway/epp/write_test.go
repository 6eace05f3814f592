package epp_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func TestSessionsThatEditOneNameLoseNoEdit(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	var sessions sync.WaitGroup
	var want []string
	for i := range 10 {
		server, session := fmt.Sprintf("ns%d.example.net", i), must(r.LogIn())
		want = append(want, "shop.ark. NS "+server+".")
		sessions.Go(func() {
			if _, err := session.Want(1000, domain("update", "shop.ark", add(servers(server)))); err != nil {
				t.Error(err)
			}
		})
	}
	sessions.Wait()
	r.wantServed("shop.ark", want...)
}

func TestOnlyAnObjectsLastCommandCountsAsRepeated(t *testing.T) {
	r := newRegistrar(t)
	create := domain("create", "shop.ark", servers("a.example.net"))
	remove, restore := domain("update", "shop.ark", rem(servers("a.example.net"))), domain("update", "shop.ark", add(servers("a.example.net")))
	for i, frame := range []string{create, remove, restore, remove, domain("delete", "shop.ark", ""), create} {
		r.want(1000, frame)
		r.want(1000, frame)
		r.wantVersion("shop.ark", uint64(i+1))
	}
}

// A deafConn holds back what the operators say, for as long as it is told to.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for err == nil && c.deaf.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

// A watchedKey lets a test act at the moment when the gateway signs.
type watchedKey struct {
	record.Signer
	act func()
}

func (k watchedKey) SignMessage(message []byte) (record.Signature, error) {
	k.act()
	return k.Signer.SignMessage(message)
}

func TestAKeyThatIsKeptElsewhereCreatesADeletedDomainAgain(t *testing.T) {
	r := newRegistrar(t, func(r *registrar) { r.cfg.Key = watchedKey{r.cfg.Key, func() {}} })
	create := domain("create", "shop.ark", servers("a.example.net"))
	for range 2 {
		r.want(1000, create)
		r.want(1000, domain("delete", "shop.ark", ""))
	}
	r.stop()
	r.loseDisk()
	r.start()
	r.want(1000, create)
	r.wantVersion("shop.ark", 5)
	r.wantServed("shop.ark", "shop.ark. NS a.example.net.")
}

func TestLateOutcomeComesByPoll(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			var deaf atomic.Bool
			defer deaf.Store(false)
			r := newRegistrar(t, func(r *registrar) {
				r.cfg.Timeout, r.cfg.Key = time.Second, watchedKey{r.cfg.Key, sync.OnceFunc(func() { deaf.Store(true) })}
				r.cfg.Client = r.cluster.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					conn, err := r.cluster.Dial(ctx, addr)
					return deafConn{conn, &deaf}, err
				}})
				if err := r.cfg.Client.Connect(t.Context()); err != nil {
					t.Fatal(err)
				}
			})
			r.want(1000, epptest.NewContact("ada"))
			create := domain("create", "shop.ark", "<registrant>ada</registrant>")
			pending := r.want(1001, create, "name=shop.ark")
			dnstest.Eventually(t, "the record is signed", deaf.Load)
			if restarts {
				r.stop()
				r.start()
				r.want(1001, create, "svTRID="+pending.Get("svTRID"))
			} else {
				r.want(2304, domain("delete", "shop.ark", ""))
			}
			r.want(2400, domain("info", "shop.ark", "")) // The name may be a stranger's.
			r.want(2305, contact("delete", "ada", ""))

			deaf.Store(false)
			reply := r.wantMessage("successfully", "name=shop.ark", "name@paResult=1")
			if !regexp.MustCompile(pending.Get("clTRID") + ".*" + pending.Get("svTRID")).MatchString(reply.XML) {
				t.Errorf("the message does not name the command: %s", reply.XML)
			}
			r.wantVersion("shop.ark", 1)
		})
	}
}

func TestGatewayWithAnEmptyDiskKeepsItsNames(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", "<ns><hostAttr><hostName>ns.shop.ark</hostName><hostAddr>192.0.2.1</hostAddr></hostAttr></ns>"+withCode, dsData("7")))
	r.stop()
	r.loseDisk()
	r.start()
	r.want(2302, domain("create", "shop.ark", ""))
	r.want(1000, host("info", "ns.shop.ark", ""), "addr=192.0.2.1")
	r.want(1000, domain("update", "shop.ark", add(servers("b.example.net"))))
	r.want(1000, domain("info", "shop.ark", withCode), "clID=acme", "hostObj=ns.shop.ark b.example.net", "keyTag=7", "crID=")
}

func TestGatewayFromABackupUndoesNothing(t *testing.T) {
	backup := t.TempDir()
	var backsUp atomic.Bool
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Key = watchedKey{r.cfg.Key, func() {
			if backsUp.Swap(false) { // The write is stored by now, and its record is not.
				must(0, os.CopyFS(backup, os.DirFS(filepath.Join(r.Dir, "objects"))))
			}
		}}
	})
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")+withCode))
	r.want(1000, domain("update", "shop.ark", add(status("clientTransferProhibited"))))
	backsUp.Store(true)
	r.want(1000, domain("create", "blog.ark", ""))
	r.want(1000, domain("delete", "blog.ark", ""))
	r.want(1000, domain("update", "shop.ark", add(servers("b.example.net"))+chg("<authInfo><null/></authInfo>")))

	r.stop()
	r.loseDisk()
	must(0, os.CopyFS(filepath.Join(r.Dir, "objects"), os.DirFS(backup)))
	r.start()
	r.want(2303, domain("update", "blog.ark", ""))
	r.want(1000, domain("update", "shop.ark", rem(status("clientTransferProhibited"))))
	r.want(2202, domain("info", "shop.ark", withCode))
	r.wantServed("shop.ark", "shop.ark. NS a.example.net.", "shop.ark. NS b.example.net.")
}

func TestDirectoryIsForOneGatewayOfOneRegistry(t *testing.T) {
	r := newRegistrar(t)
	if _, err := epp.Open(r.cfg); err == nil {
		t.Error("two gateways share a directory")
	}
	r.stop()
	r.cfg.Client = inproc.Start(t, inproc.Options{}).Client()
	if _, err := epp.Open(r.cfg); err == nil {
		t.Error("the directory opens for another registry")
	}
}

func TestABackupDoesNotBringBackACodeThatWasChangedDuringALock(t *testing.T) {
	r, backup := newRegistrar(t), t.TempDir()
	changes := map[string]string{"shop.ark": "<null/>", "blog.ark": "<pw>other-" + strongCode + "</pw>"}
	for name := range changes {
		r.want(1000, domain("create", name, withCode))
		r.want(1000, domain("update", name, add(status("clientTransferProhibited"))))
	}
	r.stop()
	must(0, os.CopyFS(backup, os.DirFS(filepath.Join(r.Dir, "objects"))))
	r.start()
	for name, code := range changes {
		r.want(1000, domain("update", name, chg("<authInfo>"+code+"</authInfo>")))
	}

	r.stop()
	r.loseDisk()
	must(0, os.CopyFS(filepath.Join(r.Dir, "objects"), os.DirFS(backup)))
	r.start()
	thief := join(t, r.cluster, "thief")
	for name := range changes {
		r.want(1000, domain("update", name, rem(status("clientTransferProhibited"))))
		thief.want(2202, domain(request, name, withCode))
	}
}

func TestACodeStaysWithdrawnByAGatewayThatNeverKnewIt(t *testing.T) {
	r, backup := newRegistrar(t), t.TempDir()
	r.want(1000, domain("create", "shop.ark", withCode))
	r.want(1000, domain("update", "shop.ark", add(status("clientTransferProhibited"))))
	r.stop()
	must(0, os.CopyFS(backup, os.DirFS(filepath.Join(r.Dir, "objects"))))
	r.loseDisk()
	r.start() // The registrar carries on while its backup is being fetched.
	r.want(1000, domain("update", "shop.ark", chg("<authInfo><null/></authInfo>")))

	r.stop()
	r.loseDisk()
	must(0, os.CopyFS(filepath.Join(r.Dir, "objects"), os.DirFS(backup)))
	r.start()
	r.want(1000, domain("update", "shop.ark", rem(status("clientTransferProhibited"))))
	join(t, r.cluster, "thief").want(2202, domain(request, "shop.ark", withCode))
}

func TestAGatewayStopsWhenItsHomeIsFull(t *testing.T) {
	r := newRegistrar(t)
	r.cfg.Keep = func(*cert.Certified) error { return syscall.ENOSPC }
	r.wantStop(syscall.ENOSPC, func(*epp.Server) { must(0, epp.WriteFrame(must(r.LogIn()), []byte(domain("create", "shop.ark", "")))) })
}

func TestAGatewayStopsWhenItsStoreCannotBeRead(t *testing.T) {
	r := newRegistrar(t)
	r.wantStop(syscall.EIO, func(server *epp.Server) {
		must(r.LogIn())
		server.FailTransaction(syscall.EIO)
	})
}

// wantStop starts the gateway afresh, and expects a fault to end it.
func (r *registrar) wantStop(cause error, fault func(*epp.Server)) {
	r.stop()
	server, listener := must(epp.Open(r.cfg)), must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
	defer cancel()
	ended := make(chan error)
	go func() { ended <- server.Serve(ctx, listener) }()
	r.Addr = listener.Addr().String()
	fault(server)
	if err := <-ended; !errors.Is(err, cause) {
		r.Errorf("the gateway ends with %v", err)
	}
}

func TestARepeatedCommandWhoseReceiptCannotBeReadIsNotRefused(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", ""))
	update := domain("update", "shop.ark", add(servers("a.example.net")))
	r.want(1000, update)
	must(0, r.server.DamageReceipt("shop.ark"))
	if reply, err := r.session.Send(update); err == nil {
		t.Errorf("the saved command is told: %s", reply.XML)
	}
}

func TestAPendingCreateInABackupDoesNotBringADeletedDomainBack(t *testing.T) {
	backup, stranger := t.TempDir(), record.GenerateKey()
	var backsUp atomic.Bool
	r := newRegistrar(t, func(r *registrar) {
		r.cfg.Key = watchedKey{r.cfg.Key, func() {
			if backsUp.Swap(false) {
				must(0, os.CopyFS(backup, os.DirFS(filepath.Join(r.Dir, "objects"))))
			}
		}}
	})
	must(r.reader.Claim(t.Context(), "shop.ark", record.Sole(stranger.Public()), nil, stranger))
	must(r.reader.Release(t.Context(), r.record("shop.ark"), stranger))
	backsUp.Store(true)
	r.want(1000, domain("create", "shop.ark", ""))
	r.want(1000, domain("update", "shop.ark", add(servers("a.example.net"))))
	r.want(1000, domain("delete", "shop.ark", ""))
	r.restart(func() {
		r.loseDisk()
		must(0, os.CopyFS(filepath.Join(r.Dir, "objects"), os.DirFS(backup)))
	})
	r.wantMessage("successfully", "name@paResult=1")
	r.want(2303, domain("info", "shop.ark", ""))
	r.wantVersion("shop.ark", 5)
}
