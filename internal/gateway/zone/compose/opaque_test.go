package compose

import (
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

var rareRecords = []string{
	"APL", `APL \# 0`, `NULL \# 0`,
	`CAA 0 issue "a\"b"`, `CAA 128 iodef "a\\b\000\255"`, `CAA 0 issue "\097"`, `CAA 0 issue "` + strings.Repeat("x", 256) + `"`,
	`CAA 0 issue "` + strings.Repeat("x;", 700) + `"`, `CAA \# 5 0001615c62`,
	`CAA 0 sixteencharacters "a"`, "CAA 0 " + strings.Repeat("x", 255) + ` ""`, `CAA \# 18 0010` + strings.Repeat("61", 16),
	`URI 1 2 "a\\b"`, `URI 1 2 "` + strings.Repeat("x", 256) + `"`, `URI 1 2 "` + strings.Repeat("x", 1500) + `"`, `URI \# 7 00010001615c62`,
	"AMTRELAY 10 1 1 203.0.113.15", "AMTRELAY 10 1 2 2001:db8::15", "AMTRELAY 10 1 3 relay", `AMTRELAY \# 6 0a81cb00710f`,
	`HTTPS \# 23 0001000006001000000000000000000000ffffc0000201`,
	"WKS 192.0.2.1 6 25 80 1023", "WKS 192.0.2.1 17", "NSAP 0x47.0005.80.005a00.0000.0001.e133.ffffff000161.00",
	"ATMA +1.800.555", "ATMA 39.246f00e7c9c0312000100100001234567800", "A6 0 2001:db8::1", "A6 61 ::7:1:2:3:4 net", "A6 128 net",
	`AMTRELAY \# 2 0084`,
	"SINK 1 2 3", "SINK 1 2 3 YW Jj", `DOA 0 1 2 "" -`, `DOA 0 1 2 "image/gif" YWJj`,
}

func rdataOf(data []byte, err error) string {
	records, problems := zone.Parse("a.ark", data)
	if err != nil || problems != nil || len(records) != 1 {
		return fmt.Sprint(records, err, problems)
	}
	return fmt.Sprintf("%X", rrtext.Rdata(records[0]))
}

// expectRdata checks each way by which a record can get into a name's data.
func expectRdata(t *testing.T, value, want string) {
	t.Helper()
	line := []byte("x 60 IN " + value + "\n")
	mended, _, mendErr := Mend("a.ark", nil, line)
	records, _ := zone.Parse("a.ark", line)
	imported, err := Import("a.ark", line, "a.ark")
	if err != nil {
		imported = new(Imported)
	}
	for way, got := range map[string]string{
		"stored": rdataOf(line, nil), "typed": rdataOf(mended, mendErr), "imported": rdataOf(imported.Data, err),
		"updated": rdataOf(Rewrite("a.ark", nil, records)),
	} {
		if (way == "typed" || way == "imported") && unportableRareRecord.MatchString(value) {
			if !strings.Contains(fmt.Sprint(mendErr), zone.ErrUnportable.Error()) || len(imported.Omissions) != 1 || imported.Omissions[0].Why != zone.ErrUnportable {
				t.Errorf("%.60s is refused with %v, and left out of an import with %v", value, mendErr, imported.Omissions)
			}
		} else if got != want {
			t.Errorf("%.60s, %s, is %.200s, want %.80s", value, way, got, want)
		}
	}
	if rest, err := Remove("a.ark", line, string(line)); err != nil || len(rest) > 0 {
		t.Errorf("%.60s cannot be removed: %v", value, err)
	}
	// A server that cannot read the record serves the alias, and so must this one.
	if records, _ := zone.Parse("a.ark", append(line, `x CNAME a\032b.example.`...)); len(records.Set("x.a.ark.", dns.TypeCNAME)) != 1 {
		t.Errorf("%.60s displaces an alias", value)
	}
}

func TestRareRecordsHaveTheBytesThatBINDGivesThem(t *testing.T) {
	for _, value := range rareRecords {
		checker := exec.Command(dnstest.Need(t, "named-rrchecker"), "-u", "-o", "a.ark.")
		checker.Stdin = strings.NewReader("IN " + value + "\n")
		out, err := checker.CombinedOutput()
		if err != nil {
			t.Errorf("BIND refuses %.60s: %s", value, out)
			continue
		}
		expectRdata(t, value, strings.Join(strings.Fields(string(out))[4:], ""))
	}
}

// Not every release of BIND knows these types, or these names of ports.
func TestNewTypesAreReadFromTheirText(t *testing.T) {
	for value, want := range map[string]string{
		"DSYNC CDS NOTIFY 5359 b.": "003B0114EF016200", "DSYNC CSYNC 1 53 b": "003E010035016201610361726B00",
		"HHIT YWJj": "616263", "BRID YW Jj": "616263", "IPN 1.2": "0000000100000002", "IPN 258": "0000000000000102",
		"WKS 192.0.2.1 TCP smtp FTP": "C00002010600000440", "WKS 192.0.2.1 sctp tcpmux rje qotd": "C000020184440040",
	} {
		expectRdata(t, value, want)
	}
}

func TestNumbersThatAreNamedOrLeftOutAreWrittenOut(t *testing.T) {
	digest := strings.Repeat("ab", 32)
	for typed, want := range map[string]string{
		"CERT ipkix 1 NSEC3RSASHA1 YWJj": "CERT 4 1 7 YWJj", "CERT PGP 1 ECC-GOST YWJj": "CERT 3 1 12 YWJj", "KEY 512 3 ED25519 YWJj": "KEY 512 3 15 YWJj",
		"TA 1 RSASHA256 SHA-256 " + digest: "TA 1 8 2 " + digest, "LOC 42 21 N 71 6 W 2m": "LOC 42 21 0 N 71 6 0 W 2m", "LOC 42 N 71 6 W 2m": "LOC 42 N 71 6 0 W 2m",
	} {
		if data, warnings, err := Mend("a.ark", nil, []byte("x "+typed)); string(data) != "x "+want || len(warnings) > 0 || err != nil {
			t.Errorf("%s is saved as %q, with %q and %v", typed, data, warnings, err)
		}
	}
}

func TestWhatAnImportCannotUseIsExplained(t *testing.T) {
	const soa = " 60 IN SOA a.example. b.example. 1 2 3 4 5\n@ A 192.0.2.1\n"
	for file, want := range map[string]string{
		"@" + soa + "www CNAME example.com.":                                                     `^\[\] .*--origin`,
		"example.com." + soa + "www CNAME example.net.":                                          `^\[\] \[left out the provider's own records: SOA\]$`,
		"example.com." + soa + "@ 0 TYPE65534 \\# 1 00\nk. 0 ANY TSIG hmac-sha256. 1 300 3 YWJj": `^\[\] .*SOA, TSIG, TYPE65534`,
		"example.com." + soa + "www A Parked":                                                    "not an IP address",
		"Type,Name,Value\nA,@,192.0.2.1":                                                         "not as CSV",
	} {
		imported, err := Import("a.ark", []byte(file), "")
		told := fmt.Sprint(err)
		if err == nil {
			told = fmt.Sprint(imported.Omissions, imported.Notes)
		}
		if !regexp.MustCompile(want).MatchString(told) {
			t.Errorf("%q gives %s, want %s", file, told, want)
		}
	}
}

func TestRecordsThatTheLibraryAltersKeepTheirBytesAndTheirRank(t *testing.T) {
	for value, want := range map[string]string{
		"ISDN 15": "023135", `ISDN "1 5"`: "03312035", `ISDN 1 ""`: "013100", `ISDN \# 2 0131`: "0131", `AMTRELAY \# 4 0004abcd`: "0004ABCD",
	} {
		records, _ := zone.Parse("a.ark", []byte("x "+value+"\nx CNAME b."))
		if got := rdataOf(Rewrite("a.ark", nil, records)); got != want {
			t.Errorf("%s is %s, want %s", value, got, want)
		}
	}
}

func TestAnUnknownPortIsNamed(t *testing.T) {
	if err := zone.Check("a.ark", []byte("x WKS 192.0.2.1 tcp imaps 8080 nonsense")); !strings.Contains(fmt.Sprint(err), `"nonsense" is not`) {
		t.Errorf("the error is %v", err)
	}
}

// NSD would refuse the whole zone.
func TestALongCAATagIsNotExported(t *testing.T) {
	for length, want := range map[int]bool{15: true, 16: false} {
		records, err := zone.Parse("a.ark", fmt.Appendf(nil, `@ CAA 0 %s "\""`, strings.Repeat("x", length)))
		if err != nil || rrtext.IsPortable(records[0]) != want {
			t.Errorf("a tag of %d characters gives %v, %v, and should be exported: %v", length, records, err, want)
		}
	}
}

func TestAnImportMovesTheTargetsOfEveryType(t *testing.T) {
	tried := map[uint16]bool{}
	for _, value := range []string{
		"NS %s", "CNAME %s", "DNAME %s", "PTR %s", "MB %s", "MD %s", "MF %s", "NSAP-PTR %s", "TALINK %s %s", "MX 1 %s", "AFSDB 1 %s", "KX 1 %s",
		"RT 1 %s", "LP 1 %s", "SVCB 1 %s", "HTTPS 1 %s ipv6hint=::ffff:192.0.2.1", "RP . %s", "PX 1 %s %s", "SRV 1 2 3 %s", `NAPTR 1 2 "" "" "" %s`,
		"DSYNC CDS 1 53 %s", "A6 64 ::1:2:3:4 %s", "A6 128 %s", "AMTRELAY 10 0 3 %s", "AMTRELAY 10 1 3 %s", "IPSECKEY 10 3 2 %s YWJj",
		"HIP 2 200100107B1A74DF365639CC39F1D578 YWJj %s %s",
	} {
		line := func(target string) []byte { return []byte("x 60 " + strings.ReplaceAll(value, "%s", target) + "\n") }
		tried[rrtext.TypeNumber(rrtext.TypeWord(value))] = true
		for written, moved := range map[string]string{
			"T.Example.com.": "t.a.ark.", "t": "t.a.ark.", "@": "a.ark.", "t.example.com": "t.a.ark.", "t.example.net": "t.example.net.",
		} {
			imported, err := Import("a.ark", line(written), "example.com")
			if err != nil {
				t.Errorf("%s: %v", line(written), err)
			} else if value == "MD %s" || value == "MF %s" { // BIND loads no zone that has one.
				if len(imported.Omissions) != 1 || imported.Omissions[0].Why != zone.ErrUnportable {
					t.Errorf("%q is imported as %q, without %v", line(written), imported.Data, imported.Omissions)
				}
			} else if got, want := rdataOf(imported.Data, nil), rdataOf(line(moved), nil); got != want || zone.Check("a.ark", line(moved)) != nil {
				t.Errorf("%q is imported as %q, which is %s, want %s", line(written), imported.Data, got, want)
			}
		}
	}
	for rrtype, blank := range dns.TypeToRR {
		if len(rrtext.NamesIn(blank())) > 0 && !tried[rrtype] && !rrtext.IsMailbox(rrtype, 0) && !slices.Contains(rrtext.OfZones, rrtype) && rrtype&0xff80 != 128 {
			t.Errorf("%v has a target, and is not tried", dns.Type(rrtype))
		}
	}
}

func TestRareRecordsThatAreMalformedAreRefused(t *testing.T) {
	for _, value := range []string{
		"NULL", `NULL \# 1`, `CAA 0 is-sue "a\"b"`, `CAA 256 issue "\""`, `CAA 0 issue "a" "b"`, `CAA 0 issue "open`, `CAA \# 3 000961`, `CAA \# 0`,
		"URI 1 2", "AMTRELAY 1 1 1 ::1", "AMTRELAY 1 2 1 192.0.2.1", `AMTRELAY \# 5 0a81cb0071`, "WKS ::1 6 25", "WKS 192.0.2.1 6 65535",
		"WKS 192.0.2.1 6 nonsense", "NSAP 47", "NSAP 0x4", "NSAP 0x", "DSYNC CDS 1 53", "DSYNC NONSENSE 1 53 b.", "DSYNC CDS 1 53 a..b",
		"DSYNC CDS 1 53 " + strings.Repeat("x.", 128), "A6 129 b.", "A6 0 x", "IPN 1.2.3", "IPN", "HHIT", "DOA 0 1 2",
	} {
		if records, err := zone.Parse("a.ark", []byte("x "+value)); err == nil || len(records) > 0 {
			t.Errorf("%s is served as %v", value, records)
		}
	}
}

// unportableRareRecord matches those of rareRecords that are read from stored data, and refused in a write.
var unportableRareRecord = regexp.MustCompile(`^(APL|APL \\# 0|NULL .*|WKS 192.0.2.1 17|CAA (0 \w{16}|\\# 18 0010).*|AMTRELAY \\# 2 0084)$`)
