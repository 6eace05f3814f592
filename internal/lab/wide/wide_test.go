package wide

import (
	"crypto"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func writeDown(t *testing.T, s *story) (path string) {
	path = filepath.Join(t.TempDir(), "record.jsonl")
	rec := newRecorder(path)
	for _, e := range s.recording() {
		rec.add(e)
	}
	must(rec.close())
	return path
}

func TestARecordingPassesOnlyIfItIsWholeAndBreaksNothing(t *testing.T) {
	judge := func(args ...string) error { return Main(t.Context(), args, io.Discard) }
	s := newStory()
	good := writeDown(t, s)
	if err := judge(good); err != nil {
		t.Error(err)
	}
	lines := strings.SplitAfter(string(get(os.ReadFile(good))), "\n")
	must(os.WriteFile(good, []byte(strings.Join(lines[:len(lines)-2], "")), 0o600))
	if judge(good) == nil {
		t.Error("a recording with no end passes")
	}
	s.events["release"].End += time.Minute
	if late := writeDown(t, s); judge(late) == nil || judge("--unhurried", late) != nil {
		t.Error("a late call should fail a run, unless that is unhurried")
	}
	outdated(viaGo)(s)
	if judge("--unhurried", writeDown(t, s)) == nil {
		t.Error("an old answer passes in a run that is unhurried")
	}
}

func TestEveryPlanParsesAndNoOtherIsRun(t *testing.T) {
	for _, p := range suite {
		if _, rest, err := parse(append(strings.Fields(p.flags), "--upgrade-from", "ark")); err != nil || len(rest) > 0 {
			t.Errorf("the plan %q: %v %q", p.name, err, rest)
		}
	}
	if _, _, err := parse([]string{"--only", "upgrade"}); err == nil {
		t.Error("an upgrade from nothing is accepted")
	}
}

func TestEveryEpisodeIsInAPlan(t *testing.T) {
	left := maps.Clone(episodes)
	delete(left, "upgrade-in-turn") // It needs an older program.
	for _, p := range suite {
		o, _, _ := parse(strings.Fields(p.flags))
		for _, name := range o.episodes {
			delete(left, name)
		}
	}
	for name := range left {
		t.Errorf("no plan has the episode %s", name)
	}
}

func TestTheDocumentListsEveryPromise(t *testing.T) {
	document := string(get(os.ReadFile("../../../cmd/arkcheck/promises.md")))
	for p := promise(1); p <= slices.Max(slices.Collect(maps.Keys(titles))); p++ {
		if !strings.Contains(document, fmt.Sprintf("| %v |", p)) {
			t.Errorf("cmd/arkcheck/promises.md has no row for %v", p)
		}
	}
}

func rr(text string) dns.RR { return get(dns.NewRR(text)) }

func TestASecondaryNoticesDifferencesThatDoNotFit(t *testing.T) {
	soa := func(serial int) dns.RR { return rr(fmt.Sprintf("ark. SOA . . %d 1 1 1 1", serial)) }
	var s secondary
	must(s.apply([]dns.RR{soa(1), rr("a.ark. TXT token-1"), rr("b.ark. TXT token-2"), soa(1)}))
	must(s.apply([]dns.RR{soa(2), soa(1), rr("a.ark. TXT token-1"), soa(2), rr("a.ark. TXT token-3"), soa(2)}))
	if want := map[string]string{"a.ark": "token-3", "b.ark": "token-2"}; !maps.Equal(s.tokens, want) || s.serial != 2 {
		t.Errorf("it has %v at serial %d, want %v at 2", s.tokens, s.serial, want)
	}
	if s.apply([]dns.RR{soa(3), soa(2), soa(3), rr("b.ark. TXT token-4"), soa(3)}) == nil {
		t.Error("it takes a second text for a name")
	}
}

func TestValidationRefusesWhatIsNotProven(t *testing.T) {
	key := &dns.DNSKEY{Hdr: dns.RR_Header{Name: "ark.", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: 257, Protocol: 3, Algorithm: dns.ECDSAP256SHA256}
	private := get(key.Generate(256)).(crypto.Signer)
	signed := func(r dns.RR, expires time.Time) *dns.RRSIG {
		signature := &dns.RRSIG{SignerName: "ark.", KeyTag: key.KeyTag(), Algorithm: key.Algorithm,
			Inception: uint32(expires.Add(-24 * time.Hour).Unix()), Expiration: uint32(expires.Unix())}
		must(signature.Sign(private, []dns.RR{r}))
		return signature
	}
	answer := func(code int, records ...dns.RR) *dns.Msg {
		m := new(dns.Msg).SetQuestion("a.ark.", dns.TypeTXT)
		m.Rcode, m.Answer = code, records
		return m
	}
	text, soon := rr("a.ark. TXT token-1"), time.Now().Add(time.Hour)
	if err := validate(answer(dns.RcodeSuccess, text, signed(text, soon)), key); err != nil {
		t.Error(err)
	}
	for what, m := range map[string]*dns.Msg{
		"no signature":             answer(dns.RcodeSuccess, text),
		"other data":               answer(dns.RcodeSuccess, rr("a.ark. TXT token-2"), signed(text, soon)),
		"a signature that expired": answer(dns.RcodeSuccess, text, signed(text, time.Now().Add(-time.Hour))),
		"a bare NXDOMAIN":          answer(dns.RcodeNameError),
		"a bare empty answer":      answer(dns.RcodeSuccess),
	} {
		if validate(m, key) == nil {
			t.Errorf("%s validates", what)
		}
	}
}
