package admission

import "github.com/ark-registry/ark/internal/core/lanes"

// roomFor returns the cost of the writes that may wait to be bundled, before a client is refused. While the seat's claims are held
// back, one who is not patient finds only half a bundle's, so that those which could not be finished soon are refused at once.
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

// mayLeave returns the cost that this seat may bundle before more of its bundles have nine receipts. For updates that
// is all that a peer's queue holds, since one slow operator would otherwise fill a seat whose lane is mostly idle.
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
