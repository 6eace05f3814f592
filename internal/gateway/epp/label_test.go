package epp_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/record"
)

// A firstFormat is what a gateway of 691265f4 had stored when it was killed during a create of wiki.ark.
type firstFormat struct {
	Registry record.Digest
	Store    map[string]json.RawMessage
	Ledger   map[string]struct { // each name's newest record
		Version uint64
		Digest  record.Digest
		Data    string
	}
	Exchanges []struct{ Frame, Reply string } // repeated commands and queries, with that gateway's replies
}

// restoreFirstFormat gives a stopped gateway that store and its key, and writes its names to the test's registry. Only what depends on the
// registry's id is replaced.
func (r *registrar) restoreFirstFormat() (old firstFormat) {
	must(0, json.Unmarshal(must(os.ReadFile("testdata/first-format.json")), &old))
	r.cfg.Key = record.KeyFromSeed([32]byte{1})
	var pairs []string
	replace := func(old, new any) {
		pairs = append(pairs, string(must(json.Marshal(old))), string(must(json.Marshal(new))))
	}
	registry := r.cluster.Genesis.ID()
	replace(old.Registry, registry)
	replace(must(handover.CodeKey(old.Registry, "shop.ark", strongCode)).Public(), must(handover.CodeKey(registry, "shop.ark", strongCode)).Public())
	for name, want := range old.Ledger {
		last := must(r.reader.Claim(r.Context(), name, record.Sole(r.cfg.Key.Public()), []byte("; 0"), r.cfg.Key)).Certified.Record
		for last.Version+1 < want.Version {
			last = must(r.reader.Set(r.Context(), last, fmt.Append(nil, "; ", last.Version), r.cfg.Key)).Certified.Record
		}
		replace(want.Digest, must(r.reader.Set(r.Context(), last, []byte(want.Data), r.cfg.Key)).Certified.Record.Digest())
	}
	r.loseDisk()
	db := must(pebble.Open(filepath.Join(r.Dir, "objects"), &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation}))
	defer db.Close()
	for key, value := range old.Store {
		must(0, db.Set([]byte(key), []byte(strings.NewReplacer(pairs...).Replace(string(value))), pebble.Sync))
	}
	return old
}

func TestAStoreOfTheFirstFormatKeepsTheHoldOfADomainThatHasAPlan(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, host("create", "a.example.net", ""))
	r.want(1000, domain("create", "shop.ark", servers("a.example.net")))
	r.restart(func() {
		plan := r.moveToPlan("shop.ark")
		must(r.reader.Set(t.Context(), r.record(plan), nil, r.cfg.Key)) // That release wrote no note.
		server := must(epp.Open(r.cfg))
		must(0, errors.Join(server.HoldAsFirstFormat(r.record("shop.ark")), server.Close()))
	})
	r.want(1000, domain("info", "shop.ark", ""), "status@s=clientHold", "hostObj=a.example.net")
}

func TestAStoreOfTheFirstFormatOpensWhole(t *testing.T) {
	r := newRegistrar(t)
	var old firstFormat
	r.restart(func() { old = r.restoreFirstFormat() })
	// The dates of updates are the ledger's if those are later, that release gave no expiry, and the create's outcome joins the queue.
	varying := regexp.MustCompile(`<svTRID>\w+|<domain:(upID|upDate|exDate)>[^>]*>|count="\d"`)
	for range 2 {
		for _, exchange := range old.Exchanges {
			if got := must(r.session.Send(exchange.Frame)).XML; varying.ReplaceAllString(got, "") != varying.ReplaceAllString(exchange.Reply, "") {
				t.Errorf("the reply is\n%s\nand was\n%s", got, exchange.Reply)
			}
		}
		r.restart(func() {})
	}
	r.wantMessage("blog.ark has been changed outside")
	r.wantMessage("successfully", "name=wiki.ark", "msgQ@count=1")
	r.want(1000, domain("info", "wiki.ark", ""), "registrant=ada")
}
