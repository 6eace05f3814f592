package dane

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// The DNS library checks signatures, digests and hashes. This file walks the chain of trust, from the registry's DS
// record down to a reply. It refuses whatever is not proven, so unlike a resolver it never has to prove that a zone is
// unsigned.

// Signatures and digests that rest on SHA-1 can be forged, so they prove nothing.
var (
	algorithms = []uint8{dns.RSASHA256, dns.RSASHA512, dns.ECDSAP256SHA256, dns.ECDSAP384SHA384, dns.ED25519}
	digests    = []uint8{dns.SHA256, dns.SHA384}
)

// prove returns nil if a reply's records, or its lack of them, are proven to come from the owner.
func (s *search) prove(r *reply) error {
	if r.cut == "" {
		return nil
	}
	if err := s.validate(r); err != nil {
		return fmt.Errorf("%s is delegated to its owner's name servers, and their answer %w: %w", plain(r.cut), ErrUnsigned, err)
	}
	return nil
}

func (s *search) validate(r *reply) error {
	if _, err := s.keysOf(r.cut, r.cut); err != nil {
		return err
	}
	if len(r.set) == 0 {
		if !slices.ContainsFunc(s.denials(r), func(d denial) bool { return d.lacks(r.name, r.qtype) }) {
			return fmt.Errorf("nothing shows that %s has no %v record", plain(r.name), dns.Type(r.qtype))
		}
		return nil
	}
	sig, err := s.signature(r, r.set)
	if err != nil {
		return err
	}
	// A wildcard's signature is valid for every name under it, even one that has records of its own. So the zone must
	// also prove that this name has none.
	if host := sig.Hdr.Name; isExpanded(sig) {
		closer, _ := dns.PrevLabel(host, int(sig.Labels)+1)
		shows := func(d denial) bool { return d.zone == signerOf(sig) && d.missing(host[closer:]) }
		if !slices.ContainsFunc(s.denials(r), shows) {
			return fmt.Errorf("nothing shows that a wildcard answers for %s", plain(host))
		}
	}
	return nil
}

func signerOf(sig *dns.RRSIG) string { return strings.ToLower(sig.SignerName) }

// isExpanded reports whether a signature was made for a wildcard, and not for the host that it stands at.
func isExpanded(sig *dns.RRSIG) bool {
	return int(sig.Labels) < dns.CountLabel(strings.TrimPrefix(sig.Hdr.Name, "*."))
}

// signature returns a good one of a set in a reply, from a zone that the set lies in.
func (s *search) signature(r *reply, set []dns.RR) (*dns.RRSIG, error) {
	h := set[0].Header()
	return s.signatureBy(r, set, func(signer string) ([]*dns.DNSKEY, error) {
		// A DS record must be signed by its parent zone. Each signer in the chain then lies higher than the last, so
		// the chain ends.
		if !zone.Within(signer, r.cut) || !zone.Within(h.Name, signer) || r.qtype == dns.TypeDS && !zone.Within(zone.Parent(r.name), signer) {
			return nil, fmt.Errorf("%s may not sign for %s", signer, plain(h.Name))
		}
		return s.keysOf(signer, r.cut)
	})
}

func (s *search) signatureBy(r *reply, set []dns.RR, keysOf func(signer string) ([]*dns.DNSKEY, error)) (*dns.RRSIG, error) {
	h := set[0].Header()
	what := fmt.Sprintf("the %v record of %s", dns.Type(h.Rrtype), plain(h.Name))
	problem := fmt.Errorf("%s has no good signature", what)
	for _, rr := range r.all.Set(h.Name, dns.TypeRRSIG) {
		sig, ok := rr.(*dns.RRSIG)
		if !ok || sig.TypeCovered != h.Rrtype || int(sig.Labels) < dns.CountLabel(sig.SignerName) {
			continue
		}
		if !slices.Contains(algorithms, sig.Algorithm) {
			problem = fmt.Errorf("%s is signed with algorithm %d, which is not taken", what, sig.Algorithm)
			continue
		}
		if !sig.ValidityPeriod(time.Now()) {
			problem = fmt.Errorf("the signature of %s has expired, or this machine's clock is wrong", what)
			continue
		}
		keys, err := keysOf(signerOf(sig))
		if err != nil {
			problem = err
		}
		for _, key := range keys {
			if key.KeyTag() != sig.KeyTag {
				continue
			} else if s.checks.Add(1) > maxChecks {
				return nil, errTooLong
			} else if sig.Verify(key, set) == nil {
				return sig, nil
			}
		}
	}
	return nil, problem
}

// keysOf returns the proven keys of a zone at or under the registry's delegation cut.
func (s *search) keysOf(apex, cut string) ([]*dns.DNSKEY, error) {
	return s.keys.do(apex, maxQuestions, func() ([]*dns.DNSKEY, error) {
		parent, err := s.ask(apex, dns.TypeDS)
		if err != nil {
			return nil, err
		}
		vouching := only[*dns.DS](parent.set)
		if len(vouching) == 0 {
			return nil, fmt.Errorf("%s has no DS record", plain(apex))
		}
		if apex != cut {
			if err := s.validate(parent); err != nil {
				return nil, err
			}
		}
		own, err := s.ask(apex, dns.TypeDNSKEY)
		if err != nil {
			return nil, err
		}
		keys := only[*dns.DNSKEY](own.set)
		vouched := slices.DeleteFunc(slices.Clone(keys), func(key *dns.DNSKEY) bool { return !isVouchedFor(key, vouching) })
		if len(vouched) == 0 {
			return nil, errors.New("no key of " + plain(apex) + " matches its DS record, which must use SHA-256 or SHA-384")
		}
		if _, err = s.signatureBy(own, own.set, func(string) ([]*dns.DNSKEY, error) { return vouched, nil }); err != nil {
			return nil, err
		}
		return keys, nil
	})
}

func isVouchedFor(key *dns.DNSKEY, by []*dns.DS) bool {
	return slices.ContainsFunc(digests, func(digest uint8) bool {
		want := key.ToDS(digest)
		return want != nil && slices.ContainsFunc(by, func(ds *dns.DS) bool { return ds.DigestType == digest && strings.EqualFold(ds.Digest, want.Digest) })
	})
}

// only returns the records of one type.
func only[T dns.RR](records []dns.RR) (found []T) {
	for _, rr := range records {
		if typed, ok := rr.(T); ok {
			found = append(found, typed)
		}
	}
	return found
}
