package curve

import (
	"encoding/binary"
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

var (
	rounds    = flag.Int("rounds", 20, "how many rounds the comparisons with the libraries have; each takes about a tenth of a second")
	firstSeed = flag.Uint64("seed", 0, "that of their first round")
)

func needInstructions(t testing.TB) {
	if !Available {
		t.Skip("the processor lacks the instructions")
	}
}

func inRounds(t *testing.T, round func(*rand.ChaCha8) error) {
	needInstructions(t)
	parallel.For(*rounds, true, func(i int) {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], *firstSeed+uint64(i))
		if err := round(rand.NewChaCha8(seed)); err != nil {
			t.Error(err)
		}
	})
}

// drawRuns returns long runs of ones and zeros, which reach carries that random bits would not.
func drawRuns(dice *rand.Rand) (b [32]byte) {
	for at, bit := 0, byte(dice.IntN(2)); at < 256; bit ^= 1 {
		for end := min(at+1+dice.IntN(1<<dice.IntN(9)), 256); at < end; at++ {
			b[at/8] |= bit << (at % 8)
		}
	}
	return b
}

func TestSelfTest(t *testing.T) {
	if err := SelfTest(); Available && err != nil || !Available && err != ErrUnavailable {
		t.Fatal(err)
	}
}

func TestTheSelfTestNoticesAFault(t *testing.T) {
	needInstructions(t)
	for name, limb := range map[string]*uint64{"the table": &negatedBase()[200][3], "one lane's root of -1": &rootOfMinusOne[2][5], "one lane's 1": &one[4][7]} {
		*limb ^= 1 << 20
		err := SelfTest()
		if *limb ^= 1 << 20; err == nil {
			t.Errorf("a bit of %s is wrong, and the self-test passes", name)
		}
	}
}

func TestAllCasesOfZIP215AreGood(t *testing.T) {
	needInstructions(t)
	if good, err := compareVerdicts(smallOrderCases()); good != 196 {
		t.Fatalf("%d of the 196 are good (%v)", good, err)
	}
}

// With an s of zero, or next to the order, each odd encoding as the key meets each as R.
func TestOddEncodingsInPairs(t *testing.T) {
	needInstructions(t)
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	var all []record.Signed
	for _, key := range oddPoints() {
		for _, r := range oddPoints() {
			for _, s := range [][32]byte{{}, littleEndian(new(big.Int).Add(order, big.NewInt(int64(len(all)/2%3-1))))} {
				all = append(all, record.Signed{Key: (*record.PublicKey)(&key), Signature: (*record.Signature)(slices.Concat(r[:], s[:]))})
			}
		}
	}
	if good, err := compareVerdicts(all); good != 196 {
		t.Fatalf("%d are good, which should be just those of small order (%v)", good, err)
	}
}

func TestVerdictsAreTheLibrarys(t *testing.T) {
	var good atomic.Int64
	const each = 1000
	inRounds(t, func(source *rand.ChaCha8) error {
		for all := hardCases(source, each); len(all) > 0; {
			some := all[:min(1+int(source.Uint64()%30), len(all))] // so that groups have every length
			count, err := compareVerdicts(some)
			if good.Add(int64(count)); err != nil {
				return err
			}
			all = all[len(some):]
		}
		return nil
	})
	all := int64(each * *rounds)
	if t.Logf("%d of %d signatures were good", good.Load(), all); good.Load() < all/3 || good.Load() > 2*all/3 {
		t.Error("the cases are lopsided")
	}
}

// A wrong point nearly always gives the same verdict as the right one, which is no. So the points themselves are compared.
func TestDecodingIsTheLibrarys(t *testing.T) {
	inRounds(t, func(source *rand.ChaCha8) error {
		dice, odd := rand.New(source), oddPoints()
		for range 500 {
			var encoded [2][lanes][32]byte // The second of each lane stays zeros, which decode.
			which := dice.IntN(2)
			for lane := range lanes {
				encoded[which][lane] = [][32]byte{drawRuns(dice), draw(source), odd[dice.IntN(len(odd))]}[dice.IntN(3)]
			}
			var p [2]point
			good := decode(&p, &encoded)
			for lane, b := range encoded[which] {
				want, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&b))
				if (err == nil) != (good>>lane&1 == 1) || err == nil && !isPoint(&p[which], lane, compress(want)) {
					t.Errorf("%x is decoded wrongly", b)
				}
			}
		}
		return nil
	})
}

func isPoint(p *point, lane int, encoded [32]byte) bool {
	x, y := valueOf(&p[0], lane), valueOf(&p[1], lane)
	got := littleEndian(y)
	got[31] |= byte(x.Bit(0)) << 7
	xx, yy := times(x, x), times(y, y)
	return got == encoded && minus(yy, xx).Cmp(plus(big.NewInt(1), times(bigD, times(xx, yy)))) == 0
}

func valueOf(f *fe, lane int) *big.Int {
	n := new(big.Int)
	for k := range f {
		n.Add(n, new(big.Int).Lsh(new(big.Int).SetUint64(f[k][lane]), uint(51*k)))
	}
	return n.Mod(n, prime)
}

// This is the only arithmetic on limbs that is not in the assembly. It is given every combination of limbs at which a carry changes.
func TestCanonicalAtEveryEdge(t *testing.T) {
	edges := []uint64{0, 1, low51 - 38, low51 - 37, low51 - 19, low51 - 18, low51 - 1, low51, low51 + 1, mostLimb}
	for choice := range 100_000 {
		var f, got fe
		for k, rest := 0, choice; k < 5; k, rest = k+1, rest/10 {
			f[k][0] = edges[rest%10]
		}
		want := littleEndian(valueOf(&f, 0))
		setLane(&got, 0, &want)
		for k, limb := range canonical(&f, 0) {
			if limb != got[k][0] {
				t.Fatalf("limb %d of %x is %x", k, want, limb)
			}
		}
		if littleEndian(valueOf(&got, 0)) != want {
			t.Fatalf("%x is read wrongly", want)
		}
	}
}

func TestSecretsAreTheLibrarys(t *testing.T) {
	inRounds(t, func(source *rand.ChaCha8) error {
		dice, odd := rand.New(source), oddPoints()
		for count := range 45 { // 990 points in all
			points := make([][32]byte, count)
			for i := range points {
				points[i] = [][32]byte{draw(source), draw(source), drawRuns(dice), odd[dice.IntN(len(odd))]}[dice.IntN(4)]
			}
			if err := compareSecrets([][32]byte{draw(source), drawRuns(dice)}[dice.IntN(2)], points); err != nil {
				return err
			}
		}
		return nil
	})
}

// FuzzCheck gives one signature each lane in turn, beside others that must keep their verdicts.
func FuzzCheck(f *testing.F) {
	needInstructions(f)
	others := hardCases(rand.NewChaCha8([32]byte{1}), 32)
	for i, s := range slices.Concat(others, smallOrderCases()) {
		f.Add(uint8(i), slices.Concat(s.Key[:], s.Signature[:], s.Message))
	}
	f.Fuzz(func(t *testing.T, lane uint8, input []byte) {
		input = append(slices.Clone(input), make([]byte, max(0, 96-len(input)))...)
		group := slices.Clone(others[:lanes])
		group[lane%lanes] = record.Signed{Key: (*record.PublicKey)(input), Signature: (*record.Signature)(input[32:]), Message: input[96:]}
		if _, err := compareVerdicts(group); err != nil {
			t.Error(err)
		}
		if err := compareSecrets([32]byte(input), [][32]byte{[32]byte(input[32:]), [32]byte(input[64:])}); err != nil {
			t.Error(err)
		}
	})
}

func BenchmarkEightSignatures(b *testing.B) {
	needInstructions(b)
	for all := hardCases(rand.NewChaCha8([32]byte{}), lanes); b.Loop(); {
		Check(all)
	}
}

func BenchmarkSixteenExchanges(b *testing.B) {
	needInstructions(b)
	for private, points := ([32]byte{1}), oddPoints()[:2*lanes]; b.Loop(); {
		Exchange(&private, points)
	}
}
