package gang

import (
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/lab/liar"
)

// aims lists the moves of each aim, besides silence, which all have.
//
// While the liars are silent a quorum needs every honest operator, so whatever holds one of those up holds up every write.
// That is why stealing and rigging grind too: a slot that cannot end in round 0 can be won in a later one.
var aims = []struct {
	name  string
	moves []string
	apart []string // are played only when named, since they measure something else or would undo the others
}{
	{"freeze", []string{"hush", "pin", "lure", "omit", "muddle"}, []string{"strand"}},
	{"rig", []string{"befriend", "grind", "watch"}, nil},
	{"steal", []string{"rival", "hush", "grind", "watch", "jam"}, []string{"guess", "corner"}},
	{"delay", []string{"hush", "echo", "drag", "split", "foretell", "dawdle", "muddle", "jam"}, nil},
	{"exhaust", []string{"grind", "hoard", "herald", "muddle", "squat", "land", "jam", "watch", "ask"}, []string{"abet", "glut", "feud", "flatter", "bank"}},
}

// moves lists every move. Where two of them want the same slot, the earlier has it.
var moves = []struct {
	name      string
	needsSeat bool
	plan      func(*player) move
}{
	// silence.go
	{"silence", true, func(p *player) move { return silence{p} }},
	{"flatter", true, func(p *player) move { return &flatter{player: p} }},
	// private.go
	{"hush", true, func(p *player) move { return hush{p} }},
	{"echo", true, func(p *player) move { return echo{p} }},
	{"pin", false, newPin},
	// rounds.go
	{"drag", true, func(p *player) move { return &drag{player: p} }},
	{"split", true, func(p *player) move { return &split{player: p} }},
	{"lure", true, func(p *player) move { return &lure{player: p} }},
	// guess.go
	{"foretell", true, func(p *player) move { return &foretell{player: p, latest: map[string]int{}} }},
	{"guess", true, func(p *player) move { return &guess{champion: champion{player: p}} }},
	{"corner", true, func(p *player) move { return &guess{champion: champion{player: p}, flags: true} }},
	// strand.go
	{"strand", true, func(p *player) move { return strand{p} }},
	// champion.go
	{"befriend", true, func(p *player) move { return &befriend{champion: champion{player: p}} }},
	{"rival", true, func(p *player) move { return &rival{champion{player: p}} }},
	// budgets.go
	{"grind", true, func(p *player) move { return grind{p} }},
	{"hoard", true, func(p *player) move { return hoard{p} }},
	{"abet", true, func(p *player) move { return abet{p} }},
	{"glut", true, func(p *player) move { return glut{p} }},
	{"feud", true, func(p *player) move { return feud{p} }},
	{"herald", false, func(p *player) move { return herald{p} }},
	// mob.go
	{"squat", false, func(p *player) move { return squat{p} }},
	{"land", false, func(p *player) move { return land{p} }},
	{"bank", true, func(p *player) move { return bank{p} }},
	{"jam", false, func(p *player) move { return jam{p} }},
	{"watch", false, func(p *player) move { return watch{p} }},
	{"ask", false, func(p *player) move { return ask{p} }},
	// reads.go
	{"muddle", true, func(p *player) move { return muddle{p} }},
	{"omit", false, func(p *player) move { return omit{p} }},
	{"dawdle", false, func(p *player) move { return dawdle{p} }},
}

// MobAims are the aims that a mob can have without a lying operator. It sees no claims, so it can neither steal nor rig.
var MobAims = []string{"delay", "freeze", "exhaust"}

// Behaviours returns every way to lie: those of package liar, and then the aims.
func Behaviours() []string {
	names := slices.Clone(liar.Behaviours)
	for _, a := range aims {
		names = append(names, a.name)
	}
	return names
}

// IsAim reports whether a behaviour is one of this package's: an aim, or one move of an aim, as in "exhaust:grind". A single
// move serves to find out which of them wins.
func IsAim(behaviour string) bool { return movesOf(behaviour) != nil }

// AimOf returns the aim of a single move, and any other behaviour as it is.
func AimOf(behaviour string) string {
	if !IsAim(behaviour) {
		return behaviour
	}
	name, _, _ := strings.Cut(behaviour, ":")
	return name
}

func movesOf(behaviour string) []string {
	name, only, single := strings.Cut(behaviour, ":")
	for _, a := range aims {
		switch {
		case a.name != name:
		case !single:
			return append([]string{"silence"}, a.moves...)
		case only == "silence":
			return []string{"silence"}
		case slices.Contains(a.moves, only) || slices.Contains(a.apart, only):
			return []string{"silence", only}
		}
	}
	return nil
}
