package ledger

import (
	"encoding/binary"

	"github.com/ark-registry/ark/record"
)

// Time returns the agreed time of the checkpoint that listed a version, in milliseconds since 1970. It returns 0 if that checkpoint had no
// time, or if the ledger does not have the version. It costs what History does for that one version, and the reading of a page.
func (l *Ledger) Time(slot record.Slot) (uint64, error) {
	page, found, err := l.PageOf(slot)
	if !found {
		return 0, err
	}
	return l.PageTime(page)
}

// DatedHistory is History, and also returns what Time would for each version. It reads only the stamp of each page, so no hash vouches for the times.
func (l *Ledger) DatedHistory(from record.Slot, limit int) (history []*record.Record, times []uint64, _ error) {
	history, places, err := l.history(from, limit)
	l.paging.RLock()
	defer l.paging.RUnlock()
	for _, at := range places {
		offset, _ := span(at)
		page := l.log.pageAt(offset)
		if k := l.Checkpoint(); k == nil || page >= k.Pages {
			return nil, nil, ErrIncomplete
		}
		start, _, _ := l.log.entry(page)
		stamp := make([]byte, binary.MaxVarintLen64+1) // Every page is longer.
		if err := l.log.readAt(stamp, position(start, page)); err != nil {
			return nil, nil, err
		}
		time, _ := cutStamp(stamp)
		times = append(times, time)
	}
	return history, times, err
}

// PageOf returns the number of the page that holds a version. That page, with its proof from Pages, shows the version's time to anyone.
func (l *Ledger) PageOf(slot record.Slot) (page uint64, found bool, _ error) {
	history, places, err := l.history(slot, 1)
	if len(history) == 0 {
		return 0, false, err
	}
	offset, _ := span(places[0])
	return l.log.pageAt(offset), true, nil
}

// PageTime returns the time of every record in one page of the checkpoint, or 0 if they have none.
func (l *Ledger) PageTime(i uint64) (uint64, error) {
	rows, err := l.page(i) // Only the hash of the whole page covers its stamp.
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
	if k := l.Checkpoint(); k == nil || i >= k.Pages {
		return nil, ErrIncomplete
	}
	return l.log.readPage(nil, i)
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
