// Package codec is the one binary encoding used on the wire, on disk and under signatures.
//
// A type describes its layout once, in a Code method that both writes and reads, so the two cannot drift apart.
// Integers are minimal LEB128, and byte strings and lists start with their length. Every value therefore has exactly one
// encoding. Decoded byte strings alias the input.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
)

// ErrMalformed is wrapped by every error of this package.
var ErrMalformed = errors.New("malformed")

// A Value knows its own layout.
type Value interface{ Code(*Codec) }

// A Codec either appends values to a buffer or consumes them from it. The first error sticks.
type Codec struct {
	buf     []byte
	reading bool
	err     error
	memo    *Memo // nil unless Memo.Of is in use
}

// Append appends the encoding of v to buf. It is for values that are known to be within their limits, and it panics if
// v lacks a part that must be present.
func Append(buf []byte, v Value) []byte {
	buf, err := AppendChecked(buf, v)
	if err == errMissing {
		panic(err)
	}
	return buf
}

// AppendChecked is Append, with an error if v lacks a part or exceeds a limit, so that Decode would refuse what was appended.
func AppendChecked(buf []byte, v Value) ([]byte, error) {
	c := Codec{buf: buf}
	v.Code(&c)
	return c.buf, c.err
}

// Decode fills v from buf, which must hold nothing else.
func Decode(buf []byte, v Value) error {
	rest, err := DecodePrefix(buf, v)
	if len(rest) > 0 {
		return fmt.Errorf("%w: trailing bytes", ErrMalformed)
	}
	return err
}

// DecodePrefix fills v from the start of buf, and returns the rest. It is never for signed bytes, which have one encoding.
func DecodePrefix(buf []byte, v Value) (rest []byte, _ error) {
	c := Codec{buf: buf, reading: true}
	v.Code(&c)
	return c.buf, c.err
}

// Func makes a Value of a function.
type Func func(*Codec)

// Code calls f.
func (f Func) Code(c *Codec) { f(c) }

// Reading reports whether c decodes.
func (c *Codec) Reading() bool { return c.reading }

// Written returns the length of the buffer that is being encoded into.
func (c *Codec) Written() int { return len(c.buf) }

// More reports whether to code the fields that a later release has added to the end of a message. It is false if the
// input ends here, which means that the sender is too old to have them. Only the outermost value may call it.
func (c *Codec) More() bool { return !c.reading || len(c.buf) > 0 }

// Fail notes that the value is malformed, unless err is nil. That ends decoding.
func (c *Codec) Fail(err error) {
	if err == nil || c.err != nil {
		return
	}
	c.err = fmt.Errorf("%w: %w", ErrMalformed, err)
	if c.reading {
		c.buf = nil
	}
}

var (
	errMissing = fmt.Errorf("%w: a part that must be present is nil", ErrMalformed)
	errShort   = errors.New("cut short")
	errInteger = errors.New("integer is out of range or not minimal")
)

func (c *Codec) take(n int) []byte {
	if n > len(c.buf) {
		c.Fail(errShort)
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

// Fixed codes exactly len(b) bytes.
func (c *Codec) Fixed(b []byte) {
	if c.memo != nil && len(b)%wordBytes == 0 {
		c.memo.code(c, b)
	} else {
		c.verbatim(b)
	}
}

func (c *Codec) verbatim(b []byte) {
	if c.reading {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// Uint codes an integer from 0 to limit.
func Uint[T ~int | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, v *T, limit T) {
	if !c.reading {
		if uint64(*v) > uint64(limit) {
			c.Fail(fmt.Errorf("an integer or a length is %d, and its limit is %d", *v, limit))
		}
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.buf)
	if n <= 0 || n > 1 && c.buf[n-1] == 0 || x > uint64(limit) {
		c.Fail(errInteger)
		return
	}
	*v, c.buf = T(x), c.buf[n:]
}

// MaxUint64 keeps counters exact in JavaScript, and far from overflow.
const MaxUint64 = 1<<53 - 1

// Uint64 codes an integer up to MaxUint64.
func (c *Codec) Uint64(v *uint64) { Uint(c, v, MaxUint64) }

// Constant writes v, or returns the integer that stands in its place. It is not inlined, because v would then be put on the
// heap, and every record has three of these.
//
//go:noinline
func (c *Codec) Constant(v uint64) uint64 {
	c.Uint64(&v)
	return v
}

// Int codes an integer from 0 to 2³¹-1.
func (c *Codec) Int(v *int) { Uint(c, v, math.MaxInt32) }

// Bool codes one byte, 0 or 1.
func (c *Codec) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	Uint(c, &b, 1)
	if c.reading {
		*v = b == 1
	}
}

// Bytes codes up to limit bytes.
func (c *Codec) Bytes(b *[]byte, limit int) {
	n := len(*b)
	Uint(c, &n, limit)
	if c.reading {
		*b = c.take(n)
	} else {
		c.buf = append(c.buf, *b...)
	}
}

// String codes up to limit bytes.
func (c *Codec) String(s *string, limit int) {
	n := len(*s)
	Uint(c, &n, limit)
	if c.reading {
		*s = string(c.take(n))
	} else {
		c.buf = append(c.buf, *s...)
	}
}

// List codes up to limit elements. Memory is taken as elements really arrive, not as the length promises.
func List[T any](c *Codec, list *[]T, limit int, each func(*T, *Codec)) {
	n := len(*list)
	Uint(c, &n, limit)
	if !c.reading {
		for i := range *list {
			each(&(*list)[i], c)
		}
		return
	}
	*list = nil
	if n > 0 && c.err == nil {
		*list = make([]T, 0, min(n, 1+len(c.buf)/min(max(int(reflect.TypeFor[T]().Size()), 1), 32)))
	}
	for i := 0; i < n && c.err == nil; i++ {
		var zero T
		*list = append(*list, zero)
		each(&(*list)[i], c)
	}
}

type pointer[T any] interface {
	*T
	Value
}

// Pointer codes a value that is always present.
func Pointer[T any, P pointer[T]](p *P, c *Codec) {
	if c.reading {
		*p = new(T)
	} else if *p == nil {
		c.err = errMissing
		return
	}
	(*p).Code(c)
}

// Optional codes a flag, then the value if there is one.
func Optional[T any, P pointer[T]](p *P, c *Codec) {
	present := *p != nil
	c.Bool(&present)
	if present {
		Pointer(p, c)
	} else if c.reading {
		*p = nil
	}
}

// Pointers codes a list of values held by pointer.
func Pointers[T any, P pointer[T]](c *Codec, list *[]P, limit int) {
	List(c, list, limit, Pointer[T, P])
}
