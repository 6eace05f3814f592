package dns

import (
	"encoding/binary"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/edns"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

const (
	headerSize = 12
	maxUDP     = edns.MaxUDP
	// maxQuery is far more than any honest query needs.
	maxQuery = 4096
)

// A transport is the way that a query came.
type transport string

const (
	overUDP     transport = "udp"
	overTCP     transport = "tcp"
	overTLS     transport = "tls"
	overHTTPS   transport = "https"
	overNothing transport = "" // from the gateway's own resolver
)

// An origin is where a query came from. Over UDP, the address may be forged.
type origin struct {
	transport transport
	addr      netip.Addr
}

// addrOf returns the IP address in "host:port", in the form that prefixes match.
func addrOf(remote string) netip.Addr {
	addr, _ := netip.ParseAddrPort(remote)
	return addr.Addr().Unmap().WithZone("")
}

// A query is one request on its way to a reply. One goroutine has it at a time.
type query struct {
	from    origin
	arrived time.Time
	send    func(reply []byte) // called once, with nil if there is no reply, and does not block
	path    returnPath         // takes the place of send for a query from the UDP socket

	reply    dns.Msg
	question [1]dns.Question // the room for the reply's
	reason   []byte          // the data of the reply's extended error, or nil
	room     int             // for the reply
	cookie   []byte          // the request's, and then the reply's; nil if there is none
	verdict  verdict
	standing standing
	parsed   int // bytes of data that had to be parsed for it
	gathered int // bytes of owners' records that its answer has needed, if its source is unproven
	made     int // bytes of its answer before compression, even if that did not fit in the reply

	hasOPT, wantsDNSSEC, padded bool
	wantsAD                     bool // the request has the AD bit
	// hasCapitals is set if the name that was asked for has any, as it does from resolvers that draw the case at random.
	hasCapitals bool

	name   string // in lower case; it moves along a chain of CNAMEs
	qtype  uint16
	passed []string // the CNAMEs followed
	// unfinished is set when the rest of the answer lies with another server.
	unfinished bool
	complete   bool // the reply has only to be sent
	// holding and manager are the latest lookups of the name, and of the name that it includes. They are proven unless
	// err is set.
	holding, manager holding
	included         []byte // the manager's data, if the line that includes it is in force
	targets          targets
	err              error

	denials [maxDenials]*denial // follow the reply's records; those not in use are nil
	term    term                // of the first of their signatures to be renewed

	known     remembered // an earlier answer to the question, which may be out of date; or nil
	recalled  []byte     // takes the place of the reply's records, if its answer was remembered
	memorable bool       // its answer may be remembered, under key and with basis
	key       storeKey
	basis     record.Digest
	firstHeld string // the registered name from whose data basis was computed
}

// isQuery reports whether a packet deserves any reply. Replying to a reply could start a loop.
func isQuery(packet []byte) bool { return len(packet) >= headerSize && packet[2]&0x80 == 0 }

// admit takes in the question, and fails the query if it is of a kind that the gateway does not answer.
func (q *query) admit(question dns.Question) {
	q.name, q.qtype = strings.ToLower(question.Name), question.Qtype
	q.hasCapitals, q.unfinished = q.name != question.Name, !zone.Within(q.name, zone.Apex)
	switch {
	case q.qtype == dns.TypeOPT || q.qtype == dns.TypeTSIG:
		q.reply.Rcode = dns.RcodeFormatError
	case question.Qclass != dns.ClassINET || q.unfinished && !q.recursive():
		q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeNotAuthoritative, "this server answers for .ark only")
	case q.qtype == dns.TypeAXFR || q.qtype == dns.TypeIXFR:
		q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeNotSupported, "transfers come from ark zone serve")
	case q.qtype == dns.TypeRRSIG && !q.unfinished:
		q.fail(dns.RcodeRefused, dns.ExtendedErrorCodeNotSupported, "signatures come with the records: set the DO bit")
	case q.qtype >= 128 && q.qtype < dns.TypeANY:
		q.fail(dns.RcodeNotImplemented, dns.ExtendedErrorCodeNotSupported, "")
	}
}

// fail replaces the reply with an error, explained as in RFC 8914.
func (q *query) fail(rcode int, extended uint16, text string) {
	q.clear()
	q.reply.Rcode, q.reply.Authoritative = rcode, false
	q.reason = append(binary.BigEndian.AppendUint16(nil, extended), strings.ToValidUTF8(text[:min(len(text), 200)], "")...)
}

func (q *query) clear() {
	q.reply.Answer, q.reply.Ns, q.reply.Extra, q.recalled, q.memorable = nil, nil, nil, nil, false
	q.reply.AuthenticatedData = false
	clear(q.denials[:])
}

// recursive reports whether the query both asks for recursion and may have it.
func (q *query) recursive() bool { return q.reply.RecursionDesired && q.reply.RecursionAvailable }
