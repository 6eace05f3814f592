package porter_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/porter"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/record"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "porter" {
		if err := porter.Run(context.Background()); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
		return
	}
	m.Run()
}

// A house is a registry whose seat 0 has a porter.
type house struct {
	*inproc.Cluster
	t *testing.T
}

func newHouse(t *testing.T, options inproc.Options) house {
	if options.Porters == nil {
		options.Porters = map[int]func() *exec.Cmd{0: func() *exec.Cmd { return child.Self("porter") }}
	}
	if options.Limits == nil {
		options.Limits = new(admit.Default())
	}
	return house{inproc.Start(t, options), t}
}

// eventually tries again, since a porter has a low priority, and a busy machine may keep it waiting for longer than any client does.
func (h house) eventually(what string, try func() error) {
	h.t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Since(began) > 2*time.Minute {
			h.t.Fatalf("%s: %v", what, err)
		}
	}
}

// dial connects to seat 0 from one of several addresses.
func (h house) dial(from byte, dialer transport.Dialer) (conn transport.Conn) {
	h.t.Helper()
	dialer.Registry, dialer.TCP = h.Genesis.ID(), h.DialFrom(from)
	o := h.Genesis.Roster.Operators[0]
	h.eventually("dialling", func() (err error) {
		conn, err = dialer.Dial(h.t.Context(), o.Addrs[0], 0, o.Key)
		return err
	})
	h.t.Cleanup(func() { conn.Close() })
	return conn
}

// ask returns the reply to a message, or nil if the server hangs up.
func ask(conn transport.Conn, m wire.Message) wire.Message {
	conn.Send(m)
	reply, _ := conn.Recv()
	return reply
}

func (h house) expectServed(conn transport.Conn, who string) {
	h.t.Helper()
	if status, _ := ask(conn, &wire.GetStatus{ID: 7}).(*wire.Status); status == nil || status.ID != 7 {
		h.t.Fatalf("%s is told %v", who, status)
	}
}

// clientOfSeat0 can reach no other seat.
func (h house) clientOfSeat0() *client.Client {
	return h.ClientWith(client.Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != h.Genesis.Roster.Operators[0].Addrs[0] {
			return nil, syscall.ECONNREFUSED
		}
		return h.DialFrom(1)(ctx, addr)
	}})
}

// useName claims a name, updates it, and reads both versions back.
func (h house) useName(c *client.Client, name string) {
	h.t.Helper()
	ctx, key := h.t.Context(), record.GenerateKey()
	first, _ := record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(h.Genesis.ID(), nil, key)
	second, _ := first.Next().Sign(h.Genesis.ID(), first, key)
	for _, r := range []*record.Record{first, second} {
		h.eventually("saving", func() error { _, err := c.Save(ctx, r); return err })
	}
	var versions []*record.Record
	h.eventually("reading", func() (err error) { versions, err = c.History(ctx, name); return err })
	if len(versions) != 2 {
		h.t.Fatalf("%s has %d versions", name, len(versions))
	}
}

func isGone(pid int) bool { return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) }

func TestAPorterServesClientsAndLivesNoLongerThanItsOperator(t *testing.T) {
	h := newHouse(t, inproc.Options{})
	if h.useName(h.Client(), "local.ark"); h.PorterPid(0) != 0 {
		t.Error("a client on the operator's own machine has had a porter started")
	}
	c := h.clientOfSeat0()
	h.useName(c, "before.ark")
	conn, first := h.dial(2, transport.Dialer{Checkpoint: true}), h.PorterPid(0)
	if first == 0 {
		t.Fatal("the operator has no porter")
	}
	own, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if its, _ := syscall.Getpriority(syscall.PRIO_PROCESS, first); its >= own && own > 1 { // The kernel counts upwards from 1.
		t.Errorf("the porter's priority is %d, and the operator's %d", its, own)
	}
	h.eventually("the handshake's checkpoint", func() error {
		if k := h.dial(2, transport.Dialer{Checkpoint: true}).Remote().Checkpoint; k != nil {
			return cert.NewVerifier(h.Genesis).Checkpoint(k, 0)
		}
		return errors.New("there is none")
	})

	syscall.Kill(first, syscall.SIGKILL)
	if reply := ask(conn, &wire.GetStatus{}); reply != nil {
		t.Errorf("a connection has outlived the porter, so that did not hold it: %T", reply)
	}
	h.useName(c, "after.ark")
	h.eventually("a second porter", func() error {
		if h.dial(2, transport.Dialer{}).Close(); h.PorterPid(0) == 0 || h.PorterPid(0) == first {
			return errors.New("there is none")
		}
		return nil
	})
	second := h.PorterPid(0)
	if h.Stop(0); !isGone(first) || !isGone(second) {
		t.Error("a porter has outlived its operator")
	}
}

func TestAPorterThatHangsIsReplaced(t *testing.T) {
	h := newHouse(t, inproc.Options{})
	conn := h.dial(1, transport.Dialer{})
	h.expectServed(conn, "a client")
	syscall.Kill(h.PorterPid(0), syscall.SIGSTOP)
	h.useName(h.Client(), "meanwhile.ark")
	if _, err := conn.Recv(); err == nil {
		t.Error("its client has been left waiting")
	}
	h.expectServed(h.dial(1, transport.Dialer{}), "a later client")
}

func TestAnOperatorWhosePorterCannotStartServesItsClientsItself(t *testing.T) {
	for _, program := range []string{"/no/such/program", "false"} {
		h := newHouse(t, inproc.Options{Porters: map[int]func() *exec.Cmd{0: func() *exec.Cmd { return exec.Command(program) }}})
		h.useName(h.clientOfSeat0(), "served.ark")
	}
}

// What a client sends is decoded beside a connection that all clients share.
func TestOneClientsNonsenseEndsOnlyItsOwnConnection(t *testing.T) {
	h := newHouse(t, inproc.Options{})
	bystander := h.dial(1, transport.Dialer{})
	for _, m := range []wire.Message{&wire.Relay{Message: &wire.Submit{}}, &wire.Relay{Client: 1, Message: &wire.Enclosed{}}} {
		if reply := ask(h.dial(2, transport.Dialer{}), m); reply != nil {
			t.Errorf("a stranger who poses as a relay is sent %T", reply)
		}
	}
	posing := h.dial(2, transport.Dialer{})
	posing.Send(&wire.Enclosed{Caller: &wire.Caller{Key: h.Keys[1].Public()}})
	h.expectServed(posing, "a stranger who has sent what only a porter does")
	h.expectServed(bystander, "a bystander")
}

// Their outcomes come to more than an uplink may queue, and the porter is stopped meanwhile, as on a machine that is short of processor.
func TestWatchesThatFallDueTogetherEndNobodyElsesConnection(t *testing.T) {
	const sources, watchesEach = 16, 4
	h := newHouse(t, inproc.Options{})
	c, owner := h.Client(), record.Owner{Threshold: record.MaxKeys}
	var keys []record.PrivateKey
	for i := range record.MaxKeys {
		keys = append(keys, record.GenerateKey())
		owner.Keys = append(owner.Keys, keys[i].Public())
	}
	slices.SortFunc(owner.Keys, func(a, b record.PublicKey) int { return slices.Compare(a[:], b[:]) })
	first, _ := record.Content{Name: "large.ark", Version: 1, Owner: owner}.Sign(h.Genesis.ID(), nil, keys...)
	large := first.Next()
	large.Data = []byte(strings.Repeat(";", record.MaxData))
	second, _ := large.Sign(h.Genesis.ID(), first, keys...)
	h.eventually("saving", func() error { _, err := c.Save(t.Context(), first); return err })

	bystander := h.dial(1, transport.Dialer{})
	var mob []transport.Conn
	for i := range sources {
		mob = append(mob, h.dial(byte(2+i), transport.Dialer{}))
	}
	for range watchesEach {
		for _, conn := range mob {
			conn.Send(&wire.Watch{Slots: slices.Repeat([]record.Slot{second.Slot()}, wire.MaxSubmit)})
			h.expectServed(conn, "a watcher")
			time.Sleep(25 * time.Millisecond) // This keeps within the budget of all strangers.
		}
	}
	pid, woken := h.PorterPid(0), make(chan error, 1)
	if pid == 0 {
		t.Fatal("the operator has no porter")
	}
	syscall.Kill(pid, syscall.SIGSTOP)
	time.AfterFunc(2*time.Second, func() { woken <- syscall.Kill(pid, syscall.SIGCONT) })
	h.eventually("saving", func() error { _, err := c.SaveAfter(t.Context(), first, second); return err })
	<-woken
	h.expectServed(bystander, "a bystander")
}

func TestAMobThatShowsKeysIsLeftToThePorterAndKeepsNobodyOut(t *testing.T) {
	const mob = 520 // more than the operator hears itself
	sponsor, mirror, nobody := record.GenerateKey(), record.GenerateKey(), record.GenerateKey()
	list := func() (sponsors.List, error) {
		return sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "registrar", Key: sponsor.Public()}}}, nil
	}
	h := newHouse(t, inproc.Options{Sponsors: map[int]func() (sponsors.List, error){0: list}})
	w := warrant.Warrant{Mirror: mirror.Public(), Expires: uint64(time.Now().Unix() + 3600)}.Sign(h.Genesis.ID(), h.Keys[0])
	callers := []transport.Dialer{{Key: &h.Keys[1]}, {Key: &mirror, Warrant: w}, {Sponsor: &sponsor}}
	for i, dialer := range callers {
		h.expectServed(h.dial(byte(100+i), dialer), "a caller with a key that the operator knows")
	}
	if h.PorterPid(0) != 0 {
		t.Error("one of those has been handed to a porter")
	}

	var last transport.Conn
	for i := range mob {
		last = h.dial(byte(1+i%32), transport.Dialer{Key: &nobody})
		h.expectServed(last, "a stranger with a key")
	}
	var kept []transport.Conn
	for i, dialer := range callers {
		if reply := ask(h.dial(byte(200+i), dialer), &wire.GetStatus{}); reply != nil {
			t.Errorf("caller %d is served as a stranger: %T", i, reply)
		}
		kept = append(kept, h.dial(byte(200+i), dialer))
	}
	syscall.Kill(h.PorterPid(0), syscall.SIGKILL)
	if reply := ask(last, &wire.GetStatus{}); reply != nil {
		t.Error("the operator holds all the mob's connections itself")
	}
	for _, conn := range kept {
		h.expectServed(conn, "a caller who has called again")
	}
}

func TestAPorterHoldsASourceToItsBudgetsAndLeavesACrowdToTheRelays(t *testing.T) {
	limits := admit.Default()
	limits.Lookups = 50
	h := newHouse(t, inproc.Options{Limits: &limits, Mirrors: 1, Certified: true, Relays: true})
	names := func(count int) *wire.Ask { return &wire.Ask{Ask: cert.Ask{Names: make([]record.NameHash, count)}} }
	h.eventually("asking beyond the source's budget", func() error {
		if refusal, _ := ask(h.dial(1, transport.Dialer{}), names(51)).(*wire.Refusal); refusal == nil || refusal.Reason != wire.Overloaded {
			return fmt.Errorf("the reply is %v", refusal)
		}
		return nil
	})
	h.eventually("asking beyond what is left for strays", func() error {
		if _, sentAway := ask(h.dial(2, transport.Dialer{}), names(201)).(*wire.Full); !sentAway {
			return errors.New("the reader is not sent away")
		}
		return nil
	})
	if h.PorterPid(0) == 0 {
		t.Error("the operator has no porter")
	}
}
