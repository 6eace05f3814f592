package dns

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// A watched registry counts its lookups, and can fail those of plan.ark.
type watched struct {
	Registry
	lookups  atomic.Int64
	planless atomic.Bool

	unchanged atomic.Int64  // lookups that have not read their records
	delay     time.Duration // of those
}

func (w *watched) LookupAsync(name string, deadline time.Time, done func(*client.Result, error)) {
	w.lookupChanged(name, record.Digest{}, deadline, done)
}

func (w *watched) lookupChanged(name string, known record.Digest, deadline time.Time, done func(*client.Result, error)) {
	if w.lookups.Add(1); name == "plan.ark" && w.planless.Load() {
		done(nil, client.ErrUnavailable)
	} else if c, ok := w.Registry.(confirmer); ok {
		c.lookupChanged(name, known, deadline, func(result *client.Result, err error) {
			if err != mirror.ErrUnchanged {
				done(result, err)
				return
			}
			w.unchanged.Add(1)
			time.AfterFunc(w.delay, func() { done(result, err) })
		})
	} else {
		w.Registry.LookupAsync(name, deadline, done)
	}
}

// A liveRig is a gateway to a real registry. It has a ledger, which is of no use until followLedger is called.
type liveRig struct {
	*testing.T
	server      *server
	owner       *client.Client
	key         record.PrivateKey
	ledger      *mirror.Local
	all, remote *watched // the gateway's lookups, and those of them that go to a mirror
}

func newLiveRig(t *testing.T) *liveRig {
	cluster := inproc.StartSimulated(t, inproc.Options{})
	reader := cluster.Client()
	r := &liveRig{T: t, owner: cluster.Client(), key: record.GenerateKey(), remote: &watched{Registry: reader}}
	r.ledger = mirror.NewLocal(mirror.LocalConfig{Verifier: reader.Verifier(), Dial: cluster.Dial, FS: func(int) disk.FS { return faultfs.NewMemory() }})
	r.all = &watched{Registry: WithLedger(r.ledger, r.remote)}
	r.server = must(newServer(Config{Client: r.all, Key: newKey(t), MaxTTL: DefaultMaxTTL}))
	go r.server.runWorker(t.Context())
	return r
}

func (r *liveRig) followLedger() {
	ctx, stop := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { must(0, r.ledger.Run(ctx)) })
	r.Cleanup(func() { stop(); running.Wait() })
	time.Sleep(3 * time.Second)
}

func (r *liveRig) newest(name string) *record.Record {
	return must(r.owner.Lookup(r.Context(), name)).Record
}

// write saves data as it is and with no pins, as another program may, even if it refers to a name that has no owner.
func (r *liveRig) write(name, data string) {
	prev := r.newest(name)
	next := record.After(name, prev, record.Format2)
	next.Owner, next.Data = record.Sole(r.key.Public()), []byte(data)
	r.sign(next, prev)
}

func (r *liveRig) sign(next record.Content, prev *record.Record) {
	must(r.owner.SaveAfter(r.Context(), prev, must(next.Sign(r.owner.Verifier().ID(), prev, r.key))))
}

func (r *liveRig) ask(from origin, name string) *dns.Msg {
	reply := new(dns.Msg)
	must(0, reply.Unpack(must(r.server.exchange(r.Context(), must(request(name, dns.TypeA).Pack()), from))))
	return reply
}

// expect asks several times, so that whatever the gateway remembers is used too.
func (r *liveRig) expect(name, want string) {
	r.Helper()
	for range 3 {
		if got := summary(r.ask(local, name)); got != want {
			r.Fatalf("%s:\n got %s\nwant %s", name, got, want)
		}
	}
}

func (r *liveRig) expectAddress(name, address string) {
	r.Helper()
	r.expect(name, "NOERROR aa | "+name+" 60 A "+address)
}

func TestARememberedAnswerIsConfirmedWithoutItsRecordUntilThatChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLiveRig(t)
		r.followLedger()
		for _, step := range []struct {
			name, data, address string
			confirmed           bool
		}{
			{"shop.ark", "www A 192.0.2.1", "192.0.2.1", true},
			{"shop.ark", "www A 192.0.2.2", "192.0.2.2", true},
			{"shop.ark", "$INCLUDE plan.ark 1", "", false},
			{"plan.ark", "www A 192.0.2.3", "192.0.2.3", false},
			{"plan.ark", "www A 192.0.2.4", "192.0.2.4", false},
			{"shop.ark", "", "", true},
		} {
			r.write(step.name, step.data)
			r.all.unchanged.Store(0)
			for _, wait := range []time.Duration{0, 3 * time.Second} { // before the write is in the ledger, and after
				if time.Sleep(wait); step.address == "" {
					r.expect("www.shop.ark.", noSuchName)
				} else {
					r.expectAddress("www.shop.ark.", step.address)
				}
			}
			if count := r.all.unchanged.Load(); count > 0 != step.confirmed {
				t.Errorf("after %v, %d lookups did not read the record", step, count)
			}
		}

		// The signatures' period ends while the second query waits.
		r.write("shop.ark", "@ A 192.0.2.5")
		time.Sleep(3 * time.Second)
		r.all.delay, r.server.Timeout = 3*signingPeriod, time.Hour
		for range 2 {
			reply := must(r.server.askSelf(t.Context(), request("shop.ark.", dns.TypeA).SetEdns0(maxUDP, true)))
			must(0, reply.Unpack(must(reply.Pack())))
			if len(reply.Answer) != 2 || !reply.Answer[1].(*dns.RRSIG).ValidityPeriod(time.Now()) {
				t.Errorf("at %v the reply is %v", time.Now(), reply)
			}
		}
	})
}

const noSuchName = "NXDOMAIN aa | | SOA"

func TestAGatewayAsksMirrorsOnlyUntilItsLedgerHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLiveRig(t)
		r.write("shop.ark", "@ A 192.0.2.1")
		r.expectAddress("shop.ark.", "192.0.2.1")
		r.followLedger()
		r.remote.lookups.Store(0)
		r.expectAddress("shop.ark.", "192.0.2.1")
		r.write("shop.ark", "@ A 192.0.2.2")
		r.expectAddress("shop.ark.", "192.0.2.2")
		must(r.owner.Release(t.Context(), r.newest("shop.ark"), r.key))
		r.expect("shop.ark.", noSuchName)
		if asked := r.remote.lookups.Load(); asked > 0 {
			t.Errorf("%d lookups went to a mirror", asked)
		}
	})
}

func TestIncludedRecordsAreFreshOrTheQueryFails(t *testing.T) {
	for _, withLedger := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newLiveRig(t)
			if withLedger {
				r.followLedger()
			}
			r.write("shop.ark", "$INCLUDE plan.ark 1\n@ A 192.0.2.1\nnext CNAME www.plain.ark.")
			r.write("plain.ark", "@ A 192.0.2.9")
			r.expect("www.shop.ark.", noSuchName)
			for _, address := range []string{"192.0.2.2", "192.0.2.3"} {
				r.write("plan.ark", "@ A 192.0.2.66\nwww A "+address)
				r.expectAddress("www.shop.ark.", address)
				r.expectAddress("shop.ark.", "192.0.2.1")
			}
			r.expect("next.shop.ark.", "NXDOMAIN aa | next.shop.ark. 60 CNAME www.plain.ark. | SOA")

			r.all.planless.Store(true)
			r.expect("www.shop.ark.", "SERVFAIL")
			r.expect("shop.ark.", "SERVFAIL")
			r.all.planless.Store(false)

			must(r.owner.Release(t.Context(), r.newest("plan.ark"), r.key))
			r.write("plan.ark", "www A 192.0.2.66")
			if reply := r.ask(origin{overUDP, netip.MustParseAddr("192.0.2.1")}, "www.shop.ark."); !reply.Truncated {
				t.Errorf("a history was read for a source that cannot be charged: %v", reply)
			}
			r.expect("www.shop.ark.", noSuchName)
			r.expectAddress("shop.ark.", "192.0.2.1")
		})
	}
}
