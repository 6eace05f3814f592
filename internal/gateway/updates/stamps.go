package updates

import (
	"context"
	"fmt"
	"regexp"
	"strconv"

	"github.com/ark-registry/ark/record"
)

// A server that has lost its directory, and whose clock has been set back, has nothing of its own that tells it which updates it has
// applied. So each version that an update makes begins with a stamp: a comment that says when the update was signed, and by which secret.
// After a start the server reads the stamps in the name's history, and applies nothing that a secret signed no later than its last one.

// stampedVersions is how far back the stamps are read. The owner's own versions may lack a stamp, or repeat an old one.
const stampedVersions = 1024

var stampLine = regexp.MustCompile(`(?m)^; dynamic update ([0-9a-f]{8}) (\d{1,15})\r?(?:\n|\z)`)

// stampName stands for a secret in a stamp. The data is public, so it does not give the secret's name away.
func (s *secret) stampName() string { return fmt.Sprintf("%x", s.MAC([]byte("ark/update-stamp"))[:4]) }

// stamped returns data with a stamp in place of any that it has.
func stamped(data []byte, signer *secret, signed uint64) []byte {
	return append(fmt.Appendf(nil, "; dynamic update %s %d\n", signer.stampName(), signed), stampLine.ReplaceAll(data, nil)...)
}

// checkStamps returns an error if an update may have been applied before the server started. The caller has the name's turn.
func (s *Server) checkStamps(ctx context.Context, u *update, newest *record.Record) (err error) {
	stamps, known := s.stamps.Load(newest.Name)
	if !known {
		if stamps, err = readStamps(ctx, s.cfg.Registry, newest); err != nil {
			return err
		}
		s.stamps.Store(newest.Name, stamps)
	}
	if u.signed <= stamps.(signingTimes)[u.signer.stampName()] {
		return fmt.Errorf("%w: the history of %s has an update that this secret signed no earlier", errForgotten, newest.Name)
	}
	return nil
}

// readStamps returns the newest time of signing in a version of a name and those before it, by stampName.
func readStamps(ctx context.Context, registry Registry, newest *record.Record) (signingTimes, error) {
	times := signingTimes{}
	for page := []*record.Record{newest}; ; {
		for _, r := range page {
			for _, stamp := range stampLine.FindAllSubmatch(r.Data, -1) {
				signed, _ := strconv.ParseUint(string(stamp[2]), 10, 64)
				times[string(stamp[1])] = max(times[string(stamp[1])], signed)
			}
		}
		oldest := page[len(page)-1]
		if oldest.Version == 1 || newest.Version-oldest.Version+1 >= stampedVersions {
			return times, nil
		}
		var err error
		if page, err = registry.Versions(ctx, newest.Name, oldest.Version-1, oldest.Prev); err != nil {
			return nil, fmt.Errorf("the history of %s cannot be read: %w", newest.Name, err)
		}
	}
}
