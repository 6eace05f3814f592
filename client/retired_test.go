package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// ghosts are the first three of four operators as they once were. They have been replaced, and have kept their keys and addresses, so
// they are a quorum to a client that knows only the first roster. The fourth operator is honest, and is farther away.
type ghosts struct {
	*inproc.Cluster
	ctx   context.Context
	keys  []record.PrivateKey
	theft []*record.Record // the versions of a.ark that they show, oldest first
}

// A trick may answer a message in the ghosts' place.
type trick func(conn transport.Conn, m wire.Message) (dealtWith bool)

func noTrick(transport.Conn, wire.Message) bool { return false }

// replaceSeats gives so many of the first seats to newcomers at new addresses, and returns a client that has seen it all.
func replaceSeats(ctx context.Context, t *testing.T, cluster *inproc.Cluster, seats int) *client.Client {
	c := cluster.Client()
	for seat := range seats {
		present, signers := c.Verifier().Roster(), slices.Clone(cluster.OfflineKeys)
		must(c.ChangeRoster(ctx, must(must(present.Replace(seat, cluster.Newcomer(seat))).Sign(cluster.Genesis.ID(), present.Record, signers...))))
		cluster.Restart(seat)
		for c.Status(ctx)[seat].State != "live" {
			check(t, ctx.Err())
			time.Sleep(100 * ms)
		}
		time.Sleep(6 * time.Second)
	}
	return c
}

func newGhosts(t *testing.T) *ghosts {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	g := &ghosts{Cluster: inproc.StartSimulated(t, inproc.Options{}), ctx: ctx}
	g.keys = slices.Clone(g.Keys[:3])
	must(replaceSeats(ctx, t, g.Cluster, 3).Save(ctx, claim(g.Cluster, "a.ark", alice)))
	stolen := claim(g.Cluster, "a.ark", bob)
	g.theft = []*record.Record{stolen, must(stolen.Next().Sign(g.Genesis.ID(), stolen, bob))}
	time.Sleep(2 * time.Second)
	return g
}

// victim returns a client that has only the genesis file.
func (g *ghosts) victim(play trick) *client.Client {
	return g.ClientWith(client.Config{Dial: g.dial(play)})
}

func (g *ghosts) dial(play trick) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		seat := slices.IndexFunc(g.Genesis.Roster.Operators[:3], func(o roster.Operator) bool { return o.Addrs[0] == addr })
		if seat >= 0 {
			near, far := net.Pipe()
			go g.haunt(seat, far, play)
			return near, nil
		}
		select {
		case <-time.After(100 * ms):
			return g.Dial(ctx, addr)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (g *ghosts) haunt(seat int, raw net.Conn, play trick) {
	generous := func(transport.Remote) transport.Limits { return transport.Generous }
	conn, err := transport.NewAcceptor(g.Genesis.ID(), g.keys[seat], []int{0}, generous).Accept(context.Background(), raw)
	if err != nil {
		return
	}
	defer conn.Close()
	for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
		if play(conn, m) {
			continue
		}
		switch m := m.(type) {
		case *wire.Ask:
			conn.Send(g.answer(m.ID, &m.Ask))
		case *wire.Peek:
			conn.Send(g.answer(m.ID, &cert.Ask{Names: []record.NameHash{m.Name}}))
		case *wire.GetRosters:
			conn.Send(&wire.Rosters{ID: m.ID})
		}
	}
}

func (g *ghosts) answer(id uint64, ask *cert.Ask) *wire.Answer {
	answer := noneClaimed(g.Genesis.ID(), 1, g.keys, ask)
	if i := slices.Index(ask.Names, record.HashName("a.ark")); i >= 0 {
		answer.Items[i].Record, answer.Items[i].Certificate = g.theft[1], g.certify(g.theft[1]).Certificate
	}
	return &wire.Answer{ID: id, Answer: answer}
}

func (g *ghosts) certify(r *record.Record) *cert.Certified {
	q := &cert.Quorum{Entry: cert.FastPathEntry(r)}
	for seat, key := range g.keys {
		q.Members = append(q.Members, say(g.Cluster, key, cert.Header{Seat: seat}, q.Entry))
	}
	return &cert.Certified{Record: r, Certificate: q}
}

// deciding has the ghosts answer a write with a certificate of their own, and then fall silent.
func (g *ghosts) deciding(slot record.Slot, winner *record.Record) trick {
	var silent atomic.Bool
	return func(conn transport.Conn, m wire.Message) bool {
		if _, isWrite := m.(*wire.Submit); isWrite && !silent.Swap(true) {
			conn.Send(&wire.Outcome{Slot: slot, Certified: g.certify(winner)})
		}
		return silent.Load()
	}
}

// In each case the ghosts speak first, and the honest operator is heard before the call ends.
func TestWhatRetiredKeysSaidFirstIsJudgedAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		if r := must(g.victim(noTrick).Lookup(g.ctx, "a.ark")); !r.Record.Owner.Equal(sole(bob)) {
			t.Fatal("the ghosts deceive nobody, so this test shows nothing")
		}

		if r, err := g.victim(noTrick).LookupStale(g.ctx, "a.ark"); err != nil || !r.Record.Owner.Equal(sole(alice)) {
			t.Errorf("a stale lookup gives %+v, %v", r, err)
		}

		reader := g.victim(func(conn transport.Conn, m wire.Message) bool {
			request, ok := m.(*wire.GetHistory)
			if ok { // The news reaches the reader before their page does.
				time.AfterFunc(2200*ms, func() { conn.Send(&wire.History{ID: request.ID, Records: g.theft[:1]}) })
			}
			return ok
		})
		time.AfterFunc(2*time.Second, func() { reader.Reach(g.ctx, 3) })
		if history, err := reader.History(g.ctx, "a.ark"); err != nil || len(history) != 1 || !history[0].Owner.Equal(sole(alice)) {
			t.Errorf("a history has %d versions, and the error %v", len(history), err)
		}

		// They say that a claim has lost to version 2 of a rival, whose version 1 they do not show.
		mine, rival := claim(g.Cluster, "b.ark", alice), claim(g.Cluster, "b.ark", bob)
		c := g.victim(g.deciding(mine.Slot(), must(rival.Next().Sign(g.Genesis.ID(), rival, bob))))
		time.AfterFunc(2*time.Second, func() { c.Reach(g.ctx, 3) })
		saving, cancel := context.WithTimeout(g.ctx, 30*time.Second)
		defer cancel()
		if _, err := c.Save(saving, mine); err != nil {
			t.Error("a claim of a free name:", err)
		}
	})
}

// The ghosts certify a claim that they have dropped, and fall silent. The lookup that follows goes to the honest operator.
func TestAClaimIsNotSettledByACertificateThatTurnsOutToBeForged(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		for name, saved := range map[string]bool{"free.ark": true, "a.ark": false} {
			forged := claim(g.Cluster, name, bob)
			c := g.victim(g.deciding(forged.Slot(), forged))
			outcome, err := c.Claim(g.ctx, name, sole(bob), nil, bob)
			lost, _ := errors.AsType[*client.LostError](err)
			switch {
			case saved && err == nil:
				check(t, c.Verifier().Certified(outcome.Certified))
			case !saved && lost != nil:
				check(t, c.Verifier().Certified(lost.Certified))
			default:
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// showing returns an answer in which a record is its name's newest, or nil if that name is not asked for.
func (g *ghosts) showing(r *record.Record, m *wire.Ask) *wire.Answer {
	i := slices.Index(m.Ask.Names, r.Slot().Name)
	if i < 0 {
		return nil
	}
	reply := g.answer(m.ID, &m.Ask)
	reply.Answer.Items[i].Record, reply.Answer.Items[i].Certificate = r, g.certify(r).Certificate
	return reply
}

// Alice has released a name, claimed it again, and given it away. The ghosts show the release as its newest version, and fall silent.
// The honest operators then answer her claim with the certificate that it had long ago.
func TestAReleaseThatRetiredKeysShowedDoesNotMakeAnOldClaimANewOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		honest := g.Client()
		honest.Reach(g.ctx, 3)
		first := must(honest.Claim(g.ctx, "b.ark", sole(alice), nil, alice)).Certified.Record
		release := must(honest.Release(g.ctx, first, alice)).Certified.Record
		again := must(honest.Claim(g.ctx, "b.ark", sole(alice), nil, alice)).Certified.Record
		must(honest.Transfer(g.ctx, again, sole(bob), alice))

		var shown, silent atomic.Bool
		c := g.victim(func(conn transport.Conn, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Submit:
				if silent.Store(shown.Load()); !silent.Load() {
					conn.Send(&wire.Outcome{Slot: first.Slot(), Certified: g.certify(first)})
				}
			case *wire.Ask:
				if reply := g.showing(release, m); reply != nil && !silent.Load() {
					shown.Store(true)
					conn.Send(reply)
					return true
				}
			}
			return silent.Load()
		})
		_, err := c.Claim(g.ctx, "b.ark", sole(alice), nil, alice)
		if !silent.Load() {
			t.Fatal("the release was not believed, so this test shows nothing")
		}
		if lost, _ := errors.AsType[*client.LostError](err); lost == nil || !lost.Certified.Record.Owner.Equal(sole(bob)) {
			t.Errorf("a claim of Bob's name ends with the error %v", err)
		}
	})
}

// A retired key finds fault with an update. Then the news comes, and four present operators lie likewise. Five would be believed.
func TestARetiredKeysRefusalIsNotCounted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		c, first := d.connected(), d.claim("a.ark")
		successor := d.roster.Operators[0]
		key := record.GenerateKey()
		successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
		change := d.certify(must(must(d.roster.Replace(0, successor)).Sign(d.genesis.ID(), d.roster.Record, d.offline...)))
		d.direct(silent, everySeat...)
		d.direct(refusing(wire.BadSignature), 0, 2, 3, 4)
		d.direct(func(o *offer) {
			o.conn.Send(&wire.Rosters{Changes: []*cert.Certified{change}})
			o.refuse(wire.BadSignature)
		}, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := c.SubmitAfter(ctx, first, must(first.Next().Sign(d.genesis.ID(), first, alice))); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal("four liars and a retired key were believed:", err)
		}
	})
}

func TestAReaderThatRetiredKeysServeWellFindsOutByItself(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		c := g.victim(noTrick)
		for range 4 * 30 { // It asks one of the four seats every 30 s.
			if r, err := c.Lookup(g.ctx, "a.ark"); err == nil && r.Record.Owner.Equal(sole(alice)) {
				return
			}
			time.Sleep(time.Second)
		}
		t.Fatal("it is still deceived after two minutes, with an honest operator 100 ms away")
	})
}

// The honest operator is connected, as it might be for the sake of writes, and is asked nothing.
func TestToConnectToAnHonestServerIsToHearTheNews(t *testing.T) {
	simulate(t, func(t *testing.T) {
		g := newGhosts(t)
		c := g.victim(noTrick)
		check(t, c.Reach(g.ctx, 3))
		if time.Sleep(time.Second); c.Verifier().Roster().Version() != 4 {
			t.Fatalf("it knows roster %d", c.Verifier().Roster().Version())
		}
	})
}

// Three seats of four have moved, and the client cannot reach the fourth. The address that it is given serves one shard of two.
func TestOneCurrentAddressOrTheChangesAreEnoughWhenEveryAddressHasChanged(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		cluster := inproc.StartSimulated(t, inproc.Options{Shards: 2})
		witness := replaceSeats(ctx, t, cluster, 3)
		last := must(witness.Save(ctx, claim(cluster, "a.ark", alice))).Certified.Record
		newest, inOtherShard := witness.Verifier(), "a.ark"
		for record.HashName(inOtherShard).Shard(2) == last.Slot().Name.Shard(2) {
			inOtherShard = "a" + inOtherShard
		}
		for given, cfg := range map[string]client.Config{
			"an address": {Mirrors: newest.Roster().Operators[1].Addrs[1:]}, "the changes": {HandedChanges: newest.Changes(0)},
		} {
			for manner, gone := range map[string]transport.DialFunc{"refuse": refuses, "are silent": neverAnswers} {
				cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
					if slices.ContainsFunc(cluster.Genesis.Roster.Operators, func(o roster.Operator) bool { return slices.Contains(o.Addrs, addr) }) {
						return gone(ctx, addr)
					}
					return cluster.Dial(ctx, addr)
				}
				try := func(what string, err error) {
					if err != nil {
						t.Errorf("given %s, where the old addresses %s, %s: %v", given, manner, what, err)
					}
				}
				_, err := cluster.ClientWith(cfg).Lookup(ctx, "a.ark")
				try("a lookup", err)
				_, err = cluster.ClientWith(cfg).Lookup(ctx, inOtherShard)
				try("a lookup in the other shard", err)
				_, err = cluster.ClientWith(cfg).LookupStale(ctx, "a.ark")
				try("a stale lookup", err)
				_, err = cluster.ClientWith(cfg).Evidence(ctx)
				try("evidence", err)
				for _, s := range cluster.ClientWith(cfg).Status(ctx)[:3] {
					try("a status", s.Err)
				}
				_, err = cluster.ClientWith(cfg).Save(ctx, claim(cluster, "b.ark", alice))
				try("a claim", err)
				next := must(last.Next().Sign(cluster.Genesis.ID(), last, alice))
				if _, err = cluster.ClientWith(cfg).SubmitAfter(ctx, last, next); err == nil {
					last = next
				}
				try("an update", err)
			}
		}
	})
}

func TestServersFindPeersWhoHaveAllMovedByTheChanges(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		cluster := inproc.StartSimulated(t, inproc.Options{Guards: true})
		witness := replaceSeats(ctx, t, cluster, 3)
		cluster.Wipe(3)

		ready := false
		mirroring, stop := context.WithTimeout(ctx, time.Minute)
		defer stop()
		err := mirror.Run(mirroring, mirror.Config{
			Genesis: cluster.Genesis, Changes: witness.Verifier().Changes(0), FS: func(int) disk.FS { return faultfs.NewMemory() },
			Listener: cluster.Listen(), Limits: admit.Default(), Dial: cluster.Dial, Ready: func() { ready = true; stop() },
		})
		if err != nil || !ready {
			t.Errorf("after a minute a new mirror is not ready: %v", err)
		}

		cluster.Restart(3)
		rejoining, stop := context.WithTimeout(ctx, time.Minute)
		defer stop()
		check(t, cluster.AwaitLive(rejoining))
	})
}
