package epp

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// A ds is the data of a DS record (RFC 5910).
type ds struct {
	KeyTag     uint16 `json:"key_tag"`
	Algorithm  uint8  `json:"algorithm"`
	DigestType uint8  `json:"digest_type"`
	Digest     string `json:"digest"` // in upper-case hexadecimal
}

func (d ds) String() string {
	return fmt.Sprintf("DS %d %d %d %s", d.KeyTag, d.Algorithm, d.DigestType, d.Digest)
}

func (d ds) node() *node {
	number := func(tag string, n int) *node { return leaf(tag, strconv.Itoa(n)) }
	return element("dsData", number("keyTag", int(d.KeyTag)), number("alg", int(d.Algorithm)), number("digestType", int(d.DigestType)), leaf("digest", d.Digest))
}

// refuseSignatureLife reads the only child that a <secDNS:chg> can have.
func refuseSignatureLife(parent *field) {
	if life := parent.maybe("maxSigLife"); life.present {
		life.reject(unimplementedOption, "does not apply, since the registry signs no zone")
	}
}

// readDS reads the children of a <secDNS:create>, <add> or <rem>.
func readDS(parent *field) []ds {
	refuseSignatureLife(parent)
	if len(parent.all("keyData")) > 0 {
		parent.reject(againstPolicy, "takes <dsData>, and not <keyData>")
	}
	return each(parent.all("dsData"), func(f *field) ds {
		f.maybe("keyData").ignore("flags", "protocol", "alg", "pubKey") // A server is free to ignore the key beside a digest.
		digest := f.one("digest")
		if _, err := hex.DecodeString(digest.text(2, 256)); err != nil {
			digest.reject(badValue, "must be hexadecimal")
		}
		return ds{uint16(f.one("keyTag").number(16)), uint8(f.one("alg").number(8)), uint8(f.one("digestType").number(8)), strings.ToUpper(digest.token())}
	})
}

// learn updates the domain's fields to agree with the DNS records that it publishes.
func (d *domain) learn(records zone.Records) {
	d.learnDelegation(records)
	for _, server := range d.Servers {
		if _, known := d.Hosts[server]; !known && parentOf(server) == d.Name {
			d.Hosts[server] = host{object: object{Created: time.Now()}, Addresses: each(records.Addresses(server+"."), addressOf)}
		}
	}
}

// learnDelegation is the part of learn that creates no host. If name servers are published, any hold has ended.
func (d *domain) learnDelegation(records zone.Records) {
	switch servers := records.Set(d.Name+".", dns.TypeNS); {
	case len(servers) > 0:
		d.Servers = each(servers, func(rr dns.RR) string { return strings.TrimSuffix(rr.(*dns.NS).Ns, ".") })
		d.DS = each(records.Set(d.Name+".", dns.TypeDS), func(rr dns.RR) ds {
			r := rr.(*dns.DS)
			return ds{r.KeyTag, r.Algorithm, r.DigestType, strings.ToUpper(r.Digest)}
		})
		delete(d.Statuses, clientHold)
	case len(d.Servers) > 0 && !d.has(clientHold):
		d.Servers, d.DS = nil, nil
	}
	for name, h := range d.Hosts {
		// Compare the addresses as sets, since the records list IPv4 first. A mere change of order must not void the
		// receipt of the host's last command.
		published := each(records.Addresses(name+"."), addressOf)
		if d.publishes(name) && len(without(published, h.Addresses))+len(without(h.Addresses, published)) > 0 {
			h.Addresses = published
			d.Hosts[name] = h
		}
	}
}

func addressOf(rr dns.RR) (address netip.Addr) {
	switch rr := rr.(type) {
	case *dns.A:
		address, _ = netip.AddrFromSlice(rr.A.To4())
	case *dns.AAAA:
		address, _ = netip.AddrFromSlice(rr.AAAA)
	}
	return address
}

// publishes reports whether the addresses of one of the domain's hosts belong in its record. A delegation hides all but its own glue.
func (d *domain) publishes(host string) bool { return !d.has(clientHold) && d.wouldPublish(host) }

// wouldPublish is publishes for a domain that is not on hold.
func (d *domain) wouldPublish(host string) bool {
	return len(d.Servers) == 0 || slices.Contains(d.Servers, host)
}

// rewrite returns data, changed to publish what the domain now has instead of what it had in before. Comments, TTLs and
// records that EPP knows nothing of stay as they are.
func (d *domain) rewrite(data []byte, before *domain) ([]byte, error) {
	had, _ := zone.Parse(d.Name, data)
	want, err := d.withoutHold(had, before)
	if err != nil {
		return nil, refuse(badValue, "%v", err)
	}
	// Check the records as if there were no hold. A bad one must be refused when it is added, or it would block the
	// later command that lifts the hold.
	wanted, _ := before.withoutHold(had, before)
	flaw := compose.CheckResolvable(want, d.Name, wanted)
	want = slices.DeleteFunc(want, func(rr dns.RR) bool {
		return d.governs(rr.Header()) && (d.has(clientHold) || len(d.Servers) == 0 && !isAddress(rr.Header()))
	})
	if _, includes := zone.IncludeOf(d.Name, data); d.has(clientHold) && !before.has(clientHold) && (len(want) > 0 || includes) {
		return nil, refuse(againstPolicy, "%s has records that were not set over EPP, and a hold would leave them in service", d.Name)
	}
	rewritten, err := compose.Rewrite(d.Name, data, want)
	if err := cmp.Or(err, flaw); err != nil {
		return nil, refuse(againstPolicy, "%v", err)
	}
	return rewritten, nil
}

// withoutHold returns the records that the domain would publish if none were held back. had are the records that it
// published in the state before.
func (d *domain) withoutHold(had zone.Records, before *domain) (zone.Records, error) {
	all := slices.DeleteFunc(slices.Clone(had), func(rr dns.RR) bool { return d.governs(rr.Header()) || before.governs(rr.Header()) })
	for _, rr := range d.records() {
		h := rr.Header()
		h.Class, h.Ttl = dns.ClassINET, zone.DefaultTTL
		if set := had.Set(h.Name, h.Rrtype); len(set) > 0 {
			h.Ttl = set[0].Header().Ttl
		}
		if err := rrtext.Normalize(rr); err != nil {
			return nil, err
		} else if !isAddress(h) || d.wouldPublish(strings.TrimSuffix(h.Name, ".")) {
			all = append(all, rr)
		}
	}
	return all, nil
}

func isAddress(h *dns.RR_Header) bool { return h.Rrtype == dns.TypeA || h.Rrtype == dns.TypeAAAA }

// governs reports whether a record is of a kind that the domain's fields stand for.
func (d *domain) governs(h *dns.RR_Header) bool {
	_, isHost := d.Hosts[strings.TrimSuffix(h.Name, ".")]
	return isHost && isAddress(h) || h.Name == d.Name+"." && (h.Rrtype == dns.TypeNS || h.Rrtype == dns.TypeDS)
}

// records returns all that the domain's fields stand for, published or not.
func (d *domain) records() (records zone.Records) {
	header := func(name string, rrtype uint16) dns.RR_Header { return dns.RR_Header{Name: name + ".", Rrtype: rrtype} }
	for _, server := range d.Servers {
		records = append(records, &dns.NS{Hdr: header(d.Name, dns.TypeNS), Ns: server + "."})
	}
	for _, s := range d.DS {
		records = append(records, &dns.DS{Hdr: header(d.Name, dns.TypeDS), KeyTag: s.KeyTag, Algorithm: s.Algorithm, DigestType: s.DigestType, Digest: s.Digest})
	}
	for _, name := range slices.Sorted(maps.Keys(d.Hosts)) {
		for _, address := range d.Hosts[name].Addresses {
			if address.Is4() {
				records = append(records, &dns.A{Hdr: header(name, dns.TypeA), A: address.AsSlice()})
			} else {
				records = append(records, &dns.AAAA{Hdr: header(name, dns.TypeAAAA), AAAA: address.AsSlice()})
			}
		}
	}
	return records
}
