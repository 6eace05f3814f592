package ledger

import (
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// PagesOf returns the number of the page that holds each version which History would return. Such a page, with its
// proof from Pages, shows the version's date to anyone.
func (l *Ledger) PagesOf(from record.Slot, limit int) (pages []uint64, _ error) {
	_, places, err := l.history(from, limit)
	for _, at := range places {
		if l.log.isAbsent(at) {
			return nil, errHistoryNotReady
		}
		pages = append(pages, l.log.pageAt(offsetOf(at)))
	}
	return pages, err
}

// ReadDate is Verify for the page that is said to hold a version. It returns that record, and the agreed time of the
// checkpoint that listed it, to the second. The time is zero if that checkpoint had none.
func ReadDate(
	k *cert.Checkpoint, page uint64, reply *wire.Pages, of record.Slot,
) (_ *record.Record, at time.Time, _ error) {
	verified, err := Verify(k, page, reply)
	if err != nil {
		return nil, at, err
	}
	rows := verified.pages[0].rows
	found, err := parseRows(rows, func(encoded []byte) bool {
		slot, err := record.SlotOf(encoded)
		return err == nil && slot == of
	})
	if err != nil {
		return nil, at, err
	}
	if len(found) == 0 {
		return nil, at, fmt.Errorf("%w: page %d does not hold version %d", cert.ErrInvalid, page, of.Version)
	}
	if stamp, _ := cutStamp(rows); stamp != 0 {
		at = time.UnixMilli(int64(stamp)).UTC().Truncate(time.Second)
	}
	return found[0], at, nil
}

// PageTime returns the time of every record in one page of the checkpoint, in milliseconds since 1970, or 0 if they
// have none.
func (l *Ledger) PageTime(i uint64) (uint64, error) {
	rows, err := l.page(i)
	time, _ := cutStamp(rows)
	return time, err
}

// Page returns the records in one page of the checkpoint, oldest first.
func (l *Ledger) Page(i uint64) ([]*record.Record, error) {
	rows, err := l.page(i)
	if err != nil {
		return nil, err
	}
	records, _, err := ParsePage(rows)
	return records, err
}

// Select is Page for the records whose encodings pass a test, and spends no time on the others.
func (l *Ledger) Select(i uint64, test func(encoded []byte) bool) (records []*record.Record, _ error) {
	rows, err := l.page(i)
	if err != nil {
		return nil, err
	}
	return parseRows(rows, test)
}

func (l *Ledger) page(i uint64) ([]byte, error) {
	l.paging.RLock()
	defer l.paging.RUnlock()
	if !l.covers(i) {
		return nil, ErrIncomplete
	}
	return l.log.readPage(nil, i)
}

// covers reports whether the checkpoint has a page.
func (l *Ledger) covers(page uint64) bool {
	k := l.Checkpoint()
	return k != nil && page < k.Pages
}

// ParsePage returns the records in a page, oldest first, and their time, which is 0 if they have none. It verifies nothing.
func ParsePage(rows []byte) (records []*record.Record, time uint64, err error) {
	time, _ = cutStamp(rows)
	records, err = parseRows(rows, func([]byte) bool { return true })
	return records, time, err
}

func parseRows(rows []byte, test func(encoded []byte) bool) (records []*record.Record, err error) {
	err = eachRow(rows, 0, func(row row, _ place) error {
		if !test(row.raw) {
			return nil
		}
		r, err := record.Parse(row.raw)
		records = append(records, r)
		return err
	})
	return records, err
}
