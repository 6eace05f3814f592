// Package mirror serves reads from a ledger: fresh lookups, history, and pages for those who catch up. It is trusted for
// nothing. A [Service] does this for one shard, inside an operator or in the standalone mirror that [Run] starts.
//
// The asks of many readers are gathered into one question, which goes to every operator. A name is answered as soon as 9
// statements are satisfied by the record at hand. If they demand a newer one, its certificate is fetched from the
// operators, or else it arrives with the next checkpoint.
package mirror

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// maxNames and maxQuestions bound what is under way. With statements 300 ms away they allow 200,000 lookups a second.
	maxNames     = 1 << 16
	maxQuestions = 2048
	maxReading   = 8
	// maxWait is how long an ask may wait for its turn to be proved. An ask that is refused this soon has cost next to
	// nothing, and its reader still has time to try another server.
	maxWait = 50 * time.Millisecond
	// A source with at most fewNames under way is served even beyond maxNames and maxQuestions, up to twice those, so that no
	// flood shuts it out.
	fewNames = 16
	// lookupBytes is how much of a record counts as one more lookup.
	lookupBytes = 1024
	retryMS     = 250
	// gatherShare says that asks are gathered for this fraction of an answer's usual time, however few they are. A
	// question costs every operator several packets, so otherwise a mirror with few readers would cost them ten times
	// as much for each lookup as a busy one.
	gatherShare = 8
	// longestGather bounds the time for which asks are gathered. It is reached only when statements are slow, which is
	// when operators have least time for questions.
	longestGather = 40 * time.Millisecond
	// shedRetryMS is the wait that a reader is told when its ask has queued for too long. It is short, or the queue
	// would run dry while every reader stayed away.
	shedRetryMS = 50
)

// ServiceConfig is what a Service needs.
type ServiceConfig struct {
	// Verifier is told of each change to the roster that the Service hears of.
	Verifier *cert.Verifier
	Shard    int
	Ledger   *ledger.Ledger
	FS       disk.FS // the ledger's directory
	// Dial connects to whoever holds a seat now. An operator's own Service dials its own seat too.
	Dial func(ctx context.Context, seat int) (transport.Conn, error)
	// CatchUpBytes limits the pages served each second, to all together. Zero means no limit.
	CatchUpBytes float64
	// StrangersCatchUpBytes, unless it is zero, is that limit for callers who are not operators, certified mirrors or
	// trusted networks.
	StrangersCatchUpBytes float64
	// Lookups is how many a second the operators are taken to allow this mirror, if they limit it. Zero means that they do not.
	Lookups float64
	// Capacity is how many lookups a second it serves at most, to all untrusted sources together. Zero means no limit.
	Capacity float64
	// Forgetful reports whether an operator may have had a later checkpoint than its ledger's. It is nil for a mirror, whose word counts for nothing.
	Forgetful func() bool
	Log       *slog.Logger
}

// A Service serves one shard's reads.
type Service struct {
	ServiceConfig
	loop    pace.Loop
	links   []*link
	recent  *recent
	reading chan struct{} // holds a token for each read in its turn
	proving chan struct{} // holds one for each question that reads the ledger, so that an overload queues here and not for the processor
	// Strangers queue for pages separately from operators, certified mirrors and trusted networks. Anyone can pose as
	// many strangers, so in a single queue a mob could keep an operator from ever catching up.
	pages, strangersPages *pages
	lookout               *lookout

	following sync.Mutex
	roster    *roster.Roster // the newest that followRoster has acted on

	answered, asked  atomic.Uint64            // names answered, and questions asked
	refused          [obstacles]atomic.Uint64 // names refused, by cause
	ration           *ration
	capacity, uplink *capacity    // what lookups may take of the processor, and of the link
	lastWait         atomic.Int64 // how long the last question waited for its first answer
	readAhead        atomic.Int64 // bytes of records that questions hold

	mu        sync.Mutex
	gathered  []*ask
	names     int    // how many names are under way: gathered, or in a question and not answered
	lastID    uint64 // of a question
	questions map[uint64]*question
	followers map[transport.Conn]bool
}

// An ask is a reader's, with the way back.
type ask struct {
	*wire.Ask
	told   uint64 // replaces Has, once the reader has been sent a newer checkpoint in a Basis
	conn   transport.Conn
	source *admit.Source
}

// tell sends the reader a Basis, if it takes packed answers and holds an older checkpoint than k, which may be nil.
func (a *ask) tell(k *cert.CertifiedCheckpoint) {
	if k != nil && len(a.Known) > 0 && a.Has != 0 && a.Has <= k.Number {
		a.told = k.Number + 1
		a.conn.Send(&wire.Basis{ID: a.ID, Checkpoint: k})
	}
}

// NewService returns a Service, which answers lookups only while it runs.
func NewService(cfg ServiceConfig) *Service {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	s := &Service{
		ServiceConfig: cfg, loop: pace.New(), recent: newRecent(), lookout: newLookout(cfg.Verifier, cfg.Ledger, cfg.Shard),
		pages: newPages(cfg.Ledger, cfg.CatchUpBytes), strangersPages: newPages(cfg.Ledger, cmp.Or(cfg.StrangersCatchUpBytes, cfg.CatchUpBytes)),
		ration: newRation(cfg.Lookups), capacity: newCapacity(cfg.Capacity), uplink: newCapacity(0),
		questions: map[uint64]*question{}, followers: map[transport.Conn]bool{},
		reading: make(chan struct{}, maxReading), proving: make(chan struct{}, min(maxReading, 2*parallel.Cores())),
	}
	for _, p := range []*pages{s.pages, s.strangersPages} {
		p.histories = newPagesQueue(min(cfg.Capacity, maxHistoryLookups) * lookupBytes)
	}
	s.pages.yielding = []*pagesQueue{&s.strangersPages.newest, &s.strangersPages.bulk}
	for seat := range cfg.Verifier.Size().All().Seats() {
		s.links = append(s.links, newLink(s, seat))
	}
	s.readStamp()
	return s
}

// Run serves until ctx ends. When it returns, the Service no longer reads the ledger of its own accord.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	s.followRoster()
	running.Go(func() { s.keepStanding(ctx) })
	for _, l := range s.links {
		running.Go(func() { l.run(ctx) })
		running.Go(func() { l.runDouble(ctx) })
	}
	for _, p := range []*pages{s.pages, s.strangersPages} {
		running.Go(func() { p.serve(ctx, &p.newest) })
		running.Go(func() { p.serve(ctx, &p.bulk) })
		running.Go(func() { p.serve(ctx, &p.histories) })
	}
	running.Go(func() { s.watchLedger(ctx) })
	s.loop.Run(ctx, func(time.Time) (pause time.Duration, again bool) {
		sent := 0
		for _, asks := range s.gather() {
			sent += countNames(asks)
			running.Go(func() { s.serve(ctx, asks) })
		}
		if sent == 0 {
			return 0, false
		}
		return max(pace.After(sent, 0), min(time.Duration(s.lastWait.Load())/gatherShare, longestGather)), false
	})
}

// Handle serves m if it is a read, and reports whether it was. It waits for nothing but a read from the ledger.
func (s *Service) Handle(conn transport.Conn, source *admit.Source, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Ask:
		if reason, why, ok := s.admit(&ask{Ask: m, conn: conn, source: source}); !ok {
			s.refused[why].Add(uint64(len(m.Names)))
			conn.Send(refusal(m.ID, reason))
		}
	case *wire.Peek:
		s.inTurn(func() { conn.Send(s.peek(m, source)) })
	case *wire.GetHistory:
		s.HandleHistory(conn, source, m, nil)
	case *wire.GetDates:
		s.handleLarge(conn, source, m.ID, func() (wire.Message, int) { return s.dates(m) })
	case *wire.GetLeaves:
		s.handleLarge(conn, source, m.ID, func() (wire.Message, int) { return s.leaves(m) })
	case *wire.GetRosters:
		news := follow.Of(s.Verifier).Reply(m)
		source.Requests.Charge(len(news.Changes))
		conn.Send(news)
	case *wire.Follow:
		s.mu.Lock()
		s.followers[conn] = true
		s.mu.Unlock()
		s.announce(conn)
	case *wire.GetBases:
		conn.Send(&wire.Bases{ID: m.ID, Offered: s.Ledger.Bases()})
	case *wire.GetPages:
		s.pagesFor(source).enqueue(conn, source, m)
	default:
		return false
	}
	return true
}

func (s *Service) pagesFor(source *admit.Source) *pages {
	if source.Seated || source.Trusted() {
		return s.pages
	}
	return s.strangersPages
}

// inTurn runs a read once few others are running. Thousands of reads at once would each hold a reply that no memory
// limit has counted yet, and would starve the rest of the process of processor time.
func (s *Service) inTurn(read func()) {
	s.reading <- struct{}{}
	defer func() { <-s.reading }()
	read()
}

// Forget drops what is held for a connection that has closed.
func (s *Service) Forget(conn transport.Conn) {
	s.mu.Lock()
	delete(s.followers, conn)
	s.mu.Unlock()
	s.pages.forget(conn)
	s.strangersPages.forget(conn)
}

func refusal(id uint64, reason wire.Reason) *wire.Refusal {
	m := &wire.Refusal{ID: id, Reason: reason}
	if reason.Temporary() {
		m.RetryMS = retryMS
	}
	return m
}

func (s *Service) holds(names ...record.NameHash) bool {
	shards := s.Verifier.Shards()
	for i := range names {
		if names[i].Shard(shards) != s.Shard {
			return false
		}
	}
	return true
}

func (s *Service) connected() (operators int) {
	for _, l := range s.links {
		if l.current() != nil {
			operators++
		}
	}
	return operators
}

// ready reports whether a lookup stands a chance.
func (s *Service) ready() bool {
	return s.connected() >= s.Verifier.Size().Quorum() && s.Ledger.Checkpoint() != nil
}

func (s *Service) admit(a *ask) (wire.Reason, obstacle, bool) {
	switch {
	case len(a.Names) == 0 || len(a.Names) > cert.MaxQuestion:
		return wire.Malformed, unfit, false
	case !s.holds(a.Names...):
		return wire.WrongShard, unfit, false
	case !s.ready():
		return wire.NotReady, unfit, false
	}
	paid := a.source.Lookups.Take(len(a.Names))
	if !paid {
		return wire.Overloaded, sourceSpent, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch { // The last three cases charge for the ask.
	case !s.hasRoom(a):
		return wire.Overloaded, noRoom, false
	case !s.ration.allows(a):
		return wire.Overloaded, rationed, false
	case !s.capacity.take(a):
		return wire.Overloaded, noProcessor, false
	case !s.uplink.take(a):
		return wire.Overloaded, noLink, false
	}
	s.names += len(a.Names)
	a.source.Asking.Add(int64(len(a.Names)))
	a.tell(s.Ledger.Checkpoint())
	s.gathered = append(s.gathered, a)
	s.loop.Wake()
	return 0, 0, true
}

// hasRoom reports whether an ask can be taken on. No source may have more under way than the room that is left for all
// the others.
func (s *Service) hasRoom(a *ask) bool {
	own, all := int(a.source.Asking.Load())+len(a.Names), s.names+len(a.Names)
	switch {
	case own <= fewNames:
		return all <= 2*maxNames && len(s.questions) < 2*maxQuestions
	case !a.source.Trusted():
		all += own
	}
	return all <= maxNames && len(s.questions) < maxQuestions
}

// A question costs the mirror nine signatures to verify, and each operator one to make, so it should be large. But every reader is sent the
// exceptions of the whole question, nine times over. So a question has at most usualQuestion names, or up to largestQuestion if that is
// at most asksAlike times its smallest ask. An ask that is larger still has a question to itself.
const usualQuestion, largestQuestion, asksAlike = 192, 1024, 32

// gather divides the asks that have come in into questions.
func (s *Service) gather() (parts [][]*ask) {
	s.mu.Lock()
	asks := s.gathered
	s.gathered = nil
	s.mu.Unlock()
	slices.SortStableFunc(asks, func(a, b *ask) int { return len(a.Names) - len(b.Names) })
	for len(asks) > 0 {
		n, names := 1, len(asks[0].Names)
		room := min(max(asksAlike*names, usualQuestion), largestQuestion)
		for ; n < len(asks) && names+len(asks[n].Names) <= room; n++ {
			names += len(asks[n].Names)
		}
		parts, asks = append(parts, asks[:n]), asks[n:]
	}
	return parts
}

func countNames(asks []*ask) (n int) {
	for _, a := range asks {
		n += len(a.Names)
	}
	return n
}

// serve makes a question of asks once it is their turn, and sees it through.
func (s *Service) serve(ctx context.Context, asks []*ask) {
	select {
	case s.proving <- struct{}{}:
	case <-time.After(maxWait):
		asks = slices.DeleteFunc(asks, s.shed)
		if len(asks) == 0 {
			return
		}
		s.proving <- struct{}{}
	}
	q := newQuestion(s, asks)
	s.asked.Add(1)
	s.mu.Lock()
	s.lastID++
	q.message.ID, s.questions[s.lastID] = s.lastID, q
	s.mu.Unlock()
	err := q.begin()
	<-s.proving
	if err != nil {
		q.end(wire.NotReady)
	} else {
		q.end(q.answer(ctx))
	}
}

// shed refuses an ask that has waited too long, unless its source asks for little.
func (s *Service) shed(a *ask) bool {
	if a.source.Asking.Load() <= fewNames {
		return false
	}
	a.source.Asking.Add(-int64(len(a.Names)))
	s.mu.Lock()
	s.names -= len(a.Names)
	s.mu.Unlock()
	s.refused[noProcessor].Add(uint64(len(a.Names)))
	a.conn.Send(&wire.Refusal{ID: a.ID, Reason: wire.Overloaded, RetryMS: shedRetryMS})
	return true
}

// release makes room for as many names as have been answered or refused.
func (q *question) release(lookups []*lookup) {
	for _, e := range lookups {
		q.asks[e.ask].source.Asking.Add(-1)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.names -= len(lookups)
}

func (s *Service) peek(m *wire.Peek, source *admit.Source) wire.Message {
	if !s.holds(m.Name) {
		return refusal(m.ID, wire.WrongShard)
	}
	paid := source.Lookups.Take(1)
	if !paid {
		return refusal(m.ID, wire.Overloaded)
	}
	current, err := s.Standing()
	if err != nil {
		return refusal(m.ID, wire.NotReady)
	}
	checkpoint, items, err := s.Ledger.Prove([]record.NameHash{m.Name})
	if err != nil {
		return refusal(m.ID, wire.NotReady)
	}
	e := lookup{checkpoint: checkpoint, item: items[0]}
	e.upgrade(s.recentToPeekAt(m.Name))
	return &wire.Answer{ID: m.ID, Answer: cert.Answer{Checkpoint: e.checkpoint, Items: []cert.Item{e.item}}, Age: wire.AgeSince(current)}
}

// recentToPeekAt returns a name's record that is newer than the ledger, unless its certificate has a retired key. A
// reader may accept a retired checkpoint as a last resort, but never a retired certificate, and would be left with
// nothing.
func (s *Service) recentToPeekAt(name record.NameHash) *cert.Certified {
	newer := s.recent.get(name)
	if newer != nil && newer.Certificate != nil && s.Verifier.Retired(newer.Certificate) {
		return nil
	}
	return newer
}

// announce sends a follower the ledger's checkpoint. Checkpoint 0 has no certificate, and is believed on the word of
// nine operators that nothing has happened since. An operator that may have lost its disk cannot say that, and so sends
// nothing.
func (s *Service) announce(conn transport.Conn) {
	if checkpoint := s.Ledger.Checkpoint(); checkpoint != nil && (checkpoint.Number > 0 || s.Forgetful == nil || !s.Forgetful()) {
		conn.Send(&wire.Checkpoint{Certified: checkpoint})
	}
}

// watchLedger tells the followers of each checkpoint, and forgets the certificates that it makes needless.
func (s *Service) watchLedger(ctx context.Context) {
	for {
		changed := s.Ledger.Changed()
		s.pages.advanced()
		s.strangersPages.advanced()
		s.mu.Lock()
		followers := slices.Collect(maps.Keys(s.followers))
		s.mu.Unlock()
		for _, conn := range followers {
			s.announce(conn)
		}
		s.recent.trim(s.Ledger)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}
