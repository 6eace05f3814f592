package agree

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A transcript has one event on each line, then "=>", and then all that the operator does about it. Operators are named by
// their rank in the slot, and records by a letter.
//
//	begin A               it has validated its first record
//	0-6 vote 1 A          it hears these operators in round 1; likewise "endorsement" and "proposal"
//	proof 1 A             it is shown a whole proof
//	grounds 0-4 A         it is shown round-0 votes, with a proposal
//	lacks A, holds A      it has not, or has now, the body; it starts with all
//	wipe 0                that operator has a new incarnation, which all list from now on
//	panel without 0-3     these are neither ranked nor waited for
//	restart               it keeps only what it has said
//	wait 200ms
//	blamed 8-11           checks whom it has blamed so far
func play(t *testing.T, transcript string) {
	t.Helper()
	p := &player{now: time.Second, lacking: map[record.Digest]bool{}, incarnations: make([]uint64, thirteen)}
	p.view = View{Size: thirteen, Panel: thirteen.All(), Awaited: thirteen.All(), Grace: 200 * time.Millisecond}
	p.restart()
	p.view.Self = p.seat(12)
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		event, want, _ := strings.Cut(line, "=>")
		p.did = nil
		p.apply(strings.Fields(event))
		p.settle()
		if got := strings.Join(p.did, ", "); got != strings.TrimSpace(want) {
			t.Fatalf("after %q: got %q, want %q", strings.TrimSpace(event), got, strings.TrimSpace(want))
		}
	}
}

const thirteen = roster.Size(13)

// A player is the Host of the slot under test.
type player struct {
	slot         *Slot
	view         View
	now          time.Duration
	lacking      map[record.Digest]bool
	incarnations []uint64

	said    []cert.Entry
	echoed  int // how much of that has come back durable
	blamed  roster.Set
	decided bool
	did     []string
}

func (p *player) Holds(d record.Digest) bool { return !p.lacking[d] }
func (p *player) Draft() record.Digest       { return record.Digest{} }
func (p *player) Blame(seats roster.Set)     { p.blamed |= seats }

func (p *player) Say(e cert.Entry) {
	p.said, p.did = append(p.said, e), append(p.did, fmt.Sprint(e.Kind, " ", e.Round, " ", letter(e.Digest)))
}

func (p *player) apply(words []string) {
	switch words[0] {
	case "begin":
		p.slot.Begin(p, digest(words[1]))
	case "proof":
		p.slot.HearQuorum(&cert.Quorum{Entry: p.entry("vote", words[1], words[2])})
	case "grounds":
		var votes []cert.Signed
		for seat := range p.seats(words[1]).Seats() {
			votes = append(votes, *p.signed(seat, p.entry("vote", "0", words[2])))
		}
		p.slot.HearGrounds(votes)
	case "lacks", "holds":
		p.lacking[digest(words[1])] = words[0] == "lacks"
	case "wipe":
		p.incarnations[p.seat(number(words[1]))]++
	case "panel":
		p.view.Panel &^= p.seats(words[2])
		p.view.Awaited = p.view.Panel
	case "restart":
		p.restart()
	case "wait":
		d, _ := time.ParseDuration(words[1])
		p.now += d
	case "blamed":
		if want := p.seats(words[1]); p.blamed != want {
			p.did = append(p.did, fmt.Sprintf("blamed seats %b, not %b", p.blamed, want))
		}
	default:
		for seat := range p.seats(words[0]).Seats() {
			if _, clash := p.slot.HearSigned(p.signed(seat, p.entry(words[1], words[2], words[3]))); clash != nil {
				p.did = append(p.did, "clash "+words[0])
			}
		}
	}
}

// settle steps the slot, and gives it back what it says, until it has nothing more to say.
func (p *player) settle() {
	for p.slot.Step(p, p.now); p.echoed < len(p.said); p.echoed++ {
		p.slot.HearSigned(p.signed(p.view.Self, p.said[p.echoed]))
		p.slot.Step(p, p.now)
	}
	if e := p.slot.Decided(); e != nil && !p.decided {
		p.decided, p.did = true, append(p.did, fmt.Sprint("decided ", e.Round, " ", letter(e.Digest)))
	}
}

func (p *player) restart() {
	p.slot, p.echoed = new(Slot), 0
	p.slot.Init(record.Slot{Name: record.HashName("example.ark"), Version: 1}, &p.view, false)
	for i := range p.said {
		p.slot.Restore(&p.said[i])
	}
}

func (p *player) entry(kind, round, record string) cert.Entry {
	kinds := map[string]cert.Kind{"vote": cert.Vote, "endorsement": cert.Endorsement, "proposal": cert.Proposal}
	return cert.Entry{Kind: kinds[kind], Round: uint32(number(round)), Slot: p.slot.ID, Digest: digest(record)}
}

// signed needs no signature: a Slot is given only what has been verified.
func (p *player) signed(seat int, e cert.Entry) *cert.Signed {
	return &cert.Signed{Entry: e, Member: cert.Member{Header: &cert.Header{Roster: 1, Seat: seat, Incarnations: slices.Clone(p.incarnations)}}}
}

func (p *player) seat(rank int) int { return p.slot.ranking()[rank] }

func (p *player) seats(ranks string) (seats roster.Set) {
	first, last, ok := strings.Cut(ranks, "-")
	if !ok {
		last = first
	}
	for rank := number(first); rank <= number(last); rank++ {
		seats = seats.With(p.seat(rank))
	}
	return seats
}

func number(word string) int {
	n, err := strconv.Atoi(word)
	if err != nil {
		panic(err)
	}
	return n
}

func digest(letter string) (d record.Digest) {
	if letter != "nil" {
		d[0] = letter[0]
	}
	return d
}

func letter(d record.Digest) string {
	if d.IsZero() {
		return "nil"
	}
	return string(d[:1])
}

func TestALiarsIncarnationsLeaveOneTally(t *testing.T) {
	var b ballot
	for i := range byte(100) {
		b.add(record.Digest{1, i}, &Source{header: &cert.Header{Seat: 3}}, 0)
	}
	if len(b.tallies) != 1 {
		t.Errorf("one operator has %d tallies", len(b.tallies))
	}
}

// A coordinator that is always low in the ranking, or always the same, would be worth corrupting.
func TestEveryOperatorRanksFirstAsOften(t *testing.T) {
	const slots = 13_000
	var first [thirteen]int
	for version := range uint64(slots) {
		s := Slot{ID: record.Slot{Version: version}, view: &View{Size: thirteen}}
		first[s.highest(thirteen.All())]++
	}
	if slices.Min(first[:]) < 880 || slices.Max(first[:]) > 1120 {
		t.Errorf("of %d slots, each seat ranks first in %v", slots, first)
	}
}
