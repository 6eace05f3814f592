package cert

import (
	"slices"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A verifier knows the first rescue, which makes roster 8, after this many changes. The next is a rescue too.
const firstRescue = 7

// epochOf returns the epoch in which a roster's operators sign. After a rescue, that is where it restarts the second shard.
func epochOf(version uint64) uint64 {
	if version <= firstRescue {
		return 3
	}
	return 1000 * version
}

// rescue has the offline keys of seats 0 to 8 make next the roster. Edits apply before the signatures.
func (w *world) rescue(current *roster.Roster, next *record.Record, edits ...func(*Rescue)) *Certified {
	number := 1000 * next.Version
	r := &Rescue{Restarts: []Restart{
		{From: 5, Kept: 6, Checkpoint: Checkpoint{Number: number - 500, Names: uint64(len(w.names)), Root: w.names.hash(0), Pages: 7}},
		{Checkpoint: Checkpoint{Shard: 1, Number: number}},
	}}
	for seat := range 9 {
		r.Shares = append(r.Shares, record.OwnerSignature{Key: seat})
	}
	for _, edit := range edits {
		edit(r)
	}
	for i, share := range r.Shares {
		signer := current.Operators[share.Key%len(current.Operators)].Name
		r.Shares[i].Signature = key(signer + " offline").Sign(r.Message(w.id(), next))
	}
	return &Certified{Record: next, Rescue: r}
}

func (w *world) rescueVectors() []vector {
	return slices.Concat(w.rescueChangeVectors(), w.afterRescueVectors(), w.rescueFileVectors())
}

func (w *world) rescueChangeVectors() (vectors vectorList) {
	add := func(name, verdict string, change *Certified) *vector {
		return vectors.add("roster", "a rescue"+name, verdict, change.Record.Version, change)
	}
	first := w.genesis.Roster
	next := must(first.Rescue(first.Operators)).Record
	edited := func(edit func(*Rescue)) *Certified { return w.rescue(first, next, edit) }
	tampered := func(edit func(*Certified)) *Certified {
		change := w.rescue(first, next)
		edit(change)
		return change
	}
	newcomers := slices.Clone(first.Operators)
	newcomers[0], newcomers[1] = operator("one"), operator("another")
	replaced := must(first.Rescue(newcomers))
	add("", ok, w.rescue(first, next))
	add(" that gives two seats to others", ok, w.rescue(first, replaced.Record))
	add(" signed by the offline keys that it brings in", invalid, w.rescue(replaced, replaced.Record))
	add(" signed by 8", invalid, edited(func(r *Rescue) { r.Shares = r.Shares[1:] }))
	add(" signed by 10", invalid, edited(func(r *Rescue) { r.Shares = append(r.Shares, record.OwnerSignature{Key: 9}) }))
	add(" signed twice by one key", invalid, edited(func(r *Rescue) { r.Shares[8].Key = 7 }))
	add(" signed for a seat that does not exist", invalid, edited(func(r *Rescue) { r.Shares[8].Key = 13 }))
	add(" with 17 signatures", malformed, edited(func(r *Rescue) { r.Shares = make([]record.OwnerSignature, 17) }))
	add(" of one shard of two", invalid, edited(func(r *Rescue) { r.Restarts = r.Restarts[:1] }))
	add(" of 65 shards", malformed, edited(func(r *Rescue) { r.Restarts = make([]Restart, 65) }))
	add(" whose checkpoint is not the one that was signed", invalid, tampered(func(c *Certified) { c.Rescue.Restarts[0].Checkpoint.Root[0]++ }))
	add(" whose roster is not the one that was signed", invalid, tampered(func(c *Certified) { c.Record = replaced.Record }))
	add(" with a later version", invalid, tampered(func(c *Certified) { c.Later = []*record.Record{w.changes[1].Record} }))
	add(" under another label", invalid, w.rescue(first, w.secondRoster(func(d *draftRoster) { d.label = "other" }).Record))
	add(" with the signed record of an ordinary change", invalid, w.rescue(first, w.changes[0].Record))
	add(" that skips a version", invalid, w.rescue(first, must(replaced.Rescue(first.Operators)).Record))
	add(" passed off as an ordinary change", invalid, w.certified(next, 1))
	add(" in a proof of form 3", malformed, w.rescue(first, next)).Bytes[len(encode(next))+1] = 3

	before, known := w.verifier(firstRescue-1).Roster(), w.changes[firstRescue-1]
	again := func(edit func(*Rescue)) *Certified { return w.rescue(before, known.Record, edit) }
	add(" that is known, with another ninth signer", ok, again(func(r *Rescue) { r.Shares[8].Key = 12 })).Follow = firstRescue
	add(" that is known, with an ordinary proof", ok, w.certified(known.Record, 8)).Follow = firstRescue
	add(" that is a rival of the one known", forked, again(func(r *Rescue) { r.Restarts[0].Checkpoint.Pages++ })).Follow = firstRescue
	add(" to a roster that an ordinary change has made", invalid, w.rescue(first, w.changes[0].Record)).Follow = 1
	add(" after a rescue", ok, w.changes[firstRescue]).Follow = firstRescue

	after := w.verifier(firstRescue).Roster()
	amended := w.signRoster(after, must(after.Amend(after.Rules)))
	add(", and then an ordinary change", ok, w.certified(amended, 8)).Follow = firstRescue
	add(", and then a change that is certified from before it", rescued, w.certified(amended, 7)).Follow = firstRescue
	return vectors
}

func (w *world) afterRescueVectors() (vectors vectorList) {
	claim, restart := w.chain[0], &CertifiedCheckpoint{Checkpoint: w.changes[firstRescue-1].Rescue.Restarts[0].Checkpoint}
	certified := func(name, verdict string, c *Certified) {
		vectors.add("certified", name, verdict, c.Record.Version, c).Follow = firstRescue
	}
	byPath := func(k *CertifiedCheckpoint) *Certified {
		return &Certified{Record: w.chain[1], Checkpoint: k, Path: w.names.path(claim.Slot().Name)}
	}
	// A change that the rescue gave up had the same version and the same keys. Only the epoch tells the two apart.
	givenUp := func(h *Header) { h.Epoch = restart.Number - 1 }
	certified("from after a rescue", ok, w.certified(claim, 8))
	certified("from before a rescue, in an epoch as late as the restart", rescued, w.certified(claim, 7, func(h *Header) { h.Epoch = restart.Number }))
	certified("under a change that a rescue gave up", rescued, w.certified(claim, 8, givenUp))
	certified("from before a rescue, by keys that are all still seated", rescued, w.certified(claim, 7))
	certified("by the checkpoint of a rescue", ok, byPath(restart))
	certified("by a checkpoint from before a rescue", rescued, byPath(w.checkpoint(5, w.names, 7)))
	certified("by a rescue, which is only a change", invalid, w.changes[firstRescue-1])

	other := *restart
	other.Names++
	inSecond := func(name, verdict string, epoch, number uint64) {
		k := Checkpoint{Shard: 1, Number: 9001}
		q := w.quorum(8, k.Entry(), func(h *Header) { h.Shard, h.Epoch = 1, epoch })
		vectors.add("checkpoint", name, verdict, number, &CertifiedCheckpoint{k, q}).Follow = firstRescue
	}
	inSecond("of the epoch at which a rescue restarts its shard", ok, 8000, 9001)
	inSecond("of an epoch before that, though after another shard's restart", rescued, 7999, 0)
	abandoned := w.checkpoint(6, w.names, 8)
	abandoned.Certificate = w.quorum(8, abandoned.Entry(), givenUp)
	vectors.add("checkpoint", "under a change that a rescue gave up", rescued, 0, abandoned).Follow = firstRescue
	vectors.add("checkpoint", "of a rescue", ok, restart.Number, restart).Follow = firstRescue
	vectors.add("checkpoint", "of a rescue that is not known yet", unknownRoster, 0, restart).Follow = firstRescue - 1
	vectors.add("checkpoint", "of a rescue, altered", unknownRoster, 0, &other).Follow = firstRescue
	vectors.add("checkpoint", "of a rescue that another has followed", rescued, 0, restart).Follow = firstRescue + 1

	answer := func(name, verdict string, edit func(*Answer)) {
		ask, a := w.lookup(claimed, 8)
		edit(a)
		vec := vectors.add("answer", name, verdict, a.Items[0].Version(), a)
		vec.Follow, vec.Ask = firstRescue, encode(ask)
	}
	answer("from the checkpoint of a rescue", ok, func(a *Answer) { a.Checkpoint = restart })
	answer("from a checkpoint that a rescue gave up", rescued, func(a *Answer) { a.Checkpoint = w.checkpoint(6, w.names, 7) })
	answer("a newer record that a rescue gave up", rescued, func(a *Answer) {
		a.Items[0].Record, a.Items[0].Certificate = w.chain[2], w.certificate(w.chain[2], 7)
	})
	answer("a newer record under a change that a rescue gave up", rescued, func(a *Answer) {
		a.Items[0].Record, a.Items[0].Certificate = w.chain[2], w.certificate(w.chain[2], 8, givenUp)
	})

	evidence := func(name, verdict string, a, b uint64) {
		oneEpoch := func(h *Header) { h.Epoch = epochOf(a) }
		e := &Evidence{w.say(a, 4, FastPathEntry(w.chain[1])), w.say(b, 4, FastPathEntry(w.stolen(claim)), oneEpoch), true}
		vectors.add("evidence", name, verdict, 4, e).Follow = firstRescue + 1
	}
	evidence("both from before a rescue", ok, 7, 7)
	evidence("both from after a rescue", ok, 8, 8)
	evidence("one from each side of a rescue", invalid, 7, 8)
	evidence("one from each side of a second rescue", invalid, 9, 8)

	rosters := history{w.genesis.Roster.Record}
	for _, change := range w.changes {
		rosters = append(rosters, change.Record)
	}
	vectors.add("history", "the roster, through two rescues", ok, 9, &rosters).Follow = firstRescue + 1
	vectors.add("history", "the roster, through a rescue that is not known", invalid, 0, &rosters).Follow = firstRescue
	vectors.add("history", "a rescue, without the versions before", invalid, 0, new(rosters[8:])).Follow = firstRescue + 1
	return vectors
}

func (w *world) rescueFileVectors() (vectors []vector) {
	add := func(name, verdict string, f File) {
		early := func(r *Rescue) {
			r.Restarts[0].Checkpoint.Number, r.Restarts[1].Checkpoint.Number = epochOf(2), epochOf(2)
		}
		f.Changes = []*Certified{w.rescue(w.genesis.Roster, must(w.changes[0].Record.With(nil)), early)}
		vectors = append(vectors, vector{Type: "file", Name: name, Verdict: verdict, Text: string(must(f.MarshalText()))})
	}
	claim, rival := w.chain[0], w.claim(claimed, "mallory")
	saved := func(version uint64) []*Lookup {
		ask, answer := w.lookup(claimed, version)
		return []*Lookup{{claimed, ask.Nonce, answer}}
	}
	add("a slot that was decided again after a rescue", rescued, File{Certificates: []*Certified{w.certified(claim, 1), w.certified(rival, 2)}})
	add("two rivals from after a rescue, and a third from before", invalid, File{Certificates: []*Certified{w.certified(claim, 2), w.certified(rival, 2), w.certified(claim, 1)}})
	add("a lookup from before a rescue, and a rival from after", retired, File{Certificates: []*Certified{w.certified(rival, 2)}, Lookups: saved(1)})
	add("a lookup and a rival, both from after a rescue", invalid, File{Certificates: []*Certified{w.certified(rival, 2)}, Lookups: saved(2)})
	return vectors
}
