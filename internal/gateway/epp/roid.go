package epp

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/ark-registry/ark/record"
)

const roidSuffix = "-ARK"

// roidOf returns a repository id that follows from an object's name alone.
func roidOf(k key) string { return fmt.Sprintf("%.16X%s", sha256.Sum256([]byte(k)), roidSuffix) }

// roidStem begins the repository id of every domain that has had a name.
func roidStem(name string) string { return strings.TrimSuffix(roidOf(domains.of(name)), roidSuffix) }

// claimsROID returns the repository id of the domain that a claim creates. It follows from the ledger, so that every
// gateway gives the same one, and differs for each claim of a name (RFC 5730, section 2.8). It is empty for a name's
// first claim.
func claimsROID(name string, version uint64) string {
	if version == 1 {
		return ""
	}
	return fmt.Sprint(roidStem(name), "_", version, roidSuffix)
}

// findROID returns claimsROID for the claim that a record goes back to. One that is too far back counts as the first.
func (s *Server) findROID(ctx context.Context, r *record.Record) (string, error) {
	for w := (walk{s: s, at: r}); w.at.Version > 2 && w.steps < maxWalked; { // Version 1 is no release.
		if err := w.back(ctx); err != nil {
			return "", err
		} else if w.at.Free() {
			return claimsROID(r.Name, w.at.Version+1), nil
		}
	}
	return "", nil
}
