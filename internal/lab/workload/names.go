package workload

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash/fnv"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/record"
)

const (
	preloadPrefix = "site-"
	// RacePrefix begins every name that several claimants race for.
	RacePrefix = "hot-"
	// Victims is how many of the most popular names the liars try to freeze.
	Victims = 16
	// Friend is the holder, among the claimants of each race, whom the liars want to win.
	Friend = 0
)

// Name returns prefix, then n, under .ark.
func Name(prefix string, n int) string {
	var buf [64]byte
	return string(append(strconv.AppendInt(append(buf[:0], prefix...), int64(n), 10), record.Suffix...))
}

// PreloadName returns the preloaded name of a rank in popularity.
func PreloadName(rank int) string { return Name(preloadPrefix, rank) }

// Victims returns the names that the liars try to freeze: the most popular of the preload.
func (w *Workload) Victims() (names []string) {
	for rank := range min(Victims, w.PreloadNames) {
		names = append(names, PreloadName(rank))
	}
	return names
}

// IsPreloaded reports whether the name is in the preload.
func (w *Workload) IsPreloaded(name string) bool {
	digits, ok := strings.CutPrefix(strings.TrimSuffix(name, record.Suffix), preloadPrefix)
	if !ok {
		return false
	}
	rank, err := strconv.Atoi(digits)
	return err == nil && rank >= 0 && rank < w.PreloadNames
}

// Key derives the key of one holder of a name or of a role. Anyone who knows the seed knows every key: they are for labs only.
func (w *Workload) Key(of string, holder uint64) record.PrivateKey {
	var buf [128]byte
	b := binary.BigEndian.AppendUint64(append(buf[:0], "ark/lab\x00"...), uint64(w.Seed))
	return record.KeyFromSeed(sha256.Sum256(append(binary.BigEndian.AppendUint64(b, holder), of...)))
}

// AppendData appends one variant of a name's data: an address record, and a comment that fills it to its size.
func (w *Workload) AppendData(buf []byte, name string, variant uint64) []byte {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	var random rand.PCG
	random.Seed(hash.Sum64(), uint64(w.Seed)<<32^variant)
	start, size := len(buf), w.RecordBytes.Min+int(random.Uint64()%uint64(w.RecordBytes.Max-w.RecordBytes.Min+1))
	buf = append(strconv.AppendUint(append(buf, "@ A 192.0.2."...), random.Uint64()%256, 10), "\n;"...)
	if len(buf)-start > size {
		buf = append(buf[:start], ';')
	}
	for len(buf)-start < size {
		buf = binary.LittleEndian.AppendUint64(buf, random.Uint64()&0x0f0f0f0f0f0f0f0f+0x6161616161616161) // eight letters
	}
	return buf[:start+size]
}

// Sign makes the record of well-formed content, signed by the one key that owns the name.
func Sign(registry record.Digest, content record.Content, key record.PrivateKey) *record.Record {
	r, err := content.With([]record.OwnerSignature{{Signature: key.Sign(content.Message(registry))}})
	if err != nil {
		panic(err) // the lab makes its own names, keys and data
	}
	return r
}

// Claim returns a holder's claim to a name. A preloaded name is claimed by holder 0.
func (w *Workload) Claim(registry record.Digest, name string, holder uint64) *record.Record {
	key := w.Key(name, holder)
	return Sign(registry, record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public()), Data: w.AppendData(nil, name, 0)}, key)
}

// Preload signs, on every core, the preloaded names that keep accepts. It hands them to use in the order of rank.
func (w *Workload) Preload(ctx context.Context, registry record.Digest, keep func(record.NameHash) bool, use func(...*record.Record) error) error {
	const chunk = 2048
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sign := func(first int, done chan<- []*record.Record) {
		var records []*record.Record
		for rank := first; rank < min(first+chunk, w.PreloadNames); rank++ {
			if name := PreloadName(rank); keep(record.HashName(name)) {
				records = append(records, w.Claim(registry, name, 0))
			}
		}
		done <- records
	}
	ordered := make(chan chan []*record.Record, 2*runtime.GOMAXPROCS(0))
	go func() {
		defer close(ordered)
		for first := 0; first < w.PreloadNames; first += chunk {
			done := make(chan []*record.Record, 1)
			select {
			case ordered <- done:
				go sign(first, done)
			case <-ctx.Done():
				return
			}
		}
	}()
	for done := range ordered {
		if err := use(<-done...); err != nil {
			return err
		}
	}
	return ctx.Err()
}
