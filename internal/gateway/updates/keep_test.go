package updates

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

func TestAnUpdateIsConfirmedOnlyOnceItsCertificateIsKept(t *testing.T) {
	w := newWorld(t)
	for want, failure := range map[string]error{"NOERROR": nil, "SERVFAIL": errors.New("the disk is full")} {
		kept := make(chan *cert.Certified, 1)
		addr, stop := w.serve(Config{Keep: func(c *cert.Certified) error { kept <- c; return failure }})
		w.expect(dial(t, "tcp", addr), signed(adding("x.a.ark. 5 TXT "+want), "all"), want)
		if stop(); len(kept) == 0 || (<-kept).Record.Digest() != w.newest().Digest() {
			t.Error("the write's certificate was not handed over")
		}
	}
}

func TestNoUpdateTakesTheVersionOfALeftOutWrite(t *testing.T) {
	w := newWorld(t)
	before := w.newest().Digest()
	addr, stop := w.serve(Config{IsNextLeftOut: func(r *record.Record) bool { return r.Digest() == before }})
	w.expect(dial(t, "tcp", addr), signed(adding("x.a.ark. 5 TXT a"), "all"), "SERVFAIL")
	if stop(); w.newest().Digest() != before {
		t.Error("the version has been taken")
	}
}
