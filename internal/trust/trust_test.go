package trust_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

type checkpoint = cert.CertifiedCheckpoint

// A history is a registry whose first roster ended at checkpoint 10, where seat 0 got another key. It has the checkpoints of the true
// chain, and those that retired keys have forged.
type history struct {
	*ledgertest.Registry
	ledger *ledger.Ledger

	start, early, end, first, later      *checkpoint
	secondEnd, beyond, underRival, lofty *checkpoint
}

func newHistory(t *testing.T) *history {
	h := &history{Registry: ledgertest.New(t, 1), start: &checkpoint{}}
	h.ledger = h.Open(faultfs.NewMemory())
	state := record.Digest{1}
	h.early = h.sign(cert.Checkpoint{Number: 9}, 0, h.ID())
	h.end = h.sign(cert.Checkpoint{Number: 10, Fold: state, Pages: 2}, 0, h.ID())
	h.secondEnd = h.sign(cert.Checkpoint{Number: 10, Fold: state, Pages: 3}, 0, h.ID())
	h.beyond = h.sign(cert.Checkpoint{Number: 50}, 0, h.ID())
	h.replaceKey()
	scope := h.Scope(h.Roster())
	h.first = h.sign(cert.Checkpoint{Number: 11, Prev: h.end.Digest(), Pages: 2}, 10, scope)
	h.later = h.sign(cert.Checkpoint{Number: 12, Prev: h.first.Digest(), Pages: 2}, 10, scope)
	h.lofty = h.sign(cert.Checkpoint{Number: cert.Lifetime}, 10, scope)
	h.underRival = h.sign(cert.Checkpoint{Number: 13}, 10, record.Digest{7})
	return h
}

// sign certifies a checkpoint under the newest roster's version.
func (h *history) sign(k cert.Checkpoint, epoch uint64, scope record.Digest) *checkpoint {
	q := &cert.Quorum{Entry: k.Entry()}
	for seat, key := range h.Keys[:h.Size().Quorum()] {
		header := cert.Header{Roster: h.Roster().Version(), Epoch: epoch, Seat: seat, Number: k.Number}
		q.Members = append(q.Members, cert.NewBatch(scope, key, header, []cert.Entry{q.Entry}).Signed(0).Member)
	}
	return &checkpoint{Checkpoint: k, Certificate: q}
}

func (h *history) replaceKey() {
	old, key := h.Roster(), record.GenerateKey()
	seat := old.Operators[0]
	seat.Key, seat.SealingKey = key.Public(), roster.SealingKeyOf(key)
	content, err := old.Replace(0, seat)
	h.Must(err)
	change, err := content.Sign(h.ID(), old.Record, h.OfflineKeys...)
	h.Must(err)
	u, err := h.ledger.Prepare([]*record.Record{change})
	h.Must(err)
	h.Must(h.ledger.Commit(u, h.sign(u.Checkpoint, 0, h.Scope(old)).Certificate))
	k, items, err := h.ledger.Prove([]record.NameHash{change.Slot().Name})
	h.Must(err)
	h.Must(h.Follow(&cert.Certified{Record: change, Checkpoint: k, Path: items[0].Path}))
	h.Keys[0] = key
}

// rescue returns the checkpoint at which the registry restarts.
func (h *history) rescue() *checkpoint {
	next, err := h.Roster().Rescue(slices.Clone(h.Roster().Operators))
	h.Must(err)
	restart := cert.Checkpoint{Number: 3 * cert.Lifetime}
	rescue := &cert.Rescue{Restarts: []cert.Restart{{From: 10, Checkpoint: restart}}}
	for seat, key := range h.OfflineKeys[:h.Size().Quorum()] {
		rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: seat, Signature: key.Sign(rescue.Message(h.ID(), next.Record))})
	}
	h.Must(h.Follow(&cert.Certified{Record: next.Record, Rescue: rescue}))
	return &checkpoint{Checkpoint: restart}
}

func TestVerdicts(t *testing.T) {
	h := newHistory(t)
	signed := trust.End{Roster: 1, Number: 10, Scope: h.ID(), State: h.end.Fold, Digest: h.end.Digest()}
	ended := trust.Knowledge{Roster: 1, Scope: h.ID(), End: signed}
	for name, c := range map[string]struct {
		known trust.Knowledge
		k     *checkpoint
		want  trust.Verdict
	}{
		"the start, without memory":              {trust.Knowledge{Lost: true}, h.start, trust.Believed},
		"the newest roster, without memory":      {trust.Knowledge{Lost: true}, h.first, trust.Believed},
		"a retired signer, without memory":       {trust.Knowledge{Lost: true}, h.end, trust.Unvouched},
		"a forgery, with nothing against it":     {trust.Knowledge{Roster: 1}, h.beyond, trust.Believed},
		"a number too high for any shard":        {trust.Knowledge{Roster: 2}, h.lofty, trust.OutOfReach},
		"a rival roster":                         {trust.Knowledge{Roster: 1}, h.underRival, trust.Void},
		"beyond where its own epoch began":       {trust.Knowledge{Roster: 2, Epoch: 10}, h.beyond, trust.Superseded},
		"beyond where its state hands over":      {trust.Knowledge{State: trust.State{Roster: 2, Ended: 10, Checkpoint: h.end}}, h.beyond, trust.Superseded},
		"beyond a state from under a rival":      {trust.Knowledge{State: trust.State{Roster: 3, Ended: 11, Checkpoint: h.underRival}}, h.later, trust.Believed},
		"not the end that its ledger follows":    {trust.Knowledge{Ledger: h.first}, h.secondEnd, trust.Superseded},
		"not the end that the newest follows":    {trust.Knowledge{Newest: h.first}, h.secondEnd, trust.Superseded},
		"the end that the newest follows":        {trust.Knowledge{Roster: 2, Epoch: 10, Newest: h.first}, h.end, trust.Believed},
		"the end that it has signed":             {ended, h.end, trust.Believed},
		"before the end that it has signed":      {ended, h.early, trust.Believed},
		"another end with the same state":        {ended, h.secondEnd, trust.OtherEnd},
		"beyond the end that it has signed":      {ended, h.beyond, trust.OtherEnd},
		"beyond an end that it signed elsewhere": {trust.Knowledge{Roster: 1, Scope: record.Digest{7}, End: signed}, h.beyond, trust.Believed},
		"the end at which it began":              {trust.Knowledge{Roster: 2, Epoch: 10, Outset: h.end.Digest()}, h.end, trust.Believed},
		"an end at which it did not begin":       {trust.Knowledge{Roster: 2, Epoch: 10, Outset: h.end.Digest()}, h.secondEnd, trust.UnprovenEnd},
	} {
		c.known.Verifier = h.Verifier
		if got := c.known.Judge(c.k); got != c.want {
			t.Errorf("%s: the verdict is %q, and should be %q", name, got, c.want)
		}
	}
}

func TestASecondChangeOrARescueOutdatesACheckpoint(t *testing.T) {
	h := newHistory(t)
	expect := func(want trust.Verdict, checkpoints ...*checkpoint) {
		t.Helper()
		for _, k := range checkpoints {
			if got := (trust.Knowledge{Verifier: h.Verifier}).Judge(k); got != want {
				t.Errorf("checkpoint %d: the verdict is %q, and should be %q", k.Number, got, want)
			}
		}
	}
	expect(trust.Believed, h.start, h.end, h.first)
	h.replaceKey()
	expect(trust.Outdated, h.start, h.end)
	third := h.sign(cert.Checkpoint{Number: 21}, 20, h.Scope(h.Roster()))
	expect(trust.Believed, h.first, third)
	expect(trust.Believed, h.rescue())
	expect(trust.Outdated, third)
}

func TestWhenAServerGivesUpWhatItHolds(t *testing.T) {
	h := newHistory(t)
	v := h.Verifier
	for name, c := range map[string]struct{ got, want bool }{
		"the true end":                      {trust.Knowledge{Verifier: v, Roster: 2, Epoch: 10, Newest: h.later}.IsWorthless(h.end), false},
		"beyond the newest one's epoch":     {trust.Knowledge{Verifier: v, Newest: h.later}.IsWorthless(h.beyond), true},
		"beyond its own epoch":              {trust.Knowledge{Verifier: v, Roster: 2, Epoch: 10}.IsWorthless(h.beyond), true},
		"void":                              {trust.Knowledge{Verifier: v}.IsWorthless(h.underRival), true},
		"void, in a session":                {trust.Knowledge{Verifier: v, InSession: true}.IsWorthless(h.underRival), false},
		"a log that stopped at the end":     {trust.Knowledge{Roster: 1, Reached: 10}.LogIsDisprovedBy(h.first), false},
		"a log that went on":                {trust.Knowledge{Roster: 1, Reached: 11}.LogIsDisprovedBy(h.first), true},
		"a log that began at a later end":   {trust.Knowledge{Roster: 2, Epoch: 50, Outset: h.beyond.Digest()}.LogIsDisprovedBy(h.first), true},
		"a log of a later epoch":            {trust.Knowledge{Roster: 2, Epoch: 50}.LogIsDisprovedBy(h.first), false},
		"a ledger that is behind":           {trust.GivesWay(v, h.end, h.first), false},
		"a ledger that is ahead":            {trust.GivesWay(v, h.later, h.first), false},
		"a ledger ahead of a later roster":  {trust.GivesWay(v, h.beyond, h.first), true},
		"a ledger with too many pages":      {trust.GivesWay(v, h.secondEnd, h.first), true},
		"a ledger from under a rival":       {trust.GivesWay(v, h.underRival, h.first), true},
		"a sound ledger, against a forgery": {trust.GivesWay(v, h.first, h.beyond) || !trust.HoldsAgainst(v, h.first, 50), false},
		"a retired signer's, contradicted":  {!trust.HoldsAgainst(v, h.end, 11), true},
	} {
		if c.got != c.want {
			t.Errorf("%s: given up is %v", name, c.got)
		}
	}
}

func TestTheRosterCountsBeforeTheNumber(t *testing.T) {
	h := newHistory(t)
	ascending := []*checkpoint{h.start, h.early, h.end, h.beyond, h.first, h.later}
	for i, a := range ascending {
		for j, b := range ascending {
			if got := trust.Compare(a, b); got != cmp.Compare(i, j) {
				t.Errorf("checkpoint %d compares with %d as %d", a.Number, b.Number, got)
			}
		}
	}
}
