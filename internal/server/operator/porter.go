package operator

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/server/front"
	"github.com/ark-registry/ark/internal/server/porter"
)

// The operator accepts every connection itself, so that its peers never depend on the porter. It keeps the connections
// that it has reason to expect, and hands the rest to the porter before their handshakes. It starts the porter when the
// first such connection comes, and serves them itself while it has no porter.

const (
	// helloPatience is how long a caller may stay silent.
	helloPatience = 5 * time.Second
	// introductions bounds the callers from unknown addresses that the operator serves itself, and not through the
	// porter, because they say that they have a key. It is enough for all its peers' links at a start. Anyone can say
	// that, so a caller whose key turns out to be nobody's keeps its place for introductionRest after it has left. When
	// no place is free, callers show their keys to the porter first.
	introductions, introductionRest = 512, 10 * time.Second
	// porterRest is how long the operator does without a porter after one has failed.
	porterRest = 2 * time.Second
)

// A porterKeeper is the operator's porter, if it has one at present.
type porterKeeper struct {
	introducing chan struct{} // holds a token for each of the introductions

	starting  sync.Mutex
	notBefore time.Time // when the next may be started
}

// takeCall serves a call, or has the porter do so.
func (d *door) takeCall(gated *admit.Conn) {
	welcome := func() {}
	if d.cfg.Porter != nil && porter.Supported && gated.IsStranger() && !isFromThisMachine(gated) {
		hello, err := porter.Peek(gated, helloPatience)
		if err != nil {
			return
		}
		if transport.AnnouncesKey(hello) && d.porterKeeper.introduce() {
			welcome = sync.OnceFunc(func() { <-d.porterKeeper.introducing })
			defer func() { time.AfterFunc(introductionRest, welcome) }()
		} else if p := d.ensurePorter(); p != nil && p.Hand(gated) == nil {
			return
		}
	}
	metered := &meter{Conn: gated}
	if conn, err := d.acceptor.Accept(d.ctx, metered); err == nil {
		d.converse(metered, conn, welcome)
	}
}

func (k *porterKeeper) introduce() bool {
	select {
	case k.introducing <- struct{}{}:
		return true
	default:
		return false
	}
}

// isFromThisMachine reports whether a call is local. Such calls start no porter, so "ark dev" and any other registry on
// one machine need no second process for each operator.
func isFromThisMachine(conn net.Conn) bool {
	local, _ := netip.ParseAddrPort(conn.LocalAddr().String())
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return local.Addr() == remote.Addr()
}

// ensurePorter returns the porter, which it starts if need be, or nil.
func (d *door) ensurePorter() *porter.Process {
	k := &d.porterKeeper
	k.starting.Lock()
	defer k.starting.Unlock()
	if p := d.porter.Load(); p != nil || time.Now().Before(k.notBefore) || d.ctx.Err() != nil {
		return p
	}
	settings := porter.Settings{Registry: d.verifier.ID(), Seed: d.cfg.Key.Seed(), Shard: d.shard(), Limits: d.cfg.Limits, Clients: d.clients}
	settings.Clients.Pool = nil
	p, err := porter.Start(d.ctx, d.cfg.Porter(), settings, d.briefing())
	if err != nil {
		const longRest = time.Minute // Callers have waited for it, and would again.
		k.notBefore = time.Now().Add(longRest)
		d.cfg.Log.Warn("the porter cannot be started, so clients share this process with the votes", "err", err)
		return nil
	}
	d.cfg.Log.Info("the porter takes the clients' connections", "pid", p.Pid())
	d.porter.Store(p)
	d.workers.Go(func() { d.outlivePorter(p) })
	return p
}

// outlivePorter serves a porter's connections to the operator, and kills the porter when one of those ends or the
// operator stops.
func (d *door) outlivePorter(p *porter.Process) {
	ended := make(chan error, len(p.Uplinks))
	for _, uplink := range p.Uplinks {
		d.workers.Go(func() { ended <- d.serveUplink(uplink) })
	}
	select {
	case <-d.ctx.Done():
	case err := <-ended:
		d.cfg.Log.Warn("the porter has ended, and its clients will call again", "err", err)
	}
	p.Kill()
	d.porterKeeper.starting.Lock()
	defer d.porterKeeper.starting.Unlock()
	d.porter.Store(nil)
	d.porterKeeper.notBefore = time.Now().Add(porterRest)
}

func (d *door) briefing() porter.Briefing {
	b := porter.Briefing{Relayed: d.isRelayed()}
	b.ReplyBytes, b.ReplyBurst = d.replies.Rate()
	if k := d.reads.Greeting(); k != nil {
		b.Greeting = codec.Append(nil, k)
	}
	return b
}

// briefPorter sends the porter its next briefing. It returns the bytes that strangers have been sent since the last
// call, by the operator and by its porter.
func (d *door) briefPorter() (replied int64) {
	if p := d.porter.Load(); p != nil {
		replied = p.Brief(d.briefing())
	}
	return replied + d.gate.Replied.Swap(0)
}

// isRelayed reports whether the seat lists relays, and has a certified mirror connected.
func (o *Operator) isRelayed() bool { return o.hasRelays() && o.mirrors.isConnected() }

func (o *Operator) shard() front.Shard {
	return front.Shard{Number: o.cfg.Shard, Of: o.verifier.Shards(), Seats: o.verifier.Size()}
}

// porterCollector exports the porter's processor time and memory, while there is one.
func (o *Operator) porterCollector() prometheus.Collector {
	pid := func() (int, error) { return o.PorterPid(), nil }
	return collectors.NewProcessCollector(collectors.ProcessCollectorOpts{PidFn: pid, Namespace: "ark_porter"})
}

// PorterPid returns the id of the porter's process, or 0 while there is none.
func (o *Operator) PorterPid() int {
	if p := o.porter.Load(); p != nil {
		return p.Pid()
	}
	return 0
}
