package updates

import (
	"errors"
	"sync"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
)

func TestAnUpdateIsConfirmedOnlyOnceItsCertificateIsKept(t *testing.T) {
	for want, failure := range map[string]error{"NOERROR": nil, "SERVFAIL": errors.New("the disk is full")} {
		t.Run(want, func(t *testing.T) {
			w := newWorld(t) // A second server of one name would take the secret over, by a write of its own.
			kept := make(chan *cert.Certified, 1)
			addr, stop := w.serve(Config{Keep: func(c *cert.Certified) error { kept <- c; return failure }})
			w.expect(dial(t, "tcp", addr), signed(adding("x.a.ark. 5 TXT "+want), "all"), want)
			if stop(); len(kept) == 0 || (<-kept).Record.Digest() != w.newest().Digest() {
				t.Error("the write's certificate was not handed over")
			}
		})
	}
}

// A version that no update has seen saved stands for one that was saved after its timeout.
func TestAnUpdateKeepsTheCertificateOfTheVersionThatItFollows(t *testing.T) {
	w := newWorld(t)
	w.set("; saved late\n")
	var kept sync.Map
	addr, _ := w.serve(Config{
		Keep:     func(c *cert.Certified) error { kept.Store(c.Record.Version, c); return nil },
		KeepRead: func(read *client.Result) error { kept.Store(read.Record.Version, read.Certified()); return nil },
	})
	w.expect(dial(t, "tcp", addr), signed(adding("x.a.ark. 5 TXT a"), "all"), "NOERROR")
	for _, version := range []uint64{2, 3} {
		if c, isKept := kept.Load(version); !isKept || w.client.Verifier().Certified(c.(*cert.Certified)) != nil {
			t.Errorf("version %d has no valid certificate", version)
		}
	}
}
