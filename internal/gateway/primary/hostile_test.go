package primary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// Owners and their managers keep replacing delegations, redirections, aliases, wildcards and mangled records of the rare types.
func TestRandomRecordsAndIncludesStopNoSecondary(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const names = 60
		hosts := []string{"@", "x", "y", "x.x", "y.x", "*", "*.x", "x.y.x", "_x"}
		values := []string{"A 192.0.2.#", "AAAA ::#", "# TXT #", "0 TXT a", "CNAME HOST", "DNAME d#.org.", "DNAME HOST", "NS n#.org.", "NS HOST",
			"NS x.n#.ark.", "MX # HOST", "SRV # 0 0 HOST", "DS # 13 2 " + strings.Repeat("ab", 32)}
		random := rand.New(rand.NewPCG(1, 0))
		pick := func(from []string) string { return from[random.IntN(len(from))] }
		rounds := make([][]write, 5)
		for i := range names * len(rounds) {
			data := ""
			if random.IntN(2) == 0 {
				data = fmt.Sprintf("$INCLUDE n%d.ark 1\n", random.IntN(names))
			}
			for range random.IntN(5) {
				data += fmt.Sprintln(pick(hosts), strings.NewReplacer("#", fmt.Sprint(random.IntN(3)), "HOST", pick(hosts)).Replace(pick(values)))
			}
			for range random.IntN(20) {
				data += dnstest.MangledRecord(random)
			}
			rounds[i/names] = append(rounds[i/names], write{fmt.Sprint("n", i%names), data})
		}
		expectSecondariesOutlast(t, rounds...)
		expectSecondariesHold(t, rounds[len(rounds)-1])
	})
}

// expectSecondariesHold compares hosts, TTLs and types. The library misreads some values, whose bytes the tests of package zone compare.
func expectSecondariesHold(t *testing.T, writes []write) {
	headers := func(records []dns.RR) (all []string) {
		for _, rr := range records {
			if h := rr.Header(); h.Name != zone.Apex && h.Name != "bystander.ark." {
				all = append(all, h.String())
			}
		}
		slices.Sort(all)
		return all
	}
	data := map[string][]byte{}
	for _, w := range writes {
		data[w.name+".ark"] = []byte(w.data)
	}
	var want []dns.RR
	for name, own := range data {
		include, _ := zone.IncludeOf(name, own)
		exported, _ := zone.Exported(name, own, data[include.Name])
		want = append(want, exported...)
	}
	for _, s := range realSecondaries {
		dnstest.Eventually(t, fmt.Sprint(s.name, " has the ", len(want), " records"), func() bool {
			got, err := dnstest.Transfer(s.host+":53", new(dns.Msg).SetAxfr(zone.Apex), nil)
			return err == nil && len(want) > len(writes) && slices.Equal(headers(got), headers(want))
		})
	}
}
