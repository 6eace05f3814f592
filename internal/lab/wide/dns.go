package wide

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
)

func (l *load) dnsLookup(n *node, name string) bool {
	e := l.askDNS(n, name)
	l.rec.add(e)
	return e.Outcome == answered
}

func (l *load) askDNS(n *node, name string) event {
	e := event{Kind: kindRead, Via: viaDNS, Name: name, Note: n.name, Start: l.rec.Now(), Outcome: answered}
	if n.cache > 0 {
		e.Via = viaCached
	} else if n == l.copyHolder {
		e.Via = viaCopy
	}
	asker, signed := dns.Client{Net: pick([]string{"udp", "udp", "udp", "tcp"}), Timeout: gatewayLimit}, intN(4) == 0
	answer, _, err := asker.Exchange(new(dns.Msg).SetQuestion(name+".", dns.TypeTXT).SetEdns0(4096, signed), n.addr())
	if err == nil && answer.Truncated {
		asker.Net = "tcp"
		answer, _, err = asker.Exchange(new(dns.Msg).SetQuestion(name+".", dns.TypeTXT).SetEdns0(4096, signed), n.addr())
	}
	e.End = l.rec.Now()
	switch {
	case err != nil:
		e.Outcome, e.Note = unreachable, err.Error()
	case answer.Rcode == dns.RcodeServerFailure:
		e.Outcome, e.Note = refused, fmt.Sprint(answer.Extra)
	case answer.Rcode != dns.RcodeSuccess && answer.Rcode != dns.RcodeNameError:
		e.Outcome, e.Note = undocumented, answer.String()
	default:
		for _, rr := range slices.Concat(answer.Answer, answer.Ns) {
			if txt, ok := rr.(*dns.TXT); ok {
				e.Token = txt.Txt[0]
			}
			if rr.Header().Ttl > maxTTL {
				l.rec.check(boundedCache, false, 0, "%s gave a TTL above its cap: %v", n.name, rr)
			}
		}
		if key := n.zoneKey.Load(); signed && key != nil {
			err := validate(answer, key)
			l.rec.check(validDNSSEC, err == nil, 0, "%s's answer for %s: %v", n.name, name, err)
		}
	}
	return e
}

// learnZoneKey reads the trust anchor that a gateway has written, as a resolver would. It is read only once, since the
// key must never change.
func (l *load) learnZoneKey(n *node) {
	anchor := get(dns.NewRR(string(get(os.ReadFile(l.path("%s.anchor", n.name)))))).(*dns.DS)
	answer, _, err := (&dns.Client{Net: "tcp", Timeout: gatewayLimit}).Exchange(new(dns.Msg).SetQuestion("ark.", dns.TypeDNSKEY).SetEdns0(4096, true), n.addr())
	must(err)
	for _, rr := range answer.Answer {
		if key, ok := rr.(*dns.DNSKEY); ok && strings.EqualFold(key.ToDS(anchor.DigestType).Digest, anchor.Digest) && validate(answer, key) == nil {
			n.zoneKey.Store(key)
		}
	}
	l.rec.check(validDNSSEC, n.zoneKey.Load() != nil, 0, "%s serves no key that its anchor names: %v", n.name, answer)
}

// validate checks that every set of records in an answer is signed, and that a denial is proven as RFC 5155 says.
func validate(answer *dns.Msg, key *dns.DNSKEY) error {
	type set struct {
		name  string
		class uint16
	}
	sets, signatures := map[set][]dns.RR{}, map[set]*dns.RRSIG{}
	var denials []*dns.NSEC3
	for _, rr := range slices.Concat(answer.Answer, answer.Ns) {
		if signature, ok := rr.(*dns.RRSIG); ok {
			signatures[set{rr.Header().Name, signature.TypeCovered}] = signature
			continue
		}
		if denial, ok := rr.(*dns.NSEC3); ok {
			denials = append(denials, denial)
		}
		its := set{rr.Header().Name, rr.Header().Rrtype}
		sets[its] = append(sets[its], rr)
	}
	for which, records := range sets {
		if signature := signatures[which]; signature == nil || !signature.ValidityPeriod(time.Now()) || signature.Verify(key, records) != nil {
			return fmt.Errorf("%v has the signature %v", records, signature)
		}
	}
	asked := answer.Question[0]
	covered := func(name string) bool {
		return slices.ContainsFunc(denials, func(d *dns.NSEC3) bool { return d.Cover(name) })
	}
	lacks := func(name string, class uint16) bool {
		return slices.ContainsFunc(denials, func(d *dns.NSEC3) bool { return d.Match(name) && !slices.Contains(d.TypeBitMap, class) })
	}
	switch {
	case answer.Rcode == dns.RcodeNameError && !(lacks("ark.", dns.TypeDNAME) && covered(asked.Name) && covered("*.ark.")):
		return errors.New("nothing proves that the name is absent")
	case answer.Rcode == dns.RcodeSuccess && len(answer.Answer) == 0 && !lacks(asked.Name, asked.Qtype):
		return errors.New("nothing proves that the name has no such record")
	}
	return nil
}

const (
	// tsigSecret is that of both tools. The first may change any TXT record of the updater's names, and the second none.
	tsigSecret           = "YXJrY2hlY2sncyBzZWNyZXQgZm9yIHVwZGF0ZXMhISE="
	wideTool, narrowTool = "wide", "narrow"
)

func tsigFile(names []string) string {
	var text strings.Builder
	for _, tool := range []string{wideTool, narrowTool} {
		fmt.Fprintf(&text, "key %q { algorithm hmac-sha256; secret %q; };\n", tool, tsigSecret)
	}
	for _, name := range names {
		fmt.Fprintf(&text, "grant %s name %s TXT;\ngrant %s name %[2]s A;\n", wideTool, name, narrowTool)
	}
	return text.String()
}

// dynamicUpdate replaces a name's text. Some updates go beyond their grants, and some are overheard and sent again later.
func (l *load) dynamicUpdate() bool {
	e, tool := event{Kind: kindWrite, Via: viaUpdate, Name: pick(l.dynamicNames), Token: l.token()}, wideTool
	if intN(8) == 0 {
		tool, e.Wrong = narrowTool, "beyond its grant"
	}
	text := []dns.RR{get(dns.NewRR(fmt.Sprintf("%s. 3600 TXT %q", e.Name, e.Token)))}
	update := new(dns.Msg).SetUpdate(e.Name + ".")
	update.RemoveRRset(text)
	update.Insert(text)
	signed, _, err := dns.TsigGenerate(update.SetTsig(tool+".", dns.HmacSHA256, 300, time.Now().Unix()), tsigSecret, "", false)
	must(err)
	outcome := l.sendUpdate(e, signed)
	if l.readAtOnce(e.Name); intN(4) == 0 {
		l.pending.Go(func() {
			time.Sleep(time.Duration(intN(8000)) * time.Millisecond)
			e.Call = "replay"
			l.sendUpdate(e, signed)
		})
	}
	return outcome == saved
}

func (l *load) sendUpdate(e event, signed []byte) outcome {
	e.Start = l.rec.Now()
	reply, err := exchangeRaw(pick([]string{"udp", "tcp"}), l.updater.addr(), signed)
	switch {
	case err != nil:
		e.Outcome, e.Note = unknown, err.Error()
	case reply.Rcode == dns.RcodeSuccess:
		e.Outcome = saved
	case reply.Rcode == dns.RcodeServerFailure:
		e.Outcome = unknown
	default:
		e.Outcome, e.Note = refused, dns.RcodeToString[reply.Rcode]
	}
	l.rec.add(e)
	return e.Outcome
}

// exchangeRaw sends a message as it is, where the library would sign it anew.
func exchangeRaw(network, addr string, message []byte) (*dns.Msg, error) {
	conn, err := dns.DialTimeout(network, addr, lookupLimit)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(writeLimit))
	if _, err := conn.Write(message); err != nil {
		return nil, err
	}
	raw, err := conn.ReadMsgHeader(nil)
	if err != nil {
		return nil, err
	}
	reply := new(dns.Msg)
	return reply, reply.Unpack(raw)
}

// secondaryAddr is the one address that the primary serves.
const secondaryAddr = "10.200.255.1"

// A secondary keeps the token of each name in the zone, by transfers. One goroutine at a time may use it.
type secondary struct {
	serial uint32
	tokens map[string]string
}

// transfer asks the zone's primary for what is new, and records it as a stale answer for each name that has changed. A
// name that includes another shows that other name's token, so it is left to the audit to compare.
func (l *load) transfer() bool {
	began := l.rec.Now()
	records, err := fetchTransfer(l.primary.addr(), l.secondary.serial)
	if err != nil || len(records) == 1 {
		return err == nil
	}
	before, held := l.secondary.tokens, l.secondary.serial
	err = l.secondary.apply(records)
	l.rec.check(trueZone, err == nil, 0, "a transfer: %v", err)
	l.rec.check(trueZone, held == 0 || int32(l.secondary.serial-held) > 0, 0, "a transfer takes the serial from %d to %d", held, l.secondary.serial)
	for _, name := range l.names.All() {
		if token := l.secondary.tokens[name]; token != before[name] && !strings.HasPrefix(name, includerPrefix) {
			l.rec.add(event{Kind: kindStale, Via: viaTransfer, Name: name, Token: token, Start: began, Outcome: answered})
		}
	}
	return err == nil
}

func fetchTransfer(addr string, serial uint32) (records []dns.RR, err error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(secondaryAddr)}, Timeout: lookupLimit}
	conn, err := dialer.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ask := new(dns.Msg).SetIxfr("ark.", serial, ".", ".")
	if serial == 0 {
		ask = new(dns.Msg).SetAxfr("ark.")
	}
	parts, err := (&dns.Transfer{Conn: &dns.Conn{Conn: conn}, ReadTimeout: lookupLimit}).In(ask, addr)
	if err != nil {
		return nil, err
	}
	for part := range parts {
		records, err = append(records, part.RR...), errors.Join(err, part.Error)
	}
	return records, err
}

// apply takes a whole zone, or the differences of RFC 1995: in those, each SOA record turns from deleting to adding, or back.
func (s *secondary) apply(records []dns.RR) (err error) {
	tokens, adding := map[string]string{}, true
	if _, differences := records[1].(*dns.SOA); differences {
		maps.Copy(tokens, s.tokens)
	}
	for _, rr := range records[1 : len(records)-1] {
		switch rr.(type) {
		case *dns.SOA:
			adding = !adding
		case *dns.TXT, *dns.NS:
			name, token := strings.TrimSuffix(rr.Header().Name, "."), tokenIn.FindString(dns.Field(rr, 1))
			switch {
			case token == "":
			case adding && tokens[name] == "":
				tokens[name] = token
			case !adding && tokens[name] == token:
				delete(tokens, name)
			default:
				err = fmt.Errorf("%v is added (%t) or deleted where the zone has %q", rr, adding, tokens[name])
			}
		}
	}
	s.serial, s.tokens = records[0].(*dns.SOA).Serial, tokens
	return err
}
