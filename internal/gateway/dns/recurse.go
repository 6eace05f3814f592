package dns

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/resolve"
)

const (
	// maxResolving bounds the queries that wait for other servers, each of which holds a goroutine and some sockets.
	maxResolving = 1024
	// resolveTimeout is as long as glibc waits for a resolver, over its two tries. With less, a slow name would fail only through the gateway.
	resolveTimeout = 10 * time.Second
)

// recurse finishes a query whose answer lies with another server. It does not block.
func (s *server) recurse(ctx context.Context, q *query) {
	select {
	case s.resolving <- struct{}{}:
	default:
		q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "too many queries are waiting for other servers")
		s.handBack(q)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
		defer cancel()
		var first *dns.Msg
		if len(q.reply.Answer)+len(q.reply.Ns) > 0 {
			first = &q.reply
		}
		question := resolve.Question{
			Name: strings.ToLower(q.reply.Question[0].Name), Type: q.qtype,
			DNSSEC: q.wantsDNSSEC, CheckingDisabled: q.reply.CheckingDisabled,
		}
		whole, err := s.resolver.Resolve(ctx, question, first)
		if err != nil {
			q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority, err.Error())
		} else {
			q.reply.Rcode, q.reply.Authoritative = whole.Rcode, false
			q.reply.Answer, q.reply.Ns, q.reply.Extra = s.capped(whole.Answer), s.capped(whole.Ns), nil
		}
		s.handBack(q)
		<-s.resolving
	}()
}

// askSelf answers the resolver's own questions about .ark.
func (s *server) askSelf(ctx context.Context, m *dns.Msg) (*dns.Msg, error) {
	packet, err := m.Pack()
	if err != nil {
		return nil, err
	}
	packet, err = s.exchange(ctx, packet, origin{transport: overNothing})
	if err != nil {
		return nil, err
	}
	reply, err := resolve.UnpackVerbatim(packet)
	if err != nil {
		return nil, err
	}
	if reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError {
		return nil, errors.New("no fresh proof for " + m.Question[0].Name)
	}
	return reply, nil
}

// exchange is like accept, but waits for the reply and returns it.
func (s *server) exchange(ctx context.Context, packet []byte, from origin) ([]byte, error) {
	replies := make(chan []byte, 1)
	s.accept(packet, from, func(reply []byte) { replies <- reply })
	select {
	case reply := <-replies:
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
