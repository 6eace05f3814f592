package updates

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/authority"
	"github.com/ark-registry/ark/record"
)

// A server that has lost its directory, and whose clock has been set back, has nothing of its own that tells it which updates it has
// applied. So each version that an update makes begins with a stamp: a comment that says when the update was signed, and by which secret.
// After a start the server reads the stamps in the name's history, and applies nothing that a secret signed no later than its last one.
// Before each update it also reads those of any newer versions, since another server with the same secret may have applied it.

// stampedVersions is how far back the stamps are read. The owner's own versions may lack a stamp, or repeat an old one.
const stampedVersions = 1024

var stampLine = regexp.MustCompile(`(?m)^; dynamic update ([0-9a-f]{8}) (\d{1,15})(?: ([0-9a-f]{8}))?\r?(?:\n|\z)`)

// stampName stands for a secret in a stamp. The data is public, so it does not give the secret's name away.
func (s *secret) stampName() string { return fmt.Sprintf("%x", s.MAC([]byte("ark/update-stamp"))[:4]) }

// idOf stands for an update in a stamp. It is a hash, since a part of the MAC itself would help a reader to forge a copy.
func idOf(t *dns.TSIG) string {
	sum := sha256.Sum256([]byte(t.MAC))
	return hex.EncodeToString(sum[:4])
}

// A stamp identifies an update. Its id is "" if the line has none.
type stamp struct {
	secret string // see stampName
	signed uint64
	id     string
}

func (u *update) stamp() stamp { return stamp{u.signer.stampName(), u.signed, u.id} }

// stamped returns data with an update's stamp in place of any that it has.
func stamped(data []byte, u *update) []byte {
	s := u.stamp()
	return append(fmt.Appendf(nil, "; dynamic update %s %d %s\n", s.secret, s.signed, s.id), stampLine.ReplaceAll(data, nil)...)
}

// stampsRead is what the server knows of one name's history. It is never changed, but replaced.
type stampsRead struct {
	atStart signingTimes // the newest of each secret, by stampName, when the history was first read
	since   []stamp      // of later versions, for as long as a copy of their updates could arrive
	version uint64       // the newest that has been read
}

// checkStamps returns an error if an update may have been applied before the server started, or has been by another server. The caller has
// the name's turn.
func (s *Server) checkStamps(ctx context.Context, u *update, newest *record.Record) error {
	read, err := s.catchUp(ctx, newest)
	switch own := u.stamp(); {
	case err != nil:
		return err
	case own.signed <= read.atStart[own.secret]:
		return fmt.Errorf("%w: the history of %s has an update that this secret signed no earlier", errForgotten, newest.Name)
	case slices.Contains(read.since, own):
		return fmt.Errorf("the history of %s has this update already", newest.Name)
	}
	return nil
}

// catchUp reads the stamps of the versions that a name has gained.
func (s *Server) catchUp(ctx context.Context, newest *record.Record) (stampsRead, error) {
	stored, _ := s.stamps.Load(newest.Name)
	read, wasRead := stored.(stampsRead)
	stamps, err := readStamps(ctx, s.cfg.Registry, newest, read.version)
	if err != nil {
		return read, err
	}
	if read.version = newest.Version; wasRead {
		oldest := uint64(time.Now().Add(-s.cfg.Timeout).Unix()) - authority.MaxSkew
		read.since = slices.DeleteFunc(slices.Concat(read.since, stamps), func(old stamp) bool { return old.signed < oldest })
	} else {
		read.atStart = signingTimes{}
		for _, found := range stamps {
			read.atStart[found.secret] = max(read.atStart[found.secret], found.signed)
		}
	}
	s.stamps.Store(newest.Name, read)
	return read, nil
}

// readStamps returns the stamps in a version of a name, and in those before it that follow the version known.
func readStamps(ctx context.Context, registry Registry, newest *record.Record, known uint64) (stamps []stamp, err error) {
	for page := []*record.Record{newest}; ; {
		for _, r := range page {
			if r.Version <= known {
				return stamps, nil
			}
			for _, line := range stampLine.FindAllSubmatch(r.Data, -1) {
				signed, _ := strconv.ParseUint(string(line[2]), 10, 64)
				stamps = append(stamps, stamp{string(line[1]), signed, string(line[3])})
			}
		}
		oldest := page[len(page)-1]
		if oldest.Version == known+1 || newest.Version-oldest.Version+1 >= stampedVersions {
			return stamps, nil
		}
		if page, err = registry.Versions(ctx, newest.Name, oldest.Version-1, oldest.Prev); err != nil {
			return nil, fmt.Errorf("the history of %s cannot be read: %w", newest.Name, err)
		}
	}
}
