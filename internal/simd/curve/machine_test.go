package curve

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// This file runs the text of the assembly on numbers that are not known. It needs no particular processor.

func plus(a, b *big.Int) *big.Int  { n := new(big.Int).Add(a, b); return n.Mod(n, prime) }
func minus(a, b *big.Int) *big.Int { n := new(big.Int).Sub(a, b); return n.Mod(n, prime) }
func times(a, b *big.Int) *big.Int { n := new(big.Int).Mul(a, b); return n.Mod(n, prime) }
func twoTo(n uint) *big.Int        { return new(big.Int).Lsh(big.NewInt(1), n) }

// A word stands for whatever one lane of a vector may hold.
//
// It has exact bounds, by which the machine shows that no sum wraps, no difference is negative, and no factor has more than 52 bits. Then
// every instruction is exact arithmetic, and a word is a polynomial in the inputs and in the high parts of splits: x>>51 is an unknown c, and
// x&low51 is x - 2^51·c. The residue is that polynomial modulo the prime, at one random value of every unknown. Two different polynomials
// of degree d agree there with a chance of d in 2^255. So a result that has the right residue is right for every input, however rare its carries.
type word struct{ least, most, residue *big.Int }

func exactly(n uint64) word { b := new(big.Int).SetUint64(n); return word{b, b, b} }

// unknown gives each name its own random residue.
func unknown(name string, least, most *big.Int) word {
	if least.Cmp(most) == 0 {
		return word{least, most, least}
	}
	digest := sha256.Sum256([]byte(name))
	return word{least, most, plus(new(big.Int).SetBytes(digest[:]), new(big.Int))}
}

// A fault is why a proof has failed.
type fault string

func demand(holds bool, otherwise string) {
	if !holds {
		panic(fault(otherwise))
	}
}

func (a word) plus(b word) word {
	return word{new(big.Int).Add(a.least, b.least), new(big.Int).Add(a.most, b.most), plus(a.residue, b.residue)}
}

func (a word) minus(b word) word {
	return word{new(big.Int).Sub(a.least, b.most), new(big.Int).Sub(a.most, b.least), minus(a.residue, b.residue)}
}

func (a word) times(b word) word {
	return word{new(big.Int).Mul(a.least, b.least), new(big.Int).Mul(a.most, b.most), times(a.residue, b.residue)}
}

func (a word) split(bit uint) (low, high word) {
	high = unknown(strconv.Itoa(int(bit))+" "+string(a.residue.Bytes()), new(big.Int).Rsh(a.least, bit), new(big.Int).Rsh(a.most, bit))
	if low = a.minus(high.times(exactly(1 << bit))); high.least.Cmp(high.most) != 0 {
		low.least, low.most = new(big.Int), exactly(1<<bit-1).most
	}
	return low, high
}

type vector [lanes]word

// A region is some memory. Its cells, by offset, hold words, pointers, counts and masks.
type region struct {
	name  string
	size  int
	cells map[int]any
}

type pointer struct {
	*region
	offset int
}

func newRegion(name string, size int) *region { return &region{name, size, map[int]any{}} }

type machine struct {
	registers      map[string]any // vectors, pointers, counts and masks
	numbers, frame *region
	arguments      *region
	// trace has every instruction, every address and every mask on an address. Those are all that the time can depend on.
	trace strings.Builder
}

var (
	dataLine = regexp.MustCompile(`(?m)^DATA numbers<>\+(\d+)\(SB\)/8, \$(\w+)$`)
	address  = regexp.MustCompile(`^(?:[\w<>]+\+)?(\d*)\((\w+)\)$`)
)

func integer(text string) int {
	n, err := strconv.ParseInt(strings.TrimPrefix(text, "$"), 0, 64)
	demand(err == nil || text == "", "not a number: "+text)
	return int(n)
}

// run runs one function of some assembly, whose arguments take 8 bytes each. It panics with a fault.
func run(assembly, function string, arguments ...any) (trace string) {
	m := &machine{registers: map[string]any{}, numbers: newRegion("numbers", 0), arguments: newRegion("arguments", 8*len(arguments))}
	for i, argument := range arguments {
		m.arguments.cells[8*i] = argument
	}
	for _, data := range dataLine.FindAllStringSubmatch(assembly, -1) {
		m.numbers.cells[integer(data[1])], m.numbers.size = exactly(uint64(integer(data[2]))), integer(data[1])+8
	}
	text := regexp.MustCompile(`(?s)TEXT ·` + function + `\(SB\), \$(\d+)-\d+\n(.*?)\tRET\n`).FindStringSubmatch(assembly)
	demand(text != nil, "no such function")
	// The frame is aligned to 8 bytes, and here as badly as that allows.
	m.frame = newRegion("frame", 8+integer(text[1]))
	m.registers["SP"], m.registers["FP"], m.registers["SB"] = pointer{m.frame, 8}, pointer{m.arguments, 0}, pointer{m.numbers, 0}
	lines, loop := strings.Split(text[2], "\n"), 0
	for at := 0; at < len(lines); at++ {
		fields := strings.Fields(strings.ReplaceAll(lines[at], ",", ""))
		switch m.trace.WriteString(lines[at]); {
		case len(fields) == 0, fields[0] == "VZEROUPPER":
		case fields[0] == "again:":
			loop = at
		case fields[0] == "DECQ" && strings.Join(strings.Fields(lines[at+1]), " ") == "JNZ again":
			left := m.read(fields[1]).(int) - 1
			if m.registers[fields[1]], at = left, at+1; left != 0 {
				at = loop
			}
		default:
			m.step(fields[0], fields[1:])
		}
	}
	return m.trace.String()
}

func (m *machine) locate(operand string) (p pointer, inMemory bool) {
	parts := address.FindStringSubmatch(operand)
	if parts == nil {
		return p, false
	}
	p = m.read(parts[2]).(pointer)
	p.offset += integer(parts[1])
	fmt.Fprint(&m.trace, p.name, p.offset)
	return p, true
}

func (p pointer) cell(at int) any {
	demand(p.cells[p.offset+at] != nil, "a read of memory that holds nothing, in "+p.name)
	return p.cells[p.offset+at]
}

// read returns a register, or one cell.
func (m *machine) read(operand string) any {
	if p, inMemory := m.locate(operand); inMemory {
		return p.cell(0)
	}
	demand(m.registers[operand] != nil, "a read of the empty register "+operand)
	return m.registers[operand]
}

func (m *machine) vector(operand string) (v vector) {
	p, inMemory := m.locate(operand)
	if !inMemory {
		return m.read(operand).(vector)
	}
	for lane := range v {
		v[lane] = p.cell(8 * lane).(word)
	}
	return v
}

// set stores a vector, which is where a word must fit in 64 bits.
func (m *machine) set(operand string, each func(lane int) word) {
	var v vector
	for lane := range v {
		v[lane] = each(lane)
		demand(v[lane].least.Sign() >= 0, "a difference may be negative")
		demand(v[lane].most.BitLen() <= 64, "a sum may wrap")
	}
	p, inMemory := m.locate(operand)
	if !inMemory {
		m.registers[operand] = v
		return
	}
	demand(0 <= p.offset && p.offset+8*lanes <= p.size && p.offset%8 == 0, "a write beyond "+p.name)
	for lane := range v {
		p.cells[p.offset+8*lane] = v[lane]
	}
}

// step knows only the instructions that the assembly has, so none can branch on a vector or take an address from one.
func (m *machine) step(name string, operands []string) {
	last := operands[len(operands)-1]
	var a, b vector
	lanewise := func(each func(a, b word, lane int) word) {
		a, b = m.vector(operands[0]), m.vector(operands[1])
		m.set(last, func(lane int) word { return each(a[lane], b[lane], lane) })
	}
	switch name {
	case "MOVQ", "MOVBLZX", "KMOVB":
		m.registers[last] = m.read(operands[0])
	case "LEAQ":
		m.registers[last], _ = m.locate(operands[0])
	case "ANDQ":
		p := m.read(last).(pointer)
		m.registers[last] = pointer{p.region, p.offset & integer(operands[0])}
	case "VPBROADCASTQ":
		m.set(last, func(int) word { return m.read(operands[0]).(word) })
	case "VMOVDQU64", "VMOVDQA64":
		demand(name == "VMOVDQU64" || !strings.Contains(operands[0]+last, "("), "a move that demands alignment")
		mask := uint8(0xff)
		if a = m.vector(operands[0]); len(operands) == 3 {
			if mask, b = m.read(operands[1]).(uint8), m.vector(last); name == "VMOVDQU64" {
				fmt.Fprint(&m.trace, mask)
			}
		}
		m.set(last, func(lane int) word { return []vector{b, a}[mask>>lane&1][lane] })
	case "VPADDQ":
		lanewise(func(a, b word, _ int) word { return b.plus(a) })
	case "VPSUBQ":
		lanewise(func(a, b word, _ int) word { return b.minus(a) })
	case "VPANDQ":
		lanewise(func(mask, b word, _ int) word {
			demand(mask.least.Uint64() == low51 && mask.most.Uint64() == low51, "a mask that is not that of a limb")
			low, _ := b.split(51)
			return low
		})
	case "VPMADD52LUQ", "VPMADD52HUQ":
		sum := m.vector(last)
		lanewise(func(a, b word, lane int) word {
			demand(a.most.BitLen() <= 52 && b.most.BitLen() <= 52, "a factor may have more than 52 bits")
			low, high := a.times(b).split(52)
			if name == "VPMADD52HUQ" {
				return sum[lane].plus(high)
			}
			return sum[lane].plus(low)
		})
	case "VPSLLQ":
		a = m.vector(operands[1])
		m.set(last, func(lane int) word { return a[lane].times(exactly(1 << integer(operands[0]))) })
	case "VPSRLQ":
		a = m.vector(operands[1])
		m.set(last, func(lane int) word { _, high := a[lane].split(uint(integer(operands[0]))); return high })
	case "VPUNPCKLQDQ":
		lanewise(func(_, _ word, lane int) word { return []vector{b, a}[lane%2][lane&^1] })
	case "VPUNPCKHQDQ":
		lanewise(func(_, _ word, lane int) word { return []vector{b, a}[lane%2][lane|1] })
	case "VSHUFI64X2":
		a, b = m.vector(operands[1]), m.vector(operands[2])
		m.set(last, func(lane int) word { return []vector{b, a}[lane/4][integer(operands[0])>>(lane&^1)&3*2+lane%2] })
	default:
		demand(false, "the unknown instruction "+name)
	}
}
