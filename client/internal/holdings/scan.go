package holdings

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/read"
	"github.com/ark-registry/ark/record"
)

// Scan is documented in package client.
type Scan struct {
	Keys     []record.PublicKey `json:"keys"`
	MaxGiven int                `json:"max_given"`

	Cursor    string          `json:"cursor"`
	Signed    map[string]bool `json:"signed"`
	Given     map[string]bool `json:"given"`
	MoreGiven bool            `json:"more_given"`
}

// ScanNames takes a Scan to the end of the ledger, and looks its names up. It calls step with each part's records, once
// the Scan has taken them in. Each request has so much time.
func (fd *Finder) ScanNames(
	ctx context.Context, s *Scan, patience time.Duration, step func(records int),
) (*Listing, error) {
	var judges []*judge
	for _, key := range s.Keys {
		judges = append(judges, fd.newJudge(key))
	}
	// The ledger may lack a saved update for as long as the log stands still. So the last part is read only once every
	// shard has made a new checkpoint. The wait for those runs beside the rest of the scan.
	waiting, stop := context.WithTimeout(ctx, patience)
	defer stop()
	filed := make(chan error, 1)
	go func() { filed <- fd.reader.AwaitCheckpoints(waiting) }()
	for isFiled, isLast := false, false; !isLast; {
		request, cancel := context.WithTimeout(ctx, patience)
		records, next, err := fd.reader.Changes(request, read.Cursor(s.Cursor))
		cancel()
		if errors.Is(err, fault.ErrCursorLost) && s.Cursor != "" { // A rescue has given pages up.
			s.Cursor = ""
			continue
		} else if err != nil {
			return nil, err
		}
		if s.Cursor == "" || s.Signed == nil || s.Given == nil {
			s.Signed, s.Given, s.MoreGiven = map[string]bool{}, map[string]bool{}, false
		}
		for _, r := range records {
			s.take(r, judges)
		}
		s.Cursor, isLast = string(next), isFiled && next.CaughtUp()
		step(len(records))
		if next.CaughtUp() && !isFiled {
			if err := <-filed; err != nil {
				return nil, err
			}
			isFiled = true
		}
	}
	return s.prove(ctx, fd.reader, judges, patience)
}

func (s *Scan) take(r *record.Record, judges []*judge) {
	switch f := findFor(r, judges); {
	case f.record == nil:
		delete(s.Signed, r.Name)
		delete(s.Given, r.Name)
	case f.signed || s.Signed[r.Name]:
		s.Signed[r.Name] = true
		delete(s.Given, r.Name)
	case s.Given[r.Name] || len(s.Given) < s.MaxGiven:
		s.Given[r.Name] = true
	default:
		s.MoreGiven = true
	}
}

// findFor returns whether one record is owned, and has been signed, by any of some keys.
func findFor(r *record.Record, judges []*judge) (f finding) {
	for _, j := range judges {
		if j.holds(r) {
			f = finding{r, f.signed || j.hasSigned(r)}
		}
	}
	return f
}

func (s *Scan) prove(
	ctx context.Context, reader *read.Reader, judges []*judge, patience time.Duration,
) (*Listing, error) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(s.Signed)), maps.Keys(s.Given))
	slices.Sort(names)
	records, errs := reader.LookupAll(ctx, names, patience)
	listing := &Listing{MoreGiven: s.MoreGiven}
	for i, r := range records {
		if errs[i] != nil {
			return nil, errs[i]
		}
		if isHeld := slices.ContainsFunc(judges, func(j *judge) bool { return j.holds(r) }); isHeld {
			listing.add(finding{r, s.Signed[r.Name] || findFor(r, judges).signed})
		}
	}
	return listing, nil
}
