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
//	holds A B             it has these bodies, and has found them valid in this order
//	0-6 vote 1 A          it hears these operators in round 1; likewise "endorsement" and "proposal", which for nil is a pass
//	proof 1 A             it is shown a whole proof; likewise "certificate"
//	wipe 0                that operator has a new incarnation, which all list from now on
//	reseat                all sign under the next roster from now on
//	absent 0-3            these are not heard from; "convicted" are also known to lie
//	checkpoint            it is eager, and lingers for 30 graces
//	concede               the slot has stalled
//	restart               it keeps only what it has said, and the bodies
//	wait 200ms
//
// It is shown to need a body only the first time that it does.
func play(t *testing.T, transcript string) {
	t.Helper()
	p := &player{now: time.Second, roster: 1, incarnations: make([]uint64, thirteen)}
	p.view = View{Size: thirteen, Grace: 200 * time.Millisecond}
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
	roster       uint64
	held, needed []record.Digest
	incarnations []uint64

	said    []cert.Entry
	echoed  int // how much of that has come back durable
	decided bool
	did     []string
}

func (p *player) Draft() record.Digest { return record.Digest{} }

func (p *player) Need(d record.Digest) {
	if !slices.Contains(p.needed, d) {
		p.needed, p.did = append(p.needed, d), append(p.did, "need "+strings.Replace(letter(d), "nil", "another", 1))
	}
}

func (p *player) Show(to roster.Set, proof *cert.Quorum, credential *cert.Signed) {
	var ranks []int
	for rank := range int(thirteen) {
		if to.Has(p.seat(rank)) {
			ranks = append(ranks, rank)
		}
	}
	if proof != nil {
		p.did = append(p.did, fmt.Sprint("show proof ", proof.Round, " ", letter(proof.Digest), " to ", ranks))
	} else {
		p.did = append(p.did, fmt.Sprint("show credential ", letter(credential.Digest), " to ", ranks))
	}
}

func (p *player) Say(e cert.Entry) {
	p.said, p.did = append(p.said, e), append(p.did, fmt.Sprint(e.Kind, " ", e.Round, " ", letter(e.Digest)))
}

func (p *player) apply(words []string) {
	switch words[0] {
	case "holds":
		for _, word := range words[1:] {
			p.held = append(p.held, digest(word))
			p.slot.Hold(digest(word))
		}
	case "proof":
		p.slot.HearQuorum(&cert.Quorum{Entry: p.entry("vote", words[1], words[2])})
	case "certificate":
		p.slot.HearQuorum(&cert.Quorum{Entry: p.entry("endorsement", words[1], words[2])})
	case "wipe":
		p.incarnations[p.seat(number(words[1]))]++
	case "reseat":
		p.roster++
	case "convicted":
		p.view.Convicted |= p.seats(words[1])
		p.view.Absent |= p.view.Convicted
	case "absent":
		p.view.Absent |= p.seats(words[1])
	case "checkpoint":
		p.view.Eager, p.view.Linger = true, 30
	case "concede":
		p.slot.Concede()
	case "restart":
		p.restart()
	case "wait":
		d, _ := time.ParseDuration(words[1])
		p.now += d
	default:
		for seat := range p.seats(words[0]).Seats() {
			if clash := p.slot.HearSigned(p.signed(seat, p.entry(words[1], words[2], words[3]))); clash != nil {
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
	for _, d := range p.held {
		p.slot.Hold(d)
	}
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
	return &cert.Signed{Entry: e, Member: cert.Member{Header: &cert.Header{Roster: p.roster, Seat: seat, Incarnations: slices.Clone(p.incarnations)}}}
}

func (p *player) seat(rank int) int { return Ranking(p.slot.ID, thirteen)[rank] }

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
		first[Ranking(record.Slot{Version: version}, thirteen)[0]]++
	}
	if slices.Min(first[:]) < 880 || slices.Max(first[:]) > 1120 {
		t.Errorf("of %d slots, each seat ranks first in %v", slots, first)
	}
}
