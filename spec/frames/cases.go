package frames

import "github.com/ark-registry/ark/spec/search"

// A world bounds a search.
type world struct {
	name       string
	notes      notes // that the operator may make
	losesFiles bool
}

var (
	marks    = world{name: "frames: a mark", notes: mark | receipt}
	endorsed = world{name: "frames: winners", notes: winners}
	votes    = world{name: "frames: a done and a vote", notes: done | vote | block}
	lostFile = world{name: "frames: a lost file", notes: winners | done, losesFiles: true}
)

// Cases returns every search of this model.
func Cases() []search.Case {
	return []search.Case{
		without(marks, "", search.Holds),
		without(endorsed, "", search.Holds),
		without(votes, "", search.Holds),
		without(lostFile, "", search.Holds),

		without(marks, "resume: what was given up is kept again", Forgotten),
		without(endorsed, "session: at its end the signer is told the log's height", Forgotten),
		without(votes, "trim: the last block prepared is noted again", Forgotten),
		without(votes, "resume: its done is read from the checkpoint too", Forgotten),
		without(lostFile, "resume: the last frame read is the last that was written", Forgotten),
	}
}

func without(w world, rule string, want search.Verdict) search.Case {
	return search.Case{World: w.name, Without: rule, Want: want, Run: func(budget search.Budget) search.Result {
		return search.Run(&model{world: w, without: rule}, budget)
	}}
}
