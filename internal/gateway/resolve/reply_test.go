package resolve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

// resolverBehind returns a resolver whose upstream gives the replies that fill makes, over TCP.
func resolverBehind(t *testing.T, fill func(name string, reply *dns.Msg)) *Resolver {
	handler := dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		reply.Compress, reply.Truncated = true, w.LocalAddr().Network() == "udp"
		if !reply.Truncated {
			fill(query.Question[0].Name, reply)
		}
		w.WriteMsg(reply)
	})
	for {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { tcp.Close() })
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err != nil {
			continue // Another program has this port for UDP.
		}
		t.Cleanup(func() { udp.Close() })
		go dns.ActivateAndServe(tcp, nil, handler)
		go dns.ActivateAndServe(nil, udp, handler)
		return &Resolver{Upstream: Upstream{fixed: []netip.AddrPort{netip.MustParseAddrPort(tcp.Addr().String())}}}
	}
}

// largeProof takes 7 kB in a reply, and over 100 kB once it is unpacked.
func largeProof(name string) dns.RR {
	proof := &dns.NSEC{Hdr: header(name, dns.TypeNSEC), NextDomain: "."}
	for rrtype := range uint16(55_000) {
		proof.TypeBitMap = append(proof.TypeBitMap, rrtype)
	}
	return proof
}

func TestAnAliasIntoTheRegistryComesWithoutTheRootsDenialOfIt(t *testing.T) {
	r := resolverBehind(t, func(name string, reply *dns.Msg) {
		reply.Rcode, reply.Answer = dns.RcodeNameError, []dns.RR{&dns.CNAME{Hdr: header(name, dns.TypeCNAME), Target: "a.ark."}}
		for from, to := range map[string]string{".": "aaa.", "archi.": "army.", "*.example.org.": "z.example.org."} {
			reply.Ns = append(reply.Ns, &dns.NSEC{Hdr: header(from, dns.TypeNSEC), NextDomain: to})
		}
	})
	r.Gateway = func(context.Context, *dns.Msg) (*dns.Msg, error) {
		return &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}, Answer: []dns.RR{&dns.A{Hdr: header("a.ark.", dns.TypeA)}}}, nil
	}
	whole, err := r.Resolve(t.Context(), Question{Name: "www.example.org.", Type: dns.TypeA, DNSSEC: true}, nil)
	if err != nil || len(whole.Answer) != 2 || len(whole.Ns) != 1 || owner(whole.Ns[0]) != "*.example.org." {
		t.Errorf("the answer should have only the wildcard's proof: %v, %v", whole, err)
	}
}

func TestAllTheStepsOfAQueryShareOneBudget(t *testing.T) {
	r := resolverBehind(t, func(name string, reply *dns.Msg) {
		reply.Ns = []dns.RR{largeProof(name)}
		if len(name) < 30 {
			reply.Answer = []dns.RR{&dns.CNAME{Hdr: header(name, dns.TypeCNAME), Target: "a." + name}}
		}
	})
	if _, err := r.Resolve(t.Context(), Question{Name: "org.", Type: dns.TypeA}, nil); !errors.Is(err, errTooLarge) {
		t.Errorf("a chain of 14 large replies ends with the error %v", err)
	}
}

func TestLookupsOfServersWithoutGlueShareTheBudgetOfTheirQuery(t *testing.T) {
	r := resolverBehind(t, func(name string, reply *dns.Msg) { reply.Ns = []dns.RR{largeProof(name)} })
	referring := new(dns.Msg)
	for i := range 4 {
		referring.Ns = append(referring.Ns, &dns.NS{Hdr: header("a.ark.", dns.TypeNS), Ns: fmt.Sprintf("ns%d.org.", i)})
	}
	query := task{Resolver: r, ctx: t.Context()}
	query.resolve(Question{Name: "a.ark.", Type: dns.TypeA}, referring)
	if _, err := query.resolve(Question{Name: "org.", Type: dns.TypeA}, nil); !errors.Is(err, errTooLarge) {
		t.Errorf("after eight lookups with large replies, the next ends with the error %v", err)
	}
}

func TestALongChainDoesNotMultiplyTheWorkOnOtherRecords(t *testing.T) {
	const others = 5000
	reply := &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}}
	for host := range maxChain {
		reply.Answer = append(reply.Answer, alias(host))
	}
	for range others {
		// Each look at this record makes a copy of its owner in lower case.
		reply.Answer = append(reply.Answer, &dns.NULL{Hdr: header("Other.a.ark.", dns.TypeNULL)})
	}
	r := Resolver{Gateway: func(context.Context, *dns.Msg) (*dns.Msg, error) { return reply, nil }}
	resolve := func() { r.Resolve(t.Context(), Question{Name: "h0.a.ark.", Type: dns.TypeA}, nil) }
	if allocations := testing.AllocsPerRun(1, resolve); allocations > 4*others {
		t.Errorf("it takes %v allocations", allocations)
	}
}

func TestThousandsOfAddressesFitInTheBudget(t *testing.T) {
	for length, count := range map[int]int{75: 4085, 98: 3000} {
		r := resolverBehind(t, func(name string, reply *dns.Msg) {
			reply.Answer = slices.Repeat([]dns.RR{&dns.A{Hdr: header(name, dns.TypeA), A: net.IP{192, 0, 2, 1}}}, count)
		})
		name := strings.Repeat("x", 60) + "." + strings.Repeat("y", length-62) + "."
		if whole, err := r.Resolve(t.Context(), Question{Name: name, Type: dns.TypeA}, nil); err != nil || len(whole.Answer) != count {
			t.Errorf("%d addresses at a name of %d characters: %v", count, length, err)
		}
	}
}

func TestARecordIsPassedOnAsItCame(t *testing.T) {
	for rrtype, data := range map[uint16]string{
		dns.TypeURI:      "\x00\x0a\x00\x01" + `a\b`,
		dns.TypeCAA:      "\x00\x05issue" + `a\b` + strings.Repeat("c", 2000),
		dns.TypeAMTRELAY: "\x0a\x81\xcb\x00\x71\x0f",
		dns.TypeHTTPS:    "\x00\x01\x00\x00\x06\x00\x10" + strings.Repeat("\x00", 10) + "\xff\xff\xc0\x00\x02\x01", // ipv6hint=::ffff:192.0.2.1
		dns.TypeSVCB:     "\x00\x01\x01a\x00\x00\x03\x00\x01x\x00\x01\x00\x00",                                     // a short port, and keys out of order
		dns.TypeAPL:      "\x00\x09\x08\x01\x0a",                                                                   // a family that the library lacks
		dns.TypeTXT:      "\x20cut short",
		dns.TypeNSEC:     "\x00\x00\x00", // an empty window
	} {
		r := resolverBehind(t, func(name string, reply *dns.Msg) {
			reply.Answer = []dns.RR{&dns.RFC3597{Hdr: header(name, rrtype), Rdata: fmt.Sprintf("%x", data)}}
		})
		whole, err := r.Resolve(t.Context(), Question{Name: "org.", Type: rrtype}, nil)
		if err != nil {
			t.Errorf("%v: %v", dns.Type(rrtype), err)
		} else if packet, err := whole.Pack(); !bytes.HasSuffix(packet, []byte(data)) {
			t.Errorf("%v is passed on as %q, with the error %v", dns.Type(rrtype), packet, err)
		}
	}
}

// FuzzUnpackVerbatim holds it against the library. What both read must have the same header, questions and headers of records.
func FuzzUnpackVerbatim(f *testing.F) {
	m := new(dns.Msg).SetQuestion("h0.a.ark.", dns.TypeA).SetEdns0(maxUDP, true)
	m.Compress, m.Rcode, m.Answer, m.Ns = true, dns.RcodeBadCookie, []dns.RR{alias(0), alias(1)}, []dns.RR{alias(2)}
	packet, _ := m.Pack()
	for size := range len(packet) + 1 {
		f.Add(packet[:size])
	}
	outline := func(m *dns.Msg) string {
		text := fmt.Sprint(m.MsgHdr, m.Question, len(m.Answer), len(m.Ns))
		for _, rr := range slices.Concat(m.Answer, m.Ns, m.Extra) {
			text += fmt.Sprint(*rr.Header())
		}
		return text
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		var want dns.Msg
		if got, err := UnpackVerbatim(packet); err == nil && want.Unpack(packet) == nil && outline(got) != outline(&want) {
			t.Errorf("it reads %s, and the library %s", outline(got), outline(&want))
		}
	})
}

func TestACompressedTargetIsPassedOnWhole(t *testing.T) {
	r := resolverBehind(t, func(name string, reply *dns.Msg) {
		reply.Answer = []dns.RR{&dns.RFC3597{Hdr: header(name, dns.TypeHTTPS), Rdata: "0000" + "0161" + "c00c"}}
	})
	whole, err := r.Resolve(t.Context(), Question{Name: "org.", Type: dns.TypeHTTPS}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if packet, err := whole.Pack(); !bytes.HasSuffix(packet, []byte("\x00\x00\x01a\x03org\x00")) {
		t.Errorf("it is passed on as %q, with the error %v", packet, err)
	}
}

func TestAnUpstreamThatDoesNotRecurseDeniesNothing(t *testing.T) {
	r := resolverBehind(t, func(_ string, reply *dns.Msg) {
		reply.Ns = []dns.RR{&dns.NS{Hdr: header(".", dns.TypeNS), Ns: "a.root-servers.net."}}
	})
	q := Question{Name: "example.org.", Type: dns.TypeTXT}
	if whole, err := r.Resolve(t.Context(), q, nil); err == nil {
		t.Errorf("its referral is passed on as\n%v", whole)
	}
	second := resolverBehind(t, func(name string, reply *dns.Msg) {
		reply.RecursionAvailable, reply.Answer = true, []dns.RR{&dns.TXT{Hdr: header(name, dns.TypeTXT), Txt: []string{"hi"}}}
	})
	r.Upstream.fixed = append(r.Upstream.fixed, second.Upstream.fixed...)
	if whole, err := r.Resolve(t.Context(), q, nil); err != nil || len(whole.Answer) != 1 {
		t.Errorf("the next upstream has the answer, and the resolver gives %v, %v", whole, err)
	}
}
