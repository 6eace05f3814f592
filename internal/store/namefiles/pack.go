package namefiles

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/bbolt"
)

// The database has two buckets, whose names state the format. The index is keyed by NAME/FILE. Each of its values is one byte, and then
// either the file or its key among the large files. Those are numbered as they come, so that a commit appends them, and a scan of the
// index does not read them.
var indexBucket, largeBucket = []byte("ark/name-files/1"), []byte("ark/large-files/1")

const (
	inline, large = 0, 1
	maxInline     = 200
)

// A pack holds the packed files.
type pack struct {
	database

	gathering  sync.Mutex
	next       *batch     // what the next transaction will write, or nil
	committing sync.Mutex // held during a transaction
}

// A batch is the writes that share a transaction.
type batch struct {
	files []packedFile
	done  chan struct{}
	err   error
}

// A packedFile is a key of the index with its new contents, which are nil for a removal.
type packedFile struct {
	key  string
	data []byte
	nth  int // in its batch, since the later of two writes to one file counts
}

// read returns nil if there is no such file.
func (p *pack) read(name, file string) (data []byte, err error) {
	err = p.transact(false, func(tx *bbolt.Tx) (err error) {
		data, err = get(tx.Bucket(indexBucket).Cursor(), name, file)
		return err
	})
	return data, err
}

func get(index *bbolt.Cursor, name, file string) ([]byte, error) {
	wanted := []byte(name + "/" + file)
	key, value := index.Seek(wanted)
	if !bytes.Equal(key, wanted) {
		return nil, nil
	} else if value[0] == inline {
		return bytes.Clone(value[1:]), nil
	} else if data := index.Bucket().Tx().Bucket(largeBucket).Get(value[1:]); data != nil {
		return bytes.Clone(data), nil
	}
	return nil, errors.New("it is damaged, and lacks " + name + "/" + file)
}

func (p *pack) list(prefix string, visit func(name, file string)) error {
	return p.transact(false, func(tx *bbolt.Tx) error {
		cursor := tx.Bucket(indexBucket).Cursor()
		for key, _ := cursor.Seek([]byte(prefix)); key != nil && bytes.HasPrefix(key, []byte(prefix)); key, _ = cursor.Next() {
			name, file, _ := strings.Cut(string(key), "/")
			visit(name, file)
		}
		return nil
	})
}

// commit is a group commit. The first caller of a batch waits for the transaction before it, and then writes for all who have come
// meanwhile. So a lone write waits for no timer, and a slow disk makes the batches larger.
func (p *pack) commit(changes ...packedFile) error {
	p.gathering.Lock()
	isFirst := p.next == nil
	if isFirst {
		p.next = &batch{done: make(chan struct{})}
	}
	b := p.next
	b.files = slices.Grow(b.files, len(changes))
	for _, f := range changes {
		f.nth = len(b.files)
		b.files = append(b.files, f)
	}
	p.gathering.Unlock()

	if isFirst {
		p.committing.Lock()
		p.gathering.Lock()
		p.next = nil
		p.gathering.Unlock()
		b.err = p.transact(true, b.write)
		p.committing.Unlock()
		close(b.done)
	}
	<-b.done
	return b.err
}

// write applies the batch in the order of its keys. The database splits a page only at the commit, so any other order
// takes quadratic time.
func (b *batch) write(tx *bbolt.Tx) error {
	index, larges := tx.Bucket(indexBucket), tx.Bucket(largeBucket)
	larges.FillPercent = 1
	slices.SortFunc(b.files, func(a, b packedFile) int { return cmp.Or(strings.Compare(a.key, b.key), a.nth-b.nth) })
	for _, f := range b.files {
		if err := put(index, larges, []byte(f.key), f.data); err != nil {
			return err
		}
	}
	return nil
}

func put(index, larges *bbolt.Bucket, key, data []byte) error {
	if old := index.Get(key); old != nil && old[0] == large {
		if err := larges.Delete(old[1:]); err != nil {
			return err
		}
	}
	switch {
	case data == nil:
		return index.Delete(key)
	case len(data) <= maxInline:
		return index.Put(key, append([]byte{inline}, data...))
	}
	number, err := larges.NextSequence()
	pointer := binary.BigEndian.AppendUint64([]byte{large}, number)
	return errors.Join(err, larges.Put(pointer[1:], data), index.Put(key, pointer))
}
