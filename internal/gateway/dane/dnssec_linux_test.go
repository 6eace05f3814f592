package dane

import (
	"crypto"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// Knot signs and serves the owners' zones. The registry sends readers to a server in front of it, which may tamper with the replies.
const knot, nestedKnot, front = "192.0.2.53", "192.0.2.55", "192.0.2.54"

func fromKnot(host, name string, qtype uint16) *dns.Msg {
	reply, _, err := (&dns.Client{Net: "tcp", Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name, qtype).SetEdns0(4096, true), host+":53")
	return must(reply, err)
}

// startKnot returns the DS records of some zones, each of which is given as its policy and its records.
func startKnot(t *testing.T, host string, zones map[string][2]string) map[string]string {
	recipe := "policy:\n  - id: nsec\n    algorithm: ed25519\n  - id: nsec3\n    nsec3: on\n    nsec3-iterations: 2\n" +
		"  - id: opt-out\n    nsec3: on\n    nsec3-opt-out: on\nzone:\n"
	for name, z := range zones {
		file := dnstest.File(t, "zone", "@ SOA ns hostmaster 1 1800 900 604800 86400\n@ NS ns\nns A "+host+"\n"+z[1])
		recipe += fmt.Sprintf("  - domain: %s\n    file: %s\n    dnssec-signing: on\n    dnssec-policy: %s\n", name, file, z[0])
	}
	dnstest.Knot(t, host, recipe)
	signers := map[string]string{}
	for name := range zones {
		dnstest.AwaitZone(t, host+":53", name)
		for _, key := range only[*dns.DNSKEY](fromKnot(host, name, dns.TypeDNSKEY).Answer) {
			if key.Flags&dns.SEP != 0 {
				signers[name] = key.ToDS(dns.SHA256).String() + "\n"
			}
		}
	}
	return signers
}

// A tamper returns the reply that the reader gets in place of Knot's, or nil to leave that.
type tamper func(q dns.Question, honest *dns.Msg) *dns.Msg

func startFront(t *testing.T, tampering *atomic.Pointer[tamper]) {
	handler := dns.HandlerFunc(func(w dns.ResponseWriter, m *dns.Msg) {
		reply := fromKnot(knot, m.Question[0].Name, m.Question[0].Qtype)
		if tamper := tampering.Load(); tamper != nil {
			if changed := (*tamper)(m.Question[0], reply); changed != nil {
				reply = changed
			}
		}
		reply.Id, reply.Question, reply.Compress = m.Id, m.Question, true
		w.WriteMsg(reply)
	})
	go dns.ActivateAndServe(nil, must(net.ListenPacket("udp", front+":53")), handler)
}

func TestDelegatedSites(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		nested := startKnot(t, nestedKnot, map[string][2]string{"in.nsec.ark.": {"nsec3", hosts}, "loose.nsec.ark.": {"nsec", hosts}})
		below := "in NS ns.in\nns.in A " + nestedKnot + "\n" + nested["in.nsec.ark."] + "loose NS ns.loose\nns.loose A " + nestedKnot + "\n"
		signers := startKnot(t, knot, map[string][2]string{
			"nsec.ark.": {"nsec", hosts + below}, "nsec3.ark.": {"nsec3", hosts}, "sub.part.ark.": {"nsec", hosts},
			"lacking.ark.": {"nsec", hosts}, "replaced.ark.": {"nsec", hosts},
		})
		var tampering atomic.Pointer[tamper]
		startFront(t, &tampering)
		delegation := "@ NS ns\nns A " + front + "\n"
		names := map[string]string{
			"other.ark": other, "nsec.ark": delegation + signers["nsec.ark."], "nsec3.ark": delegation + signers["nsec3.ark."],
			"part.ark":    "sub NS ns.servers.ark.\n" + signers["sub.part.ark."] + "@ CNAME lacking.ark.\n_443._tcp" + pin("f"),
			"servers.ark": "ns A " + front, "lacking.ark": delegation,
			"replaced.ark": delegation + strings.Replace(signers["nsec.ark."], "nsec.", "replaced.", 1),
		}
		expect := func(t *testing.T, host, want string) {
			t.Helper()
			if got := find(t, names, host); got != want {
				t.Errorf("%s: want %s, got %s", host, want, got)
			}
		}
		for _, top := range []string{"nsec.ark", "nsec3.ark", "sub.part.ark", "in.nsec.ark"} {
			for host, want := range wanted {
				expect(t, host+top, want)
			}
		}
		for _, host := range []string{"lacking.ark", "replaced.ark", "loose.nsec.ark"} {
			expect(t, host, ErrUnsigned.Error())
		}
		expect(t, "part.ark", "f [192.0.2.1 2001:db8::1]") // Only its addresses come from the zone that nothing proves.

		for _, top := range []string{"nsec.ark.", "nsec3.ark."} {
			for what, attack := range attacks(top) {
				t.Run(top+" "+what, func(t *testing.T) {
					tampering.Store(&attack.tamper)
					expect(t, plain(attack.host), ErrUnsigned.Error())
				})
			}
		}

		t.Run("the time of a signature", func(t *testing.T) {
			for age, want := range map[time.Duration]string{0: "f [192.0.2.1 2001:db8::1]", 3 * time.Hour: ErrUnsigned.Error(), -3 * time.Hour: ErrUnsigned.Error()} {
				s := newSigner("nsec.ark.", age)
				names["nsec.ark"] = delegation + s.key.ToDS(dns.SHA256).String()
				tampering.Store(new(s.impersonate(true)))
				expect(t, "nsec.ark", want)
			}
		})
	})
}

type attack struct {
	host string
	tamper
}

// attacks returns what somebody on the path can make of a zone's true records, and of a key of their own.
func attacks(top string) map[string]attack {
	// instead answers a question with the records for another name, which stand at the name that was asked for if they are moved.
	instead := func(name string, qtype uint16, other string, moved bool) tamper {
		return func(q dns.Question, _ *dns.Msg) *dns.Msg {
			if q.Name != name || q.Qtype != qtype {
				return nil
			}
			reply := fromKnot(knot, other, qtype)
			for _, rr := range reply.Answer {
				if moved && rr.Header().Name == other {
					rr.Header().Name = name
				}
			}
			return reply
		}
	}
	edit := func(change func(rr dns.RR) (keep bool)) tamper {
		return func(_ dns.Question, reply *dns.Msg) *dns.Msg {
			for _, section := range []*[]dns.RR{&reply.Answer, &reply.Ns} {
				*section = slices.DeleteFunc(*section, func(rr dns.RR) bool { return !change(rr) })
			}
			return reply
		}
	}
	without := func(types ...uint16) tamper {
		return edit(func(rr dns.RR) bool {
			sig, ok := rr.(*dns.RRSIG)
			return !slices.Contains(types, rr.Header().Rrtype) && !(ok && slices.Contains(types, sig.TypeCovered))
		})
	}
	// everyDenial offers all the zone's proofs that one would think of, with a wildcard's answer or with none.
	everyDenial := func(host string, answer tamper) attack {
		return attack{host, func(q dns.Question, honest *dns.Msg) *dns.Msg {
			if q.Name != zone.PinHost(host, 443) {
				return nil
			}
			reply := answer(q, honest)
			for _, near := range []string{q.Name, "_tcp." + host, "x." + q.Name, "_444._tcp." + host} {
				reply.Ns = append(reply.Ns, fromKnot(knot, near, dns.TypeMX).Ns...)
			}
			reply.Ns = dns.Dedup(reply.Ns, nil)
			return reply
		}}
	}
	own, ann := "own."+top, "ann.users."+top
	return map[string]attack{
		"no signatures": {top, without(dns.TypeRRSIG)},
		"another pin": {top, edit(func(rr dns.RR) bool {
			if pin, ok := rr.(*dns.TLSA); ok {
				pin.Certificate = strings.Repeat("f", 64)
			}
			return true
		})},
		"another target": {"www." + top, edit(func(rr dns.RR) bool {
			if alias, ok := rr.(*dns.CNAME); ok {
				alias.Target = "other.ark."
			}
			return true
		})},
		"another host's pin":              {top, instead("_443._tcp."+top, dns.TypeTLSA, "_443._tcp."+own, true)},
		"a wildcard with no proof":        {"bob.users." + top, without(dns.TypeNSEC, dns.TypeNSEC3)},
		"a wildcard for a host's own pin": everyDenial(ann, instead("_443._tcp."+ann, dns.TypeTLSA, "_443._tcp.bob.users."+top, true)),
		"an alias's pin withheld":         everyDenial(own, without(dns.TypeTLSA)),
		"a wildcard's pin withheld":       everyDenial("bob.users."+top, without(dns.TypeTLSA)),
		"another host's denial":           {own, instead("_443._tcp."+own, dns.TypeTLSA, "_443._tcp.away."+top, false)},
		"a key of its own":                {top, newSigner(top, 0).impersonate(true)},
		"a key beside the true ones":      {top, newSigner(top, 0).impersonate(false)},
		"a zone of its own":               {top, newSigner("_tcp."+top, 0).impersonate(true)},
		"the zone above":                  {top, newSigner("ark.", 0).impersonate(true)},
	}
}

type signer struct {
	key    *dns.DNSKEY
	secret crypto.Signer
	age    time.Duration // of its signatures, which are good for an hour on either side
}

func newSigner(apex string, age time.Duration) signer {
	key := &dns.DNSKEY{Hdr: dns.RR_Header{Name: apex, Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: dns.ZONE | dns.SEP, Protocol: 3, Algorithm: dns.ED25519}
	for {
		if secret := must(key.Generate(256)); key.KeyTag() != 0 { // The library does not sign under that tag.
			return signer{key, secret.(crypto.Signer), age}
		}
	}
}

// impersonate signs a pin, the zone's keys and its DS record with the signer's key.
func (s signer) impersonate(alone bool) tamper {
	return func(q dns.Question, reply *dns.Msg) *dns.Msg {
		var set []dns.RR
		switch {
		case q.Qtype == dns.TypeTLSA:
			set = []dns.RR{must(dns.NewRR(q.Name + pin("f")))}
		case q.Name != s.key.Hdr.Name || q.Qtype != dns.TypeDS && q.Qtype != dns.TypeDNSKEY:
			return nil
		case q.Qtype == dns.TypeDS:
			set = []dns.RR{s.key.ToDS(dns.SHA256)}
		case alone:
			set = []dns.RR{dns.Copy(s.key)}
		default:
			set = append(slices.DeleteFunc(reply.Answer, func(rr dns.RR) bool { return rr.Header().Rrtype != dns.TypeDNSKEY }), dns.Copy(s.key))
		}
		made := time.Now().Add(-s.age)
		sig := &dns.RRSIG{
			Algorithm: s.key.Algorithm, KeyTag: s.key.KeyTag(), SignerName: s.key.Hdr.Name,
			Inception: uint32(made.Add(-time.Hour).Unix()), Expiration: uint32(made.Add(time.Hour).Unix()),
		}
		must(0, sig.Sign(s.secret, set))
		reply.Rcode, reply.Answer, reply.Ns = dns.RcodeSuccess, append(set, sig), nil
		return reply
	}
}
