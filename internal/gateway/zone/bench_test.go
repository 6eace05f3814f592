package zone

import "testing"

func BenchmarkAppendName(b *testing.B) {
	for name, data := range map[string]string{
		"address":    "@ A 192.0.2.1\n; a note",
		"delegation": "@ NS ns1.example.net.\n@ NS ns2.example.net.",
		"site":       "@ A 192.0.2.1\n@ AAAA 2001:db8::1\n@ 3600 IN MX 10 mail\n@ TXT \"v=spf1 mx -all\"\nwww CNAME @",
	} {
		b.Run(name, func(b *testing.B) {
			text, data := []byte(nil), []byte(data)
			b.ReportAllocs()
			for b.Loop() {
				text = AppendName(text[:0], "example.ark", data, nil)
			}
		})
	}
}
