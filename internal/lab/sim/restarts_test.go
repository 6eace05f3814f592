package sim

import (
	"testing"
	"time"
)

// The operators restart in turn for as long as the test lasts, so that none lives as long as a coordinator's round.
func TestRacesAreSettledWhileOperatorsRestartInTurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := newWorld(seed, 4, roomy(0), nil)
		result := w.run(func() {
			w.network.latency = oneOf(w, 1*ms, 5*ms, 20*ms)
			w.boot(0)
			w.restartInTurn(0, oneOf(w, 125*ms, 150*ms, 250*ms))
			prev := w.referee.newest("a.ark")
			for range 10 {
				for prev == w.referee.newest("a.ark") {
					for _, o := range w.operators {
						w.submit(w.sign("a.ark", prev), o.alone(), 0)
					}
					w.pass(w.upTo(time.Second))
					w.await(w.referee.outstanding)
				}
				prev = w.referee.newest("a.ark")
			}
		})
		if result.Err != nil {
			t.Fatalf("seed %d: the attack worked %v", seed, result.Err)
		}
	}
}

// restartInTurn restarts one operator after another, each a pause after the one before, but only while all are live.
func (w *world) restartInTurn(turn int, pause time.Duration) {
	if w.notLive() != "" {
		w.after(10*ms, func() { w.restartInTurn(turn, pause) })
		return
	}
	w.operators[turn%len(w.operators)].crash(0)
	w.after(pause, func() { w.restartInTurn(turn+1, pause) })
}
