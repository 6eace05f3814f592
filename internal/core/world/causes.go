package world

// A Ground is why an operator complains of a leader.
type Ground int

const (
	// Unseen is the ground when others have complained, and this operator has seen nothing wrong itself.
	Unseen    Ground = iota
	Leaving          // The leader has said that it is about to be stopped.
	Silent           // Nothing has been heard from it.
	Deceitful        // It has signed two blocks at one height.
	Idle             // It has yet to open its view, and this operator's bundles have lately done without its receipts.
	Late             // It has not proposed in time what nine operators have heard.
	Tardy            // It has often been slow to propose the receipts for this operator's bundles.
	Undecided        // It has proposed in time, but the votes have not come. The fault may be the network's.
	Grounds          // how many there are
)

func (g Ground) String() string {
	return [Grounds]string{"unseen", "leaving", "silent", "deceitful", "idle", "late", "tardy", "undecided"}[g]
}

// A Shortage is why a seat refuses a write as overloaded.
type Shortage int

const (
	ClaimRoom  Shortage = iota // The seat's window, or its lane for claims, is full.
	UpdateRoom                 // Its lane for updates is full.
	Place                      // Too many writes await their outcomes at the seat.
	Lapsed                     // The seat bundled the write, and the log never had nine receipts for it.
	Expired                    // The write has waited for all of RequestLife.
	Ration                     // The seat's daily budget is scarce, and the write's name or source has had its part.
	Shortages                  // how many there are
)

func (s Shortage) String() string {
	return [Shortages]string{"claim-room", "update-room", "place", "lapsed", "expired", "ration"}[s]
}
