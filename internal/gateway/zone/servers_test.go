package zone

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/record"
)

var (
	oddNames = []string{
		"@", "x", "_x", "x_y", "-x", "x-", "_x.y", "y._x", "*", "*.x", "*._x", "1", "_dns", "_853._dns", "xn--", ".", "1.2.3.4.",
		"n1.ark.", "x.n2.ark.", "ark.", "localhost.", "gc._msdcs", `a\032b`, `\036x.\@`, `a\.\\\"\;\(.\000\255`, `x.\042`, strings.Repeat("x.", 118) + "x",
	}
	hex32 = strings.Repeat("ab", 32)
	// oddData is the type and data of records. NAME stands for each of oddNames.
	oddData = []string{
		"A 0.0.0.0", "AAAA ::ffff:1.2.3.4", "AAAA ::1.2.3.4", "2147483647 A 1.2.3.4", "0 A 1.2.3.4",
		"CNAME NAME", "MX 0 NAME", "NS NAME", "SRV 0 0 0 NAME", "PTR NAME", "HTTPS 0 NAME", "HTTPS 1 NAME",
		"HTTPS 1 . ipv6hint=::1 ipv4hint=1.2.3.4 ech=AAAA", "HTTPS 1 . port=0 alpn=-", "HTTPS 1 . alpn=h2,h2", "HTTPS 1 . port=1 port=2",
		"HTTPS 1 . ipv4hint=" + strings.Repeat("1.1.1.1,", 400) + "1.1.1.1", "HTTPS 1 . ipv6hint=" + strings.Repeat("::,", 1200) + "::",
		"HTTPS 1 . ipv6hint=" + strings.Repeat("::,", 250) + "::",
		"HTTPS 1 . alpn=" + strings.Repeat("a,", 1500) + "a", "HTTPS 1 . alpn=" + strings.Repeat("a", 255), "HTTPS 1 . ech=" + strings.Repeat("AAAA", 900),
		`TXT ""`, `TXT "" \255\" \999`, `TXT \000 a\000b`, `TXT \# 2 015c`, `TXT "\\#" 0`, `TXT "$" "@" ";"`,
		"TXT" + strings.Repeat(" a", 1900), "TXT " + strings.Repeat("\xff", 3800),
		"TLSA 0 0 0 00", "TLSA 3 1 1 00", "TLSA 255 255 255 " + strings.Repeat("ab", 1900),
		"NS x\n DS 0 0 2 " + hex32, "NS x\n DS 1 255 1 " + hex32[:40], "SSHFP 0 2 " + hex32, "SSHFP 255 1 " + hex32[:40],
		`CAA 128 iodef "a b"`, `CAA 0 issue ""`, `CAA 0 ISSUE ";"`, `CAA 0 1 a`, `CAA 0 in a`, `TYPE257 \# 4 00016161`,
		`CAA 0 issue "\"\000\255"`, `CAA 0 issue "` + strings.Repeat("x", 1000) + `"`, `URI 1 1 "` + strings.Repeat("x", 1000) + `"`,
		"DNAME NAME", "DNAME a.\n DNAME b.", "DNAME a.\n NS y.x\ny.x A 1.2.3.4", "DNAME a.\n@ MX 1 y.x\nz NS y.x\ny.x A 1.2.3.4",
		"SVCB 0 NAME", "SVCB 1 NAME", "SVCB 1 . alpn=h2", "SVCB 1 . mandatory=port,port port=1", "HTTPS 1 . no-default-alpn", "HTTPS 1 . dohpath=x",
		`NAPTR 1 1 "" "" "" NAME`, `NAPTR 1 1 "!" "\000" "" .`, `NAPTR 1 1 "u" "" "!(!" .`, `URI 1 1 ""`, `URI 1 1 "\000 a"`, `HINFO "" ""`, `SPF ""`,
		"OPENPGPKEY AA==", "SMIMEA 0 0 0 00", "SMIMEA 0 0 0", "RP NAME NAME", "AFSDB 1 NAME", `TYPE65280 \# 1 00`,
		`TYPE65280 \# 0`, "WALLET a b", "HTTPS 1 . ipv6hint=::ffff:1.2.3.4", "NS x\n DS 0 0 6 " + hex32, "NS x\n DS 0 0 200 00", "SSHFP 1 3 00",
	}
)

// hostileData returns the data of many names: every odd record at every odd name, and then mangled mixtures of them.
func hostileData() (all []string) {
	all = []string{"", "@ CNAME x", "@ DNAME x.org."} // other owners' records point at these
	// Every type that is assigned, or may soon be, with bytes that suit it or not.
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 30_000 {
		rdata := make([]byte, 1+random.IntN(12))
		for j := range rdata {
			rdata[j] = "\x00\x00\x00\x01\x01\x02\x03a_\xff"[random.IntN(10)]
		}
		all = append(all, fmt.Sprintf(`@ TYPE%d \# %d %x`, i%300, len(rdata), rdata))
	}
	mixed := len(all)
	for _, data := range oddData {
		for _, name := range oddNames {
			all = append(all, name+" "+strings.ReplaceAll(data, "NAME", "x"))
			if strings.Contains(data, "NAME") {
				all = append(all, "x "+strings.ReplaceAll(data, "NAME", name))
			}
		}
	}
	lines := slices.Concat(slices.Sorted(maps.Keys(accepted)), refused, all[mixed:])
	lines = slices.DeleteFunc(lines, func(line string) bool { return len(line) > 200 })
	words := strings.Fields(strings.Join(lines, " "))
	random = rand.New(rand.NewPCG(1, 2))
	for range 30_000 {
		var data []byte
		for range 3 {
			line := strings.Split(lines[random.IntN(len(lines))], " ")
			if random.IntN(2) == 0 {
				line[random.IntN(len(line))] = words[random.IntN(len(words))]
			}
			data = append(data, strings.Join(line, " ")+"\n"...)
		}
		if random.IntN(2) == 0 {
			const odd = "\\\"()$;@*.,=0_- \n\x00\xff"
			data[random.IntN(len(data))] = odd[random.IntN(len(odd))]
		}
		all = append(all, string(data))
	}
	for range 30_000 {
		all = append(all, dnstest.MangledRecord(random))
	}
	numbered := func(format string, count int) (text string) {
		for i := range count {
			text += fmt.Sprintf(format, i)
		}
		return text
	}
	for count := 10; count < 70; count++ { // Long records and large sets, on both sides of each server's limit.
		all = append(all, numbered("@ WKS 192.0.2.%d 6 32000\n", count), "@ APL"+numbered(" 1:192.0.%d.0/24", count),
			"@ HTTPS 1 ."+numbered(" key653%02d=a", count), "@ HIP 2 20 AQID"+numbered(" s%d", count), "@ AVC"+numbered(" %d", count))
	}
	largest := "$ORIGIN " + strings.Repeat("x.", 110) + "ark.\n"
	for i := range MaxEntries {
		largest += fmt.Sprintf("n%d.ark. MX %d x\n", len(all), i)
	}
	return append(all, largest)
}

// No owner may be able to make a server refuse the zone, or read it otherwise than the gateway does. The servers
// themselves are asked, since named-checkzone forgives what named does not.
func TestServersLoadWhateverOwnersWrite(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		var zone bytes.Buffer
		top, err := NewTop([]string{"NS1.example.org", "ns2.example.org."}, "first.last@example.org")
		if err != nil {
			t.Fatal(err)
		}
		zone.Write(top.Text(record.Digest{}, nil))
		want := top.Records(0, DefaultTTL)
		for i, data := range hostileData() {
			name := fmt.Sprintf("n%d.ark", i)
			zone.Write(AppendName(nil, name, []byte(data), nil))
			records, _ := Exported(name, []byte(data), nil)
			want = append(want, records...)
		}
		path := dnstest.File(t, "ark.zone", zone.String())
		for _, rrtype := range rrtext.Fragile { // The library then keeps their bytes. This test has its process to itself.
			delete(dns.TypeToRR, rrtype)
		}
		for name, program := range map[string]dnstest.Program{"BIND": dnstest.BIND, "NSD": dnstest.NSD, "Knot": dnstest.Knot} {
			t.Run(name, func(t *testing.T) {
				program(t, "127.0.0.2", dnstest.Recipe(t, "Serving the file with "+name, "/var/lib/ark/ark.zone", path))
				dnstest.AwaitZone(t, "127.0.0.2:53", Apex)
				got, err := dnstest.Transfer("127.0.0.2:53", new(dns.Msg).SetAxfr(Apex), nil)
				if err != nil {
					t.Fatal(err)
				}
				sameRecords(t, got, want)
			})
		}
	})
}

// The test above needs namespaces. This one runs wherever BIND's checker does.
func TestBINDsCheckerAcceptsWhateverOwnersWrite(t *testing.T) { dnstest.CheckZone(t, hostileZone()) }

// A secondary writes the zone as text, and reads that when it restarts. Adding a digest makes Knot write it at once.
func TestKnotReadsTheZoneThatItHasWritten(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		path := dnstest.File(t, "ark.zone", string(hostileZone()))
		recipe := dnstest.Recipe(t, "Serving the file with Knot", "/var/lib/ark/ark.zone", path)
		dnstest.Knot(t, "127.0.0.2", recipe+"    zonemd-generate: zonemd-sha384\n")
		dnstest.Eventually(t, "Knot has written the zone", func() bool {
			text, _ := os.ReadFile(path)
			return bytes.Contains(text, []byte("ZONEMD"))
		})
		dnstest.Knot(t, "127.0.0.3", recipe)
		dnstest.AwaitZone(t, "127.0.0.3:53", Apex)
	})
}

func hostileZone() []byte {
	var zone bytes.Buffer
	zone.Write(Top{}.Text(record.Digest{}, nil))
	for i, data := range hostileData() {
		zone.Write(AppendName(nil, fmt.Sprintf("n%d.ark", i), []byte(data), nil))
	}
	return zone.Bytes()
}

func sameRecords(t *testing.T, got, want []dns.RR) {
	t.Helper()
	index := func(records []dns.RR) map[string]dns.RR {
		byWire := map[string]dns.RR{}
		for _, rr := range records {
			byWire[rr.Header().String()+string(rrtext.Rdata(rr))] = rr
		}
		return byWire
	}
	report := func(what string, these, those map[string]dns.RR) {
		var odd []string
		for key, rr := range these {
			if those[key] == nil {
				odd = append(odd, fmt.Sprintf("%.150s", rr))
			}
		}
		if len(odd) > 0 {
			t.Errorf("%d records are %s, such as:\n%s", len(odd), what, strings.Join(odd[:min(len(odd), 10)], "\n"))
		}
	}
	served, written := index(got), index(want)
	report("missing", written, served)
	report("extra", served, written)
}

// The test above would also pass if nothing were exported.
func TestOnlyPortableRecordsAreExported(t *testing.T) {
	const usual = "@ A 192.0.2.1\n@ HTTPS 1 . alpn=h2\n@ URI 1 1 \"a\"\nx DNAME b.ark.\n@ TYPE65280 \\# 1 00\n"
	if records, whole := Exported("a.ark", []byte(usual), nil); len(records) != 5 || !whole {
		t.Errorf("got %v", records)
	}
	if records, whole := Exported("a.ark", []byte(usual+`@ TYPE11 \# 1 00`), nil); len(records) != 5 || whole {
		t.Errorf("got %v", records)
	}
}
