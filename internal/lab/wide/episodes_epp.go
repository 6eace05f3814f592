package wide

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
)

// The result codes of EPP.
const eppDone, eppPending, eppMessage, eppFirstError = 1000, 1001, 1301, 2000

// A registrar is the software that talks to one "ark epp".
type registrar struct {
	*load
	gateway epptest.Gateway

	mu      sync.Mutex
	pending map[string]event // the commands that have got 1001, by their clTRID
}

// epp creates and updates domains through a gateway that is killed every few seconds. A name server's name carries the token.
func (s *script) epp() {
	home := s.newHome()
	r := &registrar{load: s.load, gateway: epptest.Gateway{Dir: filepath.Join(home, "epp")}, pending: map[string]event{}}
	must(json.Unmarshal(get(s.ark("epp", "init", "acme", "--json", "--home", home).Output()), &r.gateway))
	r.gateway.Addr = "127.0.0.1:7000"

	var lives sync.WaitGroup
	defer lives.Wait()
	serving, stop := context.WithCancel(s.ctx)
	defer stop()
	lives.Go(func() {
		for serving.Err() == nil {
			p := get(child.Start(s.ark("epp", "--listen", r.gateway.Addr, "--key", "owner-1.key", "--timeout", "1s",
				"--home", home, "--copy", filepath.Join(home, "epp-copy")), s.path("epp.log")))
			time.Sleep(time.Duration(500+intN(4000)) * time.Millisecond)
			child.Kill(p)
			err := p.Crash()
			s.rec.check(noCrash, err == nil, 0, "ark epp exited by itself: %v", err)
		}
	})
	s.harass("an EPP gateway is killed again and again", 8, r.keepDomain)
	late := len(r.pending)
	took, told := s.until(stall, r.readMessages)
	s.rec.check(trueEPP, told && late > 0, took, "poll has told of all but %d of %d commands that were pending, in %.1f s", len(r.pending), late, took.Seconds())
	for _, e := range r.pending {
		s.rec.add(e)
	}
}

// keepDomain creates a domain, and replaces its name server a few times.
func (r *registrar) keepDomain() {
	server := func(token string) string { return epptest.Servers(token + ".example.net") }
	name, token := r.nameApart(), r.token()
	frame := epptest.Domain("create", name, server(token))
	for turn := 0; turn < 4 && r.command(name, token, frame); turn++ {
		old := token
		token = r.token()
		frame = epptest.Domain("update", name, "<add>"+server(token)+"</add><rem>"+server(old)+"</rem>")
	}
	time.Sleep(300 * time.Millisecond)
}

// command records one write, unless it is left pending, and reports whether it was saved.
func (r *registrar) command(name, token, frame string) bool {
	e := event{Kind: kindWrite, Via: viaEPP, Name: name, Token: token, Start: r.rec.Now(), Outcome: unknown}
	reply := r.send(frame)
	switch e.Note = fmt.Sprint(reply.Code, " ", reply.Get("msg"), " ", reply.Get("reason")); {
	case reply.Code == eppDone:
		e.Outcome = saved
	case reply.Code >= eppFirstError:
		e.Outcome = refused
	case reply.Code == eppPending:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.pending[reply.Get("clTRID")] = e
		return false
	default:
		e.Outcome = undocumented
	}
	r.rec.add(e)
	return e.Outcome == saved
}

// send repeats a frame until it has a reply, as the manual tells a registrar to.
func (r *registrar) send(frame string) (reply *epptest.Reply) {
	if _, replied := r.until(stall, func() bool {
		session, err := r.gateway.LogIn()
		if err == nil {
			defer session.Close()
			reply, err = session.Send(frame)
		}
		return err == nil
	}); !replied {
		return new(epptest.Reply)
	}
	return reply
}

// readMessages records the late outcomes that poll has, and reports whether no command is left pending.
func (r *registrar) readMessages() bool {
	for {
		message := r.send(epptest.Command(`<poll op="req"/>`))
		if message.Code != eppMessage {
			return len(r.pending) == 0
		}
		id, _, _ := strings.Cut(message.Get("clTRID"), " ") // The poll's own comes second.
		if e, waits := r.pending[id]; waits {
			if e.Outcome, e.Note = refused, "by poll: "+message.Get("msg"); message.Get("name@paResult") == "1" {
				e.Outcome = saved
			}
			r.rec.add(e)
			delete(r.pending, id)
		}
		r.send(epptest.Command(`<poll op="ack" msgID="` + message.Get("msgQ@id") + `"/>`))
	}
}
