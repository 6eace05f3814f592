package client_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

func TestADraftWithItsOwnIDIsSavedOnceThoughEachCallReadsTheNameAnew(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{})
		partner := record.GenerateKey()
		ours := record.Owner{Threshold: 1, Keys: []record.PublicKey{alice.Public(), partner.Public()}}
		save := func(id byte, key record.Signer, change func(*record.Content)) (*client.Outcome, error) {
			from := must(c.Lookup(ctx, "a.ark")).Record
			next := from.Next()
			change(&next)
			next.Request = record.RequestID{id}
			return c.SignAndSave(ctx, from, next, key)
		}
		edit := func(data string) func(*record.Content) {
			return func(next *record.Content) { next.Data = []byte(data) }
		}
		sell := func(next *record.Content) { next.Give(sole(bob)) }
		must(c.Claim(ctx, "a.ark", ours, nil, alice))
		must(save(1, alice, edit("; a")))
		must(save(2, alice, sell))
		must(save(3, bob, edit("; bob's")))
		must(save(4, bob, func(next *record.Content) { next.Give(ours) }))
		for _, key := range []record.Signer{alice, partner} {
			for i, change := range []func(*record.Content){edit("; a"), sell} {
				if got := must(save(byte(i+1), key, change)); !got.Earlier || got.Certified.Record.Version != uint64(i+2) {
					t.Errorf("request %d is told version %d", i+1, got.Certified.Record.Version)
				}
			}
		}
		for _, id := range []byte{1, 3} {
			if _, err := save(id, alice, edit("; other")); !errors.Is(err, client.ErrLost) {
				t.Errorf("the id %d, which another change has, gets the error %v", id, err)
			}
		}
		if got := must(save(5, alice, edit("; a"))); got.Earlier || got.Certified.Record.Version != 6 {
			t.Errorf("a new request is told version %d", got.Certified.Record.Version)
		}
	})
}

func TestADraftWithItsOwnIDIsKnownWhateverHasBecomeOfTheOwnerAndTheData(t *testing.T) {
	both := record.Owner{Threshold: 1, Keys: []record.PublicKey{alice.Public(), bob.Public()}}
	type change = func(*record.Content)
	edit := func(data string) change { return func(next *record.Content) { next.Data = []byte(data) } }
	give := func(to record.Owner) change { return func(next *record.Content) { next.Give(to) } }
	for name, steps := range map[string]struct{ request, later change }{
		"a transfer with data, then data": {func(next *record.Content) { give(both)(next); edit("; a")(next) }, edit("; b")},
		"a transfer, then data":           {give(both), edit("; b")},
		"a transfer, then a memo":         {give(both), func(next *record.Content) { next.Memo = []byte("memo") }},
		"an edit, then a key":             {edit("; a"), give(both)},
		"an edit, then a sale":            {edit("; a"), give(sole(bob))},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				ctx, _, c := start(t, inproc.Options{})
				newest := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
				for i, step := range []change{steps.request, steps.later, steps.request} {
					next := newest.Certified.Record.Next()
					step(&next)
					next.Request = record.RequestID{byte(1 + i%2)}
					newest = must(c.SignAndSave(ctx, newest.Certified.Record, next, alice))
				}
				if !newest.Earlier || newest.Certified.Record.Version != 2 {
					t.Errorf("the retry is told version %d", newest.Certified.Record.Version)
				}
			})
		})
	}
}

func TestAProgramThatClaimsANameOrElseSetsItWritesOnceForOneID(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{})
		deploy := func(from *record.Record) *client.Outcome {
			next := record.After("a.ark", from, record.Format2)
			next.Owner, next.Data, next.Request = sole(alice), []byte("; deployed"), record.RequestID{1}
			return must(c.SignAndSave(ctx, from, next, alice))
		}
		claimed := deploy(nil).Certified.Record
		for _, from := range []*record.Record{claimed, must(c.Set(ctx, claimed, []byte("; later"), alice)).Certified.Record} {
			if again := deploy(from); !again.Earlier || again.Certified.Record.Version != 1 {
				t.Errorf("after version %d the retry is told version %d", from.Version, again.Certified.Record.Version)
			}
		}
	})
}

// The roster changes during the call, and a co-owner writes before it ends.
func TestAReclaimThatIsSavedAndOvertakenIsNotCalledLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		must(c.Release(ctx, must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record, alice))
		var once sync.Once
		overtaken := cluster.Client().With(client.Options{BeforeSend: func(r *record.Record) error {
			once.Do(func() {
				must(c.Set(ctx, must(c.Save(ctx, r)).Certified.Record, []byte("; later"), bob))
				cluster.Rekey(ctx, c, 1)
			})
			return nil
		}})
		outcome, err := overtaken.Reclaim(ctx, "a.ark", 2, sole(bob), nil, bob)
		if err != nil || outcome.Certified.Record.Version != 3 {
			t.Errorf("the saved claim ends with the error %v", err)
		}
	})
}
