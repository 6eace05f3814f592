package desk

import (
	"time"

	"github.com/ark-registry/ark/internal/core/lanes"
)

// A window holds the claims that a seat has on their way to what the ninth quickest operator is taking in.
//
// Votes share the operators' links with bundles, and a decision crosses the slowest link of a quorum three times. If every seat sent
// its whole room whenever it could, the queue on a full link would be long enough to depose any leader. So, as in TCP, the window is
// halved when a queue stands, and grows while none does. Liars cannot narrow it, since nine honest receipts are enough.
type window struct {
	flying int // the cost of the claims that nine have yet to store
	cut    int // what the window lacks of the seat's whole room

	lateSince time.Duration // since when every bundle has come late, or 0. One lost packet is no queue.
	cutAt     time.Duration
}

// opening returns the cost of the claims that may be sent now.
func (d *Desk) opening() int { return d.capacity(lanes.Claims, d.world.Room) - d.cut - d.flying }

// roomFor returns the cost of the writes that may be on their way, or waiting for it. It shrinks with the window, or they would wait long.
func (d *Desk) roomFor(class lanes.Class) int {
	room := d.capacity(class, d.world.Room)
	if class == lanes.Claims {
		return min(room, 4*(room-d.cut))
	}
	return room
}

// carried takes a bundle of this seat's that nine have stored.
func (d *Desk) carried(s sent) {
	w := d.world
	switch late := w.Now > s.at+w.FetchAfter*3/2; {
	case s.claims == 0:
	case !late:
		d.lateSince, d.cut = 0, max(d.cut-s.claims/8, 0)
	case d.lateSince == 0 && w.Now < s.at+w.BackupAfter:
		d.lateSince = w.Now
	case s.at > d.cutAt && (w.Now >= s.at+w.BackupAfter || w.Now >= d.lateSince+w.FetchAfter/2):
		room := d.capacity(lanes.Claims, w.Room)
		d.cut, d.cutAt = room-max(min(d.flying, room-d.cut)/2, d.capacity(lanes.Claims, 2*w.BundleEvery)), w.Now
	}
	d.flying -= s.claims
}
