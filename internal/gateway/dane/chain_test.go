package dane

import (
	"context"
	"encoding/pem"
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

func TestTheServersKeyIsPinnedWhereverItStandsInAChain(t *testing.T) {
	root := dnstest.NewIdentity(t, "", nil)
	middle := dnstest.NewIdentity(t, "", root)
	server := dnstest.NewIdentity(t, "a.ark", middle)
	file := func(kind string, ids ...*dnstest.Identity) (text []byte) {
		for _, id := range ids {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: id.Leaf.Raw})...)
		}
		return text
	}
	for _, text := range [][]byte{
		file("CERTIFICATE", root, middle, server), file("CERTIFICATE", middle, server, root), file("CERTIFICATE", root, server),
		append(file("TRUSTED CERTIFICATE", server), file("CERTIFICATE", middle)...),
	} {
		if got, err := Pin(text); got != server.Pin {
			t.Errorf("got %q, %v", got, err)
		}
	}
	if got, err := Pin(file("CERTIFICATE", middle, root)); err == nil || !strings.Contains(err.Error(), "authority") {
		t.Errorf("a file with no server's certificate gives %q, %v", got, err)
	}
}

func TestAnAliasWithPinsOfItsOwnTakesNoneFromAStranger(t *testing.T) {
	const stranger = "@ A 192.0.2.66\n_443._tcp TLSA 3 0 0 ee\n_8443._tcp TLSA 3 0 0 ee"
	for own, port := range map[string]uint16{
		"_443._tcp.www" + pin("a"): 8443, "_8443._tcp.www" + pin("a"): 443, "_443._tcp.www CNAME pins.example.": 443,
	} {
		names := map[string]string{"a.ark": "www CNAME other.ark.\n" + own, "other.ark": stranger}
		finder := Finder{Serve: func(_ context.Context, name string) (*zone.Served, error) {
			return zone.Serve(name, []byte(names[name]), nil), nil
		}}
		if site, err := finder.Find(t.Context(), "www.a.ark", port); !errors.Is(err, ErrNoPin) {
			t.Errorf("with %q, port %d gives %v, %v", own, port, site, err)
		}
	}
}
