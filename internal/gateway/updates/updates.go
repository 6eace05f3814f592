// Package updates lets ordinary DNS tools edit a name. It takes dynamic updates (RFC 2136) that are signed with a
// shared secret, and writes them to the registry with keys that the tools then need not hold.
//
// The server does not edit the served name itself, but a second name that the served one includes with an $INCLUDE
// line. So even an attacker who takes the server's keys cannot change the served name's owner, or release it.
package updates

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

const (
	// maxLead is how far an update's time of signing may be ahead of our clock. The update is held until that time, and
	// a tool will not wait much longer. See replayGuard.
	maxLead = 10 * time.Second
	// maxWaiting bounds the requests that wait, for the registry or for their time of signing. Each secret has that many, and unsigned
	// queries have as many between them, so that a stranger's flood takes no places from a secret.
	maxWaiting = 64
	// rememberedUpdates is how many MACs the replayGuard remembers for each secret.
	rememberedUpdates = 4096
	// maxEarly is how many updates that were signed too far ahead are remembered at once. See earlyUpdates.
	maxEarly = 1024
	// maxRecords bounds the work of one update. It is enough to check, delete and add each of a name's 100 records.
	maxRecords = 300
)

// A Registry reads and writes names. It is a *client.Client.
type Registry interface {
	owner.Registry
	LookupAll(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error)
}

// Config describes a server.
type Config struct {
	Registry Registry
	Names    []string        // canonical
	Keys     []record.Signer // of the names that they include
	// AsOwner lets Keys be the names' own, which spares each a second name. It is off by default because whoever breaks
	// into the server can then take the names. Turn it on for a name whose loss would not matter. See
	// journal/managers.md.
	AsOwner bool
	// Keep may be nil. It durably stores a write's certificate before the client is answered. A rescue may need it.
	Keep func(*cert.Certified) error
	// KeepRead may be nil too. It stores the certificate of the version that an update is judged by. That version may
	// be an earlier update that was saved after its timeout, which Keep never saw, and a rescue needs a name's versions
	// in order.
	KeepRead func(*client.Result) error
	// BeforeRescue may be nil too. It is as in owner.Writer, for the certificates that those two have stored.
	BeforeRescue func(name string, from uint64) ([]*record.Record, error)
	Secrets      Secrets
	Dir          disk.FS       // for what keeps an update from being replayed after a restart
	Timeout      time.Duration // how long a request may wait for the registry
	Log          *slog.Logger
	Metrics      prometheus.Registerer

	idle time.Duration // is defaultIdle, except in tests
}

// A Server is safe for concurrent use.
type Server struct {
	cfg      Config
	replays  *replayGuard
	early    *earlyUpdates
	waiting  map[*secret]*semaphore.Weighted // under nil for unsigned queries
	writer   owner.Writer
	reader   *zone.Reader
	id       identity
	queues   map[string]*queue // by name
	workers  sync.WaitGroup
	answered *prometheus.CounterVec
	clashes  prometheus.Counter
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
	id, err := openIdentity(cfg.Dir)
	if err != nil {
		return nil, err
	}
	cfg.idle = cmp.Or(cfg.idle, defaultIdle)
	s := &Server{
		writer: owner.Writer{Registry: cfg.Registry, BeforeRescue: cfg.BeforeRescue},
		reader: zone.NewReader(cfg.Registry),
		cfg:    cfg, replays: replays, early: early, strangers: rate.NewLimiter(1, 20),
		waiting: map[*secret]*semaphore.Weighted{nil: semaphore.NewWeighted(maxWaiting)},
		queues:  map[string]*queue{}, id: id,
		answered: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "ark_updates_total", Help: "Dynamic updates that have been answered, by the code of the reply.",
		}, []string{"outcome"}),
		clashes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "ark_updates_cname_clashes_total", Help: "Records that updates have left out, since they would have put a CNAME beside another record.",
		}),
	}
	for _, secret := range cfg.Secrets {
		s.waiting[secret] = semaphore.NewWeighted(maxWaiting)
	}
	for _, name := range cfg.Names {
		s.queues[name] = &queue{floors: floors{}}
	}
	return s, errors.Join(cfg.Metrics.Register(s.answered), cfg.Metrics.Register(s.clashes))
}

// Check returns nil if each name can be read now, and the server's keys can sign for it or for the name that it includes.
func (s *Server) Check(ctx context.Context) error { return errors.Join(s.problems(ctx)...) }

// Ready is Check, but excuses the names whose shards are down, as long as some other name can be updated.
func (s *Server) Ready(ctx context.Context) error {
	problems := s.problems(ctx)
	if slices.Contains(problems, nil) {
		problems = slices.DeleteFunc(problems, func(err error) bool { return errors.Is(err, client.ErrUnavailable) })
	}
	return errors.Join(problems...)
}

// problems returns what is wrong with each name, or nil. It looks at all at once, so that one which cannot be read leaves the others time.
func (s *Server) problems(ctx context.Context) []error {
	ctx, cancel := context.WithTimeout(ctx, s.cfg.Timeout)
	defer cancel()
	problems := make([]error, len(s.cfg.Names))
	var finding sync.WaitGroup
	for i, name := range s.cfg.Names {
		finding.Go(func() { _, problems[i] = s.find(ctx, name) })
	}
	finding.Wait()
	return problems
}

// Serve answers over UDP and TCP until ctx ends. It calls listening with the address, once both are open.
func (s *Server) Serve(ctx context.Context, addr string, listening func(addr string)) error {
	defer s.workers.Wait()
	s.takeOver(ctx)
	if awaitSecond(ctx, uint64(time.Now().Unix())+1) != nil { // Wait for the next second, since updates signed in this one would be taken for replays.
		return nil
	}
	limits := admit.Limits{Connections: 1024, ConnectionsPerSource: 2 * maxWaiting, Requests: 10_000}
	return authority.Serve(ctx, addr, s.cfg.Secrets.keys(), limits, s.handle, listening)
}

var (
	// errAnswerComing is for a copy of an update whose sender is still to be answered.
	errAnswerComing = errors.New("the update is under way")
	errReplayed     = authority.RefuseSignature(dns.RcodeBadTime, "the update has been seen before, or is older than one that has")
	errForgotten    = errors.New("the update may have come before, and its outcome is forgotten")
)

func (s *Server) handle(ctx context.Context, r *authority.Request) {
	ctx, cancel := context.WithTimeout(ctx, s.cfg.Timeout)
	defer cancel()
	var signer *secret
	if r.Key != nil {
		signer = s.cfg.Secrets[r.Key.Name]
	}
	reply, err, isUpdate := new(dns.Msg), r.Err, r.Opcode == dns.OpcodeUpdate
	switch {
	case err == authority.ErrBadTime && isUpdate && isAhead(r.Msg):
		err = errors.Join(err, s.early.add(r.IsTsig().MAC, r.IsTsig().TimeSigned))
	case err != nil:
	case r.Opcode == dns.OpcodeQuery:
		err = s.query(ctx, signer, r, reply)
	case !isUpdate:
		err = authority.Refuse(dns.RcodeNotImplemented, "this server takes only queries and updates")
	case signer == nil:
		err = authority.Refuse(dns.RcodeRefused, "the update is not signed")
	case r.OverUDP():
		err = s.updateOnce(ctx, signer, r.Msg, r.From().String())
	default:
		err = s.updateOnce(ctx, signer, r.Msg, "")
	}
	if err == errAnswerComing {
		return
	}
	refusal := authority.RefusalOf(err)
	if isUpdate {
		if err != nil && mayYetApply(r) {
			refusal.Rcode = dns.RcodeServerFailure
		}
		s.answered.WithLabelValues(refusal.Code()).Inc()
	}
	// A reply has only a code, so the log is where a person finds the reason.
	if err != nil && (signer != nil && refusal.TSIGError == 0 || s.strangers.Allow()) {
		s.cfg.Log.Warn("a request failed", "from", r.From().String(), "code", refusal.Code(), "err", err)
	}
	r.Reply(reply, refusal)
}

// isAhead reports whether a message's time of signing has yet to come.
func isAhead(m *dns.Msg) bool {
	t := m.IsTsig()
	return t != nil && t.TimeSigned > uint64(time.Now().Unix())
}

// mayYetApply reports whether an update that has failed could be applied later, if somebody replayed it. That is
// possible while its time of signing is still ahead. A server that loses its directory refuses only what was signed
// before its start, and by then it may have other secrets and grants. So such an update's sender must not be told that
// it will change nothing. A malformed update can never be applied.
func mayYetApply(r *authority.Request) bool {
	rcode := authority.RefusalOf(r.Err).Rcode
	return isAhead(r.Msg) && rcode != dns.RcodeFormatError && rcode != dns.RcodeBadVers
}

// updateOnce carries out an update, unless it has come before. The sender is its UDP address, or "" over TCP.
func (s *Server) updateOnce(ctx context.Context, signer *secret, m *dns.Msg, sender string) error {
	t := m.IsTsig()
	if s.early.has(t.MAC) {
		return errReplayed
	}
	this := &arrival{mac: t.MAC, signed: t.TimeSigned, sender: sender, answered: make(chan struct{})}
	first, err := s.replays.admit(signer.Name, this)
	if first == this {
		if err == nil {
			err = s.update(ctx, signer, m)
		}
		this.outcome = err
		close(this.answered)
		return err
	}
	if sender == "" || first != nil && sender != first.sender {
		return errReplayed
	}
	// A tool that hears nothing over UDP sends the same datagram again, and must be told what became of the first.
	if first == nil {
		return errForgotten
	}
	select {
	case <-first.answered:
		return first.outcome
	default:
		return errAnswerComing
	}
}

// update returns nil once the update is saved, or has been found to change nothing.
func (s *Server) update(ctx context.Context, signer *secret, m *dns.Msg) error {
	signed := m.IsTsig().TimeSigned
	if time.Until(time.Unix(int64(signed), 0)) > maxLead {
		return authority.ErrBadTime
	}
	// An update that waits for its time of signing takes memory, so it counts against maxWaiting. It must wait outside
	// the name's queue, or it would hold up other secrets.
	if !s.waiting[signer].TryAcquire(1) {
		return errBusy
	}
	defer s.waiting[signer].Release(1)
	// Even an update that will be refused waits first, since only then can a tool whose clock is a little ahead be
	// given the true code. See mayYetApply.
	if err := awaitSecond(ctx, signed); err != nil {
		return err
	}
	u, err := parseUpdate(m, signer)
	if err != nil {
		return err
	}
	if s.queues[u.name] == nil {
		return authority.Refuse(dns.RcodeNotAuth, "%s is not one of this server's names", u.name)
	}
	return s.save(ctx, u)
}

var errBusy = errors.New("too many requests are waiting")
