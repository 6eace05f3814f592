package node

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/wire"
	"github.com/ark-registry/ark/record"
)

// One vote makes every operator work on a write, so under overload they must all turn away the same ones. Each says in its
// pulse what share it would shed, all go by the median, and all draw the same lot for each write.
//
// The sign of overload is how long slots have been waiting for their first 9 votes. That takes in every queue on the way,
// and liars can do nothing to lengthen it.

const (
	// tolerableWait is for the mean age of those slots, which on a world-wide network is about 100 ms when all is well.
	tolerableWait = 300 * time.Millisecond
	// fewWaiting is a number of slots that is no burden, however long they wait.
	fewWaiting = 256
	// maxUnlisted is how many decided slots, for each that may be open, can wait for a checkpoint.
	maxUnlisted = 5
)

type admission struct {
	wait   time.Duration // the latest measure
	steady float64       // the share to shed that has been found to hold the wait where it should be
	own    int           // the share that this operator would shed, out of wire.ShedAll
	agreed int
}

func (n *Node) reviewLoad() {
	var total time.Duration
	waiting := 0
	for _, s := range n.open {
		if _, quorate := s.Voters(); quorate == 0 && s.Round() == 0 && s.takenAt != 0 && (s.counted || s.checking > 0) {
			waiting, total = waiting+1, total+min(n.now-s.takenAt, 4*tolerableWait)
		}
	}
	a := &n.admission
	a.wait = total / time.Duration(max(waiting, fewWaiting))

	// Answer the excess at once, and drift towards the share that would leave none.
	excess := min(float64(a.wait)/float64(tolerableWait)-1, 1)
	a.steady = max(0, min(0.9, a.steady+(1-a.steady)*excess/12))
	shed := 1 - (1-a.steady)*(1-excess)
	backlog := max(float64(n.load.undecided), float64(n.checkpoints.unlisted)/maxUnlisted) / float64(n.cfg.OpenSlots)
	a.own = int(wire.ShedAll * max(0, min(1, max(shed, 3*backlog-2))))

	shares := []int{a.own}
	for seat := range (n.present() & n.view.Awaited).Without(n.self).Seats() {
		if n.peers[seat].live {
			shares = append(shares, n.peers[seat].shed)
		}
	}
	slices.Sort(shares)
	a.agreed = shares[max(0, min(len(shares)/2, len(shares)-n.size.OneHonest()))] // never the liars' word alone
}

// admits reports whether a new write is taken on.
func (n *Node) admits(id record.Slot) bool {
	shed := n.admission.agreed
	if id.Version > 1 {
		shed = 4*shed - 3*wire.ShedAll // owners' updates go ahead of new claims
	}
	if shed <= 0 {
		return true
	}
	var salt record.Digest // so that a retry is a new draw, and no name can be chosen to win
	if k := n.cfg.Ledger.Checkpoint(); k != nil {
		salt = k.Root
	}
	return int(binary.BigEndian.Uint16(id.Name[16:])+binary.BigEndian.Uint16(salt[:]))%wire.ShedAll >= shed
}

// slack is added to the timers while everything is slow, since another round would only add to the load.
func (n *Node) slack() time.Duration { return 3 * max(0, n.admission.wait-tolerableWait/2) }
