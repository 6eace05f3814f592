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
