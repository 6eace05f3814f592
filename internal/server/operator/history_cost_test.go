package operator_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The ledger reaches version 1 of a name by reading back from version 256. Each of those reads costs as much as a lookup, so the
// asker must pay for all of them, and not only for the one record that it is sent.
func TestASourcePaysForEveryRecordThatItsHistoryReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions = 256
		limits, rules := admit.Default(), roster.DefaultRules()
		limits.Lookups = 10_000 // a tenth of the default, to keep the test short
		c := inproc.StartSimulated(t, inproc.Options{Limits: &limits, Rules: &rules})
		key, owner := record.GenerateKey(), c.ClientWith(client.Config{Dial: c.DialFrom(1)})
		outcome, err := owner.Claim(t.Context(), "deep", record.Sole(key.Public()), nil, key)
		for err == nil && outcome.Certified.Record.Version < versions {
			outcome, err = owner.Set(t.Context(), outcome.Certified.Record, fmt.Append(nil, outcome.Certified.Record.Version), key)
		}
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second) // for a checkpoint

		o := c.Genesis.Roster.Operators[0]
		conn, err := transport.Dialer{Registry: c.Genesis.ID(), TCP: c.DialFrom(2)}.Dial(t.Context(), o.Addrs[0], 0, o.Key)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		served := 0
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(time.Millisecond) {
			conn.Send(&wire.GetHistory{Slot: record.Slot{Name: record.HashName("deep.ark"), Version: 1}})
			if m, _ := conn.Recv(); m != nil {
				if history, ok := m.(*wire.History); ok && len(history.Records) == 1 {
					served++
				}
			}
		}
		// A budget can be spent twice in its first second.
		if read, budget := served*versions, 2*int(limits.Lookups); served == 0 || read > budget+versions {
			t.Errorf("in one second a stranger had %d requests served, which read %d records; its budget is %d lookups", served, read, budget)
		}
	})
}
