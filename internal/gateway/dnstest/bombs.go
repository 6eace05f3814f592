package dnstest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// Pointer is a compression pointer to the name in a message's first question.
var Pointer = []byte{0xc0, 12}

// PointerBomb returns a query with the id 1, whose question has a name of 255 bytes that takes 1 kB as text. It has so many additional
// records of the root, each with the given type and data.
func PointerBomb(rrtype uint16, data []byte, records int) []byte {
	numbers := func(values ...uint16) []byte {
		encoded, _ := binary.Append(nil, binary.BigEndian, values)
		return encoded
	}
	label := func(size byte) []byte { return append([]byte{size}, make([]byte, size)...) }
	root := []byte{0}
	header := numbers(1, 0, 1, 0, 0, uint16(records))
	question := slices.Concat(label(63), label(63), label(63), label(61), root, numbers(dns.TypeSOA, dns.ClassINET))
	record := slices.Concat(root, numbers(rrtype, dns.ClassINET, 0, 0, uint16(len(data))), data)
	return slices.Concat(header, question, bytes.Repeat(record, records))
}

// HIPBomb returns a PointerBomb with one HIP record, whose list of servers is so many bytes of pointers.
func HIPBomb(size int) []byte {
	noTagOrKey := make([]byte, 4)
	return PointerBomb(dns.TypeHIP, append(noTagOrKey, bytes.Repeat(Pointer, size/len(Pointer))...), 1)
}

// ExpectBombsGoUnread sends a bomb to a server over UDP and TCP. A server that has unpacked a query repeats its question in the reply, as
// this one must for a harmless query of the same size.
func ExpectBombsGoUnread(t *testing.T, addr string) {
	t.Helper()
	const size, unknownType = 200, 65280 // It fits in the smallest datagram.
	for _, network := range []string{"udp", "tcp"} {
		if reply := exchangeRaw(t, network, addr, HIPBomb(size)); len(reply.Question) > 0 || reply.Rcode == dns.RcodeSuccess {
			t.Errorf("over %s the bomb gets %s, and %d questions back", network, dns.RcodeToString[reply.Rcode], len(reply.Question))
		}
		harmless := PointerBomb(unknownType, bytes.Repeat(Pointer, size/len(Pointer)), 1)
		if reply := exchangeRaw(t, network, addr, harmless); len(reply.Question) == 0 {
			t.Errorf("over %s the harmless query is not read", network)
		}
	}
}

func exchangeRaw(t *testing.T, network, addr string, packet []byte) *dns.Msg {
	t.Helper()
	conn, err := dns.Dial(network, addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	if _, err := conn.Write(packet); err != nil {
		t.Fatal(err)
	}
	packet, err = conn.ReadMsgHeader(nil) // ReadMsg would want the key of a signed reply.
	reply := new(dns.Msg)
	if err := cmp.Or(err, reply.Unpack(packet)); err != nil {
		t.Fatal(err)
	}
	return reply
}
