package epp_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

const (
	strongCode = "Vq7!mZ2@xK9#pL4$wR8^"
	withCode   = "<authInfo><pw>" + strongCode + "</pw></authInfo>"
	digest     = "49FD46E6C4B45C55D4AC69CBD3CD34AC1AFE51DE49FD46E6C4B45C55D4AC69CB"
	request    = `transfer op="request"`
)

var domain, servers = epptest.Domain, epptest.Servers

func host(verb, name, fields string) string {
	return epptest.Object(verb, "host", "<name>"+name+"</name>"+fields)
}

func contact(verb, id, fields string) string {
	return epptest.Object(verb, "contact", "<id>"+id+"</id>"+fields)
}

func hostObjects(names ...string) string {
	return "<ns>" + epptest.Each("<hostObj>%s</hostObj>", names...) + "</ns>"
}

func dsData(keyTag string) string {
	return "<dsData><keyTag>" + keyTag + "</keyTag><alg>13</alg><digestType>2</digestType><digest>" + strings.ToLower(digest) + "</digest></dsData>"
}

func add(fields string) string { return "<add>" + fields + "</add>" }
func rem(fields string) string { return "<rem>" + fields + "</rem>" }
func chg(fields string) string { return "<chg>" + fields + "</chg>" }
func status(s string) string   { return `<status s="` + s + `"/>` }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A registrar is a gateway in the test's process, with one session that has logged in.
type registrar struct {
	testing.TB
	epptest.Gateway
	session epptest.Session
	cluster *inproc.Cluster
	reader  *client.Client
	cfg     epp.Config
	server  *epp.Server
	stop    func()
}

func newRegistrar(t *testing.T, amend ...func(*registrar)) *registrar {
	t.Parallel()
	return join(t, inproc.Start(t, inproc.Options{}), "acme", amend...)
}

func join(t testing.TB, cluster *inproc.Cluster, id string, amend ...func(*registrar)) *registrar {
	r := &registrar{TB: t, Gateway: epptest.Gateway{Dir: t.TempDir(), ID: id}, cluster: cluster, reader: cluster.Client()}
	r.Password = must(epp.Init(r.Dir, id, []string{"127.0.0.1"}))
	certificate := must(dns.LoadCertificate(filepath.Join(r.Dir, epp.ServerCertificateFile), filepath.Join(r.Dir, epp.ServerKeyFile)))
	r.cfg = epp.Config{
		Client: cluster.Client(), Key: record.GenerateKey(), Dir: r.Dir, Copy: t.TempDir(), Certificate: certificate.Current,
		RandomCodes: true,
		Timeout:     time.Minute, Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Keep: func(*cert.Certified) error { return nil },
	}
	for _, amend := range amend {
		amend(r)
	}
	r.start()
	return r
}

func (r *registrar) start() {
	server, listener := must(epp.Open(r.cfg)), must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- server.Serve(ctx, listener) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		if served, closed := <-ended, server.Close(); served != nil || closed != nil {
			r.Error(served, closed)
		}
	})
	r.Cleanup(r.stop)
	r.server, r.Addr = server, listener.Addr().String()
	r.session = must(r.LogIn())
}

// restart stops the gateway, lets a test change it, and starts it again.
func (r *registrar) restart(amend func()) {
	r.stop()
	amend()
	r.start()
}

// loseDisk leaves a stopped gateway only its account and its certificates. Its copy is lost too.
func (r *registrar) loseDisk() {
	for _, store := range []string{filepath.Join(r.Dir, "objects"), filepath.Join(r.Dir, "records"), r.cfg.Copy} {
		if err := os.RemoveAll(store); err != nil {
			r.Fatal(err)
		}
	}
}

// want sends a frame, and checks the reply's code and some of its values, each of which is written as "name=text".
func (r *registrar) want(code int, frame string, values ...string) *epptest.Reply {
	r.Helper()
	reply, err := r.session.Want(code, frame)
	if err != nil {
		r.Fatal(err)
	}
	r.wantIn(reply, values...)
	return reply
}

func (r *registrar) wantIn(reply *epptest.Reply, values ...string) {
	r.Helper()
	for _, value := range values {
		if name, text, _ := strings.Cut(value, "="); reply.Get(name) != text {
			r.Errorf("%s is %q and not %q in\n%s", name, reply.Get(name), text, reply.XML)
		}
	}
}

// wantMessage waits for the next message, checks and acknowledges it.
func (r *registrar) wantMessage(text string, values ...string) *epptest.Reply {
	r.Helper()
	var reply *epptest.Reply
	dnstest.Eventually(r.TB.(*testing.T), "there is a message", func() bool {
		reply = must(r.session.Send(epptest.Command(`<poll op="req"/>`)))
		return reply.Code != 1300
	})
	if r.wantIn(reply, values...); !strings.Contains(reply.Get("msg"), text) {
		r.Errorf("the message is %q", reply.Get("msg"))
	}
	r.want(1000, epptest.Command(`<poll op="ack" msgID="`+reply.Get("msgQ@id")+`"/>`))
	return reply
}

func (r *registrar) record(name string) *record.Record {
	return must(r.reader.Lookup(r.Context(), name)).Record
}

// wantServed checks what DNS would give for a name, as lines of host, type and value.
func (r *registrar) wantServed(name string, want ...string) {
	r.Helper()
	var got []string
	for _, rr := range must(zone.NewReader(r.reader).Records(r.Context(), r.record(name))) {
		words := strings.Fields(rr.String())
		got = append(got, strings.Join(slices.Delete(words, 1, 3), " "))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		r.Errorf("%s serves %q and not %q", name, got, want)
	}
}

func (r *registrar) wantVersion(name string, want uint64) {
	r.Helper()
	if got := r.record(name).Version; got != want {
		r.Errorf("%s is at version %d and not %d", name, got, want)
	}
}
