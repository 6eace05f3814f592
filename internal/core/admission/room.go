package admission

import "github.com/ark-registry/ark/internal/core/lanes"

// roomFor returns the cost of the writes that may wait in the queue before a client is refused. While a feed or the
// window holds the seat's claims back, a client who is not patient finds room for only half a bundle. It is then refused
// at once, and can try another seat.
func (ac *Controller) roomFor(class lanes.Class, patient bool) int {
	if patient {
		return ac.capacity(class, ac.world.Backlog)
	}
	room := ac.capacity(class, ac.world.Room)
	if class == lanes.Claims && ac.parts.Lanes.Strained() {
		room = min(room, ac.parts.Lanes.Full(class))
	}
	return room / 2
}

// mayLeave returns how much more this seat may bundle, by cost, until more of its bundles have nine receipts. For
// updates the limit is all that a peer's queue holds. With less, one slow operator would stop a seat whose lane is
// mostly idle.
func (ac *Controller) mayLeave(class lanes.Class) int {
	free := ac.capacity(class, ac.world.LaneQueue)
	if class == lanes.Claims {
		free = ac.capacity(class, ac.world.Room)
	}
	for _, s := range ac.sent {
		if s.bundle.Class() == class {
			free -= s.cost
		}
	}
	return free
}
