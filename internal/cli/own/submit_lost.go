package own

import (
	"context"
	"errors"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/record"
)

// submitAgain sends the records in some certificates or saved lookups, in order, as ordinary writes. A rescue has lost
// them, but they still have their owners' signatures.
func (a *App) submitAgain(ctx context.Context, paths []string, f *writeFlags) error {
	var all []*cert.Certified
	for _, path := range paths {
		file, err := certfile.Parse(path)
		if err != nil {
			return err
		}
		held := append(file.Certificates, certfile.CertificatesIn(file.Lookups)...)
		if len(held) == 0 {
			return exit.Errorf(exit.Usage, "%s holds no record to submit", path)
		}
		all = append(all, held...)
	}
	if f.out != "" && len(all) > 1 {
		return exit.Errorf(exit.Usage, "--out takes one certificate, and there are %d records to submit", len(all))
	}
	f.isSigned = true
	for _, old := range all {
		if old.Record.Name == record.RosterName {
			return exit.Errorf(exit.Usage, "a change of roster cannot be submitted from its certificate. Make a new draft.")
		}
		if err := a.writing(ctx, old.Record.Name, f, func(w *writer) error { return w.sendAgain(old) }); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) sendAgain(old *cert.Certified) error {
	r := old.Record
	result, err := w.turn.Send(w.ctx, nil, r, true)
	// An older release's rescue may have kept the version for whoever has its certificate.
	thawing, cancel := w.limit(w.ctx)
	defer cancel()
	for isFrozen(err) && thawing.Err() == nil {
		w.client.HandIn(thawing, old)
		pace.Sleep(thawing, time.Second)
		result, err = w.turn.Send(w.ctx, nil, r, true)
	}
	switch {
	case errors.Is(err, client.ErrFutureVersion):
		return exit.Errorf(exit.Refused, "nothing was written: version %d of %s has to be submitted first.",
			r.Version-1, r.Name)
	case errors.Is(err, record.ErrWrongParent):
		return exit.Errorf(exit.Lost, "nothing was written: version %d of %s is now another record "+
			"than the one that this follows.\n"+
			"See \"ark lookup %[2]s\", and make the change again if you want it.", r.Version-1, r.Name)
	case err != nil:
		return err
	}
	return w.finish(result)
}

func isFrozen(err error) bool { return errors.Is(err, wire.Frozen.Err()) }
