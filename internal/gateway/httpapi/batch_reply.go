package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"github.com/ark-registry/ark/record"
)

type resultView struct {
	Name   string      `json:"name"`
	State  string      `json:"state"`
	Record *recordView `json:"record,omitempty"`
}

// A proofView is the JSON form of one proof in the reply to a batch. To verify it, the caller must rebuild the ask that
// it answers. Asked gives that ask's names as indexes into the caller's own list. So the caller uses only its own nonce
// and names, and a lying mirror cannot substitute others.
type proofView struct {
	Asked      []int  `json:"asked"`
	Checkpoint []byte `json:"checkpoint"`
	Packed     []byte `json:"packed"`
}

// A batchReply is what the reply to a batch is made from.
type batchReply struct {
	names         []string // as the caller listed them, or nil if it wants only the proofs
	found         map[string]*record.Record
	answers       []proofView
	nonce         [16]byte
	rosterChanges [][]byte
}

// size returns how many bytes are held until the reply has been written.
func (b *batchReply) size() (bytes int) {
	for _, r := range b.found {
		bytes += len(r.Bytes())
	}
	for _, a := range b.answers {
		bytes += len(a.Checkpoint) + len(a.Packed)
	}
	for _, change := range b.rosterChanges {
		bytes += len(change)
	}
	return bytes
}

func (b *batchReply) writeTo(to io.Writer) {
	w := bufio.NewWriterSize(to, smallBody)
	defer w.Flush()
	w.WriteByte('{')
	if b.names != nil {
		writeList(w, `"results":`, b.names, func(name string) any {
			state, shown := viewState(b.found[name])
			return resultView{name, state, shown}
		})
		w.WriteByte(',')
	}
	writeList(w, `"answers":`, b.answers, func(a proofView) any { return a })
	writeList(w, fmt.Sprintf(`,"nonce":"%x","roster_changes":`, b.nonce), b.rosterChanges, func(change []byte) any { return change })
	w.WriteString("}\n")
}

// writeList writes a prefix and then a JSON array, one element at a time. It gives up once the caller has gone.
func writeList[T any](w *bufio.Writer, prefix string, list []T, view func(T) any) {
	w.WriteString(prefix + "[")
	for i, element := range list {
		if i > 0 {
			w.WriteByte(',')
		}
		encoded, _ := json.Marshal(view(element)) // Every view can be encoded.
		if _, err := w.Write(encoded); err != nil {
			return
		}
	}
	w.WriteByte(']')
}
