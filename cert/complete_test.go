package cert

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

func TestAnEditedRecordDoesNotVerify(t *testing.T) {
	w := newWorld()
	v, thief := w.verifier(0), key("mallory")
	for name, edit := range map[string]func(*record.Record){
		"nothing":       func(*record.Record) {},
		"name":          func(r *record.Record) { r.Name = "bank.ark" },
		"owner":         func(r *record.Record) { r.Owner = record.Sole(thief.Public()) },
		"data":          func(r *record.Record) { r.Data = []byte("edited") },
		"data in place": func(r *record.Record) { r.Data[0]++ },
		"parent":        func(r *record.Record) { r.Prev[0]++ },
		"signature":     func(r *record.Record) { r.Shares[0].Signature[0]++ },
	} {
		edited := func(r *record.Record) *record.Record {
			r = must(record.Parse(append([]byte(nil), r.Bytes()...)))
			edit(r)
			return r
		}
		claim, update := edited(w.chain[0]), edited(w.chain[1])
		alone, linked := w.certified(w.chain[0], 1), w.certified(w.chain[1], 1)
		alone.Record = claim
		linked.Record, linked.Later = w.chain[0], []*record.Record{update}
		ask, answer := w.lookup(claimed, 1)
		answer.Items[0].Record = update
		for check, err := range map[string]error{
			"Certified":      v.Certified(alone),
			"Later":          v.Certified(linked),
			"Authentic":      must(v.Answer(ask, answer)).Authentic(&answer.Items[0]),
			"History":        v.History([]*record.Record{claim}),
			"Verify":         claim.Verify(w.id(), nil),
			"Verify, after":  w.chain[1].Verify(w.id(), claim),
			"VerifyClaim":    claim.VerifyClaim(w.id()),
			"VerifyClaims":   record.VerifyClaims(w.id(), []*record.Record{claim})[0],
			"VerifyAll, too": record.VerifyAll(w.id(), w.chain[1:2], []*record.Record{claim})[0],
		} {
			if name == "nothing" && err != nil || name != "nothing" && !errors.Is(err, record.ErrEdited) {
				t.Errorf("%s, with %s edited: %v", check, name, err)
			}
		}
	}
}

func TestEditingTheNextVersionLeavesTheRecordAlone(t *testing.T) {
	r := newWorld().chain[0]
	next := r.Next()
	next.Data[0]++
	next.Owner.Keys[0][0]++
	if err := r.Intact(); err != nil {
		t.Error(err)
	}
}

func TestCarelessCallsFailWithoutPanicking(t *testing.T) {
	w := newWorld()
	v := w.verifier(0)
	ask, _ := w.lookup(claimed, 1)
	second := func(_ any, err error) error { return err }
	headless := &Quorum{Entry: FastPathEntry(w.chain[0]), Members: make([]Member, 9)}
	for i, err := range []error{
		second(new(Certified).MarshalBinary()),
		second(new(Evidence).MarshalBinary()),
		second(new(Answer).MarshalBinary()),
		second((&File{Certificates: []*Certified{{}}}).MarshalText()),
		v.Certified(nil),
		v.Certified(new(Certified)),
		v.Certified(&Certified{Record: new(record.Record)}),
		v.Certified(&Certified{Record: w.chain[0]}),
		v.Certified(&Certified{Record: w.chain[0], Certificate: headless}),
		v.Certified(&Certified{Record: w.chain[0], Certificate: &Quorum{Entry: Entry{Kind: KindWinners}}}),
		v.Certified(w.placed(w.chain[0], Entry{Kind: KindCommit, Digest: listOf(w.chain[0]).Digest()}, listOf(w.chain[0]).Place(0))),
		v.Follow(nil),
		v.Follow(new(Certified)),
		v.History([]*record.Record{nil}),
		v.Quorum(nil, 0),
		v.Header(nil),
		v.Header(&Header{Seat: -1}),
		v.Batch(new(Batch)),
		v.Signed(new(Signed)),
		v.Statements(&Statement{Roster: 1, Seat: -1}),
		v.Checkpoint(&CertifiedCheckpoint{Checkpoint: Checkpoint{Shard: -1}}, -1),
		v.Evidence(nil),
		v.Evidence(&Evidence{Entries: true}),
		second(v.Answer(nil, nil)),
		second(v.Answer(ask, new(Answer))),
		second(Reading{}.Fresh(new(Item))),
		v.Loss(nil, record.Digest{}, w.imported),
		v.Loss(&Loss{Vouchers: make([]Voucher, 9)}, record.Digest{}, w.imported),
	} {
		if err == nil {
			t.Errorf("call %d passes", i)
		}
	}
	for _, h := range []*Header{{Roster: 2}, {Roster: 1, Seat: 13}, {}} {
		if !v.Unseated(h) {
			t.Errorf("seat %d of roster %d counts as seated", h.Seat, h.Roster)
		}
	}
	if got := fmt.Sprint(Kind(9).String(), ", ", new(Evidence).String()); got != "kind 9, incomplete evidence" {
		t.Error(got)
	}
}

// Its bytes would be those of a checkpoint of shard 0 that has a time.
func TestACheckpointOfShard64HasNoEncoding(t *testing.T) {
	if _, err := codec.AppendChecked(nil, &Checkpoint{Shard: 64}); err == nil {
		t.Error("it is encoded")
	}
}
