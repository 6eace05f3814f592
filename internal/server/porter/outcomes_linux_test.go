package porter_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// unmetered lifts a source's rates, so that a test need not wait for them.
func unmetered() *admit.Limits {
	limits := admit.Default()
	limits.Claims, limits.Requests, limits.Bytes = 1e6, 1e6, 0
	return &limits
}

// rivalOfALargeName saves a name with the largest data, and returns a message with so many copies of a small claim for it.
func (h house) rivalOfALargeName(copies int) *wire.Submit {
	key := record.GenerateKey()
	claim := record.Content{Name: "large.ark", Version: 1, Owner: record.Sole(key.Public())}
	small, _ := claim.Sign(h.Genesis.ID(), nil, key)
	claim.Data = make([]byte, record.MaxData)
	large, _ := claim.Sign(h.Genesis.ID(), nil, key)
	c := h.Client()
	h.eventually("saving", func() error { _, err := c.Save(h.t.Context(), large); return err })
	envelope := seal.NewSealer(h.Genesis.ID(), h.Genesis.Roster).Seal(small)
	return &wire.Submit{Envelopes: slices.Repeat([][]byte{envelope}, copies), Patient: true}
}

// The outcomes come to several times the buffers of all clients together, and the client is late to read them.
func TestAClientThatIsOwedMuchIsToldAll(t *testing.T) {
	const messages, each = 32, 256
	limits := unmetered()
	limits.BufferBytes = 16 << 20
	for _, way := range []string{"operator", "porter", "relay"} {
		t.Run(way, func(t *testing.T) {
			h := newHouse(t, inproc.Options{Limits: limits, Mirrors: 1, Certified: true})
			copies, seat := h.rivalOfALargeName(each), h.Genesis.Roster.Operators[0]
			dialer, addr, key := transport.Dialer{Registry: h.Genesis.ID(), TCP: h.Dial}, seat.Addrs[0], seat.Key
			switch way {
			case "porter":
				dialer.TCP = h.DialFrom(1)
			case "relay":
				addr, key = h.Genesis.Mirrors[0], record.PublicKey{}
			}
			var conn transport.Conn
			h.eventually("dialling", func() (err error) { conn, err = dialer.Dial(t.Context(), addr, 0, key); return err })
			defer conn.Close()
			for range messages {
				conn.Send(copies)
				time.Sleep(75 * time.Millisecond)
			}
			outcomes := 0
			for replies := range messages * each {
				reply, err := conn.Recv()
				if err != nil {
					t.Fatalf("the connection has ended after %d replies: %v", replies, err)
				}
				if _, isOutcome := reply.(*wire.Outcome); isOutcome {
					outcomes++
				}
			}
			if outcomes == 0 { // On a busy machine some may be refused as overloaded.
				t.Error("every copy was refused")
			}
		})
	}
}

// The copies wait while the registry lacks a quorum. Their outcomes then come to more than an uplink may queue, and the
// porter is stopped meanwhile, as on a machine that is short of processor.
func TestWritesThatFallDueTogetherEndNobodyElsesConnection(t *testing.T) {
	const sources, messagesEach = 16, 4
	h := newHouse(t, inproc.Options{Limits: unmetered()})
	copies, bystander := h.rivalOfALargeName(wire.MaxSubmit), h.dial(1, transport.Dialer{})
	var mob []transport.Conn
	for i := range sources {
		mob = append(mob, h.dial(byte(2+i), transport.Dialer{}))
	}
	h.Stop(2, 3)
	for range messagesEach {
		for _, conn := range mob {
			conn.Send(copies)
			time.Sleep(25 * time.Millisecond) // This keeps within what the operator has yet to take.
		}
	}
	pid := h.PorterPid(0)
	if pid == 0 {
		t.Fatal("the operator has no porter")
	}
	syscall.Kill(pid, syscall.SIGSTOP)
	h.Restart(2, 3)
	h.useName(h.Client(), "after.ark")
	time.Sleep(2 * time.Second)
	syscall.Kill(pid, syscall.SIGCONT)
	h.expectServed(bystander, "a bystander")
}
