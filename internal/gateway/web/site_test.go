package web_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	gateway "github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/gateway/httpapi"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

const siteText = "@ A 192.0.2.1\nwww CNAME @\n@ MX 10 mx.example.net.\n"

// A siteOwner has the name bakery.ark, and a DNS gateway that shows what its visitors get.
type siteOwner struct {
	*owner
	dnsAddr string
	spares  [2]string // their files
	// If cutsOff is set, the mirror answers each write for which that returns true with a forgery, and passes none of them on.
	cutsOff atomic.Pointer[func() bool]
	cut     atomic.Int32
	isDown  atomic.Bool
}

func newSiteOwner(t *testing.T, b *browser) *siteOwner {
	r, dir := &honestRegistry{Cluster: inproc.Start(t, inproc.Options{Operators: 4})}, t.TempDir()
	o := &siteOwner{owner: &owner{browser: b, honestRegistry: r, keyPath: filepath.Join(dir, "everyday.key"), other: r.Client()}}
	o.key, o.spares = must(keyfile.Generate(o.keyPath)), [2]string{filepath.Join(dir, "office.key"), filepath.Join(dir, "safe.key")}
	for _, path := range o.spares {
		must(keyfile.Generate(path))
	}
	api := httpapi.New(r.Client(), nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		path, cutsOff := request.URL.Path, o.cutsOff.Load()
		switch {
		case o.isDown.Load() && strings.HasPrefix(path, "/v1/") && path != "/v1/genesis":
			w.WriteHeader(http.StatusServiceUnavailable)
		case (path == "/v1/records" || path == "/v1/claims") && cutsOff != nil && (*cutsOff)():
			o.cut.Add(1)
			io.WriteString(w, `{"status": "saved", "certificate": "AAAA"}`)
		default:
			api.ServeHTTP(w, request)
		}
	}))
	t.Cleanup(server.Close)
	o.gateway = server.URL

	ready, stopped := make(chan string), make(chan error)
	cfg := gateway.Config{Client: r.Client(), Addr: "127.0.0.1:0", MaxTTL: gateway.DefaultMaxTTL, Timeout: patience, Ready: func(addr string) { ready <- addr }}
	cfg.Key = must(gateway.LoadKey(filepath.Join(dir, "dns.key")))
	go func() { stopped <- gateway.Serve(t.Context(), cfg) }()
	select {
	case o.dnsAddr = <-ready:
		t.Cleanup(func() { <-stopped })
	case err := <-stopped:
		t.Fatal(err)
	}
	b.navigate(o.gateway + "/#own")
	o.openKeys(o.keyPath)
	return o
}

// serves demands that DNS gives a host exactly these values of a type.
func (o *siteOwner) serves(host string, kind uint16, want ...string) {
	o.t.Helper()
	reply, _, err := (&dns.Client{Net: "tcp", Timeout: patience}).Exchange(new(dns.Msg).SetQuestion(host+".", kind), o.dnsAddr)
	if err != nil || reply.Rcode == dns.RcodeServerFailure {
		o.t.Fatal(reply, err)
	}
	var got []string
	for _, rr := range reply.Answer {
		if rr.Header().Rrtype == kind {
			got = append(got, strings.TrimPrefix(rr.String(), rr.Header().String()))
		}
	}
	if !slices.Equal(got, want) {
		o.t.Fatalf("DNS gives %s the %s values %q, want %q", host, dns.TypeToString[kind], got, want)
	}
}

func (o *siteOwner) siteIsAt(address string) {
	o.t.Helper()
	o.serves("bakery.ark", dns.TypeA, address)
	o.serves("www.bakery.ark", dns.TypeA, address)
	o.serves("bakery.ark", dns.TypeMX, "10 mx.example.net.")
}

func readKey(path string) record.Signer {
	must(0, os.Chmod(path, 0o600))
	return must(keyfile.Read(path))
}

func (o *siteOwner) openKeys(paths ...string) {
	o.t.Helper()
	for _, path := range paths {
		o.openKey(path, "#keys", readKey(path).Public().Checksummed())
	}
}

func (o *siteOwner) newKey() string {
	path := filepath.Join(o.t.TempDir(), "new.key")
	must(keyfile.Generate(path))
	return path
}

// restartWith loads the page again, which drops what has been typed, and opens some keys.
func (o *siteOwner) restartWith(paths ...string) {
	o.t.Helper()
	o.eval(`Event.prototype.preventDefault = () => {}`) // Otherwise the browser would ask first.
	o.reload()
	o.openKeys(paths...)
}

func (o *siteOwner) choose(name, outcome string) {
	o.t.Helper()
	o.fill("wanted", name)
	o.click("#open-name")
	o.outcome(outcome)
}

// openManager waits until the page has said what the name manages, since that moves the form.
func (o *siteOwner) openManager(name string) {
	o.t.Helper()
	o.choose(name, "Yours")
	o.expect("#role p", "")
}

// cancel declines a review without aiming at its button, which moves when the manager's records arrive.
func (o *siteOwner) cancel() {
	o.t.Helper()
	o.click("#review[open] .cancel")
	o.expect("#owner:enabled", "")
}

// setValue changes the value of the first row of a type.
func (o *siteOwner) setValue(kind, value string) {
	o.t.Helper()
	place := o.eval(fmt.Sprintf(`[...rows.children].findIndex(row => row.querySelector('.type')?.value == %q) + 1`, kind))
	o.typeIn("#rows li:nth-child("+place+") .value", value)
}

// protectElsewhere gives bakery.ark two of three keys, and a manager that the everyday key holds.
func (o *siteOwner) protectElsewhere(own, manager, managed string) {
	o.claimElsewhere(manager, managed)
	o.claimElsewhere("bakery", "$INCLUDE "+manager+".ark 1\n"+own)
	o.transferElsewhere(o.key, o.keyPath, o.spares[0], o.spares[1])
}

// transferElsewhere gives bakery.ark to a majority of some keys. The first spare signs too.
func (o *siteOwner) transferElsewhere(signer record.Signer, to ...string) {
	owner := record.Owner{Threshold: 1}
	if len(to) > 1 {
		owner.Threshold = 2
	}
	for _, path := range to {
		owner.Keys = append(owner.Keys, readKey(path).Public())
	}
	saved(o.t)(o.other.Transfer(o.t.Context(), o.newest("bakery"), owner, signer, readKey(o.spares[0])))
}

// lostKeyIsPowerless has the everyday key publish a host in the first manager, which must not be served.
func (o *siteOwner) lostKeyIsPowerless() {
	o.t.Helper()
	o.setElsewhere("bakery-records", "@ A 203.0.113.6\nlogin A 203.0.113.6\n")
	o.serves("login.bakery.ark", dns.TypeA)
	if slices.Contains(o.newest("bakery").Owner.Keys, o.key.Public()) {
		o.t.Fatal("the lost key still shares the name")
	}
}
