package curve

import (
	_ "embed"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// These tests prove, of every function of the assembly and for all inputs whose limbs are within mostLimb, that nothing overflows, that the
// results are within mostLimb again, and that they are those of the RFCs' formulas. What they take on trust is the model of each instruction
// in machine_test.go, which the comparisons with the libraries check against the processor.

//go:embed curve_amd64.s
var assembly string

func anyLimb(name string) word { return unknown(name, new(big.Int), big.NewInt(mostLimb)) }

// elements returns so many, of which only the bound is known.
func elements(name string, count int) pointer {
	r := newRegion(name, count*5*8*lanes)
	for at := 0; at < r.size; at += 8 {
		r.cells[at] = anyLimb(fmt.Sprint(name, at))
	}
	return pointer{r, 0}
}

// values returns the residues of the elements in one lane, and demands their bound.
func (p pointer) values(lane int) (all []*big.Int) {
	for first := 0; first < p.size; first += 5 * 8 * lanes {
		var limbs []word
		for k := range 5 {
			limbs = append(limbs, p.cell(first+8*(k*lanes+lane)).(word))
		}
		all = append(all, joined(limbs))
	}
	return all
}

func joined(limbs []word) *big.Int {
	sum := new(big.Int)
	for k, limb := range limbs {
		demand(limb.most.Cmp(big.NewInt(mostLimb)) <= 0, "a limb of the result may be above the bound")
		sum = plus(sum, times(limb.residue, twoTo(uint(51*k))))
	}
	return sum
}

type numbers = []*big.Int

// prove runs a function whose first argument has its result. The formula is given each lane's elements, of the arguments that have any.
func prove(text, function string, formula func(lane int, in ...numbers) numbers, arguments ...any) (trace string) {
	var want [lanes]numbers
	for lane := range want {
		var in []numbers
		for _, argument := range arguments {
			if p, ok := argument.(pointer); ok && p.size%(5*8*lanes) == 0 {
				in = append(in, p.values(lane))
			}
		}
		want[lane] = formula(lane, in...)
	}
	trace = run(text, function, arguments...)
	for lane := range want {
		same := func(a, b *big.Int) bool { return a.Cmp(b) == 0 }
		demand(slices.EqualFunc(arguments[0].(pointer).values(lane), want[lane], same), "the result is not the formula's")
	}
	return trace
}

// proveBinary also gives the result the place of each operand, and of both.
func proveBinary(function string, op func(a, b *big.Int) *big.Int) func(string) {
	return func(text string) {
		for _, places := range []string{"zab", "aab", "bab", "aaa"} {
			all := map[byte]any{'z': elements("z", 1), 'a': elements("a", 1), 'b': elements("b", 1)}
			formula := func(_ int, in ...numbers) numbers { return numbers{op(in[1][0], in[2][0])} }
			prove(text, function, formula, all[places[0]], all[places[1]], all[places[2]])
		}
	}
}

func fromEFGH(e, f, g, h *big.Int) numbers {
	return numbers{times(e, f), times(g, h), times(f, g), times(e, h)}
}

func squared(a *big.Int) *big.Int { return times(a, a) }

var proofs = map[string]func(text string){
	"feMul": proveBinary("feMul", times),
	"feAdd": proveBinary("feAdd", plus),
	"feSub": proveBinary("feSub", minus),
	"feSquares": func(text string) {
		for _, n := range []int{1, 2, 3, 5, 10, 20, 50, 100} { // all that the package uses
			a := elements("a", 2)
			prove(text, "feSquares", func(_ int, in ...numbers) numbers {
				return numbers{new(big.Int).Exp(in[1][0], twoTo(uint(n)), prime), new(big.Int).Exp(in[1][1], twoTo(uint(n)), prime)}
			}, []pointer{elements("z", 2), a}[n%2], a, n)
		}
	},
	"pointAdd": func(text string) { // RFC 8032, 5.1.4
		prove(text, "pointAdd", func(_ int, in ...numbers) numbers {
			p, q := in[0], in[1]
			a, b, c, d := times(minus(p[1], p[0]), q[1]), times(plus(p[1], p[0]), q[0]), times(p[3], q[3]), times(p[2], q[2])
			return fromEFGH(minus(b, a), minus(d, c), plus(d, c), plus(b, a))
		}, elements("p", 4), elements("q", 4))
	},
	"pointDoubles": func(text string) { // the same
		for _, n := range []int{3, 4} {
			prove(text, "pointDoubles", func(_ int, in ...numbers) numbers {
				p := in[0]
				for range n {
					a, b, c := squared(p[0]), squared(p[1]), times(big.NewInt(2), squared(p[2]))
					h, g := plus(a, b), minus(a, b)
					p = fromEFGH(minus(h, squared(plus(p[0], p[1]))), plus(c, g), g, h)
				}
				return p
			}, elements("p", 4), n)
		}
	},
	"pick": func(text string) {
		for shift := range 16 { // Each lane has each digit, as setDigits spells it.
			var v verifier
			digit := func(lane int) int { return (lane+shift)%16 - 8 }
			for lane := range lanes {
				v.setDigits(lane, &[32]byte{byte(digit(lane) & 15)})
			}
			masks := newRegion("lanes", 10)
			for i, mask := range v.digits[0] {
				masks.cells[i] = mask
			}
			prove(text, "pick", func(lane int, in ...numbers) numbers {
				q := in[1][4*max(digit(lane), -digit(lane)):][:4]
				if digit(lane) < 0 {
					return numbers{q[1], q[0], q[2], minus(new(big.Int), q[3])}
				}
				return q
			}, elements("q", 4), elements("table", 4*9), pointer{masks, 0})
		}
	},
	"transposeRows": func(text string) {
		rows, limbs := newRegion("rows", 8*lanes), [lanes][16]word{}
		for lane := range limbs {
			row := newRegion("row", 8*16)
			for i := range limbs[lane] {
				limbs[lane][i] = anyLimb(fmt.Sprint("row", lane, i))
				row.cells[8*i] = limbs[lane][i]
			}
			rows.cells[8*lane] = pointer{row, 0}
		}
		prove(text, "transposeRows", func(lane int, in ...numbers) numbers {
			return numbers{joined(limbs[lane][:5]), joined(limbs[lane][5:10]), in[0][2], joined(limbs[lane][10:15])}
		}, elements("q", 4), pointer{rows, 0})
	},
	"ladderStep": func(text string) { // RFC 7748, 5
		step := func(swap uint8) string {
			return prove(text, "ladderStep", func(_ int, in ...numbers) numbers {
				x2, z2, x3, z3, x1 := in[0][0], in[0][1], in[0][2], in[0][3], in[0][4]
				if swap != 0 {
					x2, z2, x3, z3 = x3, z3, x2, z2
				}
				a, b := plus(x2, z2), minus(x2, z2)
				aa, bb, da, cb := squared(a), squared(b), times(minus(x3, z3), a), times(plus(x3, z3), b)
				e := minus(aa, bb)
				return numbers{times(aa, bb), times(e, plus(aa, times(big.NewInt(121665), e))), squared(plus(da, cb)), times(x1, squared(minus(da, cb))), x1}
			}, elements("s", 5), swap)
		}
		demand(step(0) == step(0xff), "an instruction or an address depends on the key")
	},
}

func faultOf(proof func(string), text string) (found fault) {
	defer func() {
		if r := recover(); r != nil {
			found = r.(fault)
		}
	}()
	proof(text)
	return ""
}

func TestEveryFunctionIsProven(t *testing.T) {
	var functions []string
	for _, match := range regexp.MustCompile(`(?m)^TEXT ·(\w+)`).FindAllStringSubmatch(assembly, -1) {
		functions = append(functions, match[1])
	}
	if slices.Sort(functions); !slices.Equal(functions, slices.Sorted(maps.Keys(proofs))) {
		t.Fatalf("the assembly has the functions %v", functions)
	}
	for _, function := range functions {
		if found := faultOf(proofs[function], assembly); found != "" {
			t.Errorf("%s: %s", function, found)
		}
	}
}

// Each change is made at the first place in a function at which it fits.
func TestTheProofsNoticeFaults(t *testing.T) {
	for _, c := range []struct{ function, from, to, want string }{
		{"feMul", `VPSLLQ +\$0x04`, "VPSLLQ $$0x0c", "may wrap"},
		{"feMul", `VPSLLQ +\$0x04`, "VPSLLQ $$0x03", "not the formula's"},
		{"feMul", `VPMADD52HUQ.*`, "", "not the formula's"},
		{"feAdd", `VPANDQ.*`, "", "above the bound"},
		{"feAdd", `VPMADD52LUQ.*`, "", "not the formula's"},
		{"feSub", `numbers<>\+32`, "numbers<>+0", "may be negative"},
		{"pointAdd", `VPANDQ.*`, "", "more than 52 bits"},
		{"pointAdd", `LEAQ +63`, "LEAQ 191", "a write beyond frame"},
		{"ladderStep", `MOVQ +s\+0\(FP\), (\w+)`, "$0\nKMOVB swap+8(FP), K7\nVMOVDQU64 ($1), Z31\nVMOVDQU64 ($1), K7, Z31", "depends on the key"},
		{"ladderStep", `KMOVB`, "JZ", "unknown instruction"},
	} {
		before, body, _ := strings.Cut(assembly, "TEXT ·"+c.function+"(")
		pattern := regexp.MustCompile(c.from)
		at := pattern.FindStringIndex(body)
		text := before + "TEXT ·" + c.function + "(" + body[:at[0]] + pattern.ReplaceAllString(body[at[0]:at[1]], c.to) + body[at[1]:]
		if found := faultOf(proofs[c.function], text); !strings.Contains(string(found), c.want) {
			t.Errorf("with %q for %q in %s, the proof finds %q", c.to, c.from, c.function, found)
		}
	}
}
