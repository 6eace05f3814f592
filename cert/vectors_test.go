package cert

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const vectorsPath = "../docs/vectors.json"

var update = flag.Bool("update", false, "rewrite "+vectorsPath)

// The last section of docs/protocol.md describes this file.
type vectorFile struct {
	Genesis *roster.Genesis `json:"genesis"`
	Changes []hexBytes      `json:"changes"`
	Vectors []vector        `json:"vectors"`
}

type vector struct {
	Type     string   `json:"type"`
	Name     string   `json:"name"`
	Verdict  string   `json:"verdict"`
	Value    uint64   `json:"value,omitempty"`
	Follow   int      `json:"follow,omitempty"`
	Key      hexBytes `json:"key,omitempty"`
	Message  hexBytes `json:"message,omitempty"`
	Previous hexBytes `json:"previous,omitempty"`
	Ask      hexBytes `json:"ask,omitempty"`
	Bytes    hexBytes `json:"bytes"`
}

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

const (
	ok            = "ok"
	malformed     = "malformed"
	unsupported   = "unsupported"
	invalid       = "invalid"
	notFresh      = "not-fresh"
	unknownRoster = "unknown-roster"
	retired       = "retired"
)

// decode returns the value in the vector's bytes, or nil if they are malformed.
func (vec *vector) decode() codec.Value {
	var value codec.Value
	switch vec.Type {
	case "certified", "roster":
		value = new(Certified)
	case "answer":
		value = new(Answer)
	case "evidence":
		value = new(Evidence)
	}
	if codec.Decode(vec.Bytes, value) != nil {
		return nil
	}
	return value
}

// judge returns what the code makes of a vector.
func (vec *vector) judge(v *Verifier) (verdict string, value uint64) {
	var err error
	switch vec.Type {
	case "integer":
		if codec.Decode(vec.Bytes, codec.Func(func(c *codec.Codec) { c.Uint64(&value) })) != nil {
			return malformed, 0
		}
	case "signature":
		if !record.PublicKey(vec.Key).Verify(vec.Message, (*record.Signature)(vec.Bytes)) {
			err = ErrInvalid
		}
	case "record":
		r, bad := record.Parse(vec.Bytes)
		if errors.Is(bad, record.ErrUnsupported) {
			return unsupported, 0
		} else if bad != nil {
			return malformed, 0
		}
		previous, _ := record.Parse(vec.Previous)
		value, err = r.Version, r.Verify(v.ID(), previous)
	default:
		decoded := vec.decode()
		if decoded == nil {
			return malformed, 0
		}
		value, err = vec.verify(v, decoded)
	}
	switch {
	case err == nil:
		return ok, value
	case errors.Is(err, ErrNotFresh):
		return notFresh, 0
	case errors.Is(err, ErrUnknownRoster):
		return unknownRoster, 0
	case errors.Is(err, ErrRetired):
		return retired, 0
	}
	return invalid, 0
}

func (vec *vector) verify(v *Verifier, decoded codec.Value) (uint64, error) {
	switch d := decoded.(type) {
	case *Evidence:
		return uint64(d.Seat()), v.Evidence(d)
	case *Certified:
		if vec.Type == "certified" {
			return d.Record.Version, v.Certified(d)
		}
		fork := NewVerifier(v.Genesis())
		err := fork.Follow(append(v.Changes(0), d)...)
		return fork.Roster().Version(), err
	}
	var ask Ask
	answer := decoded.(*Answer)
	if codec.Decode(vec.Ask, &ask) != nil || len(answer.Items) != 1 {
		return 0, ErrInvalid
	}
	reading, err := v.Answer(&ask, answer)
	if err == nil {
		_, err = reading.Fresh(&answer.Items[0])
	}
	return answer.Items[0].Version(), err
}

// published reads the vectors, and returns a verifier for each number of roster changes.
func published(t testing.TB) ([]vector, []*Verifier) {
	var file vectorFile
	if err := json.Unmarshal(must(os.ReadFile(vectorsPath)), &file); err != nil {
		t.Fatal(err)
	}
	verifiers := []*Verifier{NewVerifier(file.Genesis)}
	var changes []*Certified
	for _, raw := range file.Changes {
		change, v := new(Certified), NewVerifier(file.Genesis)
		changes = append(changes, must(change, change.UnmarshalBinary(raw)))
		verifiers = append(verifiers, must(v, v.Follow(changes...)))
	}
	return file.Vectors, verifiers
}

func TestVectorsAreCurrent(t *testing.T) {
	w := newWorld()
	file := vectorFile{Genesis: w.genesis, Vectors: w.vectors()}
	for _, change := range w.changes {
		file.Changes = append(file.Changes, encode(change))
	}
	want := append(must(json.MarshalIndent(file, "", " ")), '\n')
	if *update {
		must(0, os.WriteFile(vectorsPath, want, 0o644))
	}
	if !bytes.Equal(must(os.ReadFile(vectorsPath)), want) {
		t.Fatal("the encoding or the vectors have changed; if that is meant, run go test ./cert -update, and revise docs/protocol.md and js/")
	}
}

func TestVectors(t *testing.T) {
	vectors, verifiers := published(t)
	for _, vec := range vectors {
		if verdict, value := vec.judge(verifiers[vec.Follow]); verdict != vec.Verdict || value != vec.Value {
			t.Errorf("%s: %s: got %s (%d), want %s (%d)", vec.Type, vec.Name, verdict, value, vec.Verdict, vec.Value)
		}
	}
}

// No byte of a good proof is slack: whichever is changed, and wherever it is cut, the proof fails.
func TestEveryByteMatters(t *testing.T) {
	vectors, verifiers := published(t)
	for _, good := range vectors {
		if good.Verdict != ok || good.Type == "integer" || good.Type == "signature" || good.Follow > 1 {
			continue
		}
		t.Run(good.Type+" "+good.Name, func(t *testing.T) {
			t.Parallel()
			for at := range good.Bytes {
				flipped, cut := good, good
				flipped.Bytes, cut.Bytes = slices.Clone(good.Bytes), good.Bytes[:at]
				flipped.Bytes[at] ^= 1 << (at % 8)
				for _, vec := range []vector{flipped, cut} {
					if verdict, value := vec.judge(verifiers[vec.Follow]); verdict == ok && value == good.Value {
						t.Errorf("still passes with byte %d of %d changed or cut", at, len(good.Bytes))
					}
				}
			}
		})
	}
}

// FuzzVerifier holds no key, so whatever it gets past a verifier must say the same as the good vector that it started from.
func FuzzVerifier(f *testing.F) {
	all, verifiers := published(f)
	vectors := slices.DeleteFunc(all, func(vec vector) bool {
		return !slices.Contains([]string{"certified", "answer", "evidence"}, vec.Type) || vec.Verdict != ok
	})
	certified := map[record.Digest]bool{}
	for i, vec := range vectors {
		f.Add(uint8(i), []byte(vec.Bytes))
		for _, r := range records(vec.decode()) {
			certified[r.Digest()] = true
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, raw []byte) {
		vec := vectors[int(which)%len(vectors)]
		vec.Bytes = raw
		decoded := vec.decode()
		if decoded == nil {
			return
		}
		if !bytes.Equal(encode(decoded), raw) {
			t.Fatal("two encodings of one value")
		}
		if verdict, _ := vec.judge(verifiers[vec.Follow]); verdict != ok {
			return
		}
		for _, r := range records(decoded) {
			if !certified[r.Digest()] {
				t.Fatalf("forged %+v", r.Content)
			}
		}
	})
}

func records(decoded codec.Value) []*record.Record {
	switch d := decoded.(type) {
	case *Certified:
		return append(d.Later, d.Record)
	case *Answer:
		if d.Items[0].Record != nil {
			return []*record.Record{d.Items[0].Record}
		}
	}
	return nil
}

func TestUnmarshalIntoUsedValue(t *testing.T) {
	w := newWorld()
	byPath := &Certified{Record: w.chain[1], Checkpoint: w.checkpoint(5, w.names, 1), Path: w.names.path(w.chain[1].Slot().Name)}
	used := w.certified(w.chain[0], 1)
	if err := used.UnmarshalBinary(encode(byPath)); err != nil || !bytes.Equal(encode(used), encode(byPath)) {
		t.Fatal("what was there before shows through:", err)
	}
}
