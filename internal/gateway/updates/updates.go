// Package updates lets ordinary DNS tools edit a name. It takes dynamic updates (RFC 2136) that are signed with a shared
// secret, and writes them to the registry with the owner's keys, which the tools then need not hold. It only ever sets a
// name's data, so no secret can change an owner or release a name.
package updates

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/client"
	gateway "github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/gateway/pointers"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

const (
	// maxSkew is how many seconds a request's time of signing may be from ours, whatever the request itself allows.
	maxSkew = 300
	// maxLead is how far an update's time of signing may be ahead of ours. The update waits for that long, which is about all that a
	// tool will. See replayGuard.
	maxLead = 10 * time.Second
	// maxWaiting bounds the requests that wait, for the registry or for their time of signing. Each secret has that many, and unsigned
	// queries have as many between them, so that a stranger's flood takes no places from a secret.
	maxWaiting = 64
	// rememberedUpdates is how many of a secret's updates are known again by their MAC. See replayGuard.
	rememberedUpdates = 4096
	// maxEarly is how many updates that were signed too far ahead are remembered at once. See earlyUpdates.
	maxEarly = 1024
	// maxRecords bounds the work of one update. It is enough to check, delete and add each of a name's 100 records.
	maxRecords = 300
	// maxDatagram is the largest request over UDP. Tools use TCP long before that.
	maxDatagram = 4096
)

// A Registry reads and writes names. It is a *client.Client.
type Registry interface {
	Lookup(ctx context.Context, name string) (*client.Result, error)
	Set(ctx context.Context, from *record.Record, data []byte, keys ...record.Signer) (*client.Outcome, error)
}

// Config describes a server.
type Config struct {
	Registry Registry
	Names    []string        // canonical
	Keys     []record.Signer // of their owners
	Secrets  Secrets
	Dir      disk.FS       // for what keeps an update from being replayed after a restart
	Timeout  time.Duration // how long a request may wait for the registry
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// A Server is safe for concurrent use.
type Server struct {
	cfg     Config
	replays *replayGuard
	early   *earlyUpdates
	waiting map[*secret]*semaphore.Weighted // under nil for unsigned queries
	// turns has the updates of one name go one at a time, since all but one of them would lose anyway.
	turns    map[string]*semaphore.Weighted
	answered *prometheus.CounterVec
	// strangers limits what is logged of requests that anyone could have sent.
	strangers *rate.Limiter
}

// New returns a server that has yet to be run.
func New(cfg Config) (*Server, error) {
	replays, err := openReplayGuard(cfg.Dir, time.Now())
	if err != nil {
		return nil, err
	}
	early, err := openEarlyUpdates(cfg.Dir)
	if err != nil {
		return nil, err
	}
	s := &Server{
		cfg: cfg, replays: replays, early: early, strangers: rate.NewLimiter(1, 20),
		waiting: map[*secret]*semaphore.Weighted{nil: semaphore.NewWeighted(maxWaiting)},
		turns:   map[string]*semaphore.Weighted{},
		answered: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "ark_updates_total", Help: "Dynamic updates that have been answered, by the code of the reply.",
		}, []string{"outcome"}),
	}
	for _, secret := range cfg.Secrets {
		s.waiting[secret] = semaphore.NewWeighted(maxWaiting)
	}
	for _, name := range cfg.Names {
		s.turns[name] = semaphore.NewWeighted(1)
	}
	return s, cfg.Metrics.Register(s.answered)
}

// Check returns nil if each name can be read now, and the server's keys can sign for it.
func (s *Server) Check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.cfg.Timeout)
	defer cancel()
	var problems []error
	for _, name := range s.cfg.Names {
		_, err := s.newest(ctx, name)
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

// Serve answers over UDP and TCP until ctx ends. It calls listening with the address, once both are open.
func (s *Server) Serve(ctx context.Context, addr string, listening func(addr string)) error {
	if awaitSecond(ctx, s.replays.opened+1) != nil { // Until then, every update would be taken for a replay.
		return nil
	}
	udp, tcp, err := gateway.Listen(addr)
	if err != nil {
		return err
	}
	defer tcp.Close()
	defer udp.Close()
	listening(tcp.Addr().String())
	servers, ctx := errgroup.WithContext(ctx)
	gated := admit.NewGate(admit.Limits{Connections: 1024, ConnectionsPerSource: 2 * maxWaiting, Requests: 10_000}).Listen(ctx, tcp)
	for _, server := range []*dns.Server{{PacketConn: udp, UDPSize: maxDatagram}, {Listener: gated, MaxTCPQueries: -1}} {
		server.DecorateReader, server.MsgAcceptFunc, server.TsigProvider = pointers.StrictGuard, acceptRequests, s.cfg.Secrets
		server.Handler = dns.HandlerFunc(func(w dns.ResponseWriter, m *dns.Msg) { s.handle(ctx, w, m) })
		server.NotifyStartedFunc = func() { context.AfterFunc(ctx, func() { server.Shutdown() }) }
		servers.Go(server.ActivateAndServe)
	}
	return servers.Wait()
}

// acceptRequests replaces the library's filter, which turns updates away.
func acceptRequests(h dns.Header) dns.MsgAcceptAction {
	if isReply := h.Bits&(1<<15) != 0; isReply {
		return dns.MsgIgnore
	}
	return dns.MsgAccept
}

// errAnswerComing is for a copy of an update whose sender is still to be answered.
var errAnswerComing = errors.New("the update is under way")

func (s *Server) handle(ctx context.Context, w dns.ResponseWriter, request *dns.Msg) {
	ctx, cancel := context.WithTimeout(ctx, s.cfg.Timeout)
	defer cancel()
	reply := new(dns.Msg).SetReply(request)
	signer, err := s.authenticate(request, w.TsigStatus())
	switch {
	case err != nil:
	case request.Opcode == dns.OpcodeQuery:
		err = s.query(ctx, signer, request.Question[0], udpSender(w) != "", reply)
	case request.Opcode != dns.OpcodeUpdate:
		err = refuse(dns.RcodeNotImplemented, "this server takes only queries and updates")
	case signer == nil:
		err = refuse(dns.RcodeRefused, "the update is not signed")
	default:
		err = s.updateOnce(ctx, signer, request, udpSender(w))
	}
	if err == errAnswerComing {
		return
	}
	reply.Rcode, reply.Compress = rcodeOf(err), true
	if request.IsEdns0() != nil {
		reply.SetEdns0(1232, false)
	}
	if t := request.IsTsig(); t != nil && (signer != nil || reply.Rcode == dns.RcodeNotAuth) {
		sign(reply, t, err)
	}
	if request.Opcode == dns.OpcodeUpdate {
		s.answered.WithLabelValues(dns.RcodeToString[reply.Rcode]).Inc()
	}
	// A reply has only a code, so the log is where a person finds the reason.
	if err != nil && (signer != nil && reply.Rcode != dns.RcodeNotAuth || s.strangers.Allow()) {
		s.cfg.Log.Warn("a request failed", "from", w.RemoteAddr().String(), "code", dns.RcodeToString[reply.Rcode], "err", err)
	}
	w.WriteMsg(reply)
}

// udpSender returns the address that a request came from, or "" if it came over TCP.
func udpSender(w dns.ResponseWriter) string {
	if addr := w.RemoteAddr(); addr.Network() == "udp" {
		return addr.String()
	}
	return ""
}

// The errors of RFC 8945, section 5.2. The reply's code is NOTAUTH, and its TSIG record tells them apart.
var (
	errBadKey   = refuse(dns.RcodeNotAuth, "there is no secret of that name and algorithm")
	errBadSig   = refuse(dns.RcodeNotAuth, "the signature is wrong")
	errBadTime  = refuse(dns.RcodeNotAuth, "the time of signing is too far from this machine's")
	errReplayed = refuse(dns.RcodeNotAuth, "the update has been seen before, or is older than one that has")

	tsigErrors = map[error]uint16{errBadKey: dns.RcodeBadKey, errBadSig: dns.RcodeBadSig, errBadTime: dns.RcodeBadTime, errReplayed: dns.RcodeBadTime}
)

// authenticate returns the secret that signed a request, or nil if it is unsigned. verified is the library's verdict.
func (s *Server) authenticate(m *dns.Msg, verified error) (*secret, error) {
	// The library verifies the first TSIG record, and IsTsig returns the last. If there could be two, the holder of one
	// secret could pass for the holder of another.
	t := m.IsTsig()
	isStray := func(rr dns.RR) bool { other, ok := rr.(*dns.TSIG); return ok && other != t }
	switch now := uint64(time.Now().Unix()); {
	case len(m.Question) == 0: // The guard has passed on only the header.
		return nil, refuse(dns.RcodeFormatError, "the message is malformed, or has a record that cannot be read, such as an AMTRELAY with a relay and the D bit")
	case len(m.Question) > 1 || slices.ContainsFunc(m.Extra, isStray):
		return nil, refuse(dns.RcodeFormatError, "the message is malformed")
	case t == nil:
		return nil, nil
	case verified == dns.ErrSecret:
		return nil, errBadKey
	case verified != nil && verified != dns.ErrTime:
		return nil, errBadSig
	case verified != nil || max(now, t.TimeSigned)-min(now, t.TimeSigned) > maxSkew:
		if t.TimeSigned > now && m.Opcode == dns.OpcodeUpdate {
			return nil, cmp.Or(s.early.add(t.MAC, t.TimeSigned), errBadTime)
		}
		return nil, errBadTime
	case s.early.has(t.MAC):
		return nil, errReplayed
	}
	return s.cfg.Secrets[dns.CanonicalName(t.Hdr.Name)], nil
}

// sign adds the TSIG record that answers a request's. The library fills in the MAC, unless the key or signature was bad.
func sign(reply *dns.Msg, request *dns.TSIG, err error) {
	now := time.Now().Unix()
	t := reply.SetTsig(request.Hdr.Name, request.Algorithm, maxSkew, now).IsTsig()
	for known, code := range tsigErrors {
		if errors.Is(err, known) {
			t.Error = code
		}
	}
	if t.Error == dns.RcodeBadTime {
		t.TimeSigned, t.OtherLen, t.OtherData = request.TimeSigned, 6, fmt.Sprintf("%012x", now)
	}
}

// updateOnce carries out an update, unless it has come before.
func (s *Server) updateOnce(ctx context.Context, signer *secret, m *dns.Msg, sender string) error {
	t := m.IsTsig()
	this := &arrival{mac: t.MAC, signed: t.TimeSigned, sender: sender, answered: make(chan struct{})}
	first, err := s.replays.admit(signer.name, this)
	if first == this {
		if err == nil {
			err = s.update(ctx, signer, m)
		}
		this.rcode = rcodeOf(err)
		close(this.answered)
		return err
	}
	if sender == "" || first != nil && sender != first.sender {
		return errReplayed
	}
	// A tool that hears nothing over UDP sends the same datagram again, and must be told what became of the first.
	if first == nil {
		return errors.New("the update may have come before, and its outcome is forgotten")
	}
	select {
	case <-first.answered:
		if first.rcode != dns.RcodeSuccess {
			return refuse(first.rcode, "the update had failed before")
		}
		return nil
	default:
		return errAnswerComing
	}
}

// awaitSigning holds an update back until its time of signing has come, or refuses it if that is far off.
func awaitSigning(ctx context.Context, signed uint64) error {
	if time.Until(time.Unix(int64(signed), 0)) > maxLead {
		return errBadTime
	}
	return awaitSecond(ctx, signed)
}

// update returns nil once the update is saved, or has been found to change nothing.
func (s *Server) update(ctx context.Context, signer *secret, m *dns.Msg) error {
	u, err := parseUpdate(m, signer)
	if err != nil {
		return err
	}
	turn := s.turns[u.name]
	if turn == nil {
		return refuse(dns.RcodeNotAuth, "%s is not one of this server's names", u.name)
	}
	if !s.waiting[signer].TryAcquire(1) {
		return errBusy
	}
	defer s.waiting[signer].Release(1)
	// An update that is held back takes up memory, so it needs a place. It must not have the name's turn, which other secrets need.
	if err := awaitSigning(ctx, m.IsTsig().TimeSigned); err != nil {
		return err
	}
	if err := turn.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("waiting behind other updates of %s: %w", u.name, err)
	}
	defer turn.Release(1)
	for ctx.Err() == nil {
		from, err := s.newest(ctx, u.name)
		if err != nil {
			return err
		}
		data, err := u.apply(from)
		if err != nil || bytes.Equal(data, from.Data) {
			return err
		}
		_, err = s.cfg.Registry.Set(ctx, from, data, s.cfg.Keys...)
		if err == nil {
			s.cfg.Log.Info("saved", "name", u.name, "version", from.Version+1, "secret", signer.name)
		}
		// If another writer was first, the prerequisites may no longer hold, so the update is judged again from the start.
		if !errors.Is(err, client.ErrLost) {
			return err
		}
	}
	return ctx.Err()
}

var errBusy = errors.New("too many requests are waiting")

// newest returns a name's newest version, if the server's keys can sign the next.
func (s *Server) newest(ctx context.Context, name string) (*record.Record, error) {
	found, err := s.cfg.Registry.Lookup(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w", name, err)
	}
	if found.Record == nil || found.Record.Owner.IsNobody() {
		return nil, refuse(dns.RcodeNotAuth, "%s has no owner", name)
	}
	held, owner := 0, found.Record.Owner
	for _, public := range owner.Keys {
		if slices.ContainsFunc(s.cfg.Keys, func(key record.Signer) bool { return key.Public() == public }) {
			held++
		}
	}
	if held < owner.Threshold {
		return nil, refuse(dns.RcodeNotAuth, "this server's keys cannot sign for %s", name)
	}
	return found.Record, nil
}

// query answers what tools ask before they send an update: which zone a host is in, and what the zone holds. Other queries
// are for a gateway.
func (s *Server) query(ctx context.Context, signer *secret, q dns.Question, overUDP bool, reply *dns.Msg) error {
	host := dns.CanonicalName(q.Name)
	name, isTransfer := zone.Registered(host), q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR
	switch {
	case s.turns[name] == nil || q.Qclass != dns.ClassINET:
		return refuse(dns.RcodeRefused, "%s is not under this server's names", host)
	case q.Qtype != dns.TypeSOA && !isTransfer:
		return refuse(dns.RcodeRefused, "this server answers only queries for SOA records, and transfers")
	case isTransfer && (signer == nil || overUDP || host != name+"."):
		return refuse(dns.RcodeRefused, "a transfer must be signed, over TCP, and of the zone %s", name)
	case !s.waiting[signer].TryAcquire(1):
		return errBusy
	}
	defer s.waiting[signer].Release(1)
	r, err := s.newest(ctx, name)
	if err != nil {
		return err
	}
	records, _ := zone.Parse(name, r.Data)
	soa := []dns.RR{soaOf(r)}
	reply.Authoritative = true
	switch {
	case isTransfer:
		// Tools reject a zone that has no NS record.
		if len(records.Set(host, dns.TypeNS)) == 0 {
			records = append(records, &dns.NS{Hdr: dns.RR_Header{Name: host, Rrtype: dns.TypeNS, Class: dns.ClassINET}, Ns: ownHost})
		}
		reply.Answer = slices.Concat(soa, records, soa)
	case host == name+".":
		reply.Answer = soa
	default:
		reply.Ns = soa
	}
	return nil
}
