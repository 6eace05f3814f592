package authority

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/edns"
)

// A Refusal is an error with the codes that the reply gives for it.
type Refusal struct {
	Rcode     int
	TSIGError uint16 // 0 if there is none
	error
}

// Refuse returns a Refusal.
func Refuse(rcode int, format string, args ...any) error {
	return Refusal{Rcode: rcode, error: fmt.Errorf(format, args...)}
}

// RefuseSignature returns a Refusal with one of the errors of RFC 8945, section 5.2.
func RefuseSignature(tsigError uint16, reason string) error {
	return Refusal{dns.RcodeNotAuth, tsigError, errors.New(reason)}
}

var (
	errBadKey   = RefuseSignature(dns.RcodeBadKey, "there is no key of that name and algorithm")
	errBadSig   = RefuseSignature(dns.RcodeBadSig, "the signature is wrong")
	errBadTrunc = RefuseSignature(dns.RcodeBadTrunc, "the signature is shortened, and only whole ones are taken")
	// ErrBadTime is the error for a good signature that was made too long ago, or too far ahead.
	ErrBadTime = RefuseSignature(dns.RcodeBadTime, "the time of signing is too far from this machine's")
)

// RefusalOf returns the codes for any error. They are SERVFAIL for one that is no Refusal, and NOERROR for nil.
func RefusalOf(err error) Refusal {
	r, ok := errors.AsType[Refusal](err)
	if !ok && err != nil {
		return Refusal{Rcode: dns.RcodeServerFailure, error: err}
	}
	return r
}

// Code returns the name of the response code.
func (r Refusal) Code() string {
	if r.Rcode == dns.RcodeBadVers {
		return "BADVERS" // The library gives this number its other name, BADSIG.
	}
	return dns.RcodeToString[r.Rcode]
}

// Reply completes a message that answers the request, with the codes of err if there is one, and sends it.
// A transfer calls it for each of its messages.
func (r *Request) Reply(reply *dns.Msg, err error) error {
	refusal, room := RefusalOf(err), dns.MinMsgSize
	reply.SetRcode(r.Msg, cmp.Or(refusal.Rcode, reply.Rcode)).Compress = true
	if opt := r.IsEdns0(); opt != nil {
		reply.SetEdns0(edns.MaxUDP, opt.Do())
		if r.Key != nil { // The address of an unsigned datagram may be forged, so it draws no large reply.
			room = min(max(int(opt.UDPSize()), room), edns.MaxUDP)
		}
	}
	if t := r.IsTsig(); t != nil && (r.Key != nil || refusal.TSIGError != 0) {
		// The library fills in the MAC, unless the key or the signature was bad.
		now := time.Now().Unix()
		own := reply.SetTsig(t.Hdr.Name, t.Algorithm, MaxSkew, now).IsTsig()
		if own.Error = refusal.TSIGError; own.Error == dns.RcodeBadTime {
			own.TimeSigned, own.OtherLen, own.OtherData = t.TimeSigned, 6, fmt.Sprintf("%012x", now)
		}
		room -= dns.Len(t) // more than is needed, since the length of a message counts all of its TSIG record but the MAC
	}
	if r.OverUDP() && len(reply.Answer)+len(reply.Ns) > 0 && reply.Len() > room {
		reply.Answer, reply.Ns, reply.Truncated = nil, nil, true
		for len(reply.Extra) > 0 && !isMeta(reply.Extra[0]) {
			reply.Extra = reply.Extra[1:]
		}
	}
	defer r.w.TsigTimersOnly(true)
	return r.w.WriteMsg(reply)
}

func isMeta(rr dns.RR) bool {
	return rr.Header().Rrtype == dns.TypeOPT || rr.Header().Rrtype == dns.TypeTSIG
}
