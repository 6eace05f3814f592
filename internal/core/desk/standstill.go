package desk

import "slices"

// leftToTheLog returns a client who is waiting for an update that its bundle has failed to get certified early, or nil.
//
// Liars can have an update endorsed by only five honest operators. The other four then cannot mark the name's next version, and a reader
// needs a certificate that the liars may keep to themselves. Repairs put that right, but they wait for the log, which may stand still. If
// they did not, every update would be bundled nine times in each stop of the log. So a seat acts sooner only for a client who is held up:
// the owner of an update that follows an unsettled record, or a mirror that watches a name whose certificate this operator lacks.
func (d *Desk) leftToTheLog(it *item) *ticket {
	w, b := d.world, it.via.Bundle
	own, wait := b.Seat == w.Self, w.BackupAfter
	if !own { // Several operators may be watched for it, and each would send a copy.
		wait += w.Patience
	}
	switch {
	case it.update == nil || b.Due.Has(it.via.Index):
	case b.Receipted == 0 || w.Now < b.Receipted+wait || own && !b.Carried(w.Size):
	case d.outrunsTheFold(it):
		return it.tickets[0]
	case d.parts.Marks.Endorsed(it.digest) && d.parts.Marks.Certificate(it.update.Slot()) == nil:
		waiting := d.waiting[it.update.Slot().Name]
		if at := slices.IndexFunc(waiting, func(t *ticket) bool { return t.digest.IsZero() }); at >= 0 {
			return waiting[at]
		}
	}
	return nil
}

// outrunsTheFold reports whether an item is a client's update that follows a record which is not settled.
func (d *Desk) outrunsTheFold(it *item) bool {
	return it.update != nil && len(it.tickets) > 0 && d.parts.Marks.UnsettledBefore(it.update) != nil
}

// bundleEarlierVersions queues the unsettled records that lead up to an update, so that every operator can mark them and gather their
// certificates. They take the room of the source that is waiting, which can therefore cause no more load than if it had sent them itself.
func (d *Desk) bundleEarlierVersions(it *item, source Source) {
	marks := d.parts.Marks
	for r := marks.UnsettledBefore(it.update); r != nil; r = marks.UnsettledBefore(r) {
		errand := &item{digest: r.Digest(), update: r, errand: true, listed: true}
		if errand.room = d.room[errand.class()].take(source, errand.cost(), d.roomFor(errand.class())); errand.room == nil {
			return
		}
		d.enqueue(errand)
	}
}
