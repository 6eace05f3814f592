package gang

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestNoHonestLeaderIsDeposed(t *testing.T) {
	for aim, move := range map[string]string{"depose": "hark", "topple": "swell"} {
		t.Run(aim, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := newStage(t, play{liars: []int{3}, behaviours: []string{aim}, convicts: aim == "topple"})
				load, endLoad := context.WithTimeout(t.Context(), 12*time.Second)
				defer endLoad()
				var writers sync.WaitGroup
				s.offerLoad(load, nil, &writers)
				time.Sleep(time.Second)
				s.attack()
				writers.Wait()
				if s.members[0].players[move].lies.Load() == 0 {
					t.Errorf("the liar has not played %s", move)
				}
				if s.hasSeen("new view") {
					t.Error("the liar has deposed an honest leader")
				}
			})
		})
	}
}
