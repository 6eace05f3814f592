package front

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// refusals is a client that notes why each of its writes was refused.
type refusals map[record.Digest]wire.Reason

func (r refusals) Send(m wire.Message) { r[m.(*wire.Refusal).Record] = m.(*wire.Refusal).Reason }

var key = record.GenerateKey()

// unsigned returns a version of a name in one of two shards. No signature is checked at a glance.
func unsigned(t *testing.T, shard int, version uint64) *record.Record {
	name := "a"
	for record.HashName(name+".ark").Shard(2) != shard {
		name += "a"
	}
	r, err := record.Content{Name: name + ".ark", Version: version, Owner: record.Sole(key.Public())}.With(nil)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func envelope(t *testing.T) seal.Envelope {
	claim, operator := unsigned(t, 0, 1), roster.Operator{SealingKey: roster.SealingKeyOf(key), Addrs: make([]string, 2)}
	return seal.NewSealer(record.Digest{}, &roster.Roster{Record: claim, Operators: slices.Repeat([]roster.Operator{operator}, 4)}).Seal(claim)
}

func TestScreenRefusesEachBadWriteAloneAndKeepsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no budget grows back
		limits := admit.Default()
		limits.Claims, limits.Updates = 1, 1
		good, second, short := envelope(t), envelope(t), envelope(t)[:100]
		update, later, elsewhere, bare := unsigned(t, 0, 2), unsigned(t, 0, 3), unsigned(t, 1, 2), unsigned(t, 0, 1)
		nonsense := []byte{1}
		m := &wire.Submit{
			Envelopes: [][]byte{short, slices.Clone(good), second},
			Updates:   [][]byte{nonsense, elsewhere.Bytes(), bare.Bytes(), slices.Clone(update.Bytes()), later.Bytes()},
		}
		got := refusals{}
		envelopes, updates := Shard{Number: 0, Of: 2, Seats: 4}.Screen(got, admit.NewSource(limits), m)
		want := refusals{
			short.Digest(): wire.Malformed, second.Digest(): wire.Overloaded, record.Sum(nonsense): wire.Malformed,
			elsewhere.Digest(): wire.WrongShard, bare.Digest(): wire.Unsealed, later.Digest(): wire.Overloaded,
		}
		if !maps.Equal(got, want) {
			t.Errorf("refused %v, want %v", got, want)
		}
		clear(m.Envelopes[1])
		clear(m.Updates[3])
		if len(envelopes) != 1 || !slices.Equal(envelopes[0], good) || len(updates) != 1 || !slices.Equal(updates[0].Bytes(), update.Bytes()) {
			t.Errorf("kept %d envelopes and %d updates, or they changed with the message", len(envelopes), len(updates))
		}
	})
}

func TestRefuseNamesEachWrite(t *testing.T) {
	e, update, got := envelope(t), unsigned(t, 0, 2), refusals{}
	Refuse(got, admit.Unlimited(), &wire.Submit{Envelopes: [][]byte{e}, Updates: [][]byte{update.Bytes()}}, wire.NotReady)
	if want := (refusals{e.Digest(): wire.NotReady, update.Digest(): wire.NotReady}); !maps.Equal(got, want) {
		t.Errorf("refused %v, want %v", got, want)
	}
}
