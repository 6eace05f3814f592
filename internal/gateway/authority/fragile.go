package authority

import (
	"encoding/hex"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/pointers"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// The DNS library rejects a whole message over some lawful records, and alters others. zone.Fragile lists their types.
// So those records are shown to it under unassigned type numbers, called masks, whose data it keeps as bytes. Package
// edns does the same for the OPT record.

// firstMask is the first of the type numbers that serve as masks. They are unassigned, and in the range that no zone
// can hold (RFC 6895, section 3.1).
const firstMask = 200

// swapped returns the mask of a fragile type, or the type of a mask.
func swapped(rrtype uint16) uint16 {
	if i := slices.Index(rrtext.Fragile, rrtype); i >= 0 {
		return firstMask + uint16(i)
	} else if i := int(rrtype) - firstMask; i >= 0 && i < len(rrtext.Fragile) {
		return rrtext.Fragile[i]
	}
	return rrtype
}

// maskFragile hides the fragile records in a packet. A second call gives the original back, which is what a TSIG signature covers.
func maskFragile(packet []byte) { pointers.Retype(packet, swapped) }

// unmaskFragile reads the records that were hidden, and returns a Refusal if one is malformed.
func unmaskFragile(m *dns.Msg) error {
	unreadable := func(h *dns.RR_Header) error {
		return Refuse(dns.RcodeFormatError, "the %v record of %s cannot be read", dns.Type(h.Rrtype), h.Name)
	}
	for _, section := range [][]dns.RR{m.Answer, m.Ns, m.Extra} {
		for i, rr := range section {
			h := rr.Header()
			if swapped(h.Rrtype) == h.Rrtype {
				continue
			}
			raw, wasMasked := rr.(*dns.RFC3597)
			if !wasMasked {
				return unreadable(h)
			}
			if h.Rrtype = swapped(h.Rrtype); h.Rdlength == 0 { // In an update this stands for a whole set.
				section[i], _, _ = dns.UnpackRRWithHeader(*h, nil, 0)
				continue
			}
			data, _ := hex.DecodeString(raw.Rdata)
			if rr = rrtext.FromRdata(*h, data); rr == nil {
				return unreadable(h)
			}
			section[i] = rr
		}
	}
	return nil
}
