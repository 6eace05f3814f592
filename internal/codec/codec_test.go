package codec

import (
	"bytes"
	"errors"
	"runtime"
	"testing"
)

// everything uses each layout once, and itself.
type everything struct {
	flag   bool
	small  uint8
	count  int
	big    uint64
	fixed  [2]byte
	bytes  []byte
	text   string
	list   []uint64
	nested *everything
}

func (e *everything) Code(c *Codec) {
	c.Bool(&e.flag)
	Uint(c, &e.small, 200)
	c.Int(&e.count)
	c.Uint64(&e.big)
	c.Fixed(e.fixed[:])
	c.Bytes(&e.bytes, 4)
	c.String(&e.text, 4)
	List(c, &e.list, 4, func(n *uint64, c *Codec) { c.Uint64(n) })
	Optional(&e.nested, c)
}

var sample = everything{true, 200, 1 << 30, MaxUint64, [2]byte{1, 2}, []byte("abcd"), "efgh", []uint64{0, 127, 128, 300}, &everything{}}

func TestLimits(t *testing.T) {
	if err := Decode(Append(nil, &sample), new(everything)); err != nil {
		t.Fatal(err)
	}
	for name, exceed := range map[string]func(*everything){
		"Uint":   func(e *everything) { e.small++ },
		"Int":    func(e *everything) { e.count = -1 },
		"Uint64": func(e *everything) { e.big++ },
		"Bytes":  func(e *everything) { e.bytes = make([]byte, 5) },
		"String": func(e *everything) { e.text += "i" },
		"List":   func(e *everything) { e.list = make([]uint64, 5) },
	} {
		e := sample
		if exceed(&e); !errors.Is(Decode(Append(nil, &e), new(everything)), ErrMalformed) {
			t.Errorf("%s goes past its limit", name)
		}
		if _, err := AppendChecked(nil, &e); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s is written past its limit without a word", name)
		}
	}
}

func TestOldAndNewLayoutsReadEachOther(t *testing.T) {
	kept, added := 1, 2
	older := Func(func(c *Codec) { c.Int(&kept) })
	newer := Func(func(c *Codec) {
		c.Int(&kept)
		if c.More() {
			c.Int(&added)
		}
	})
	fromOlder, fromNewer := Append(nil, older), Append(nil, newer)
	added = 0
	if rest, err := DecodePrefix(fromNewer, older); err != nil || len(rest) != 1 || Decode(fromNewer, older) == nil {
		t.Errorf("the older leaves %x of the newer: %v", rest, err)
	}
	if err := Decode(fromOlder, newer); err != nil || added != 0 {
		t.Errorf("the newer reads %d from the older: %v", added, err)
	}
	if err := Decode(fromNewer, newer); err != nil || added != 2 {
		t.Errorf("the newer reads %d from itself: %v", added, err)
	}
}

func TestLengthAloneTakesNoMemory(t *testing.T) {
	var before, after runtime.MemStats
	var list [][64]byte
	runtime.ReadMemStats(&before)
	err := Decode([]byte{0xff, 0xff, 0x3f}, Func(func(c *Codec) { List(c, &list, 1<<20, func(b *[64]byte, c *Codec) { c.Fixed(b[:]) }) }))
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 1<<20 {
		t.Fatalf("three bytes took %d; error: %v", taken, err)
	}
}

func FuzzOneEncoding(f *testing.F) {
	f.Add(Append(nil, &sample))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var e everything
		if Decode(raw, &e) == nil && !bytes.Equal(Append(nil, &e), raw) {
			t.Fatal("two encodings of one value")
		}
	})
}
