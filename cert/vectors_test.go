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

// -update makes the vectors anew. It is off by default because the test would then agree with any change of format.
// Give it after one that is meant, or after adding a vector (journal/vectors.md).
var update = flag.Bool("update", false, "rewrite "+vectorsPath)

// The last section of docs/protocol.md describes this file.
type vectorFile struct {
	Genesis json.RawMessage `json:"genesis"`
	Changes []hexBytes      `json:"changes"`
	Vectors []vector        `json:"vectors"`
}

type vector struct {
	Type     string          `json:"type"`
	Name     string          `json:"name"`
	Verdict  string          `json:"verdict"`
	Value    uint64          `json:"value,omitempty"`
	Follow   int             `json:"follow,omitempty"`
	Genesis  json.RawMessage `json:"genesis,omitempty"`
	Key      hexBytes        `json:"key,omitempty"`
	Message  hexBytes        `json:"message,omitempty"`
	Previous hexBytes        `json:"previous,omitempty"`
	Ask      hexBytes        `json:"ask,omitempty"`
	Bytes    hexBytes        `json:"bytes,omitempty"`
	Text     string          `json:"text,omitempty"`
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
	rescued       = "rescued"
	retired       = "retired"
	forked        = "forked"
)

// errUndecodable marks an error from decoding, as opposed to one from verifying what was decoded.
var errUndecodable = errors.New("does not decode")

func undecodable(err error) error {
	if err != nil {
		return errors.Join(errUndecodable, err)
	}
	return nil
}

// A check judges the vectors of one type. It returns the vector's value, and an error unless the verdict is ok.
type check func(v *Verifier, vec *vector) (uint64, error)

// decoding makes the check for a type of vector whose bytes are one T.
func decoding[T any, P interface {
	*T
	codec.Value
}](verify func(v *Verifier, vec *vector, decoded P) (uint64, error)) check {
	return func(v *Verifier, vec *vector) (uint64, error) {
		decoded := P(new(T))
		if err := codec.Decode(vec.Bytes, decoded); err != nil {
			return 0, undecodable(err)
		}
		return verify(v, vec, decoded)
	}
}

type integer uint64

func (n *integer) Code(c *codec.Codec) { c.Uint64((*uint64)(n)) }

type history []*record.Record

func (h *history) Code(c *codec.Codec) { codec.Pointers(c, (*[]*record.Record)(h), 1<<20) }

// A hearsay is the lists of changes that some servers send to a reader, and a record that it is then shown.
type hearsay struct {
	lists [][]*Certified
	then  *Certified
}

func (h *hearsay) Code(c *codec.Codec) {
	codec.List(c, &h.lists, 16, func(list *[]*Certified, c *codec.Codec) { codec.List(c, list, 4096, withLength) })
	withLength(&h.then, c)
}

// withLength codes a Certified as bytes, since some verifiers take it in no other form.
func withLength(certified **Certified, c *codec.Codec) {
	var raw []byte
	if !c.Reading() {
		raw = encode(*certified)
	}
	if c.Bytes(&raw, 1<<20); c.Reading() {
		*certified = new(Certified)
		must(0, (*certified).UnmarshalBinary(raw))
	}
}

// checks has one entry for each type of vector. A new type needs one here, and a row in docs/protocol.md.
var checks = map[string]check{
	"integer": decoding(func(_ *Verifier, _ *vector, n *integer) (uint64, error) { return uint64(*n), nil }),
	"signature": func(_ *Verifier, vec *vector) (uint64, error) {
		key, signature := record.PublicKey(vec.Key), (*record.Signature)(vec.Bytes)
		// Owners' signatures are checked in the first way, and operators' in the others.
		seal := record.SignedMessage{Key: key.Prepare(), Message: vec.Message, Signature: signature}
		plain := key.Verify(vec.Message, signature)
		if plain != record.VerifyMessages(seal) || plain != record.VerifyMessages(seal, seal) {
			panic("the ways to verify a signature disagree")
		}
		if !plain {
			return 0, ErrInvalid
		}
		return 0, nil
	},
	"record": func(v *Verifier, vec *vector) (uint64, error) {
		r, err := record.Parse(vec.Bytes)
		if err != nil {
			return 0, undecodable(err)
		}
		previous, _ := record.Parse(vec.Previous)
		return r.Version, r.Authorised(v.ID(), previous)
	},
	"claim": func(v *Verifier, vec *vector) (uint64, error) {
		r, err := record.Parse(vec.Bytes)
		if err != nil {
			return 0, undecodable(err)
		}
		previous, _ := record.Parse(vec.Previous)
		alone := r.Verify(v.ID(), previous)
		if batched := record.VerifyAll(v.ID(), []*record.Record{r}, []*record.Record{previous})[0]; (alone == nil) != (batched == nil) {
			panic("the two ways to verify a record disagree")
		}
		isClaim := r.Follows(previous) == nil && (previous == nil || previous.Released() && r.Freed == previous.ReleasedIn)
		if isClaim && (alone == nil) != (record.VerifyClaims(v.ID(), []*record.Record{r})[0] == nil) {
			panic("the two ways to verify a claim disagree")
		}
		if isClaim && (alone == nil) != (r.VerifyClaim(v.ID()) == nil) {
			panic("a claim has another verdict outside a batch")
		}
		for _, check := range []record.Checker{record.Together, record.Apart} {
			asUpdate, asClaim := check.Updates(v.ID(), []*record.Record{r}, []*record.Record{previous})[0], check.Claims(v.ID(), []*record.Record{r})[0]
			if (alone == nil) != (asUpdate == nil) || isClaim && (alone == nil) != (asClaim == nil) {
				panic("a record has another verdict at an operator")
			}
		}
		return r.Version, alone
	},
	"loss": decoding(func(v *Verifier, vec *vector, l *Loss) (uint64, error) {
		return 0, v.Loss(l, record.Digest(vec.Message), must(record.Parse(vec.Previous)))
	}),
	"genesis": func(_ *Verifier, vec *vector) (uint64, error) {
		g, err := roster.ParseGenesis([]byte(vec.Text))
		if err != nil {
			return 0, err
		}
		return uint64(g.Roster.Size()), nil
	},
	"certified": decoding(func(v *Verifier, _ *vector, c *Certified) (uint64, error) { return c.Record.Version, v.Certified(c) }),
	"roster": decoding(func(v *Verifier, _ *vector, change *Certified) (uint64, error) {
		v = fork(v)
		err := v.Follow(change)
		return v.Roster().Version(), err
	}),
	"hearsay": decoding(func(v *Verifier, _ *vector, h *hearsay) (uint64, error) {
		v = must(NewReader(v.genesis, v.Changes(0)...))
		for _, changes := range h.lists {
			_ = v.Follow(changes...)
		}
		return v.Roster().Version(), v.Certified(h.then)
	}),
	"checkpoint": decoding(func(v *Verifier, _ *vector, k *CertifiedCheckpoint) (uint64, error) {
		return k.Number, v.Checkpoint(k, k.Shard)
	}),
	"answer": decoding(func(v *Verifier, vec *vector, answer *Answer) (uint64, error) {
		var ask Ask
		if codec.Decode(vec.Ask, &ask) != nil || len(answer.Items) != 1 {
			return 0, ErrInvalid
		}
		reading, err := v.Answer(&ask, answer)
		if err == nil {
			_, err = reading.Fresh(&answer.Items[0])
		}
		return answer.Items[0].Version(), err
	}),
	"history":  decoding(func(v *Verifier, _ *vector, h *history) (uint64, error) { return uint64(len(*h)), v.History(*h) }),
	"evidence": decoding(func(v *Verifier, _ *vector, e *Evidence) (uint64, error) { return uint64(e.Seat()), v.Evidence(e) }),
	"file": func(v *Verifier, vec *vector) (uint64, error) {
		var f File
		if err := f.UnmarshalText([]byte(vec.Text)); err != nil {
			return 0, undecodable(err)
		}
		return uint64(len(f.Certificates) + len(f.Lookups) + len(f.Evidence)), fork(v).File(&f)
	},
	"batch":  decoding(func(v *Verifier, _ *vector, b *Batch) (uint64, error) { return uint64(len(b.Entries)), v.Batch(b) }),
	"signed": decoding(func(v *Verifier, _ *vector, s *Signed) (uint64, error) { return uint64(s.Header.Seat), v.Signed(s) }),
	"quorum": decoding(func(v *Verifier, _ *vector, q *Quorum) (uint64, error) { return uint64(q.Kind), v.Quorum(q, 0) }),
}

// fork returns a verifier that knows the same rosters as v, and can follow more without moving v.
func fork(v *Verifier) *Verifier { return v.knowing(*v.chain.Load()) }

// judge returns what the code makes of a vector.
func (vec *vector) judge(v *Verifier) (verdict string, value uint64) {
	if vec.Genesis != nil {
		v = NewVerifier(must(roster.ParseGenesis(vec.Genesis)))
	}
	value, err := checks[vec.Type](v, vec)
	switch {
	case err == nil:
		return ok, value
	case errors.Is(err, record.ErrUnsupported):
		return unsupported, 0
	case errors.Is(err, errUndecodable):
		return malformed, 0
	case errors.Is(err, ErrNotFresh):
		return notFresh, 0
	case errors.Is(err, ErrUnknownRoster):
		return unknownRoster, 0
	case errors.Is(err, ErrForked):
		return forked, 0
	case errors.Is(err, ErrRescued):
		return rescued, 0
	case errors.Is(err, ErrRetired), errors.Is(err, ErrOldRoster):
		return retired, 0
	}
	return invalid, 0
}

func readVectors() (file vectorFile) {
	must(0, json.Unmarshal(must(os.ReadFile(vectorsPath)), &file))
	return file
}

// verifier has followed that many of the file's changes to the roster.
func (file *vectorFile) verifier(changes int) *Verifier {
	v := NewVerifier(must(roster.ParseGenesis(file.Genesis)))
	for _, raw := range file.Changes[:changes] {
		change := new(Certified)
		must(0, change.UnmarshalBinary(raw))
		must(0, v.Follow(change))
	}
	return v
}

// published reads the vectors, and returns a verifier for each number of roster changes.
func published() (vectors []vector, verifiers []*Verifier) {
	file := readVectors()
	for changes := range len(file.Changes) + 1 {
		verifiers = append(verifiers, file.verifier(changes))
	}
	return file.Vectors, verifiers
}

func TestVectorsAreCurrent(t *testing.T) {
	w := newWorld()
	file := vectorFile{Genesis: must(json.Marshal(w.genesis)), Vectors: w.vectors()}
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
	vectors, verifiers := published()
	for _, vec := range vectors {
		if verdict, value := vec.judge(verifiers[vec.Follow]); verdict != vec.Verdict || value != vec.Value {
			t.Errorf("%s: %s: got %s (%d), want %s (%d)", vec.Type, vec.Name, verdict, value, vec.Verdict, vec.Value)
		}
	}
}

// No byte of a good proof is slack: whichever is changed, and wherever it is cut, the proof fails.
func TestEveryByteMatters(t *testing.T) {
	vectors, verifiers := published()
	for _, good := range vectors {
		// A hearsay is no proof: it holds lists that are refused.
		if good.Verdict != ok || good.Type == "integer" || good.Type == "signature" || good.Type == "hearsay" || good.Follow > 1 {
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
	all, verifiers := published()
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

// decode returns the value in the bytes of a certified, answer or evidence vector, or nil if they are malformed.
func (vec *vector) decode() codec.Value {
	value := map[string]codec.Value{"certified": new(Certified), "answer": new(Answer), "evidence": new(Evidence)}[vec.Type]
	if codec.Decode(vec.Bytes, value) != nil {
		return nil
	}
	return value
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
