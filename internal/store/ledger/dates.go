package ledger

import (
	"sync/atomic"

	"github.com/ark-registry/ark/record"
)

// A timeCache holds the times of pages that have lately been checked, by page number. Each version in a history would otherwise cost
// the hashing of a whole page.
type timeCache [1 << 12]atomic.Pointer[pageTime]

type pageTime struct {
	hash record.Digest
	time uint64
}

// Time returns the agreed time of the checkpoint that listed a version, in milliseconds since 1970. It returns 0 if that checkpoint had no
// time, or if the ledger does not have the version. It costs what History does for that one version, and the reading of a page.
func (l *Ledger) Time(slot record.Slot) (uint64, error) {
	page, found, err := l.PageOf(slot)
	if !found {
		return 0, err
	}
	return l.PageTime(page)
}

// DatedHistory is History, and also returns what Time would for each version, and how many bytes of pages it has hashed for that.
func (l *Ledger) DatedHistory(from record.Slot, limit int) (history []*record.Record, times []uint64, hashed int, _ error) {
	history, places, err := l.history(from, limit)
	for _, at := range places {
		time, size, err := l.checkedTime(l.log.pageAt(offsetOf(at)))
		if hashed += size; err != nil {
			return nil, nil, hashed, err
		}
		times = append(times, time)
	}
	return history, times, hashed, err
}

// PageOf returns the number of the page that holds a version. That page, with its proof from Pages, shows the version's time to anyone.
func (l *Ledger) PageOf(slot record.Slot) (page uint64, found bool, _ error) {
	history, places, err := l.history(slot, 1)
	if len(history) == 0 {
		return 0, false, err
	}
	return l.log.pageAt(offsetOf(places[0])), true, nil
}

// PageTime returns the time of every record in one page of the checkpoint, or 0 if they have none.
func (l *Ledger) PageTime(i uint64) (uint64, error) {
	time, _, err := l.checkedTime(i)
	return time, err
}

func (l *Ledger) checkedTime(i uint64) (time uint64, hashed int, _ error) {
	l.paging.RLock()
	defer l.paging.RUnlock()
	if !l.covers(i) {
		return 0, 0, ErrIncomplete
	}
	_, _, hash := l.log.entry(i)
	cached := &l.times[i%uint64(len(l.times))]
	if known := cached.Load(); known != nil && known.hash == hash {
		return known.time, 0, nil
	}
	rows, err := l.log.readPage(nil, i) // Only the hash of the whole page covers its stamp.
	time, _ = cutStamp(rows)
	if len(rows) > smallPage {
		cached.Store(&pageTime{hash, time})
	}
	return time, len(rows), err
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
