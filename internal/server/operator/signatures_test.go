package operator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A report that has a batch to itself takes 110 bytes, and a signature to check. A liar can sign such reports beforehand, and send
// them round and round, since a verifier remembers only 32,768. So a peer's budget of bytes does not bound the operator's work.
func TestALiarCannotHaveSignaturesCheckedWithoutLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messages = 16
		const perSecond, savedUp = 10_000, 4 // Half a core, on one channel. An honest peer needs a tenth of that.
		c := inproc.StartSimulated(t, inproc.Options{})
		c.Stop(3)
		o := c.Genesis.Roster.Operators[0]
		conn, err := transport.Dialer{Registry: c.Genesis.ID(), Key: &c.Keys[3], TCP: c.DialFrom(1)}.Dial(t.Context(), o.Addrs[0], 0, o.Key)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()

		began, signatures, bytes := time.Now(), 0, 0
		for range messages {
			m := new(wire.Reports)
			for range wire.MaxReports {
				signatures++
				r, header := new(wire.Report), cert.Header{Roster: 1, Epoch: 1, Seat: 3, Number: uint64(signatures)}
				r.Member = cert.NewBatch(c.Genesis.ID(), c.Keys[3], header, []cert.Entry{r.Entry()}).Signed(0).Member
				m.Reports = append(m.Reports, r)
			}
			encoded, _ := wire.Append(nil, m)
			bytes += len(encoded)
			conn.Send(m)
		}
		conn.Send(&wire.GetStatus{}) // It is answered once all that came before has been verified.
		if _, err := conn.Recv(); err != nil {
			return // An operator may also hang up on such a peer.
		}
		if took := time.Since(began); float64(signatures) > perSecond*(savedUp+took.Seconds()) {
			t.Errorf("the operator checked %d signatures, in %d bytes, and made the liar wait for %v", signatures, bytes, took)
		}
	})
}
