package zone

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func checkZone(t *testing.T, zone []byte, options ...string) {
	t.Helper()
	if _, err := exec.LookPath("named-checkzone"); err != nil {
		t.Skip("named-checkzone is not installed")
	}
	path := filepath.Join(t.TempDir(), "ark.zone")
	if err := os.WriteFile(path, zone, 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("named-checkzone", append(options, "ark", path)...).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

// No owner may be able to make BIND refuse the zone, so this gives it 30,000 names with mangled data.
func TestBINDLoadsWhateverOwnersWrite(t *testing.T) {
	hex := strings.Repeat("ab", 32)
	lines := slices.Concat(slices.Sorted(maps.Keys(accepted)), refused, []string{
		"@ NS 1.2.3.4.", "x NS x", "x DS 0 0 2 " + hex, "@ MX 0 1.2.3.4.", "@ MX 1 x", "x CNAME x", "_s._tcp SRV 0 0 0 x", "x PTR y", "x TLSA 0 0 0 " + hex,
		`x CAA 128 iodef "a b"`, `x TXT "" \255\" \999`, "_dns HTTPS 1 x ipv6hint=::1 ipv4hint=1.2.3.4 ech=AAAA", `x TXT \# 2 015c`, `x TYPE257 \# 4 00016161`,
		"x AAAA ::ffff:1.2.3.4", "-_ 2147483647 A 0.0.0.0",
	})
	words := strings.Fields(strings.Join(lines, " "))
	random := rand.New(rand.NewPCG(1, 2))
	var zone bytes.Buffer
	writeTop(&zone, record.Digest{}, nil)
	for i := range 30_000 {
		var data []byte
		for range 3 {
			line := strings.Split(lines[random.IntN(len(lines))], " ")
			if random.IntN(2) == 0 {
				line[random.IntN(len(line))] = words[random.IntN(len(words))]
			}
			data = append(data, strings.Join(line, " ")+"\n"...)
		}
		if random.IntN(2) == 0 {
			const odd = "\\\"()$;@*.,=0 \n\x00\xff"
			data[random.IntN(len(data))] = odd[random.IntN(len(odd))]
		}
		writeName(&zone, fmt.Sprintf("n%d.ark", i), data)
	}
	checkZone(t, zone.Bytes(), "-i", "local") // "full" would look up the owners' hosts on the Internet
}

func TestExport(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{Shards: 2})
	export := func() string {
		var zone bytes.Buffer
		if err := Export(t.Context(), &zone, cert.NewVerifier(cluster.Genesis), nil); err != nil {
			t.Fatal(err)
		}
		checkZone(t, zone.Bytes())
		return zone.String()
	}
	export() // an empty registry is a zone too

	c, key := cluster.Client(), record.GenerateKey()
	saved := func(outcome *client.Outcome, err error) *record.Record {
		if err != nil {
			t.Fatal(err)
		}
		return outcome.Certified.Record
	}
	claims := map[string]*record.Record{}
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	for _, name := range append(names, "released") {
		claims[name] = saved(c.Claim(t.Context(), name, record.Sole(key.Public()), []byte("@ TXT outdated"), key))
	}
	saved(c.Release(t.Context(), claims["released"], key))
	for _, name := range names {
		saved(c.Set(t.Context(), claims[name], []byte("@ NS ns\nns A 192.0.2.1\nvictim.ark. A 192.0.2.2\n$INCLUDE victim"), key))
	}
	cluster.Stop(3)
	var zone string
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) { // for a checkpoint
		if zone = export(); strings.Count(zone, "192.0.2.1") == len(names) && !strings.Contains(zone, "outdated") && !strings.Contains(zone, "victim") {
			return
		}
	}
	t.Errorf("got:\n%s", zone)
}
