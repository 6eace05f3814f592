// Package judge checks a history against the promises listed in cmd/arkcheck/promises.md.
package judge

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/proof"
)

// A Promise names one check.
type Promise string

// The promises, by the names that cmd/arkcheck/README.md uses.
const (
	Certified    Promise = "certified"
	Durable      Promise = "durable"
	OneRecord    Promise = "one-record"
	OwnerSigned  Promise = "owner-signed"
	Secret       Promise = "secret"
	Fresh        Promise = "fresh"
	Linearizable Promise = "linearizable"
	Refusal      Promise = "refusal"
	Quorum       Promise = "quorum"
	StaleReads   Promise = "stale-reads"
	Progress     Promise = "progress"
	Innocent     Promise = "innocent"
	EqualRoots   Promise = "equal-roots"
	NoCrash      Promise = "no-crash"
)

// Promises lists them all.
var Promises = []Promise{Certified, Durable, OneRecord, OwnerSigned, Secret, Fresh, Linearizable, Refusal, Quorum,
	StaleReads, Progress, Innocent, EqualRoots, NoCrash}

// A Verdict says how often each promise was put to the test, and how it was broken.
type Verdict struct {
	Checked map[Promise]int
	Broken  map[Promise][]string
}

// A request is a client's event, with its records decoded.
type request struct {
	*history.Event
	sent *proof.Record
	got  []*proof.Record
}

// newest returns the version and digest that came back; zeros stand for an absent name.
func (r request) newest() state {
	if len(r.got) == 0 {
		return state{}
	}
	last := r.got[len(r.got)-1]
	return state{last.Version, last.Digest}
}

// fresh reports whether r was answered with a claim to be the newest. Claim shows a loser the newest record.
func (r request) fresh() bool {
	return r.isLostClaim() || r.Outcome == history.Answered && r.Kind != history.Stale
}

func (r request) isLostClaim() bool {
	return r.Kind == history.Write && r.ByClaim && r.Outcome == history.Lost && r.sent.Version == 1
}

func (r request) String() string {
	return fmt.Sprintf("client %d's %s of %s (%s to %s, %s at version %d)", r.Client, r.Kind, r.Name,
		r.Start.Round(time.Microsecond), r.End.Round(time.Microsecond), r.Outcome, r.newest().version)
}

type judge struct {
	Verdict
	*history.History
	registry *proof.Registry
	requests map[string][]request           // by name
	offered  map[proof.Digest]time.Duration // when each record was first sent, by its digest as signed
}

// Check judges a history. An error means that it could not be understood.
func Check(h *history.History) (Verdict, error) {
	registry, err := proof.NewRegistry(h.Genesis)
	if err != nil {
		return Verdict{}, err
	}
	j := &judge{Verdict{map[Promise]int{}, map[Promise][]string{}}, h, registry, map[string][]request{}, map[proof.Digest]time.Duration{}}
	for i := range h.Events {
		if err := j.decode(&h.Events[i]); err != nil {
			return Verdict{}, fmt.Errorf("the %s of %s at %s: %w", h.Events[i].Kind, h.Events[i].Name, h.Events[i].Start, err)
		}
	}
	j.rosters()
	for _, name := range slices.Sorted(maps.Keys(j.requests)) {
		j.name(name, j.requests[name])
	}
	j.cluster()
	return j.Verdict, nil
}

func (j *judge) decode(e *history.Event) (err error) {
	if e.Outcome == "" {
		return nil
	}
	r := request{Event: e, got: make([]*proof.Record, len(e.Got))}
	for i, raw := range e.Got {
		r.got[i], err = proof.ParseRecord(raw)
		if err != nil {
			return err
		}
	}
	if e.Kind == history.Write {
		r.sent, err = sentRecord(e)
		if err != nil {
			return err
		}
		if first, ok := j.offered[r.sent.AsSigned]; !ok || e.Start < first {
			j.offered[r.sent.AsSigned] = e.Start
		}
	}
	if e.Digests != (history.Digests{}) && e.Digests != r.digests() {
		return errors.New("its digests are not those of its records")
	}
	j.requests[e.Name] = append(j.requests[e.Name], r)
	return nil
}

// offeredAt returns when a certified record was first sent, or 0. Of a liar's claim only the digest as sent is known.
func (j *judge) offeredAt(r *proof.Record) time.Duration {
	return cmp.Or(j.offered[r.AsSigned], j.offered[r.Digest])
}

func (j *judge) wasOffered(r *proof.Record) bool {
	_, asSigned := j.offered[r.AsSigned]
	_, asItIs := j.offered[r.Digest]
	return asSigned || asItIs
}

// sentRecord returns the record that a write has sent. For a write with no outcome a digest is enough, since that is
// all that is known of a liar's own claims.
func sentRecord(e *history.Event) (*proof.Record, error) {
	if e.Sent != nil || e.Outcome != history.Unknown {
		return proof.ParseRecord(e.Sent)
	}
	digest, err := hex.DecodeString(e.Digests.Sent)
	if err != nil || len(digest) != len(proof.Digest{}) {
		return nil, errors.New("it names no record")
	}
	return &proof.Record{Name: e.Name, Digest: proof.Digest(digest), AsSigned: proof.Digest(digest)}, nil
}

// digests computes from r's records the digests that the other checker is given, so that the two checkers cannot be
// shown different things.
func (r request) digests() (d history.Digests) {
	if r.sent != nil {
		d.Sent = hex.EncodeToString(r.sent.Digest[:])
	}
	if len(r.got) == 0 {
		return d
	}
	last := r.got[len(r.got)-1]
	d.Version, d.Got = last.Version, hex.EncodeToString(last.Digest[:])
	if last.AsSigned != last.Digest {
		d.AsSigned = hex.EncodeToString(last.AsSigned[:])
	}
	if last.Version > 1 {
		d.Prev = hex.EncodeToString(last.Prev[:])
	}
	return d
}

func (j *judge) require(p Promise, kept bool, format string, args ...any) {
	j.Checked[p]++
	if !kept {
		j.Broken[p] = append(j.Broken[p], fmt.Sprintf(format, args...))
	}
}
