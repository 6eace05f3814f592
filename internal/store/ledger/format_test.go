package ledger

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func tinyLog(n int) (_ subtrees, rows [][]byte) {
	var h levels
	for i := range n {
		rows = append(rows, []byte{byte(i)})
		h.add(newPage(rows[i]).hash)
	}
	return h.subtree, rows
}

func TestRootsAreThoseOfRFC6962(t *testing.T) {
	h, rows := tinyLog(70)
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, i := range indexes {
			found = append(found, stored[i])
		}
		return found, nil
	})
	for i := range rows {
		more, _ := tlog.StoredHashes(int64(i), rows[i], reader)
		stored = append(stored, more...)
		want, _ := tlog.TreeHash(int64(i+1), reader)
		for size, kept := uint64(i+1), uint64(0); kept <= size; kept++ {
			var added []record.Digest
			for page := kept; page < size; page++ {
				added = append(added, h(0, page))
			}
			if h.rootWith(0, size, kept, added) != record.Digest(want) {
				t.Fatalf("wrong root for %d pages, %d of them kept", size, kept)
			}
		}
	}
}

func TestEveryRangeVerifiesAndNoAlteredOneDoes(t *testing.T) {
	h, rows := tinyLog(19)
	for size := uint64(1); size <= 19; size++ {
		k := &cert.Checkpoint{Pages: size, LogRoot: h.root(0, size)}
		for first := range size {
			for end := first + 1; end <= size; end++ {
				pages, proof := rows[first:end], h.prove(nil, 0, size, first, end)
				if r, err := Verify(k, first, &wire.Pages{Pages: pages, Proof: proof}); err != nil || r.End() != end {
					t.Fatalf("pages %d to %d of %d: %v", first, end, size, err)
				}
				refuse := func(lie string, first uint64, pages [][]byte, proof []record.Digest) {
					if _, err := Verify(k, first, &wire.Pages{Pages: pages, Proof: proof}); err == nil {
						t.Fatalf("pages %d to %d of %d verify with %s", first, end, size, lie)
					}
				}
				refuse("another start", first+1, pages, proof)
				refuse("a page too many", first, append(slices.Clone(pages), []byte{0}), proof)
				refuse("a hash too many", first, pages, append(slices.Clone(proof), record.Digest{}))
				for i := range pages {
					refuse("a page omitted", first, slices.Delete(slices.Clone(pages), i, i+1), proof)
					refuse("a page forged", first, slices.Replace(slices.Clone(pages), i, i+1, []byte{99}), proof)
				}
				for i := range proof {
					refuse("a hash omitted", first, pages, slices.Delete(slices.Clone(proof), i, i+1))
					refuse("a hash forged", first, pages, slices.Replace(slices.Clone(proof), i, i+1, record.Digest{1}))
				}
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	h, rows := tinyLog(11)
	k := &cert.Checkpoint{Pages: 11, LogRoot: h.root(0, 11)}
	f.Add(uint64(3), codec.Append(nil, &wire.Pages{Pages: rows[3:6], Proof: h.prove(nil, 0, 11, 3, 6)}))
	f.Add(uint64(0), codec.Append(nil, &wire.Pages{Pages: rows}))
	f.Fuzz(func(t *testing.T, first uint64, data []byte) {
		var reply wire.Pages
		if codec.Decode(data, &reply) != nil {
			return
		}
		if r, err := Verify(k, first, &reply); err == nil && !slices.EqualFunc(reply.Pages, rows[first:r.End()], bytes.Equal) {
			t.Fatal("false pages verify")
		}
	})
}

// FuzzPage checks that the quick way to read a page agrees with record.Parse, and that places lead back to their rows.
func FuzzPage(f *testing.F) {
	owner := record.Sole(record.KeyFromSeed([32]byte{}).Public())
	r, _ := record.Content{Name: "a.ark", Version: 300, Owner: owner}.With([]record.OwnerSignature{{}})
	f.Add(row{77, r.Bytes()}.appendTo(row{0, r.Bytes()}.appendTo(nil)))
	f.Fuzz(func(t *testing.T, rows []byte) {
		entries, _ := (&log{eachRow: eachRow}).appendEntries(nil, rows, 0, &noTree)
		for _, e := range entries {
			offset, length := offsetOf(e.Place), int(e.Place%(1<<lengthBits))
			row, size, err := cutRow(rows[offset:][:length])
			if err != nil || size != length {
				t.Fatalf("no row at %d: %v", offset, err)
			}
			if r, err := record.Parse(row.raw); err == nil && entryOf(r, e.Place) != e {
				t.Fatalf("read as %v, parsed as %v", e, r.Slot())
			}
		}
	})
}
