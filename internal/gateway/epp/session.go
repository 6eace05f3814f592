package epp

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/ark-registry/ark/internal/net/admit"
)

const (
	// loginPatience is how long a connection has for its handshake and its login together.
	loginPatience = 30 * time.Second
	// idlePatience is how long a session that has logged in has to send its next command, and to take a reply.
	idlePatience = 10 * time.Minute
	// closingPatience is how long a client has to hang up after the last reply.
	closingPatience = 10 * time.Second
	// maxFailedLogins ends a connection (RFC 5730, section 2.9.1.1).
	maxFailedLogins = 3
)

// A session is one connection. It answers its commands one at a time, in order.
type session struct {
	*Server
	admitted *admit.Conn
	conn     *tls.Conn

	isLoggedIn   bool
	failedLogins int
	services     []string // the namespaces of the objects and extensions that the client named at its login
}

func (s *session) run() {
	defer s.conn.Close()
	defer s.leave()
	s.conn.SetDeadline(time.Now().Add(loginPatience))
	if err := s.conn.HandshakeContext(s.life); err != nil {
		if s.strangers.Allow() {
			s.cfg.Log.Warn("a TLS handshake failed", "from", s.conn.RemoteAddr().String(), "err", err)
		}
		return
	}
	for body, isLast := greeting(), false; s.send(body) == nil; {
		if isLast {
			s.linger()
			return
		}
		frame, err := ReadFrame(s.conn, MaxFrame)
		if _, refused := errors.AsType[*reply](err); err != nil && !refused {
			return
		}
		if body, isLast = s.answer(frame, err); isLast {
			s.leave() // A client that has been told that its session is over may log in again at once.
		}
		if body == nil {
			return
		}
	}
}

// linger discards what the client is still sending, such as the rest of a frame that is too large. To close a socket with unread bytes
// resets the connection, and the client would then never see why.
func (s *session) linger() {
	s.conn.CloseWrite()
	s.conn.SetReadDeadline(time.Now().Add(closingPatience))
	io.Copy(io.Discard, s.conn)
}

func (s *session) send(body *node) error {
	text, err := render(body)
	if err != nil {
		return err
	}
	// Sync before replying. The reply may show what this session or another has just stored, and a crash must not take
	// that back.
	if err := s.store.sync(); err != nil {
		return err
	}
	if s.isLoggedIn {
		s.conn.SetDeadline(time.Now().Add(idlePatience))
	}
	return WriteFrame(s.conn, text)
}

// errNoReply is for a command that may have taken effect, or not. No result code says that, so the gateway hangs up.
var errNoReply = errors.New("the outcome is unknown")

// answer carries out the command in a frame, unless the frame has been refused already. The body is nil if there is to be no reply.
func (s *session) answer(frame []byte, refused error) (body *node, isLast bool) {
	ctx, cancel := s.limit(s.life)
	c := &command{session: s, ctx: ctx, cancel: cancel, now: time.Now(), id: transaction{Server: rand.Text()}}
	defer func() { c.cancel() }()
	r, err := (*reply)(nil), refused
	if err == nil {
		r, err = c.run(frame)
	}
	if err == errHello {
		return greeting(), false
	} else if errors.Is(err, errNoReply) {
		s.cfg.Log.Warn("a command gets no reply", "err", err)
		return nil, true
	}
	if err != nil {
		r = s.refusalOf(err)
	}
	s.replies.WithLabelValues(r.Code.String()).Inc()
	return r.node(c.id), r.Code.endsSession()
}

// refusalOf returns the reply for an error after which nothing has changed.
func (s *Server) refusalOf(err error) *reply {
	refusal, ok := errors.AsType[*reply](err)
	if !ok {
		s.cfg.Log.Warn("a command failed", "err", err)
		return s.refusalOf(refuse(failed, "nothing was changed: %v", err))
	}
	return refusal
}

func greeting() *node {
	menu := element("svcMenu", leaf("version", "1.0"), leaf("lang", "en"),
		leaf("objURI", domainSpace), leaf("objURI", hostSpace), leaf("objURI", contactSpace),
		element("svcExtension", leaf("extURI", secDNSSpace), leaf("extURI", secureCodeSpace)))
	statement := func(recipient, retention string) *node {
		return element("statement", element("purpose", element("admin"), element("prov")),
			element("recipient", element(recipient)), element("retention", element(retention)))
	}
	// Contacts stay with the registrar until it deletes them. Names and their records are public for good.
	policy := element("dcp", element("access", element("all")), statement("ours", "stated"), statement("public", "indefinite"))
	return element("greeting", leaf("svID", ".ark EPP gateway"), date("svDate", time.Now()), menu, policy)
}

func (c *command) login() (*reply, error) {
	id, password := c.verb.one("clID").token(), c.verb.one("pw").token()
	newPassword := c.verb.maybe("newPW").text(leastPassword, maxPassword)
	options, wanted := c.verb.one("options"), c.verb.one("svcs")
	version, language := options.one("version").token(), options.one("lang").token()
	// Software often names every service that it knows. One that the gateway lacks is refused when a command uses it.
	services := each(slices.Concat(wanted.all("objURI"), wanted.maybe("svcExtension").all("extURI")), (*field).token)
	switch err := c.check(); {
	case err != nil:
		return nil, err
	case c.isLoggedIn:
		return nil, refuse(useError, "this session has logged in already")
	case newPassword != "" && utf8.RuneCountInString(newPassword) < leastNewPassword:
		return nil, refuse(againstPolicy, "<newPW> must have %d to %d characters", leastNewPassword, maxPassword)
	case version != "1.0":
		return nil, refuse(unimplementedVersion, "the only version is 1.0")
	case !strings.HasPrefix(strings.ToLower(language)+"-", "en-"):
		return nil, refuse(unimplementedOption, "the only language is en")
	case !c.sessions.TryAcquire(1):
		return nil, refuse(tooManySessions, "%d sessions are logged in", c.cfg.Sessions)
	}
	if err := c.account.logIn(c.conn.ConnectionState().PeerCertificates[0], id, password, newPassword); err != nil {
		c.sessions.Release(1)
		if c.strangers.Allow() {
			c.cfg.Log.Warn("a login failed", "from", c.conn.RemoteAddr().String(), "err", err)
		}
		if c.failedLogins++; c.failedLogins == maxFailedLogins && !errors.Is(err, errNoReply) {
			return nil, refuse(badLoginAndClosing, "%d logins have failed", maxFailedLogins)
		}
		return nil, err
	}
	c.isLoggedIn, c.services = true, services
	c.loggedIn.Inc()
	c.admitted.Exempt(c.account, admit.Unlimited())
	return done(nil), nil
}

func (c *command) logout() (*reply, error) { return &reply{Code: endingSession}, c.check() }

// leave gives up the session's place among those that are logged in.
func (s *session) leave() {
	if s.isLoggedIn {
		s.isLoggedIn = false
		s.sessions.Release(1)
		s.loggedIn.Dec()
	}
}

func (s *session) uses(space string) bool { return slices.Contains(s.services, space) }
