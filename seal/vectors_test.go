package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const vectorsPath = "../docs/seal-vectors.json"

// -update makes the vectors anew. It is off by default because the test would then agree with any change of format.
// Give it after one that is meant.
var update = flag.Bool("update", false, "rewrite "+vectorsPath)

// The end of "Sealing" in docs/protocol.md describes these.
type registryVectors struct {
	Genesis        *roster.Genesis `json:"genesis"`
	SealingSecrets []hexBytes      `json:"sealing_secrets"`
	Vectors        []vector        `json:"vectors"`
}

type vector struct {
	Name     string     `json:"name"`
	Verdict  string     `json:"verdict"`
	Record   hexBytes   `json:"record,omitempty"`
	Random   hexBytes   `json:"random,omitempty"`
	Shard    int        `json:"shard"`
	Envelope hexBytes   `json:"envelope"`
	Digest   hexBytes   `json:"digest"`
	Good     roster.Set `json:"good"`
}

const (
	ok        = "ok"
	void      = "void"
	unopened  = "unopened"
	malformed = "malformed"
)

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// vectors lists the cases. Their verdicts and good seats are written by hand, and never taken from the code under test.
func (w *world) vectors() (vectors []vector) {
	add := func(name, verdict string, good roster.Set, shard int, e Envelope) *vector {
		digest := e.Digest()
		vectors = append(vectors, vector{Name: name, Verdict: verdict, Shard: shard, Envelope: hexBytes(e), Digest: digest[:], Good: good})
		return &vectors[len(vectors)-1]
	}
	all, last, source := w.size.All(), int(w.size)-1, rand.NewChaCha8([32]byte{byte(w.size)})
	honest := func(name string, claim *record.Record) {
		random := make([]byte, x25519.Size+w.size.OneHonest()*ShareSize)
		source.Read(random)
		v := add(name, ok, all, shardOf(claim), NewSealerWithRand(w.id, w.roster, bytes.NewReader(random)).Seal(claim))
		v.Record, v.Random = claim.Bytes(), random
	}
	claim, pair := w.typical(), w.claim("example.ark", 2, 0)
	honest("a typical claim", claim)
	honest("two signatures", pair)
	if w.size != 13 {
		return vectors
	}
	release, again := w.released()
	honest("the shortest name, and no data", w.claim("a.ark", 1, 0))
	honest("the longest name, and no data", w.claim(strings.Repeat("z", 63)+".ark", 1, 0))
	honest("a name of the other shard", w.claim(nameOutside(shardOf(claim)), 1, 0))
	honest("a body that needs no rounding up", w.claim("example.ark", 1, 17))
	honest("one more byte of data", w.claim("example.ark", 1, 18))
	honest("a released name", again)

	shard, body := shardOf(claim), paddedBody(claim, w.size)
	enclosing := func(body []byte) Envelope { return w.sealer.enclose(shard, w.sealer.drawShares(), body) }
	edited := func(at int, with ...byte) []byte {
		return slices.Replace(slices.Clone(body), at, at+len(with), with...)
	}
	flipped := func(at int) Envelope {
		e := enclosing(body)
		e[at] ^= 0x80
		return e
	}
	end := lengthSize + len(claim.Bytes())
	add("no padding", ok, all, shard, enclosing(body[:end])).Record = claim.Bytes()
	add("padding that is not zero", ok, all, shard, enclosing(edited(end, 1))).Record = claim.Bytes()
	add("one wrapped share is spoilt", ok, all.Without(0), shard, flipped(wrappedAt(w.size))).Record = claim.Bytes()

	for _, stray := range []struct {
		name string
		seat int
	}{{"the first share is not of the codeword", 0}, {"the last share is not of the codeword", last}} {
		shares := w.sealer.drawShares()
		shares[stray.seat][ShareSize-1] ^= 1
		add(stray.name, void, all, shard, w.sealer.enclose(shard, shares, body))
	}
	add("an empty record", void, all, shard, enclosing([]byte{0, 0}))
	add("a length beyond the body", void, all, shard, enclosing(body[:end-1]))
	add("a length beyond the record", void, all, shard, enclosing(edited(1, body[1]+1)))
	add("a record of a later format", void, all, shard, enclosing(edited(lengthSize, 3)))
	add("a name in upper case", void, all, shard, enclosing(edited(lengthSize+2, 'E')))
	add("a release", void, all, shard, w.sealer.Seal(release))
	add("the roster", void, all, shardOf(w.roster.Record), w.sealer.Seal(w.roster.Record))
	add("a claim of another shard", void, all, 1-shard, w.sealer.enclose(1-shard, w.sealer.drawShares(), body))
	add("two signatures in 1,999 bytes", void, all, shard, enclosing(paddedBody(pair, w.size)[:1999-bodyAt(w.size)]))

	add("taken to another shard", unopened, 0, 1-shard, enclosing(body))
	add("sealed for another roster", unopened, 0, shard, w.amended().sealer.Seal(claim))
	add("the point is spelt otherwise", unopened, 0, shard, flipped(commitmentsAt-1))
	add("a commitment is changed", unopened, 0, shard, flipped(commitmentsAt))
	add("the body is changed", unopened, 0, shard, flipped(bodyAt(w.size)))
	for _, small := range []struct{ name, point string }{
		{"the point is zero", "0000000000000000000000000000000000000000000000000000000000000000"},
		{"the point has order 8", "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"},
		{"the point is zero, spelt as the prime with the top bit set", "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"},
	} {
		public := *w.sealer // Each share is wrapped rightly, under the secret of 32 zeros that such a point gives.
		public.point, public.secrets = x25519.Key(must(hex.DecodeString(small.point))), make([]x25519.Key, w.size)
		add(small.name, unopened, 0, shard, public.Seal(claim))
	}

	add("a body of one byte", malformed, 0, shard, enclosing([]byte{0}))
	add("8,001 bytes", malformed, 0, shard, enclosing(make([]byte, MaxEnvelope+1-bodyAt(w.size))))
	add("roster 0", malformed, 0, shard, slices.Replace(enclosing(body), pointAt-1, pointAt, 0))
	return vectors
}

func nameOutside(shard int) string {
	name := "b.ark"
	for record.HashName(name).Shard(shards) == shard {
		name = "b" + name
	}
	return name
}

func TestVectors(t *testing.T) {
	var file []registryVectors
	for _, size := range []roster.Size{13, 4, 16} {
		w := newWorld(size)
		listed := registryVectors{Genesis: w.genesis, Vectors: w.vectors()}
		for seat := range int(size) {
			listed.SealingSecrets = append(listed.SealingSecrets, roster.SealingSecret(operatorKey(seat)).Bytes())
		}
		for _, v := range listed.Vectors {
			t.Run(v.Name, func(t *testing.T) { w.judge(t, v) })
		}
		file = append(file, listed)
	}
	text := append(must(json.MarshalIndent(file, "", " ")), '\n')
	if *update {
		if err := os.WriteFile(vectorsPath, text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(must(os.ReadFile(vectorsPath)), text) {
		t.Errorf("%s is out of date. If the format was meant to change, run: go test ./seal -update", vectorsPath)
	}
}

func (w *world) judge(t *testing.T, v vector) {
	e := Envelope(v.Envelope)
	_, good := w.unwrap(e, v.Shard)
	verdict, opened := void, []byte(nil)
	if e.Check(w.size) != nil {
		verdict = malformed
	} else if good.Len() < w.size.OneHonest() {
		verdict = unopened
	} else if claim := w.openEveryWay(t, e, v.Shard); claim != nil {
		verdict, opened = ok, claim.Bytes()
	}
	if verdict != v.Verdict || good != v.Good || !bytes.Equal(opened, v.Record) {
		t.Errorf("got %s with the good seats %b and the record %x, want %s with %b and %x", verdict, good, opened, v.Verdict, v.Good, v.Record)
	}
	if v.Random != nil && !bytes.Equal(e, w.sealByTheBook(must(record.Parse(v.Record)), v.Random)) {
		t.Error("the envelope is not the one that docs/protocol.md describes")
	}
	if !bytes.Equal(v.Digest, tagged("ark/envelope", e)) {
		t.Error("the digest is not the one that docs/protocol.md describes")
	}
}

// sealByTheBook follows the seven steps in docs/protocol.md to the letter, with the standard library's X25519.
func (w *world) sealByTheBook(claim *record.Record, random []byte) []byte {
	n, f := int(w.size), w.size.Liars()
	private := must(ecdh.X25519().NewPrivateKey(random[:32]))
	point := private.PublicKey().Bytes()

	shares := slices.Collect(slices.Chunk(random[32:], 16))
	for j := f + 1; j < n; j++ {
		shares = append(shares, make([]byte, 16))
		for i := range f + 1 {
			weight := 1
			for m := range f + 1 {
				if m != i {
					weight = times(weight, times(j^m, inverse(i^m)))
				}
			}
			for b := range 16 {
				shares[j][b] ^= byte(times(int(shares[i][b]), weight))
			}
		}
	}

	head := append(binary.BigEndian.AppendUint64(nil, w.roster.Version()), point...)
	head[0], head[1] = 1, byte(n)
	for j := range n {
		head = append(head, tagged("ark/envelope-share", point, []byte{byte(j)}, shares[j])...)
	}

	body := append(binary.BigEndian.AppendUint16(nil, uint16(len(claim.Bytes()))), claim.Bytes()...)
	for len(body) < 2+len(claim.Bytes())-len(claim.Name)+67 || len(body)%32 != 0 {
		body = append(body, 0)
	}
	for s := len(claim.Shares); s > 1 && len(head)+16*n+len(body) < 1000*s; {
		body = append(body, 0)
	}
	cipher.NewCTR(must(aes.NewCipher(tagged("ark/envelope-key", shares[:f+1]...))), make([]byte, 16)).XORKeyStream(body, body)

	identity := tagged("ark/envelope-identity", head[1:40], rootByTheBook(head[40:]), body)
	id, wrapped := tagged("ark/envelope-id", w.id[:], []byte{byte(shardOf(claim))}, identity), make([]byte, 16*n)
	for j, o := range w.roster.Operators {
		secret := must(private.ECDH(must(ecdh.X25519().NewPublicKey(o.SealingKey[:]))))
		subtle.XORBytes(wrapped[16*j:], shares[j], tagged("ark/envelope-wrap", secret, id, []byte{byte(j)}))
	}
	return slices.Concat(head, wrapped, body)
}

// rootByTheBook splits the hashes as RFC 6962 does.
func rootByTheBook(hashes []byte) []byte {
	if len(hashes) == 32 {
		return hashes
	}
	split := 32
	for 2*split < len(hashes) {
		split *= 2
	}
	sum := sha256.Sum256(slices.Concat([]byte{1}, rootByTheBook(hashes[:split]), rootByTheBook(hashes[split:])))
	return sum[:]
}

func tagged(purpose string, parts ...[]byte) []byte {
	sum := sha256.Sum256(append([]byte(purpose+"\x00"), slices.Concat(parts...)...))
	return sum[:]
}

func times(a, b int) (p int) {
	for range 8 {
		if b%2 == 1 {
			p ^= a
		}
		if b, a = b/2, 2*a; a >= 256 {
			a ^= 0x11d
		}
	}
	return p
}

func inverse(a int) int {
	power := 1
	for range 254 {
		power = times(power, a)
	}
	return power
}
