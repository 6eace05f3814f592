package rescue_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

// apply signs the scene's plan, applies it to the first ledger, and empties the surveys for another rescue.
func (s *scene) apply() *rescue.Plan {
	p := must(s.plan())
	s.sign(p)
	must(0, members.Halt(s.Ledgers[0], members.HaltNote{}))
	must(rescue.Apply(s.Ledgers[0], s.v, 0, p.Carried[0]))
	for seat := range s.Surveys {
		s.Surveys[seat] = &rescue.Survey{Changes: s.v.Changes(0)}
	}
	s.Certificates = nil
	return p
}

func (s *scene) frozen(t *testing.T) frozen.Set {
	l := must(ledger.Open(s.Ledgers[0], s.v, 0))
	t.Cleanup(func() { l.Close() })
	return frozen.In(l, s.v, 0)
}

// after returns a record that follows another, and is signed by the owner of a claim. If gives is set, it is a transfer.
func (s *scene) after(claim, prev *record.Record, data string, gives bool) *record.Record {
	next := prev.Next()
	if next.Data = []byte(data); gives {
		next.Owner = record.Sole(record.GenerateKey().Public())
	}
	return must(next.Sign(s.v.ID(), prev, s.owners[claim.Digest()]))
}

func TestWhatIsFrozen(t *testing.T) {
	type records = []*record.Record
	for name, set := range map[string]func(s *scene, own *record.Record) (frozen, free records){
		"a claim that liars contest, against any other": func(s *scene, own *record.Record) (_, _ records) {
			rival := s.claim(1)[0]
			s.say(won, own, 0)
			s.say(won, rival, liars...)
			return records{own, rival, s.claim(1)[0]}, records{s.after(own, own, "later", true)}
		},
		"rival updates, and any other that their owner has signed": func(s *scene, own *record.Record) (_, _ records) {
			saved, rival := s.after(own, own, "saved", false), s.after(own, own, "rival", false)
			s.handIn(own, quorum)
			s.say(won, saved, 0)
			s.say(won, rival, liars...)
			return records{saved, rival, s.after(own, own, "third", false)}, nil
		},
		"a sale, though five have endorsed its rival early": func(s *scene, own *record.Record) (_, _ records) {
			sale, rival := s.after(own, own, "sale", true), s.after(own, own, "rival", false)
			s.handIn(own, quorum)
			s.say(won, sale, 0)
			s.say(early, rival, 1, 9, 10, 11, 12)
			return records{sale, rival, s.after(own, own, "second sale", true)}, nil
		},
		"the way to a later sale": func(s *scene, own *record.Record) (_, _ records) {
			update := s.after(own, own, "update", false)
			sale := s.after(own, update, "sale", true)
			s.handIn(own, quorum)
			s.say(marked, update, 0)
			s.say(early, sale, 0)
			s.say(won, s.after(own, own, "rival", false), liars...)
			return records{update, sale, s.after(own, own, "third", false), s.after(own, update, "second sale", true)}, nil
		},
		"the claim before a certificate": func(s *scene, own *record.Record) (_, _ records) {
			update := s.after(own, own, "update", false)
			s.handIn(update, quorum)
			return records{own, s.claim(1)[0], update}, nil
		},
		"no successor of the true claim, for a thief's own chain": func(s *scene, own *record.Record) (_, _ records) {
			rival := s.claim(1)[0]
			s.say(won, own, 0)
			s.say(won, rival, liars...)
			s.say(won, s.after(rival, rival, "sale", true), liars...)
			return records{own}, records{s.after(own, own, "update", false)}
		},
		"nothing for records that liars have made up": func(s *scene, own *record.Record) (_, _ records) {
			s.handIn(own, quorum)
			for _, madeUp := range s.claim(3)[1:] {
				s.say(won, madeUp, liars...)
			}
			s.say(won, must(s.after(own, own, "forged", true).With(own.Shares)), liars...)
			return nil, records{s.after(own, own, "update", false), s.after(own, own, "sale", true)}
		},
		"nothing for rivals that nobody has endorsed": func(s *scene, own *record.Record) (_, _ records) {
			sale, rival := s.after(own, own, "sale", true), s.after(own, own, "rival", false)
			s.handIn(own, quorum)
			s.say(marked, sale, 0)
			s.say(marked, rival, 1)
			return nil, records{sale, rival}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			held, free := set(s, s.claim(1)[0])
			p, set := s.apply(), s.frozen(t)
			for i, r := range held {
				if set.Since(r) != 2 || carries(p, r) {
					t.Errorf("record %d, of version %d, is not frozen", i, r.Version)
				}
			}
			for i, r := range free {
				if set.Since(r) != 0 {
					t.Errorf("record %d, of version %d, is frozen", i, r.Version)
				}
			}
			if shown := slices.ContainsFunc(p.Accounts[0].GivenUp, func(l rescue.Loss) bool { return l.Frozen }); shown != (len(held) > 0) {
				t.Errorf("the signers are told %+v", p.Accounts[0].GivenUp)
			}
		})
	}
}

func TestLiarsCannotPlantAMarker(t *testing.T) {
	s, this := newScene(), frozen.Rescue{Version: 2, Shards: 1}
	victim := s.claim(1)[0]
	for _, key := range []frozen.Key{frozen.Some, frozen.Record(victim)} {
		marker := must(this.Marker(s.v.ID(), key))
		if s.say(won, marker, liars...); !errors.Is(marker.Verify(s.v.ID(), nil), record.ErrBadName) {
			t.Errorf("operators would take a claim of %s", marker.Name)
		}
	}
	if s.apply(); s.frozen(t).Since(victim) != 0 {
		t.Error("a survey has frozen a record with a marker of its own")
	}
}

// Liars can force a second rescue, by signing the first and then staying silent.
func TestASecondRescueKeepsWhatTheFirstHasFrozen(t *testing.T) {
	s := newScene()
	saved, rival := s.claim(1)[0], s.claim(1)[0]
	proof := s.certified(saved, quorum)
	s.say(won, saved, 0)
	s.say(won, rival, liars...)
	s.apply()
	s.say(won, rival, liars...)
	if p := s.apply(); carries(p, rival) || !s.frozen(t).Thaws(must(frozen.Prove(s.v, proof))) {
		t.Errorf("the liars' claim is carried over: %v", carries(p, rival))
	}
}

func TestWhichCertificatesThawASlot(t *testing.T) {
	s := newScene()
	saved, rival, givenUp := s.claim(1)[0], s.claim(1)[0], s.claim(1)[0]
	tooOld := s.certified(givenUp, slices.Concat(survivors, []int{4}, liars))
	s.apply()

	certify := func(r *record.Record, seats []int) *cert.Certified {
		c := s.certified(r, seats)
		c.Certificate.Members = nil
		for _, seat := range seats {
			h := cert.Header{Roster: 2, Epoch: s.v.LastRestart(0), Seat: seat}
			c.Certificate.Members = append(c.Certificate.Members, cert.NewBatch(s.v.Scope(s.v.Roster()), s.keys[seat], h, []cert.Entry{c.Certificate.Entry}).Signed(0).Member)
		}
		must(0, s.v.Certified(c))
		return c
	}
	genuine, byRetiredKeys := certify(saved, slices.Concat(survivors, []int{4}, liars)), certify(rival, quorum)
	forged := *genuine
	forged.Record = rival
	if _, err := frozen.Prove(s.v, genuine); err == nil {
		t.Error("a certificate from after the last rescue is taken for one from before")
	}
	s.say(won, saved, 0)
	s.say(won, rival, liars...)
	for seat := 4; seat <= 8; seat++ {
		s.newKey(seat)
	}
	s.apply()

	set := s.frozen(t)
	for name, c := range map[string]*cert.Certified{
		"the true one": genuine, "another record's": &forged, "one of liars and retired keys": byRetiredKeys,
		"one that the first rescue gave up": tooOld,
	} {
		if proof, err := frozen.Prove(s.v, c); (err == nil && set.Thaws(proof)) != (c == genuine) {
			t.Errorf("%s is misjudged: %v", name, err)
		}
	}
}

func TestAPlanWaitsForEveryPartyThatIsNotDeclaredLost(t *testing.T) {
	s := newScene()
	saved := s.claim(1)[0]
	s.say(won, saved, 12)
	must(s.plan())
	last := s.Surveys[12]
	s.Surveys, s.Lost = s.Surveys[:11], 0
	for _, lost := range []int{0, 11} {
		if s.Lost = s.Lost.With(lost); !errors.Is(second(s.plan()), rescue.ErrMissingSurvey) {
			t.Fatalf("the plan goes on without seat 12, with %v declared lost", s.Lost)
		}
	}
	s.Surveys = append(s.Surveys, last)
	p := must(rescue.NewPlan(s.v, s.Sources))
	if !carries(p, saved) || !slices.Equal(slices.Collect(p.Accounts[0].Lost.Seats()), []int{11}) {
		t.Errorf("with its survey, the plan has %+v", p.Accounts[0])
	}
}

func TestAPlanWaitsForAKeyThatHasJustBeenReplaced(t *testing.T) {
	s := newScene()
	outgoing, survey := s.keys[0], new(rescue.Survey)
	s.rekey(0)
	if s.Lost = 0; !errors.Is(second(s.plan()), rescue.ErrMissingSurvey) {
		t.Error("the plan goes on without the outgoing key")
	}
	survey.Sign(s.v.ID(), outgoing)
	s.Surveys = append(s.Surveys, survey)
	must(rescue.NewPlan(s.v, s.Sources))
}

func second[T any](_ T, err error) error { return err }

func TestAPartyThatARescueSeatsDoesNotSpeakForTheDiskOfTheOneBefore(t *testing.T) {
	s := newScene()
	s.Lost = 0
	s.newKey(4)
	must(s.plan()) // The same party has lost its operator key.
	s.Operators[4].OfflineKey = record.GenerateKey().Public()
	if _, err := s.plan(); !errors.Is(err, rescue.ErrMissingSurvey) {
		t.Errorf("the plan goes on without the party that is replaced: %v", err)
	}
}

// Each copy has lost its checkpoint, and has a page beyond the one that the plan keeps.
func TestPagesShowByThemselvesWhichRescueTheyFollow(t *testing.T) {
	s := newScene()
	withPage := func(fs *faultfs.Memory, records ...*record.Record) disk.FS {
		l := must(ledger.Open(fs, s.v, 0))
		for _, r := range records {
			update := must(l.Prepare([]*record.Record{r}))
			must(0, l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)))
		}
		must(0, errors.Join(l.Close(), fs.Remove("ledger-checkpoint")))
		return fs
	}
	named := func(name string, size int) *record.Record {
		key := record.GenerateKey()
		return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public()), Data: make([]byte, size)}.Sign(s.v.ID(), nil, key))
	}
	givenUp, saved := named("given-up.ark", 0), named("saved.ark", 0)
	older := withPage(faultfs.NewMemory(), named("padding.ark", 4000), givenUp)
	s.apply()
	newer := withPage(s.Ledgers[0].(*faultfs.Memory).Clone(), saved)

	s.Ledgers, s.Despite.NewerCheckpoint = append(s.Ledgers, older, newer), true
	p := must(s.plan())
	if carries(p, givenUp) || !carries(p, saved) {
		t.Errorf("the plan brings back what was given up: %v, and keeps what was saved since: %v", carries(p, givenUp), carries(p, saved))
	}
	if !slices.ContainsFunc(p.Accounts[0].PassedOver, func(line string) bool { return strings.Contains(line, "since the last rescue") }) {
		t.Errorf("the signers are told only %q", p.Accounts[0].PassedOver)
	}
}

// A forgetful connection answers the first Restore of each record as a seat does whose epoch has ended since it saw the certificate.
type forgetful struct {
	transport.Conn
	seen *sync.Map
}

func (f forgetful) Recv() (wire.Message, error) {
	for {
		m, err := f.Conn.Recv()
		restore, ok := m.(*wire.Restore)
		if !ok {
			return m, err
		}
		if _, again := f.seen.LoadOrStore(restore.Certified.Record.Digest(), true); again {
			return m, err
		}
		f.Send(&wire.Refusal{Record: restore.Certified.Record.Digest(), Reason: wire.Frozen})
	}
}

// One honest operator has endorsed a claim and its sale, and a liar says that its own claim has won. The other two have lost their disks.
func TestAFrozenWriteComesBackOnItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inproc.StartSimulated(t, inproc.Options{Shards: 2, Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
			seen := new(sync.Map)
			return func(conn transport.Conn) transport.Conn { return forgetful{conn, seen} }
		}})
		id, owner, buyer, thief := c.Genesis.ID(), record.GenerateKey(), record.GenerateKey(), record.GenerateKey()
		claimBy := func(key record.PrivateKey, data string) *record.Record {
			return must(record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public()), Data: []byte(data)}.Sign(id, nil, key))
		}
		sellTo := func(key record.PrivateKey, prev *record.Record, signer record.PrivateKey) *record.Record {
			next := prev.Next()
			next.Owner = record.Sole(key.Public())
			return must(next.Sign(id, prev, signer))
		}
		claim, rival := claimBy(owner, ""), claimBy(thief, "")
		sale, shard := sellTo(buyer, claim, owner), claim.Slot().Name.Shard(2)
		certify := func(r *record.Record, seats ...int) *cert.Certified {
			list := cert.NewWinners([]*record.Record{r})
			q := &cert.Quorum{Entry: cert.Entry{Kind: cert.KindWinners, Number: 1 << 20, Digest: list.Digest()}, Place: list.Place(0)}
			for _, seat := range seats {
				h := cert.Header{Shard: shard, Roster: 1, Seat: seat, Number: 1 << 20}
				q.Members = append(q.Members, cert.NewBatch(id, c.Keys[seat], h, []cert.Entry{q.Entry}).Signed(0).Member)
			}
			return &cert.Certified{Record: r, Certificate: q}
		}
		c.Wipe(1)
		c.Wipe(2)
		c.RescueFrom(func(seat int, s *rescue.Survey) {
			if s.Shard == shard {
				s.Won = map[int][]*record.Record{0: {claim, sale}, 3: {rival}}[seat]
			}
		}, 0, 1, 2, 3)

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		user := c.Client()
		claimAll(t, user, "other")
		refused := func(r *record.Record) {
			t.Helper()
			if _, err := user.Save(ctx, r); !errors.Is(err, wire.Frozen.Err()) {
				t.Fatalf("saving version %d of a frozen name: %v", r.Version, err)
			}
		}
		refused(rival)
		c.Wipe(2) // It learns what is frozen from its peers' pages.
		c.Restart(2)
		must(0, c.AwaitLive(ctx))
		c.Stop(3)
		refused(claimBy(thief, "again"))

		unlisted := must(record.Content{Name: "a.ark", Version: 2, Prev: rival.Digest(), Owner: rival.Owner}.Sign(id, rival, thief))
		if _, err := user.Restore(ctx, certify(unlisted, 1, 2, 3)); !errors.Is(err, client.ErrNotCertified) {
			t.Errorf("restoring a record that is not frozen: %v", err)
		}
		if _, err := user.Restore(ctx, certify(sale, 0, 1, 2)); err == nil || !strings.Contains(err.Error(), "restored first") {
			t.Errorf("restoring the sale before the claim: %v", err)
		}
		for _, r := range []*record.Record{claim, claim, sale} {
			restored, err := user.Restore(ctx, certify(r, 0, 1, 2))
			if err != nil || restored.Record.Digest() != r.Digest() || user.Verifier().Certified(restored) != nil {
				t.Fatalf("restoring version %d: %v", r.Version, err)
			}
			if r == claim {
				refused(sellTo(thief, claim, owner))
			}
		}
		last := must(user.Save(ctx, sellTo(owner, sale, buyer)))
		awaitRecords(t, user, last.Certified)

		time.Sleep(10 * time.Second)
		if _, err := audit.Registry(ctx, user.Verifier(), shard, c.Dial, nil); err != nil {
			t.Errorf("the audit fails: %v", err)
		}
	})
}
