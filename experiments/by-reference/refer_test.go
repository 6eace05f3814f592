package refer

import (
	"reflect"
	"testing"
)

func TestALiarTakesTheSavingAwayAndNoMore(t *testing.T) {
	block := []Report{{Seat: 1, Bytes: []byte("honest")}, {Seat: 2, Bytes: []byte("one face")}}
	for shown, wantReferences := range map[string]bool{"one face": true, "another": false} {
		var leader, peer Heard
		leader.Hear(block[0])
		leader.Hear(block[1])
		peer.Hear(block[0])
		peer.Hear(Report{Seat: 2, Bytes: []byte(shown)})
		sent := leader.Refer(block, peer.Progress())
		if got, _ := peer.Resolve(sent); !reflect.DeepEqual(got, block) || (sent[0].Bytes == nil) != wantReferences {
			t.Errorf("a peer that was shown %q is sent %v, and makes %v of it", shown, sent, got)
		}
	}
}
