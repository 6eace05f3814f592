package order

import (
	"fmt"

	"github.com/ark-registry/ark/spec/search"
)

// A world bounds a search.
type world struct {
	views, heights uint8
	honestLeader   bool // of the last view. The search then checks progress too.
	noTwins        bool // A leader gives each block at most one child in its view, so chains part only between views.
	backwards      bool // A block may follow one of a later view.
}

func (w world) String() string {
	name := fmt.Sprintf("log: %d views, height %d", w.views, w.heights)
	if w.honestLeader {
		name += ", honest last leader"
	}
	if w.noTwins {
		name += ", no twins"
	}
	if w.backwards {
		name += ", parents of any view"
	}
	return name
}

// Cases returns every search of this model.
func Cases() []search.Case {
	var (
		short = world{views: 2, heights: 2}
		tall  = world{views: 2, heights: 3}
		long  = world{views: 3, heights: 2}
		wide  = world{views: 3, heights: 3, noTwins: true}
		calm  = world{views: 2, heights: 2, honestLeader: true}
	)
	return []search.Case{
		holds(tall),
		holds(long),
		holds(world{views: 4, heights: 1}),
		holds(world{views: 2, heights: 3, honestLeader: true}),
		holds(world{views: 3, heights: 2, honestLeader: true}),
		holds(world{views: 2, heights: 1}),
		holds(world{views: 3, heights: 1}),
		holds(short),
		holds(calm),
		holds(wide).AsLarge(),
		holds(world{views: 3, heights: 3, honestLeader: true}).AsLarge(),
		holds(world{views: 4, heights: 2, noTwins: true}).AsLarge(),
		holds(world{views: 3, heights: 3}).AsVast(),
		holds(world{views: 4, heights: 2}).AsVast(),

		without(short, "prepare: the block follows the last one prepared", Fork),
		without(calm, "prepare: it may go on from a decided block", search.Stall),
		without(tall, "prepare: that block was decided in this view", Fork),
		without(tall, "prepare: that block is no lower than the last one prepared", Fork),
		without(short, "commit: nine have prepared the block", Fork),
		without(short, "commit: the block is of the current view", Fork),
		without(short, "decide: nine have voted to commit", Fork),
		without(short, "lock: a commit takes one", Fork),
		without(short, "lock: it is the highest quorum, and not the latest", Fork),
		without(wide, "lock: a later view outranks a greater height", Fork),
		without(short, "lock: within a view, the greater height outranks", Fork),
		without(short, "open: nine have left", Fork),
		without(world{views: 3, heights: 1}, "open: the leaves are for this view", Fork),
		without(short, "open: a lock is nine prepares", Fork),
		without(short, "open: the block follows the highest lock", Fork),
		without(calm, "lead: a block is sent once it is durable", search.Stall),
		without(short, "restart: it remembers the last block prepared", Fork),
		without(short, "restart: it remembers its lock", Fork),
		without(short, "restart: it remembers its view", Fork),

		// This rule is not needed, as README.md shows. Only without it could anyone prepare a block whose parent is of a later view.
		without(world{views: 3, heights: 2, backwards: true}, "open: a lock is of an earlier view", search.Holds),
		without(tall, "open: a lock is of an earlier view", search.Holds),
		without(world{views: 3, heights: 2, backwards: true, honestLeader: true}, "open: a lock is of an earlier view", search.Holds),
	}
}

func holds(w world) search.Case { return without(w, "", search.Holds) }

func without(w world, rule string, want search.Verdict) search.Case {
	return search.Case{World: w.String(), Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
		return search.Run(&model{world: w, tree: newTree(w), without: rule}, budget)
	}}
}
