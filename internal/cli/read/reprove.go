package read

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

// proveAgain is for a file that would verify, except that its signers have since retired. It asks today's operators for
// proofs of the same facts, and returns those. Evidence, and a lookup of a name that had never been claimed, cannot be
// proven again, and stay as they are.
func (a *App) proveAgain(ctx context.Context, c *client.Client, old cert.File) (cert.File, error) {
	v, fresh := c.Verifier(), cert.File{Evidence: old.Evidence}
	certificates := old.Certificates
	for _, l := range old.Lookups {
		if _, err := v.Lookup(l); err == nil || l.Certified() == nil {
			fresh.Lookups = append(fresh.Lookups, l)
		} else {
			certificates = append(certificates, l.Certified())
		}
	}
	for _, certified := range certificates {
		if r := certified.Record; v.Certified(certified) != nil {
			brief, cancel := context.WithTimeout(ctx, a.Timeout)
			renewed, err := c.Renew(brief, r)
			if cancel(); err != nil {
				return old, notProvenAgain(fmt.Sprintf("%s version %d", r.Name, r.Version), err)
			}
			certified = renewed
		}
		fresh.Certificates = append(fresh.Certificates, certified)
	}
	for _, d := range old.Dated {
		if held, err := v.Dated(d); err != nil {
			if d, err = a.dateAgain(ctx, c, d, held); err != nil {
				return old, notProvenAgain("the dated proof", err)
			}
		}
		fresh.Dated = append(fresh.Dated, d)
	}
	return fresh, certfile.Verify(v, "a part of the file", &fresh)
}

func (a *App) dateAgain(ctx context.Context, c *client.Client, d *cert.Dated, held *record.Record) (*cert.Dated, error) {
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	again, err := c.ProveAt(ctx, d.Name, time.UnixMilli(int64(d.At)))
	if err != nil {
		return nil, err
	}
	now, err := c.Verifier().Dated(again)
	if differs := again.Version != d.Version || held != nil && now != nil && now.Digest() != held.Digest(); differs {
		return nil, errors.New("the ledger has another record for that time")
	}
	return again, err
}

// notProvenAgain returns the error for a fact that today's operators do not confirm. Its exit code is Retired, since
// only retired keys then stand behind the fact.
func notProvenAgain(what string, why error) error {
	return exit.Errorf(exit.Retired, "%s rests on keys that have been retired, and today's operators do not bear it out: %v\n"+
		"If it is a write of yours, \"ark renew\" says whether a rescue has given it up.", what, why)
}
