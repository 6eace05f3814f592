package search

import "math/rand/v2"

const (
	longestWalk = 150 // steps
	// longestFinish bounds the states in which a goal is sought after a walk. A search that reaches it has shown no stall.
	longestFinish = 2000
)

// wander takes random walks through a world that is too large to search, and stops at the first that breaks a promise or ends in a
// stall. A walk is drawn from its number alone, so a result can be repeated.
func wander[S comparable](m Model[S], walks int) (r Result) {
	r.Verdict = Holds
	for r.Walks < walks && r.Verdict == Holds {
		r.Walks++
		r.Verdict, r.Trace = walkOnce(m, rand.New(rand.NewPCG(uint64(r.Walks), 0)))
	}
	if r.Verdict == Holds {
		r.Trace = nil
	}
	return r
}

// walkOnce takes one random walk. It gives each actor, verb and object a random weight for the whole walk. If all steps
// were equally likely, every walk would be much the same, whereas an attack needs one operator to lag, or one kind of
// step to be put off for long.
func walkOnce[S comparable](m Model[S], random *rand.Rand) (Verdict, []Step) {
	weights := map[string]float64{}
	weight := func(word string, spread int) float64 {
		if weights[word] == 0 {
			weights[word] = float64(int(1) << random.IntN(spread))
		}
		return weights[word]
	}
	var trace []Step
	now := m.Start()
	for range 1 + random.IntN(longestWalk) {
		next, taken, total := now, Step{}, 0.0
		m.Steps(now, func(s S, step Step) {
			if s == now {
				return
			}
			w := weight(step.Actor, 5) * weight(step.Verb, 8) * weight(step.Object, 5)
			if total += w; random.Float64()*total < w {
				next, taken = s, step
			}
		})
		if total == 0 {
			break
		}
		now, trace = next, append(trace, taken)
		if verdict := m.Judge(&now); verdict != Holds {
			return verdict, trace
		}
	}
	if isStuck(m, now) {
		return Stall, trace
	}
	return Holds, trace
}

// isStuck reports whether it has followed all the owed steps from a state, and met no goal.
func isStuck[S comparable](m Model[S], from S) bool {
	seen := map[S]bool{from: true}
	for stack := []S{from}; len(stack) > 0; {
		now := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; m.Goal(&now) || len(seen) > longestFinish {
			return false
		}
		m.Steps(now, func(s S, step Step) {
			if !step.Owed {
				return
			}
			next := s
			m.Judge(&next)
			if m.Reduce(&next); !seen[next] {
				seen[next], stack = true, append(stack, next)
			}
		})
	}
	return true
}
