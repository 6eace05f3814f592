package zone

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/record"
)

// The page's tests read the same cases.
func TestTheSharedCasesOfInclusion(t *testing.T) {
	var cases struct {
		Lines []struct {
			Data    string
			Include *Include
			Without string
		}
		Merges []struct {
			Why, Own, Included string
			Lapsed, Served     []string
		}
	}
	if file, err := os.ReadFile("testdata/include.json"); err != nil || json.Unmarshal(file, &cases) != nil || len(cases.Merges) == 0 {
		t.Fatal("the cases cannot be read", err)
	}
	for _, c := range cases.Lines {
		got, found := IncludeOf("a.ark", []byte(c.Data))
		if found != (c.Include != nil) || found && got != *c.Include || got != read("a.ark", []byte(c.Data)).include {
			t.Errorf("%q includes %v", c.Data, got)
		}
		if rest := WithoutInclude([]byte(c.Data)); string(rest) != c.Without {
			t.Errorf("%q is left as %q", c.Data, rest)
		}
	}
	for _, c := range cases.Merges {
		records, _ := Merge("a.ark", []byte(c.Own), []byte(c.Included), c.Lapsed...)
		var got []string
		for _, rr := range records {
			got = append(got, Relative(rr.Header().Name, "a.ark.")+" "+rrtext.TypeName(rr.Header().Rrtype))
		}
		if !slices.Equal(got, c.Served) {
			t.Errorf("%s: got %q, want %q", c.Why, got, c.Served)
		}
	}
}

func TestOnlyIncludedTTLsAreCappedAndEachTextHasItsOwnLimit(t *testing.T) {
	records, err := Merge("a.ark", []byte("$TTL 1d\n@ TXT own"), []byte("x TXT a\ny 1w TXT b"))
	if want := "a.ark. 86400 TXT \"own\"\nx.a.ark. 300 TXT \"a\"\ny.a.ark. 3600 TXT \"b\""; err != nil || text(records) != want {
		t.Errorf("got %q, %v", text(records), err)
	}
	var own, included []byte
	for i := range MaxEntries + 1 {
		own, included = fmt.Appendf(own, "o TXT %d\n", i), fmt.Appendf(included, "i TXT %d\n", i)
	}
	if records, _ := Merge("a.ark", own, included); len(records) != 2*MaxEntries {
		t.Errorf("got %d records", len(records))
	}
}

// answerOf follows RFC 1034, section 4.3.2, for one step.
func answerOf(rs Records, host string, rrtype uint16) (answer Records) {
	if cut := rs.Cut(host); cut != "" {
		for _, ns := range rs.Set(cut, dns.TypeNS) {
			if answer = append(answer, ns); Within(ns.(*dns.NS).Ns, cut) {
				answer = append(answer, rs.Addresses(ns.(*dns.NS).Ns)...)
			}
		}
		return append(answer, rs.Set(cut, dns.TypeDS)...)
	} else if dname := rs.Redirect(host); dname != nil {
		return Records{dname}
	}
	if encloser, missing := rs.Encloser(host, "a.ark."); missing != "" {
		host = "*." + encloser
	}
	return append(rs.Set(host, rrtype), rs.Set(host, dns.TypeCNAME)...)
}

func TestNoIncludedTextChangesAnAnswerOfTheOwners(t *testing.T) {
	hosts := []string{"@", "x", "y", "x.x", "y.x", "*", "*.x", "x.y.x"}
	values := []string{"A 192.0.2.#", "AAAA ::#", "TXT #", "CNAME c#.org.", "DNAME d#.org.", "NS n#.org.", "NS y.x", "NS y", "DS # 13 2 " + hex32}
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(lines int, party string) (data []byte) {
		for range 1 + random.IntN(lines) {
			data = fmt.Appendln(data, hosts[random.IntN(len(hosts))], strings.ReplaceAll(values[random.IntN(len(values))], "#", party))
		}
		return data
	}
	for range 10_000 {
		own, included := draw(3, "1"), draw(5, "2")
		alone, _ := Parse("a.ark", own)
		merged, _ := Merge("a.ark", own, included)
		for _, host := range append(hosts, "z", "z.x", "z.y") {
			for _, rrtype := range []uint16{dns.TypeA, dns.TypeAAAA, dns.TypeTXT} {
				host := rrtext.Absolute(host, "a.ark.")
				if was, is := text(answerOf(alone, host, rrtype)), text(answerOf(merged, host, rrtype)); was != "" && is != was {
					t.Fatalf("with\n%sincluding\n%s%s has %q, and not %q", own, included, host, is, was)
				}
			}
		}
		if again, err := Parse("a.ark", []byte(text(merged))); err != nil || len(again) != len(merged) {
			t.Fatalf("with\n%sincluding\n%sthe result is no valid zone: %v", own, included, err)
		}
	}
}

type historian func(version uint64) ([]*record.Record, error)

func (h historian) Versions(_ context.Context, _ string, version uint64, _ record.Digest) ([]*record.Record, error) {
	return h(version)
}

func TestALineLapsesWithAnyReleaseSinceItsVersion(t *testing.T) {
	const pageSize, released = 10, 40
	key, chain := record.GenerateKey(), []*record.Record{nil}
	for version := uint64(1); version <= 100; version++ {
		next := record.Content{Name: "plan.ark", Version: version}
		if version > 1 {
			next.Prev = chain[version-1].Digest()
		}
		if version != released {
			next.Owner = record.Sole(key.Public())
		}
		r, err := next.Sign(record.Digest{}, chain[version-1], key)
		if err != nil {
			t.Fatal(err)
		}
		chain = append(chain, r)
	}
	fetched, limit := 0, 0
	var versions historian = func(version uint64) ([]*record.Record, error) {
		if fetched++; fetched == limit {
			return nil, client.ErrUnavailable
		}
		page := slices.Clone(chain[max(1, int(version)+1-pageSize) : version+1])
		slices.Reverse(page)
		return page, nil
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		histories := NewHistories(versions)
		for range 100 {
			since, newest := 1+random.IntN(100), random.IntN(101)
			got, err := histories.InForce(t.Context(), Include{Name: "plan.ark", Since: uint64(since)}, chain[newest])
			if want := since <= newest && (newest < released || since > released); err != nil || got != want {
				t.Fatalf("since %d, at version %d: got %t, %v", since, newest, got, err)
			}
		}
	}

	// A walk that fails gives no verdict, and the next goes on from there.
	histories, line := NewHistories(versions), Include{Name: "plan.ark", Since: released + 1}
	fetched, limit = 0, 3
	if _, err := histories.InForce(t.Context(), line, chain[91]); err == nil {
		t.Error("a history that cannot be read gives a verdict")
	}
	if inForce, err := histories.InForce(t.Context(), line, chain[91]); !inForce || fetched != 1+50/pageSize {
		t.Errorf("got %t, %v, after %d fetches", inForce, err, fetched)
	}
	if inForce, known := histories.Known(line, chain[92]); !inForce || !known {
		t.Error("the next version needs a fetch")
	}
}
