package epp_test

import (
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestNoCommandTakesTheVersionOfALostWrite(t *testing.T) {
	r := newRegistrar(t)
	r.want(1000, domain("create", "shop.ark", withCode))
	lost := &record.Record{Content: record.Content{Name: "shop.ark", Version: 2}}
	r.restart(func() {
		r.cfg.BeforeRescue = func(string, uint64) ([]*record.Record, error) { return []*record.Record{lost}, nil }
	})
	r.want(2400, domain("delete", "shop.ark", ""))
	r.wantVersion("shop.ark", 1)
}
