package dane

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// pin returns the type and value of a TLSA record that find reports by one letter.
func pin(letter string) string { return " TLSA 3 1 1 " + strings.Repeat(letter, 64) + "\n" }

// hosts has each way to a site, as the data of a name or as a delegated zone. other.ark must be there too.
var hosts = "@ A 192.0.2.1\n@ AAAA 2001:db8::1\n_443._tcp" + pin("a") +
	"www CNAME @\n" +
	"own CNAME other.ark.\n_443._tcp.own" + pin("b") +
	"away CNAME other.ark.\nthrough CNAME own\n" +
	"*.users A 192.0.2.2\n*.users" + pin("c") +
	"ann.users A 192.0.2.3\n_443._tcp.ann.users" + pin("d") +
	"bare.users A 192.0.2.3\n" +
	"*.aliases CNAME @\n" +
	"shared A 192.0.2.4\n_443._tcp.shared CNAME _443._tcp\n" +
	"old DNAME users\n" +
	"unpinned A 192.0.2.5\n" +
	"public A 192.0.2.5\n_443._tcp.public TLSA 1 1 1 " + strings.Repeat("a", 64) + "\n" +
	"gone CNAME nobody.ark.\n"

var other = "@ A 192.0.2.9\n_443._tcp" + pin("e")

// wanted has what find says of each of hosts.
var wanted = map[string]string{
	"": "a [192.0.2.1 2001:db8::1]", "www.": "a [192.0.2.1 2001:db8::1]", "x.aliases.": "a [192.0.2.1 2001:db8::1]",
	"own.": "b [192.0.2.9]", "through.": "b [192.0.2.9]", "away.": "e [192.0.2.9]",
	"bob.users.": "c [192.0.2.2]", "x.bob.users.": "c [192.0.2.2]", "ann.users.": "d [192.0.2.3]", "ann.old.": "d [192.0.2.3]",
	"shared.": "a [192.0.2.4]", "bare.users.": ErrNoPin.Error(), "unpinned.": ErrNoPin.Error(), "public.": ErrNoPin.Error(),
	"absent.": ErrNoAddress.Error(), "gone.": ErrUnowned.Error(),
}

// find looks a host up in a registry of some names, and checks that it reads none twice.
func find(t *testing.T, names map[string]string, host string) string {
	var read sync.Map
	finder := Finder{Serve: func(_ context.Context, name string) (*zone.Served, error) {
		if _, again := read.Swap(name, true); again {
			t.Errorf("%s: %s is looked up twice", host, name)
		}
		data, owned := names[name]
		if !owned {
			return nil, nil
		}
		return zone.Serve(name, []byte(data), nil), zone.Check(name, []byte(data))
	}}
	site, err := finder.Find(t.Context(), host, 443)
	for _, kind := range []error{errTooLong, ErrUnsigned, ErrNoProof, ErrUnowned, ErrNoAddress, ErrNoPin} {
		if errors.Is(err, kind) {
			return kind.Error()
		}
	}
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(site.Pins[0].Certificate[:len(site.Pins)], " ", site.Addrs)
}

func TestSitesInTheRegistry(t *testing.T) {
	names := map[string]string{"a.ark": hosts, "other.ark": other, "egg.ark": "@ CNAME hen.ark.", "hen.ark": "@ CNAME egg.ark."}
	for host, want := range wanted {
		if got := find(t, names, host+"a.ark"); got != want {
			t.Errorf("%sa.ark: want %s, got %s", host, want, got)
		}
	}
	if got := find(t, names, "egg.ark"); got != errTooLong.Error() {
		t.Errorf("a circle: %s", got)
	}
}

func TestWhichCertificatesMatch(t *testing.T) {
	authority := dnstest.NewIdentity(t, "", nil)
	middle := dnstest.NewIdentity(t, "", authority)
	server, stranger := dnstest.NewIdentity(t, "a.ark", middle), dnstest.NewIdentity(t, "b.ark", middle)
	impostor := dnstest.NewIdentity(t, "a.ark", nil)
	chain := func(ids ...*dnstest.Identity) (certificates []*x509.Certificate) {
		for _, id := range ids {
			certificates = append(certificates, id.Leaf)
		}
		return certificates
	}
	for what, c := range map[string]struct {
		form   [3]uint8
		pinned *dnstest.Identity
		shown  []*x509.Certificate
		want   bool
	}{
		"its key":                             {[3]uint8{3, 1, 1}, server, chain(server), true},
		"its certificate, by SHA-512":         {[3]uint8{3, 0, 2}, server, chain(server), true},
		"its key in full, under another name": {[3]uint8{3, 1, 0}, stranger, chain(stranger), true},
		"the key, behind an impostor's":       {[3]uint8{3, 1, 1}, server, chain(impostor, server), false},
		"a server's key as an issuer":         {[3]uint8{3, 1, 1}, middle, chain(server, middle), false},
		"its authority":                       {[3]uint8{2, 1, 1}, authority, chain(server, middle, authority), true},
		"its authority, for another name":     {[3]uint8{2, 1, 1}, authority, chain(stranger, middle, authority), false},
		"the authority, behind an impostor":   {[3]uint8{2, 1, 1}, authority, chain(impostor, middle, authority), false},
		"nothing":                             {[3]uint8{3, 1, 1}, server, nil, false},
	} {
		pin := new(dns.TLSA)
		must(0, pin.Sign(int(c.form[0]), int(c.form[1]), int(c.form[2]), c.pinned.Leaf))
		if err := (&Site{Pins: []*dns.TLSA{pin}, Names: []string{"a.ark"}}).Check(c.shown); (err == nil) != c.want {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestFilesThatCanBePinned(t *testing.T) {
	id := dnstest.NewIdentity(t, "a.ark", dnstest.NewIdentity(t, "", nil))
	chain, key := string(must(os.ReadFile(id.CertPath))), string(must(os.ReadFile(id.KeyPath)))
	block := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	for file, want := range map[string]string{
		chain: id.Pin, key + chain: id.Pin, string(id.Leaf.Raw): id.Pin, "subject=a.ark\n" + strings.ReplaceAll(chain, "\n", " \r\n\r\n  "): id.Pin,
		block("PUBLIC KEY", id.Leaf.RawSubjectPublicKeyInfo):                                                              id.Pin,
		block("CERTIFICATE REQUEST", must(x509.CreateCertificateRequest(nil, &x509.CertificateRequest{}, id.PrivateKey))): id.Pin,
		key: "private key", "": "no certificate", chain[:200]: "damaged", chain[:100] + "!" + chain[101:]: "damaged",
	} {
		if got, err := Pin([]byte(file)); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("want %s, got %q and %v, for:\n%s", want, got, err, file)
		}
	}
}
