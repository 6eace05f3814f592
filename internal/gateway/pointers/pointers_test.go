package pointers

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// namesOf returns the names that the library has unpacked in a record's data. Its tags mark those fields.
func namesOf(rr dns.RR) (names []string) {
	value := reflect.ValueOf(rr).Elem()
	for _, field := range reflect.VisibleFields(value.Type()) {
		if tag := field.Tag.Get("dns"); !strings.HasSuffix(tag, "domain-name") && !strings.HasSuffix(tag, "host") {
			continue
		}
		switch v := value.FieldByIndex(field.Index).Interface().(type) {
		case string:
			names = append(names, v)
		case []string:
			names = append(names, v...)
		}
	}
	return names
}

// textOf returns the size of the names in an unpacked message, leaving out the root's, which takes no memory.
func textOf(m *dns.Msg) (size int) {
	var names []string
	for _, q := range m.Question {
		names = append(names, q.Name)
	}
	for _, rr := range slices.Concat(m.Answer, m.Ns, m.Extra) {
		names = append(append(names, rr.Header().Name), namesOf(rr)...)
	}
	for _, name := range names {
		if name != "." {
			size += len(name)
		}
	}
	return size
}

// pointingRecords returns messages of one record, for every type and place in which the library follows a pointer. It finds them by
// trial, so a type that a later library adds is among them.
func pointingRecords() (packets [][]byte) {
	for _, rrtype := range slices.Sorted(maps.Keys(dns.TypeToRR)) {
		for _, start := range [][]byte{{}, {0, 3}, {1}, {0, 0, 0, 1}, {0, 0, 0, 0, 1, 0, 2}} { // for a gateway's type, and for lengths
			for zeros := range 20 {
				packet := dnstest.PointerBomb(rrtype, slices.Concat(start, make([]byte, zeros), dnstest.Pointer), 1)
				var m dns.Msg
				if m.Unpack(packet) == nil && strings.Contains(strings.Join(namesOf(m.Extra[0]), ""), m.Question[0].Name) {
					packets = append(packets, packet)
				}
			}
		}
	}
	return packets
}

func TestAPointerIsPaidForWhereverTheLibraryFollowsOne(t *testing.T) {
	types := map[uint16]bool{}
	for _, packet := range pointingRecords() {
		var m dns.Msg
		m.Unpack(packet)
		rrtype := m.Extra[0].Header().Rrtype
		types[rrtype] = true
		const recordAt = headerSize + 255 + questionTail
		lists := itemSize * itemsIn(rrtype, packet[recordAt+1+recordTail:])
		w := walker{packet: packet, memoryLeft: lists + len(m.Question[0].Name)} // a little less than the pointer costs
		if _, err := w.record(recordAt); err == nil {
			t.Errorf("the pointer is not paid for in the %v record that ends %x", dns.Type(rrtype), packet[len(packet)-24:])
		}
	}
	if len(types) < 32 {
		t.Errorf("pointers were found in only %d types", len(types))
	}
}

func TestAListIsPaidForInEveryTypeThatHasOne(t *testing.T) {
	for rrtype, newRecord := range dns.TypeToRR {
		for _, field := range reflect.VisibleFields(reflect.TypeOf(newRecord()).Elem()) {
			isList := field.Type.Kind() == reflect.Slice && field.Type.Elem().Kind() != reflect.Uint8
			if isList && itemsIn(rrtype, make([]byte, 100)) < 100 {
				t.Errorf("%v has the list %s", dns.Type(rrtype), field.Name)
			}
		}
	}
}

func bombs() map[string][]byte {
	header := func(questions byte) []byte { return []byte{0, 1, 0, 0, 0, questions, 0, 0, 0, 0, 0, 0} }
	question := dnstest.PointerBomb(0, nil, 0)[headerSize:]
	return map[string][]byte{
		"a list of pointers":          dnstest.HIPBomb(4000),
		"a short list of pointers":    dnstest.HIPBomb(20),
		"a list of partial pointers":  dnstest.PointerBomb(dns.TypeHIP, slices.Concat(make([]byte, 4), []byte{1, 'a', 0xc0, headerSize + 64}), 1),
		"a list of empty strings":     dnstest.PointerBomb(dns.TypeTXT, make([]byte, 60_000), 1),
		"many records":                dnstest.PointerBomb(dns.TypeNS, dnstest.Pointer, 100),
		"many long records":           dnstest.PointerBomb(dns.TypeRRSIG, slices.Concat(make([]byte, 18), dnstest.Pointer, make([]byte, 20)), 1000),
		"many questions":              slices.Concat(header(100), question, bytes.Repeat(slices.Concat(dnstest.Pointer, []byte{0, 1, 0, 1}), 99)),
		"a pointer that is in a loop": slices.Concat(header(1), dnstest.Pointer, []byte{0, 1, 0, 1}),
	}
}

func TestABombIsRefusedAndOnlyItsHeaderIsRead(t *testing.T) {
	for what, packet := range bombs() {
		var m dns.Msg
		passed := guard{}.safePartOf(packet)
		if m.Unpack(passed); check(packet) == nil || len(passed) != headerSize || m.Id != 1 || textOf(&m) > 0 {
			t.Errorf("%s: %d bytes are passed on, with id %d and %d bytes of names", what, len(passed), m.Id, textOf(&m))
		}
		if allocations := testing.AllocsPerRun(10, func() { check(packet) }); allocations > 0 {
			t.Errorf("%s: measuring it takes %v allocations", what, allocations)
		}
	}
}

func honestMessages(t testing.TB) map[string][]byte {
	message := func(count int, format string) []byte {
		m := new(dns.Msg).SetQuestion("a.ark.", dns.TypeSOA)
		for i := range count {
			rr, err := dns.NewRR(strings.ReplaceAll(format, "%", fmt.Sprint(i%250)))
			if err != nil {
				t.Fatal(err)
			}
			m.Ns = append(m.Ns, rr)
		}
		m.Compress = true
		packet, err := m.Pack()
		if err != nil || len(packet) > dns.MaxMsgSize {
			t.Fatal(len(packet), err)
		}
		return packet
	}
	long := strings.Repeat(strings.Repeat("x", 60)+".", 4) + "a.ark."
	return map[string][]byte{
		"300 records with two of the longest names":     message(300, "www."+long+" PTR %."+long),
		"300 records that are nothing but two pointers": message(300, "www."+long+" CNAME www."+long),
		"4,000 addresses":               message(4000, "a-host-with-many-addresses.region-1.cloud.example.org. A 192.0.2.%"),
		"60 kB of text":                 message(230, "a.ark. TXT %"+strings.Repeat("x", 250)),
		"services in UTF-8":             message(200, "_ipp._tcp.a.ark. PTR 打印机%._ipp._tcp.a.ark."),
		"data that looks like pointers": message(20, "a.ark. TYPE4000 \\# 3000 "+strings.Repeat("c00c", 1500)),
		"HIP, as it should be":          message(10, "a.ark. HIP 2 c00c wAzADA== one.a.ark. two.a.ark."),
	}
}

func TestHonestMessagesPassHoweverWellTheyCompress(t *testing.T) {
	for what, packet := range honestMessages(t) {
		if passed := (guard{}).safePartOf(packet); !bytes.Equal(passed, packet) {
			t.Errorf("%s: %d bytes of %d are passed on, and the check says %v", what, len(passed), len(packet), check(packet))
		}
	}
}

// FuzzCheck holds the walker against the library. What passes must be within the bound, and what the library reads must not be called
// malformed, unless it has a HIP record.
func FuzzCheck(f *testing.F) {
	for _, packet := range slices.Concat(pointingRecords(), slices.Collect(maps.Values(bombs())), slices.Collect(maps.Values(honestMessages(f)))) {
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		var m dns.Msg
		verdict, err := check(packet), m.Unpack(packet)
		isHIP := func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeHIP }
		switch {
		case verdict == nil && textOf(&m) > memoryAllowed(packet):
			t.Errorf("%d bytes pass, and have %d bytes of names", len(packet), textOf(&m))
		case verdict == errMalformed && err == nil && !slices.ContainsFunc(slices.Concat(m.Answer, m.Ns, m.Extra), isHIP):
			t.Errorf("this is called malformed:\n%v", &m)
		}
	})
}
