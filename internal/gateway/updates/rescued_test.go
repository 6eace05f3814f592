package updates

import (
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestNoUpdateTakesTheVersionOfALostWrite(t *testing.T) {
	w := newWorld(t)
	before := w.newest()
	lost := &record.Record{Content: record.Content{Name: before.Name, Version: before.Version + 1}}
	addr, _ := w.serve(Config{BeforeRescue: func(string, uint64) ([]*record.Record, error) { return []*record.Record{lost}, nil }})
	w.expect(dial(t, "tcp", addr), signed(adding("x.a.ark. 5 TXT a"), "all"), "SERVFAIL")
	if w.newest().Version != before.Version {
		t.Error("the version has been taken")
	}
}
