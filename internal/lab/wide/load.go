package wide

import (
	"context"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
)

const (
	hotNames    = 8
	longLived   = 6
	writeLimit  = 20 * time.Second
	lookupLimit = 5 * time.Second
	maxPending  = 4000
)

// A load is the owners and readers of a run. They share their keys, and fight over their names.
type load struct {
	*cluster
	ctx     context.Context
	id      record.Digest
	clients []*caller
	owners  *users.Owners
	names   users.Names
	signers []record.Signer
	serial  atomic.Int64
	rush    atomic.Int64 // plain claims a second, on top of the rest
	crowd   []*caller    // who make those
	pending sync.WaitGroup

	changes     atomic.Pointer[[]*cert.Certified] // of roster, if new clients are to be given any
	secondary   secondary
	feeds       []*feed
	observer    *caller
	checkpoints sync.Map // the digest of each that a status has shown, by shard and number

	mu           sync.Mutex
	certificates map[string]map[uint64]*cert.Certified // that writes have brought, by name and version, if the plan has a rescue
}

// A caller is a Go client.
type caller struct {
	*client.Client
	via   via
	hides bool // it hides a name that may be free, as a Client does by default
}

func intN(n int) int       { return mathrand.IntN(n) }
func pick[T any](of []T) T { return of[intN(len(of))] }

func newLoad(ctx context.Context, c *cluster) *load {
	l := &load{cluster: c, ctx: ctx, id: c.genesis.ID(), owners: users.NewOwners(c.genesis.ID(), intN)}
	if c.hasAnyOf(rescuing) {
		l.certificates = map[string]map[uint64]*cert.Certified{}
	}
	l.observer = l.dial(viaGo)
	for i, key := range l.owners.Keys {
		l.signers = append(l.signers, key)
		writeKey(c.path("owner-%d.key", i), key)
	}
	for range longLived {
		l.clients = append(l.clients, l.dial(viaGo))
	}
	for range 16 {
		l.crowd = append(l.crowd, l.dial(viaGo))
	}
	return l
}

// dial returns a client that has only the genesis file, until rememberChanges is called.
func (l *load) dial(way via) *caller { return l.dialThrough(way, nil, dialFrom(l.newSource())) }

func (l *load) dialOnly(n *node) *caller {
	return l.dialThrough(viaOne, []string{n.addr()}, dialAmong([]string{n.addr()}, l.newSource()))
}

func (l *load) newSource() int { return int(l.serial.Add(1) % 60000) }

func (l *load) dialThrough(way via, mirrors []string, dial dialer) *caller {
	hides := intN(2) == 0
	config := client.Config{Reveal: !hides, Genesis: l.genesis, Memory: client.NoMemory, Mirrors: mirrors, Dial: dial, BeforeSend: func(r *record.Record) error {
		l.rec.add(event{Kind: kindOffer, Start: l.rec.Now(), Name: r.Name, Sent: r.Bytes()})
		return nil
	}}
	if changes := l.changes.Load(); changes != nil {
		config.RosterChanges = *changes
	}
	return &caller{get(client.Dial(l.ctx, config)), way, hides}
}

// rememberChanges has every new client and command begin with the changes of roster so far, as those of an old user do.
// It learns them by looking a name up.
func (l *load) rememberChanges(name string) {
	l.do(l.ark("lookup", name, "--home", l.path(knowingHome)))
	changes := l.observer.Verifier().Changes(1)
	l.changes.Store(&changes)
}

// someone calls do with a client, which is mostly a long-lived one, and sometimes a new one.
func (l *load) someone(do func(*caller)) {
	if intN(25) > 0 {
		do(pick(l.clients))
		return
	}
	c := l.dial(viaNew)
	defer c.Close()
	do(c)
}

// run begins actions at a fixed rate, however the earlier ones fare, until stop is closed.
func (l *load) run(stop <-chan struct{}) {
	room, act, rush := make(chan struct{}, maxPending), time.Tick(time.Second/time.Duration(l.rate)), time.Tick(10*time.Millisecond)
	l.repeat(stop, time.Second, func() {
		for range l.histories {
			l.pending.Go(l.readHistory)
		}
		l.transfer()
	})
	if l.followers {
		l.startFollowers(stop)
	}
	for {
		select {
		case <-stop:
			l.pending.Wait()
			return
		case <-rush:
			l.pending.Go(l.timeEmptyCall)
			for range l.rush.Load() / 100 {
				l.pending.Go(l.rushOnce)
			}
		case <-act:
			select {
			case room <- struct{}{}:
				l.pending.Go(func() { l.act(); <-room })
			default:
			}
		}
	}
}

// timeEmptyCall measures how late a call is that only waits for its deadline and then for a timer, as a client's does
// that gets no answer. That excuses no late call, but shows whether the client or the machine is to blame.
func (l *load) timeEmptyCall() {
	const limit, patience = time.Second, 500 * time.Millisecond
	began := time.Now()
	ctx, cancel := context.WithTimeout(l.ctx, limit)
	defer cancel()
	<-ctx.Done()
	time.Sleep(patience)
	if late := time.Since(began) - limit; late > 2*patience {
		l.rec.check(callsEndInTime, true, late, "an empty call beside the clients' ended %.1f s late, at %.1f s", late.Seconds(), l.rec.Now().Seconds())
	}
}

// repeat does something after each pause, until stop is closed.
func (l *load) repeat(stop <-chan struct{}, pause time.Duration, do func()) {
	l.pending.Go(func() {
		for {
			select {
			case <-stop:
				return
			case <-time.After(pause):
				do()
			}
		}
	})
}

// rushOnce makes a claim whose owner does not insist. One in ten is recorded in full, and of the rest only the outcome.
func (l *load) rushOnce() {
	c, key := pick(l.crowd), pick(l.owners.Keys)
	name := users.SecretName()
	r := l.sign(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public()), Data: dataOf(l.token())}, nil)
	if intN(10) == 0 {
		l.names.Use(name)
		l.write(c, event{Call: "Submit", Note: "rush", Name: name, Sent: r.Bytes()}, writeLimit, func(ctx context.Context) (*client.Outcome, error) { return c.Submit(ctx, r) })
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, writeLimit)
	defer cancel()
	c.Submit(ctx, r)
}

func (l *load) act() {
	name, prev := l.hotName()
	if warm, itsPrev := l.warmName(); warm != "" && intN(2) == 0 {
		name, prev = warm, itsPrev
	}
	if intN(30) == 0 {
		l.pending.Go(func() { l.dynamicUpdate() })
	}
	switch dice := intN(100); {
	case dice < 42:
		l.anyRead(name)
	case dice < 45:
		l.someone(func(c *caller) { l.lookup(c, kindStale, name) })
	case dice < 47:
		l.httpLookup(pick(honest(l.mirrors)), kindStale, name)
	case dice < 55:
		l.claim(l.names.Use(users.SecretName()), nil)
	case dice < 58:
		l.race(l.names.Use(users.SecretName()), nil, 4)
	case prev == nil || prev.Owner.IsNobody():
		l.race(name, prev, 1+intN(3))
	case dice < 86:
		l.edit(prev)
	case dice < 93:
		l.race(name, prev, 2)
	default:
		l.cheat(prev)
	}
}

func (l *load) race(name string, prev *record.Record, rivals int) {
	var racers sync.WaitGroup
	for range rivals {
		if prev == nil || prev.Owner.IsNobody() {
			racers.Go(func() { l.claim(name, prev) })
		} else {
			racers.Go(func() { l.edit(prev) })
		}
	}
	racers.Wait()
}

// patience returns a random time limit for a call, which is sometimes next to nothing.
func patience() time.Duration {
	if intN(12) == 0 {
		return time.Duration(1+intN(60)) * time.Millisecond
	}
	return writeLimit
}

// claim takes a free name, in any of the ways that there are.
func (l *load) claim(name string, prev *record.Record) {
	token, owner := l.token(), l.newOwner(record.Owner{})
	next, _ := client.DraftClaim(name, prev, owner, dataOf(token))
	if format := l.observer.Verifier().Roster().Rules.RecordFormat(); next.Format > format { // as DraftClaim says to do until the amendment
		next = record.After(name, prev, format)
		next.Owner, next.Data = owner, dataOf(token)
	}
	switch dice := intN(40); {
	case dice == 0:
		l.cliWrite("claim", name, token, "--key", l.path("owner-%d.key", intN(len(l.owners.Keys))))
	case dice < 7:
		l.httpWrite(pick(honest(l.mirrors)), l.sign(next, prev), true)
	case dice < 22:
		l.someone(func(c *caller) { l.insist(c, "claim", prev, l.sign(next, prev)) })
	default:
		l.someone(func(c *caller) {
			l.write(c, event{Call: "Claim", Name: name, Token: token}, patience(), func(ctx context.Context) (*client.Outcome, error) {
				return c.Claim(ctx, name, owner, dataOf(token), l.signers...)
			})
		})
	}
	l.readAtOnce(name)
}

// edit changes a name's data, transfers it or releases it.
func (l *load) edit(prev *record.Record) {
	defer l.readAtOnce(prev.Name)
	token, next, why := l.token(), prev.Next(), "set"
	switch dice := intN(10); {
	case dice < 1:
		next.Owner, next.Data, why = record.Owner{}, nil, "release"
	case dice < 3:
		next.Owner, why = l.newOwner(prev.Owner), "transfer"
	default:
		next.Data = dataOf(token)
	}
	r := l.sign(next, prev)
	switch dice := intN(60); {
	case dice == 0 && why == "set":
		args := []string{"--from", fmt.Sprint(prev.Version)}
		for i, key := range l.owners.Keys {
			if slices.Contains(prev.Owner.Keys, key.Public()) {
				args = append(args, "--key", l.path("owner-%d.key", i))
			}
		}
		l.cliWrite("set", prev.Name, token, args...)
	case dice < 10:
		l.httpWrite(pick(honest(l.mirrors)), r, false)
	case dice < 30:
		l.someone(func(c *caller) { l.insist(c, why, prev, r) })
	default:
		l.someone(func(c *caller) {
			l.write(c, event{Call: why, Name: r.Name, Sent: r.Bytes()}, patience(), func(ctx context.Context) (*client.Outcome, error) {
				switch why {
				case "release":
					return c.Release(ctx, prev, l.signers...)
				case "transfer":
					return c.Transfer(ctx, prev, next.Owner, l.signers...)
				}
				return c.Set(ctx, prev, next.Data, l.signers...)
			})
		})
	}
}

// cheat sends what must never be certified, or what has been already.
func (l *load) cheat(prev *record.Record) {
	next, c, wrong := prev.Next(), pick(l.clients), ""
	next.Data = dataOf(l.token())
	var shares []record.OwnerSignature
	switch intN(4) {
	case 0:
		l.write(c, event{Call: "Save", Note: "replay", Name: prev.Name, Sent: prev.Bytes()}, writeLimit, func(ctx context.Context) (*client.Outcome, error) { return c.Save(ctx, prev) })
		return
	case 1: // which may well be a key that owned the name before
		thief := pick(l.owners.Keys)
		if slices.Contains(prev.Owner.Keys, thief.Public()) {
			return
		}
		next, shares = l.owners.Steal(next, prev, thief)
		wrong = "signed by a key that does not own the name"
	case 2:
		if shares, wrong = l.sign(next, prev).Shares[1:], "short of one signature"; len(shares) == 0 {
			return
		}
	default:
		if prev.Owner.Threshold < 2 {
			return
		}
		shares, wrong = slices.Clone(l.sign(next, prev).Shares), "signed twice by one key"
		shares[1].Signature = shares[0].Signature
	}
	if r, err := next.With(shares); err == nil {
		l.write(c, event{Call: "SubmitAfter", Name: r.Name, Sent: r.Bytes(), Wrong: wrong}, writeLimit, func(ctx context.Context) (*client.Outcome, error) { return c.SubmitAfter(ctx, prev, r) })
	}
}

// insist sends a record, and sends it once more if the outcome is unknown.
func (l *load) insist(c *caller, why string, prev, r *record.Record) {
	if l.save(c, why, prev, r, patience()) == unknown {
		l.save(pick(l.clients), why, prev, r, writeLimit)
	}
}

func (l *load) save(c *caller, why string, prev, r *record.Record, limit time.Duration) outcome {
	return l.write(c, event{Call: "SaveAfter", Note: why, Name: r.Name, Sent: r.Bytes()}, limit, func(ctx context.Context) (*client.Outcome, error) { return c.SaveAfter(ctx, prev, r) })
}

// write records one call. Its clock starts before the call and stops after it, so any error in the times can only
// favour the registry.
func (l *load) write(c *caller, e event, limit time.Duration, call func(context.Context) (*client.Outcome, error)) outcome {
	ctx, cancel := context.WithTimeout(l.ctx, limit)
	defer cancel()
	e.Kind, e.Via, e.Limit, e.Known, e.Start = kindWrite, c.via, limit, c.Verifier().Roster().Version(), l.rec.Now()
	outcome, err := call(ctx)
	e.End = l.rec.Now()
	var certified *cert.Certified
	if e.Outcome, certified = users.WriteOutcome(outcome, err); certified == nil {
		e.Note += ": " + err.Error()
	} else {
		e.Got = [][]byte{certified.Record.Bytes()}
		e.Proof, _ = certified.MarshalBinary() // The judge refuses a write with no proof.
		l.names.Learn(certified.Record)
		l.keepCertificate(e.Proof)
	}
	l.rec.add(e)
	return e.Outcome
}

// readAtOnce reads a name just after it was written, when a stale answer is likeliest. A secret name is shown to nobody
// before it has an owner.
func (l *load) readAtOnce(name string) {
	if l.names.IsClaimed(name) {
		l.pending.Go(func() { l.anyRead(name) })
		l.anyRead(name)
	}
}

func (l *load) anyRead(name string) {
	if l.followers && intN(3) == 0 {
		l.pending.Go(func() { l.dnsLookup(l.copyHolder, name) })
		l.pending.Go(func() { l.httpLookupPrivately(pick(honest(l.mirrors)), name) })
		l.pending.Go(func() { l.someone(func(c *caller) { l.readPrivately(c, name) }) })
	}
	switch dice := intN(200); {
	case dice == 0:
		l.cliLookup(name)
	case dice < 40:
		l.dnsLookup(l.gateways[0], name)
	case dice < 55:
		l.dnsLookup(l.gateways[1], name)
	case dice < 85:
		l.httpLookup(pick(honest(l.mirrors)), kindRead, name)
	case dice < 110:
		l.rdapLookup(pick(honest(l.mirrors)), name)
	default:
		l.someone(func(c *caller) { l.lookup(c, kindRead, name) })
	}
}

func (l *load) lookup(c *caller, kind kind, name string) bool {
	ctx, cancel := context.WithTimeout(l.ctx, 3*lookupLimit)
	defer cancel()
	e, ask := event{Kind: kind, Via: c.via, Name: name, Limit: lookupLimit, Known: c.Verifier().Handed(), Start: l.rec.Now(), Outcome: answered}, c.Lookup
	if kind == kindStale {
		ask, e.Limit = c.LookupStale, 3*lookupLimit
	} else if c.hides { // Client.Lookup allows itself as long again.
		e.Limit *= 2
	}
	result, err := ask(ctx, name)
	switch e.endWith(err); {
	case err != nil:
	case result.Fresh != (kind == kindRead):
		e.Outcome, e.Note = undocumented, fmt.Sprint("Fresh is ", result.Fresh)
	case result.Record != nil:
		e.Got = [][]byte{result.Record.Bytes()}
		l.names.Learn(result.Record)
	}
	l.rec.add(e)
	return e.Outcome == answered
}

const callHistory = "History"

// readHistory reads every version of a name that everybody is busy with.
func (l *load) readHistory() {
	ctx, cancel := context.WithTimeout(l.ctx, 3*lookupLimit)
	defer cancel()
	name, _ := l.hotName()
	l.someone(func(c *caller) {
		e := event{Kind: kindRead, Via: c.via, Call: callHistory, Name: name, Limit: 3 * lookupLimit, Start: l.rec.Now(), Outcome: answered}
		records, err := c.History(ctx, name)
		e.endWith(err)
		for _, r := range records {
			e.Earlier, e.Got = append(e.Earlier, e.Got...), [][]byte{r.Bytes()}
		}
		l.rec.add(e)
	})
}

// A secret name is random, and is shown to nobody before it has an owner. A hot name is one that everybody is busy with.
const secretPrefix, hotPrefix = history.SecretPrefix, "hot-"

func (l *load) token() string { return fmt.Sprint("token-", l.serial.Add(1)) }

func lineOf(token string) string { return fmt.Sprintf("@ 3600 TXT %q", token) }
func dataOf(token string) []byte { return []byte(lineOf(token) + "\n") }

// abandon stops using the names of which a rescue has given up a version, since the load's own knowledge of them may be
// what was given up.
func (l *load) abandon(names map[string]uint64) {
	for name := range names {
		l.names.Abandon(name)
	}
}

// hotName returns one of the names that all the owners compete for. A name that a liar has claimed, or that has grown
// old, is replaced by a new one.
func (l *load) hotName() (string, *record.Record) {
	usable := func(r *record.Record) bool { return l.owners.CanFollow(r) && r.Version <= 300 }
	return l.names.Hot(intN(hotNames), usable, func() string { return fmt.Sprint(hotPrefix, l.serial.Add(1), record.Suffix) })
}

// warmName returns a name that was claimed earlier in the run, or "".
func (l *load) warmName() (string, *record.Record) {
	if r := l.names.Warm(intN); r != nil && l.owners.CanFollow(r) {
		return r.Name, r
	}
	return "", nil
}

// newOwner returns 1 of 1, 1 of 2, 2 of 3, 2 of 4 or 3 of 5 keys.
func (l *load) newOwner(unlike record.Owner) record.Owner {
	for {
		if owner := l.owners.Draw(5); !owner.Equal(unlike) {
			return owner
		}
	}
}

func (l *load) sign(next record.Content, prev *record.Record) *record.Record {
	return get(next.Sign(l.id, prev, l.owners.Keys...))
}

// nextVersion returns an update that differs from every other.
func (l *load) nextVersion(prev *record.Record) *record.Record {
	return l.sign(get(client.DraftSet(prev, dataOf(l.token()))), prev)
}
