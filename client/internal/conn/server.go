package conn

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

const (
	// NoSeat is the Seat of a mirror.
	NoSeat = -1
	// pingEvery is the time between two pings on a connection. They also keep the server from closing it as idle.
	pingEvery = 10 * time.Second
	// maxIdleTicks is after how many of those intervals a connection that has carried no request is dropped.
	maxIdleTicks = 12
	// deadAfter is how long an operator or a mirror may say nothing. A relay has only one interval, since its seat has other ways in.
	deadAfter = 3 * pingEvery
	// maxParkedBytes bounds one server's messages that wait for its changes of roster. What does not fit is dropped, like any reply
	// that is lost.
	maxParkedBytes = 1 << 20
	// forgeryPause is how long a connection is left unread after a list of changes that does not verify. Each takes a millisecond to
	// judge, so a stream of them would take a core. The server is not shunned for it, since it may be the Client that is deceived.
	forgeryPause = 50 * time.Millisecond
)

var (
	ErrHungUp = errors.New("the connection was lost")
	errIdle   = errors.New("the connection was not in use")
)

// A Server is the connection to one operator or mirror, in one shard.
type Server struct {
	Shard  *Shard
	Seat   int    // NoSeat for a mirror
	Addr   string // a mirror's; a seat's are in the roster
	Direct bool   // it goes past a seat's relays to its operator, and carries a write only to hear that one's own verdict
	Spare  bool   // a mirror of the genesis file, when the caller has named others
	// Handicap is a little time, drawn at random, by which the server is dialled late and counted as farther than it is.
	Handicap time.Duration

	mu        sync.Mutex
	conn      transport.Conn // nil while there is none
	dialErr   error          // why there is none; nil unless the last one, or the last attempt at one, failed
	roundTrip time.Duration  // the shortest seen on this connection
	ticker    *time.Timer
	ticks     int // of this connection
	idleTicks int
	pingID    uint64
	pinged    time.Time
	calls     map[uint64]chan wire.Message
	parked    parking
	stripes   stripes
	relayed   int     // how many of its connections have been to relays
	bypass    *Server // to the operator of a seat that has relays; nil until it is needed

	// mu guards these too.
	comparison follow.Comparison // the progress of compareRosters
	comparedOn transport.Conn    // the connection on which that began

	// answering is held while an answer is verified. Answers on different stripes share statements, which are then verified once.
	answering sync.Mutex

	abridger atomic.Pointer[wire.Abridger] // of this connection, if it has asked for one

	used    atomic.Bool               // it has been sent a request since the last tick
	attempt attempt                   // guarded by the lock of the shard's Connector
	unheard atomic.Bool               // it has been probed, and has said nothing since
	spoke   atomic.Pointer[time.Time] // when it last said anything
}

// NewServer returns an unconnected Server: a seat's, or with NoSeat the mirror at addr.
func NewServer(sh *Shard, seat int, addr string) *Server {
	return &Server{Shard: sh, Seat: seat, Addr: addr, Handicap: rand.N(limits.AsNear), attempt: attempt{route: randomRoute()}}
}

// TakesWrites reports whether the server is the way by which writes reach a seat.
func (s *Server) TakesWrites() bool { return s.Seat != NoSeat && !s.Direct }

// Attach takes a new connection. It asks for the changes of roster before anybody else can send a request, so that an honest server's
// news comes ahead of any reply.
func (s *Server) Attach(conn transport.Conn, roundTrip time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn, s.dialErr, s.roundTrip, s.ticks, s.idleTicks, s.pingID = conn, nil, roundTrip, 0, 0, 0
	s.countRelay(conn)
	s.unheard.Store(false)
	s.abridger.Store(nil)
	if asked := s.beginComparison(); !asked && conn != nil {
		conn.Send(s.Shard.Follower.Newer(0))
	}
}

// Abridge asks the server, once on each connection, to leave out of its outcomes the signatures that it has sent before.
func (s *Server) Abridge() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil && s.abridger.Load() == nil {
		s.abridger.Store(new(wire.Abridger))
		s.conn.Send(&wire.Abridge{})
	}
}

// failed notes why there is no connection.
func (s *Server) failed(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dialErr = err
}

// use reads from the connection until it ends, and returns errIdle or ErrHungUp.
func (s *Server) use(conn transport.Conn) error {
	defer conn.Close()
	defer context.AfterFunc(s.Shard.Ctx, func() { conn.Close() })()
	s.checkSeat()
	s.mu.Lock()
	s.ticker = time.AfterFunc(pingEvery, func() { s.Tick(conn) })
	s.mu.Unlock()
	s.Shard.Reads.Wake()
	s.Shard.Writes.Stir()
	for {
		m, err := conn.Recv()
		if err != nil {
			break
		}
		s.take(s.abridger.Load().Restore(m))
	}
	s.mu.Lock()
	s.conn, s.parked = nil, parking{}
	s.ticker.Stop()
	for id, reply := range s.calls {
		close(reply)
		delete(s.calls, id)
	}
	wasIdle := s.idleTicks >= maxIdleTicks
	s.mu.Unlock()
	s.CloseStripes()
	s.Shard.Reads.Lost(s)
	if s.TakesWrites() {
		s.Shard.Writes.Lost(s.Seat)
	}
	if wasIdle {
		return errIdle
	}
	return ErrHungUp
}

// take deals with a message from any of the server's connections.
func (s *Server) take(m wire.Message) {
	if wasUnheard := s.Hear(time.Now()); wasUnheard {
		s.Shard.Reads.Wake()
	}
	if s.holdsBack(m) {
		return
	}
	if err := s.receive(m); errors.Is(err, cert.ErrUnknownRoster) {
		s.mu.Lock()
		s.parked.add(m)
		s.mu.Unlock()
		s.askRosters()
	}
}

// checkSeat hangs up if the seat has gone to another key. The next dial then reaches the seat's new operator.
func (s *Server) checkSeat() {
	if conn, _ := s.State(); conn != nil && s.Seat != NoSeat && !conn.Remote().Serves(s.Shard.Verifier.Roster().Operators[s.Seat].Key) {
		conn.Close()
	}
}

// State returns the connection, or why there is none. Both are nil if it has not been needed.
func (s *Server) State() (transport.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn, s.dialErr
}

// IsConnected reports whether there is a connection.
func (s *Server) IsConnected() bool {
	_, connected := s.Distance()
	return connected
}

// IsSending reports whether a message from the server is on its way in.
func (s *Server) IsSending() bool {
	conn, _ := s.State()
	return transport.IsArriving(conn)
}

func (s *Server) hangUp() {
	if conn, _ := s.State(); conn != nil {
		conn.Close()
	}
}

// Distance returns the shortest round trip seen on the connection.
func (s *Server) Distance() (roundTrip time.Duration, connected bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.roundTrip, s.conn != nil
}

// Send queues a message, or drops it if there is no connection.
func (s *Server) Send(m wire.Message) {
	if conn, _ := s.State(); conn != nil {
		conn.Send(m)
	}
}

// Tick pings the server, or hangs up if the connection has long been unused, or has gone unanswered. TCP cannot be relied on to end a
// dead one, since a proxy acknowledges everything.
func (s *Server) Tick(conn transport.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != conn || s.ticker == nil { // A new connection has no timer until it is read.
		return
	}
	s.idleTicks++
	used := s.used.Swap(false)
	if used {
		s.idleTicks = 0
		s.Shard.askAround()
	}
	silent := s.pingID != 0 && s.lastSpoke().Before(s.pinged) && !transport.IsArriving(conn)
	dead := s.ticks >= 2 && s.QuietFor(time.Now()) >= deadAfter
	if s.idleTicks >= maxIdleTicks || silent && (dead || s.isRelay(conn)) {
		conn.Close()
		return
	}
	s.ticks++
	if s.ticks%returnTicks == 0 && !s.isRelay(conn) && len(s.relays()) > 0 {
		s.Shard.Spawn(func() { s.returnToRelay(conn) })
	}
	s.pingID, s.pinged = s.Shard.NextID(), time.Now()
	conn.Send(&wire.GetStatus{ID: s.pingID, Ping: true})
	s.ticker.Reset(pingEvery)
}

func (s *Server) pong(m *wire.Status) {
	s.mu.Lock()
	if m.ID == s.pingID {
		s.roundTrip = min(s.roundTrip, time.Since(s.pinged))
	}
	s.mu.Unlock()
	if m.Roster > s.Shard.Verifier.Roster().Version() {
		s.askRosters()
	}
}

// Probe asks the server for a short reply, and counts it as unheard until it says something. It does nothing, and reports false, if
// the server is unheard already.
func (s *Server) Probe() (sent bool) {
	alreadyProbed := s.unheard.Swap(true)
	if !alreadyProbed {
		s.askRosters() // No other request has a shorter reply.
	}
	return !alreadyProbed
}

// IsUnheard reports whether the server has been probed, and has said nothing since.
func (s *Server) IsUnheard() bool { return s.unheard.Load() }

// Hear notes that the server has said something.
func (s *Server) Hear(now time.Time) (wasUnheard bool) {
	s.spoke.Store(&now)
	return s.unheard.Swap(false)
}

func (s *Server) lastSpoke() time.Time {
	if spoke := s.spoke.Load(); spoke != nil {
		return *spoke
	}
	return time.Time{}
}

// QuietFor returns how long ago the server last said anything. The wall clock may be set back, and the monotonic one stands still while
// the machine is suspended, so the longer time counts.
func (s *Server) QuietFor(now time.Time) time.Duration {
	spoke := s.lastSpoke()
	return max(now.Sub(spoke), now.Round(0).Sub(spoke))
}

// MarkUsed keeps the connection from being dropped as idle.
func (s *Server) MarkUsed() { s.used.Store(true) }

// askRosters asks the server for newer changes of roster, unless those with which a connection begins are still on
// their way.
func (s *Server) askRosters() {
	if conn, _ := s.State(); !transport.IsFirstArriving(conn) {
		s.Send(s.Shard.Follower.Newer(0))
	}
}

// receive runs in the connection's own goroutine, so the servers' messages are verified side by side.
func (s *Server) receive(m wire.Message) (err error) {
	switch m := m.(type) {
	case *wire.Answer:
		called := s.reply(m.ID, m)
		if !called {
			s.answering.Lock()
			defer s.answering.Unlock()
			err = s.Shard.Reads.Answered(s, m)
		}
	case *wire.Basis:
		s.answering.Lock()
		defer s.answering.Unlock()
		s.Shard.Reads.Rebase(s, m)
	case *wire.Outcome:
		if s.TakesWrites() {
			err = s.Shard.Writes.Outcome(s, m)
		}
	case *wire.Refusal:
		defer s.LeaveRelayFor(m.Reason)
		if !m.Record.IsZero() && s.Seat != NoSeat {
			s.Shard.Writes.Refused(s, m)
			break
		}
		called := s.reply(m.ID, m)
		if !called {
			s.Shard.Reads.Refused(s, m)
		}
	case *wire.Status:
		s.pong(m)
		s.reply(m.ID, m)
	case *wire.History:
		s.reply(m.ID, m)
	case *wire.Dates:
		s.reply(m.ID, m)
	case *wire.Leaves:
		s.reply(m.ID, m)
	case *wire.Pages:
		s.reply(m.ID, m)
	case *wire.Names:
		s.reply(m.ID, m)
	case *wire.Warrants:
		s.reply(m.ID, m)
	case *wire.Evidence:
		s.reply(m.ID, m)
	case *wire.Rosters:
		s.rosters(m)
	case *wire.Full:
		s.full(m.RetryAfter())
	}
	return err
}

// full handles a server's refusal of this connection for lack of room. The server counts as overloaded, and is not
// dialled again until retryAfter has passed.
func (s *Server) full(retryAfter time.Duration) {
	now, refusal := time.Now(), &wire.Refusal{Reason: wire.Overloaded, RetryMS: int(retryAfter.Milliseconds())}
	until := now.Add(fault.RetryTime(refusal))
	s.Shard.Connector.postpone(s, until)
	s.Shard.Reads.Full(s, until)
	if s.TakesWrites() {
		s.Shard.Writes.Full(s.Seat, refusal, until)
	}
	s.hangUp()
}
