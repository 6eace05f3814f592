package write

import (
	"context"
	"sync"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/record"
)

// A private lookup of one name takes about 15 kB, and a Client may have thousands of claims under way. So the claims of a shard share
// their lookups: one list is read at a time, and the names that come meanwhile make the next.
type sharedLookups struct {
	mu   sync.Mutex
	next *nameList       // the list that names can still join, or nil
	last <-chan struct{} // is closed once all the lists so far have been read
}

type nameList struct {
	names   []string
	waiting int                // callers that have not left
	cancel  context.CancelFunc // ends the read

	done    chan struct{} // is closed once records and errs are set
	records []*record.Record
	errs    []error
}

// newestPrivately returns a name's newest record, or nil if it has never been claimed. No server learns such a name.
func (wr *Writer) newestPrivately(ctx context.Context, name string) (*record.Record, error) {
	s := &wr.lookups[wr.ShardOf(record.HashName(name)).Number]
	s.mu.Lock()
	if s.next == nil {
		reading, cancel := context.WithCancel(context.Background())
		s.next = &nameList{cancel: cancel, done: make(chan struct{})}
		go wr.readList(reading, s, s.next, s.last)
		s.last = s.next.done
	}
	list, index := s.next, len(s.next.names)
	list.names = append(list.names, name)
	list.waiting++
	s.mu.Unlock()

	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if list.waiting--; list.waiting == 0 {
			s.close(list)
			list.cancel()
		}
	}()
	select {
	case <-list.done:
		return list.records[index], list.errs[index]
	case <-ctx.Done():
		return nil, fault.Unavailable(ctx.Err())
	}
}

// close lets no more names join a list. The caller holds mu.
func (s *sharedLookups) close(list *nameList) {
	if s.next == list {
		s.next = nil
	}
}

func (wr *Writer) readList(ctx context.Context, s *sharedLookups, list *nameList, after <-chan struct{}) {
	defer close(list.done)
	if after != nil {
		<-after
	}
	s.mu.Lock()
	s.close(list)
	s.mu.Unlock()
	if len(list.names) > 1 {
		list.records, list.errs = wr.reader.LookupAllPrivately(ctx, list.names, 0)
		return
	}
	// This finds a name that has been claimed without the wait for a checkpoint.
	found, err := wr.reader.LookupPrivately(ctx, list.names[0])
	if list.records, list.errs = []*record.Record{nil}, []error{err}; err == nil {
		list.records[0] = found.Record
	}
}
