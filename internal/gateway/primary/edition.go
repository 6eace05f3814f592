package primary

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/buildinfo"
	"github.com/ark-registry/ark/internal/gateway/export"
	"github.com/ark-registry/ark/internal/gateway/zone"
)

// The zone's SOA serial is firstSerial, plus the pages in all the shards' ledgers, plus a leap for each change of
// roster and each rescue. It depends on no primary's clock or disk. So all primaries give the same zone the same
// serial, and a secondary can move between them.
const (
	// firstSerial is chosen so that a secondary accepts our serial as newer than one that it may have already (RFC
	// 1982). It is above the seconds since 1970, until 2033, and less than 2^31 above the small serial of the exported
	// zone file.
	firstSerial = 2_000_000_000
	// rosterLeap is added to the serial for each change of roster. The change may show that some pages were forged by
	// retired keys, and the serial must still rise although the true ledger is shorter.
	rosterLeap = 1 << 20
	// rescueLeap is added to the serial for each rescue, so that it still rises although the rescue may give up pages
	// and changes of roster.
	rescueLeap = 1 << 27
)

// With several shards, the serial has only the sum of their pages, and two primaries may see the same sum split
// differently. An IXFR needs each shard's count. A secondary sends its SOA record with the request, so the last digits
// of each count are encoded in that record, in place of the primary's host name.
const (
	countDigits = 3
	countBase   = 32
	countRange  = countBase * countBase * countBase
	// maxLag is how many pages of a shard an edition can be from this primary's and still be recognised. It is far less than a leap.
	maxLag      = countRange / 2
	countSuffix = "edition.invalid."
)

// An edition is the zone under one serial.
type edition struct {
	serial uint32
	pages  []uint64          // by shard
	held   map[string]uint64 // as in export.Snapshot
}

func (e edition) snapshot() export.Snapshot { return export.Snapshot{Pages: e.pages, Held: e.held} }

// holding returns e with the changes of some included names held back, as export.Pacer asks. Those must be published
// later even if no page is added, which needs a higher serial. So this edition takes the serial just below that of its
// pages. Another primary may give that serial to a different zone, so the SOA record says what is held: see host.
func (e edition) holding(held map[string]uint64) edition {
	if len(held) > 0 {
		e.serial, e.held = e.serial-1, held
	}
	return e
}

func editionOf(v *cert.Verifier, checkpoints []*cert.CertifiedCheckpoint) edition {
	e := edition{serial: firstSerial + uint32(v.Roster().Version())*rosterLeap + uint32(len(v.Rescues()))*rescueLeap}
	for _, k := range checkpoints {
		e.serial, e.pages = e.serial+uint32(k.Pages), append(e.pages, k.Pages)
	}
	return e
}

// covers reports whether e has every page of another edition.
func (e edition) covers(other edition) bool {
	for shard, pages := range other.pages {
		if pages > e.pages[shard] {
			return false
		}
	}
	return true
}

// counts returns the made-up host name that encodes each shard's count of pages in the SOA record, for a registry with
// several shards.
func (e edition) counts() string {
	const countsInLabel = 16
	var name strings.Builder
	for label := range slices.Chunk(e.pages, countsInLabel) {
		for _, pages := range label {
			name.WriteString(strconv.FormatUint(countRange+pages%countRange, countBase)[1:])
		}
		name.WriteByte('.')
	}
	return name.String() + countSuffix
}

// holdPrefix begins the made-up host name of an edition that holds a name back.
const holdPrefix = "held-"

// host returns the made-up host name in an edition's SOA record, or "" if its serial is enough to know it by. A primary
// that took a held edition for another of that serial would send an increment that does not fit. NSD applies such an
// increment, and serves the mixture until it has fetched the whole zone.
func (e edition) host() string {
	if len(e.held) > 0 {
		sum := sha256.Sum256(fmt.Append(nil, e.held))
		return fmt.Sprintf("%s%x.%s", holdPrefix, sum[:8], e.counts())
	} else if len(e.pages) > 1 {
		return e.counts()
	}
	return ""
}

// near returns the edition that an SOA record belongs to, if that is within maxLag of e and of the same roster. Any primary may have made it.
func (e edition) near(soa *dns.SOA) (_ edition, found bool) {
	if len(e.held) > 0 {
		e.serial++
	}
	other, ahead := edition{serial: soa.Serial, pages: slices.Clone(e.pages)}, int64(int32(soa.Serial-e.serial))
	if len(e.pages) == 1 {
		other.pages[0] += uint64(ahead)
		return other, max(ahead, -ahead) < maxLag && int64(other.pages[0]) >= 0
	}
	digits, hasCounts := strings.CutSuffix(strings.ToLower(soa.Ns), countSuffix)
	if digits = strings.ReplaceAll(digits, ".", ""); !hasCounts || len(digits) != countDigits*len(e.pages) {
		return edition{}, false
	}
	for shard, pages := range e.pages {
		last, err := strconv.ParseUint(digits[countDigits*shard:][:countDigits], countBase, 64)
		more := int64((last-pages+maxLag)%countRange) - maxLag
		if err != nil || int64(pages)+more < 0 {
			return edition{}, false
		}
		other.pages[shard], ahead = pages+uint64(more), ahead-more
	}
	return other, ahead == 0
}

// heldBy returns the edition that a secondary has, by the SOA record in its request. The editions are this primary's, oldest first.
func heldBy(soa *dns.SOA, editions []edition) (_ edition, found bool) {
	host := strings.ToLower(soa.Ns)
	isMadeUp, isBare := strings.HasSuffix(host, countSuffix), dns.CountLabel(host) == 0 // Some programs send only the serial.
	for _, e := range editions {
		if e.serial == soa.Serial && (host == e.host() || isBare || !isMadeUp && len(e.held) == 0) {
			return e, true
		}
	}
	if strings.HasPrefix(host, holdPrefix) && isMadeUp {
		return edition{}, false
	}
	return editions[len(editions)-1].near(soa)
}

// apex returns an edition's SOA record, and then its NS records.
func (p *Primary) apex(e edition) zone.Records {
	records := p.cfg.Top.Records(e.serial, zone.DefaultTTL)
	soa := records[0].(*dns.SOA)
	soa.Expire = uint32(p.cfg.Expire.Seconds())
	soa.Refresh, soa.Retry = min(soa.Refresh, soa.Expire/2), min(soa.Retry, soa.Expire/4)
	soa.Ns = cmp.Or(e.host(), soa.Ns)
	return records
}

func (p *Primary) soa(e edition) dns.RR { return p.apex(e)[0] }

// tag returns a record at the apex that identifies the zone's exact content. The serial does not: a primary with other
// name servers, or a release with other rules for owners' data, makes a different zone from the same pages. So every
// increment begins by deleting the tag of the zone that it starts from. A secondary that lacks that record rejects the
// increment, and asks for the whole zone.
func (p *Primary) tag(e edition) dns.RR {
	sum := sha256.Sum256(fmt.Append(nil, buildinfo.Version(), p.apex(e), e.pages, e.held))
	header := dns.RR_Header{Name: zone.Apex, Rrtype: dns.TypeTXT, Class: dns.ClassINET, Ttl: zone.DefaultTTL}
	return &dns.TXT{Hdr: header, Txt: []string{fmt.Sprintf("edition %x", sum[:16])}}
}
