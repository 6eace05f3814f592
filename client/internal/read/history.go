package read

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// History returns every version of a name, oldest first, up to a fresh one.
func (rd *Reader) History(ctx context.Context, name string) ([]*record.Record, error) {
	records, err := conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) ([]*record.Record, error) { return rd.history(ctx, name) })
	if err != nil {
		return nil, err
	}
	if err := rd.Verifier.History(records); err != nil {
		return nil, err
	}
	return records, nil
}

func (rd *Reader) history(ctx context.Context, name string) ([]*record.Record, error) {
	result, err := rd.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	if result.Name == record.RosterName {
		return rd.rosterHistory(ctx, result.Record)
	}
	if result.Record == nil {
		return nil, nil
	}
	return rd.versions(ctx, 1, result.Record)
}

// rosterHistory puts the first roster, which is only in the genesis file, before the others.
func (rd *Reader) rosterHistory(ctx context.Context, newest *record.Record) ([]*record.Record, error) {
	first := []*record.Record{rd.Verifier.Genesis().Roster.Record}
	if newest == nil {
		return first, nil
	}
	rest, err := rd.versions(ctx, 2, newest)
	if err != nil {
		return nil, err
	}
	return append(first, rest...), nil
}

// MaxHistoryBytes bounds what all walks through histories hold together. An owner can make a history as long as it likes,
// and a gateway walks the history of any name that a stranger picks.
const MaxHistoryBytes = 256 << 20

var errHistoryTooLong = fmt.Errorf("%w: the histories being read take more than %d MiB", record.ErrTooLarge, MaxHistoryBytes>>20)

// footprint estimates the memory that records take: their bytes, and their decoded form.
func footprint(records []*record.Record) (bytes int64) {
	const decoded = 512
	for _, r := range records {
		bytes += int64(len(r.Bytes())) + decoded
	}
	return bytes
}

// versions returns a name's records from version oldest up to newest. The caller already trusts newest, and the hash
// links prove the earlier records.
func (rd *Reader) versions(ctx context.Context, oldest uint64, newest *record.Record) ([]*record.Record, error) {
	chain := []*record.Record{newest}
	var held int64
	defer func() { rd.HistoryBytes.Add(-held) }()
	w := BeginWalk(ctx)
	for last := newest; last.Version > oldest; last = chain[len(chain)-1] {
		older, err := rd.Page(ctx, w, record.Slot{Name: last.Slot().Name, Version: last.Version - 1}, last.Prev)
		if err != nil {
			return nil, err
		}
		size := footprint(older)
		held += size
		total := rd.HistoryBytes.Add(size)
		if held > MaxHistoryBytes {
			return nil, &fault.RefusedError{Reason: errHistoryTooLong}
		} else if total > MaxHistoryBytes { // There will be room once the other walks have ended.
			return nil, &fault.RefusedError{Reason: errHistoryTooLong, RetryAfter: time.Second}
		}
		chain = append(chain, older...)
	}
	chain = chain[:newest.Version-oldest+1]
	slices.Reverse(chain)
	return chain, nil
}

// Versions returns a page of a name's history, newest first: the record with a version and a digest, and some of those before it.
func (rd *Reader) Versions(ctx context.Context, name string, version uint64, digest record.Digest) ([]*record.Record, error) {
	name, err := record.Readable(name)
	if err != nil {
		return nil, &fault.RefusedError{Reason: err}
	}
	if version > codec.MaxUint64 { // No message can hold it, and trying to send one would close the connection.
		return nil, &fault.RefusedError{Reason: fmt.Errorf("%w: no record can have version %d", record.ErrMalformed, version)}
	}
	first := rd.Verifier.Genesis().Roster.Record // it is in no ledger
	if name == first.Name && version == 1 && digest == first.Digest() {
		return []*record.Record{first}, nil
	}
	return rd.wholePage(ctx, record.Slot{Name: record.HashName(name), Version: version}, digest)
}

// wholePage goes on with one walk until it has as many versions as an honest server sends. A caller that began a new
// walk after each short page would never turn to the panel, so liars could feed it one version at a time.
func (rd *Reader) wholePage(ctx context.Context, from record.Slot, digest record.Digest) ([]*record.Record, error) {
	w := BeginWalk(ctx)
	page, err := rd.Page(ctx, w, from, digest)
	for err == nil && !isWholePage(page) {
		last := page[len(page)-1]
		older, unread := rd.Page(ctx, w, record.Slot{Name: from.Name, Version: last.Version - 1}, last.Prev)
		if unread != nil || last.Follows(older[0]) != nil { // Page does not check the digest for a caller that reads ahead.
			break
		}
		for ; len(older) > 0 && !isWholePage(page); older = older[1:] {
			page = append(page, older[0])
		}
	}
	return page, err
}

// Renew returns a certificate from today's operators for a record that was certified earlier.
func (rd *Reader) Renew(ctx context.Context, r *record.Record) (*cert.Certified, error) {
	certified, err := rd.Certificate(ctx, r.Name, r.Version)
	if err == nil && !certified.Record.SameButForDate(r) {
		return nil, &fault.LostError{Certified: certified}
	}
	return certified, err
}

// Certificate is Renew for whichever record is a version of a name.
func (rd *Reader) Certificate(ctx context.Context, name string, version uint64) (*cert.Certified, error) {
	return conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (*cert.Certified, error) {
		now, err := rd.Lookup(ctx, name)
		if err != nil {
			return nil, err
		}
		isGenesis := now.Name == record.RosterName && version == 1 // It is in no ledger.
		if now.Record == nil || version == 0 || version > now.Record.Version || isGenesis {
			return nil, &fault.RefusedError{Reason: fault.ErrNotCertified}
		}
		return rd.LinkBack(ctx, now.Certified(), version)
	})
}

// LinkBack turns the certificate of one version of a name into that of the same or an earlier version.
//
// If retired keys have forged the later version, no honest server has those before it, and a liar can send its reply until the
// deadline. So the walk ends when a change of roster shows up the certificate.
func (rd *Reader) LinkBack(ctx context.Context, later *cert.Certified, version uint64) (*cert.Certified, error) {
	began := rd.Reconsider()
	chain, err := conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) ([]*record.Record, error) {
		if rd.Reconsider() != began && !rd.Stands(later) {
			return nil, fault.Unavailable(cert.ErrRetired)
		}
		return rd.versions(ctx, version, later.Record)
	})
	if err != nil {
		return nil, err
	}
	linked := *later
	linked.Record = chain[0]
	linked.Later = append(chain[1:], later.Later...)
	return &linked, nil
}
