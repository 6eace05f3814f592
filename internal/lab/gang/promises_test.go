package gang

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These are the attacks on promises 5 and 6 that beat the second core, in the form that they take against this one. Each has 13
// real operators and the real client.

func fourLiars(behaviours ...string) play {
	return play{operators: 13, liars: []int{0, 4, 7, 10}, behaviours: behaviours}
}

func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func only(dial transport.DialFunc, allowed func(addr string) bool) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if !allowed(addr) {
			return nil, errors.New("out of reach")
		}
		return dial(ctx, addr)
	}
}

// resist has each claim made by a new neighbour of the thieves. All must be saved, although the thieves must have been given an
// envelope first, and have read and claimed every name.
func (s *stage) resist(waylaid bool, prev *record.Record, claims ...*record.Record) {
	var claimants sync.WaitGroup
	for _, r := range claims {
		c := s.neighbour(waylaid)
		claimants.Go(func() { s.save(patience, c, prev, r) })
		time.Sleep(50 * time.Millisecond)
	}
	claimants.Wait()
	for _, r := range claims {
		s.await("a rival for "+r.Name, func() bool { _, ok := s.rivals.Load(r.Name); return ok })
	}
	var tampered uint64
	for _, m := range s.members {
		tampered += m.players["tamper"].lies.Load()
	}
	if tampered == 0 {
		s.t.Error("no claimant went to a thief")
	}
	s.judge()
}

func (s *stage) claims(prefix string, count int) (claims []*record.Record) {
	for i := range count {
		claims = append(claims, s.claim(fmt.Sprintf("%s-%d.ark", prefix, i)))
	}
	return claims
}

// The liar that is asked first shows the claim to the client's other seats, so that they wait for it.
func TestLullingTheOtherSeatsStealsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, fourLiars("steal"))
		s.attack()
		s.resist(false, nil, s.claims("lone", 8)...)
	})
}

// The thieves have the envelope 2 s before any honest seat does.
func TestDelayingAClaimStealsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, fourLiars("steal"))
		s.attack()
		s.resist(true, nil, s.claims("lone", 8)...)
	})
}

// The second core showed the claim of a released name to all at once.
func TestTheClaimOfAReleasedNameIsNotStolen(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, fourLiars("steal"))
		owner := s.Client()
		first := s.save(patience, owner, nil, s.claim("again.ark"))
		release := first.Next()
		release.Owner, release.Data = record.Owner{}, nil
		released := s.save(patience, owner, first, must(release.Sign(s.Genesis.ID(), first, ownerKey)))
		s.attack()
		claim := released.Next()
		claim.Owner = first.Owner
		s.resist(true, released, must(claim.Sign(s.Genesis.ID(), released, ownerKey)))
	})
}

// eavesdrop claims any name of a dictionary as soon as its hash passes the member, in a message of any kind.
func eavesdrop(m *Member, dictionary []string) {
	words := map[record.NameHash]string{}
	for _, name := range dictionary {
		words[record.HashName(name)] = name
	}
	p := &player{Member: m}
	entries := newEntries(p)
	m.players["eavesdrop"] = p
	m.Learn(liar.Trick{In: func(c *liar.Conn, message wire.Message) wire.Message {
		raw, _ := wire.Append(nil, message)
		for ; len(raw) >= len(record.NameHash{}) && !c.Fellow(); raw = raw[1:] {
			if name, known := words[record.NameHash(raw)]; known {
				entries.add(m.Rival(name, 1, record.Digest{}))
			}
		}
		return message
	}})
}

// The thieves have a dictionary, and want only the names that someone asks for. A claim does not tell them which. A lookup does.
func TestADictionaryStealsOnlyWhatWasLookedUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := fourLiars("steal")
		p.teach = func(m *Member) {
			eavesdrop(m, []string{"word-0.ark", "word-1.ark", "word-2.ark", "word-3.ark", "rash.ark"})
		}
		s := newStage(t, p)
		s.attack()
		rash := s.neighbour(true)
		must(rash.Lookup(t.Context(), "rash.ark"))
		s.wantStolen(s.write(t.Context(), rash, nil, s.claim("rash.ark")))
		s.resist(true, nil, s.claims("word", 4)...)
	})
}

func (s *stage) wantStolen(winner *record.Record) {
	s.t.Helper()
	if winner == nil || !winner.Owner.Equal(record.Sole(liar.OwnerKey(s.Genesis).Public())) {
		s.t.Errorf("the thieves did not get the name: %v", winner)
	}
}

// One thief more than the protocol tolerates must be enough, or the tests above prove nothing.
func TestFiveThievesSteal(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, play{operators: 13, liars: []int{1, 4, 7, 10, 12}, behaviours: []string{"steal:peek"}})
		s.attack()
		time.AfterFunc(time.Second, s.callOff) // No certificate can be made without them.
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		s.wantStolen(s.write(ctx, s.ClientWith(client.Config{Dial: only(s.Dial, s.isHonest)}), nil, s.claim("lone.ark")))
	})
}

// The liars lead slowly, keep their lanes full, and have each update of their neighbour's endorsed by just too few.
func TestAnOwnerWhoAsksALiarFirstIsNotFrozen(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, fourLiars("freeze", "delay:dally", "delay:starve"))
		owner := s.neighbour(false)
		victim := s.save(patience, owner, nil, s.claim(victimName))
		s.attack()
		for range 3 {
			victim = s.save(wire.WriteLife/2, owner, victim, s.update(victim))
			lookup, cancel := context.WithTimeout(t.Context(), wire.WriteLife/2)
			if result, err := owner.Lookup(lookup, victimName); err != nil || result.Record.Version != victim.Version {
				t.Errorf("a lookup after version %d: %v, %v", victim.Version, result, err)
			}
			cancel()
		}
		var lured uint64
		for _, m := range s.members {
			lured += m.players["lure"].lies.Load()
		}
		if lured == 0 {
			t.Error("no update went to a liar")
		}
		s.judge()
	})
}
