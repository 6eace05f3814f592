package record

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// The rules for records are tested through docs/vectors.json, in package cert.

var registry = Digest{1}

func claim(t testing.TB, name string, key PrivateKey) *Record {
	r, err := Content{Name: name, Version: 1, Owner: Sole(key.Public()), Data: []byte("data")}.Sign(registry, nil, key)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestCanonical(t *testing.T) {
	for typed, want := range map[string]string{
		"example": "example.ark", "Example.ARK.": "example.ark", "ark": "ark.ark", "@roster": "@roster",
		"Bücher": "xn--bcher-kva.ark", "xn--bcher-kva.ark": "xn--bcher-kva.ark", "faß": "xn--fa-hia.ark",
		"": "", ".ark": "", "a.b": "", "a b": "", "-a": "", "a_b": "", "ab--c": "", "xn--a": "", "xn--abc-": "", "@checkpoint": "",
		strings.Repeat("a", 64): "",
		// UTS #46 allows these, and IDNA2008 does not: symbols, an ignorable mark, old Hangul, and signs out of their context.
		"😀": "", "xn--e28h.ark": "", "☃": "", "a€": "", "a\u20d0": "", "\u1100": "", "ب\u0640ب": "", "a·b": "", "a・b": "",
		"col·legi": "xn--collegi-xma.ark", "〇": "xn--w6j.ark",
		"STRAẞE": "", // Versions of Unicode disagree about what that maps to.
	} {
		got, err := Canonical(typed)
		if want == "" && !errors.Is(err, ErrBadName) || want != "" && (err != nil || got != want) {
			t.Errorf("Canonical(%q) = %q, %v; want %q", typed, got, err, want)
		}
	}
}

func TestSmallOrder(t *testing.T) {
	for i, point := range curve.EIGHT_TORSION {
		if !PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)).SmallOrder() {
			t.Errorf("torsion point %d is not recognised", i)
		}
	}
	if GenerateKey().Public().SmallOrder() {
		t.Error("an ordinary key is of small order")
	}
}

func TestSignNeedsTheThreshold(t *testing.T) {
	a, b, c := GenerateKey(), GenerateKey(), GenerateKey()
	content := Content{Name: "a.ark", Version: 1, Owner: Owner{2, []PublicKey{a.Public(), b.Public(), c.Public()}}}
	if _, err := content.Sign(registry, nil, a, a, GenerateKey()); !errors.Is(err, ErrBadSignature) {
		t.Errorf("one key of two: %v", err)
	}
	if r, err := content.Sign(registry, nil, c, b, a); err != nil || r.Verify(registry, nil) != nil {
		t.Errorf("three keys of two: %v", err)
	}
}

func TestVerifyAllBlamesOnlyTheBad(t *testing.T) {
	key := GenerateKey()
	good := claim(t, "a.ark", key)
	forged, _ := claim(t, "b.ark", key).With(good.Shares)
	orphan, _ := good.Next().Sign(registry, good, key)
	want := map[*Record]error{forged: ErrBadSignature, orphan: ErrWrongParent}
	for _, records := range [][]*Record{{}, {good}, {orphan}, {forged}, {good, orphan}, {good, forged, orphan, good}} {
		for i, err := range VerifyAll(registry, records, make([]*Record, len(records))) {
			if !errors.Is(err, want[records[i]]) {
				t.Errorf("record %d of %d: %v", i, len(records), err)
			}
		}
	}
}

func TestVerifyClaimsBlamesOnlyTheBad(t *testing.T) {
	key := GenerateKey()
	good := claim(t, "a.ark", key)
	forged, _ := claim(t, "b.ark", key).With(good.Shares)
	unsigned, _ := good.With(nil)
	content := good.Content
	content.Name = "xn--e28h.ark" // which Sign refuses
	symbol, _ := content.With([]OwnerSignature{{Signature: key.Sign(content.Message(registry))}})
	later, _ := good.Next().Sign(registry, nil, key) // Whether it follows a release is for the caller to say.
	want := map[*Record]error{forged: ErrBadSignature, unsigned: ErrBadSignature, symbol: ErrBadName}
	for _, claims := range [][]*Record{{}, {good, later}, {unsigned}, {good, symbol}, {good, forged, unsigned, symbol, later}} {
		for i, err := range VerifyClaims(registry, claims) {
			if !errors.Is(err, want[claims[i]]) {
				t.Errorf("claim %d of %d: %v", i, len(claims), err)
			}
			if alone := claims[i].VerifyClaim(registry); !errors.Is(alone, want[claims[i]]) {
				t.Errorf("claim %d of %d, alone: %v", i, len(claims), alone)
			}
		}
	}
}

func FuzzRecord(f *testing.F) {
	good := claim(f, "xn--bcher-kva.ark", KeyFromSeed([32]byte{}))
	f.Add(good.Bytes())
	f.Fuzz(func(t *testing.T, raw []byte) {
		r, err := Parse(raw)
		if err != nil {
			return
		}
		if again, err := r.With(r.Shares); err != nil || !bytes.Equal(again.Bytes(), raw) {
			t.Fatal("two encodings of one record:", err)
		}
		alone, batched := r.Verify(registry, nil) == nil, VerifyAll(registry, []*Record{r}, []*Record{nil})[0] == nil
		if alone != batched || alone != (r.Digest() == good.Digest()) {
			t.Fatalf("verifies alone: %v; in a batch: %v", alone, batched)
		}
	})
}

func FuzzCanonical(f *testing.F) {
	f.Add("Bücher.ark.")
	f.Add("xn--fa-hia")
	f.Fuzz(func(t *testing.T, typed string) {
		name, err := Canonical(typed)
		if err != nil {
			return
		}
		if again, err := Canonical(strings.ToUpper(name)); name != RosterName && (err != nil || again != name) {
			t.Fatalf("%q gives %q, and that gives %q, %v", typed, name, again, err)
		}
	})
}
