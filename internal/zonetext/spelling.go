package zonetext

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Zone text can spell one host in many ways. If a gateway recognised a name server that the writer had missed, that
// server would have no pin, and would pass to whoever claimed its name next. So hosts are brought to one spelling here,
// as in JavaScript and Python.

var escape = regexp.MustCompile(`(?s)\\([0-9]{3}|.)`)

// respelt returns a host in lower case, with an escape only for each byte that no host name has.
func respelt(host string) string {
	if !strings.Contains(host, `\`) {
		return host
	}
	return escape.ReplaceAllStringFunc(host, func(escaped string) string {
		if b, err := strconv.ParseUint(escaped[1:], 10, 8); err == nil && len(escaped) == len(`\000`) {
			return spelt(byte(b))
		}
		return spelt(escaped[1])
	})
}

func spelt(b byte) string {
	if 'A' <= b && b <= 'Z' {
		b += 'a' - 'A'
	}
	if 'a' <= b && b <= 'z' || '0' <= b && b <= '9' || strings.IndexByte("_*-", b) >= 0 {
		return string(b)
	}
	return fmt.Sprintf(`\%03d`, b)
}

// server returns the absolute host of an NS record, or "". The value may be in the generic form of RFC 3597.
func (l line) server() string {
	if len(l.values) == 1 {
		return l.absolute(l.values[0])
	}
	if len(l.values) < 3 || l.values[0] != `\#` {
		return ""
	}
	wire, _ := hex.DecodeString(strings.Join(l.values[2:], ""))
	var host strings.Builder
	for ; len(wire) > 0 && wire[0] > 0 && int(wire[0]) < len(wire); wire = wire[1+int(wire[0]):] {
		for _, b := range wire[1:][:wire[0]] {
			host.WriteString(spelt(b))
		}
		host.WriteByte('.')
	}
	return host.String()
}

// isNS reports whether a word is that type, by its name or its number.
func isNS(kind string) bool {
	number, isNumbered := strings.CutPrefix(kind, "type")
	return kind == "ns" || isNumbered && strings.TrimLeft(number, "0") == "2"
}
