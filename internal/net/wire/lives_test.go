package wire

import (
	"testing"

	"github.com/ark-registry/ark/cert"
)

func TestFirstsCountTogetherOnlyIfNoneKnowsOfAnothersEnd(t *testing.T) {
	first := func(seat int, life cert.Life, knew Lives) Firsts {
		header := &cert.Header{Seat: seat}
		return Firsts{&Report{Number: life.Start() + 1, Lives: knew, Member: cert.Member{Header: header}}, All(1)}
	}
	none, rejoined := Lives{}, Lives{0: 1}
	for name, c := range map[string]struct {
		firsts []Firsts
		want   int
	}{
		"nobody has rejoined":               {[]Firsts{first(0, 0, none), first(1, 0, none), first(2, 0, none)}, 1},
		"one knows that another has":        {[]Firsts{first(0, 0, none), first(1, 0, none), first(2, 0, rejoined)}, 0},
		"that one speaks in its new life":   {[]Firsts{first(0, 1, rejoined), first(1, 0, none), first(2, 0, rejoined)}, 1},
		"only some know of a fourth's":      {[]Firsts{first(1, 0, none), first(2, 0, rejoined), first(3, 0, none)}, 1},
		"a liar says that all have":         {[]Firsts{first(3, 0, Lives{9, 9, 9}), first(0, 0, none), first(1, 0, none), first(2, 0, none)}, 1},
		"a seat speaks in two of its lives": {[]Firsts{first(0, 0, none), first(0, 1, none), first(1, 0, none)}, 0},
	} {
		if got := FirstByQuorum(c.firsts, 4).Len(); got != c.want {
			t.Errorf("%s: %d updates have a quorum", name, got)
		}
	}
}
