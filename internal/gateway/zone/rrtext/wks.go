package rrtext

import (
	_ "embed"
	"fmt"
	"strconv"
	"strings"
	"sync"
)

// A WKS record may give its protocol and its ports by name (RFC 1035, section 3.4.2). BIND looks those up in the machine's own lists, which
// would make gateways disagree, so the lists are built in. They hold IANA's names for the well-known ports, 0 to 1023, and the names and
// aliases that Debian has for other ports and for protocols. Stored data must keep its meaning, so a name's number may never change.
var (
	//go:embed ports.txt
	portList string
	//go:embed protocols.txt
	protocolList string

	ports, protocols = numbersIn(portList), numbersIn(protocolList)
)

func numbersIn(list string) func() map[string]uint64 {
	return sync.OnceValue(func() map[string]uint64 {
		numbers := map[string]uint64{}
		for pair := range strings.FieldsSeq(list) {
			name, number, _ := strings.Cut(pair, "=")
			numbers[name], _ = strconv.ParseUint(number, 10, 16)
		}
		return numbers
	})
}

func (e *encoder) wks() {
	e.add(e.address(32)...)
	e.number(8, protocols())
	for start := len(e.data); len(e.words) > 0; {
		port := int(e.parse(e.word(), 16, ports()))
		e.add(make([]byte, max(0, start+port/8+1-len(e.data)))...)
		e.data[start+port/8] |= 0x80 >> (port % 8)
	}
}

// unknownPort returns an error for the first port in a WKS record's value that is neither a number nor a known name.
func unknownPort(value []string) error {
	for _, word := range value[min(2, len(value)):] {
		if _, err := strconv.Atoi(word); err != nil && ports()[strings.ToLower(word)] == 0 {
			return fmt.Errorf("%.80q is not the name of a well-known port: write its number", word)
		}
	}
	return nil
}
