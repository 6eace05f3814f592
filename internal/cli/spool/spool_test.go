package spool

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderCostsOnlyTheLinesThatFindNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length, fitting, more = 1024, room / 1024, 7
		reader, pipe := io.Pipe()
		w := New(pipe)
		var want []byte
		for i := range fitting + more {
			line := fmt.Appendf(nil, "%*d\n", length-1, i)
			if w.Write(line); i < fitting {
				want = append(want, line...)
			}
			clear(line) // A logger uses its buffer again.
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		w.Flush(brief)

		go func() {
			w.Flush(t.Context())
			fmt.Fprint(w, "the reader is back")
			w.Flush(t.Context())
			pipe.Close()
		}()
		if got, _ := io.ReadAll(reader); string(got) != string(want)+"the reader is back" || w.Dropped() != more {
			t.Errorf("the reader has %d bytes, of which %d should be the first lines, and %d lines were dropped", len(got), len(want), w.Dropped())
		}
	})
}
