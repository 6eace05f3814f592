package lookalike

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mtibben/confusables"

	"github.com/ark-registry/ark/record"
)

// lettersForASlip is the shortest word for which a name one typing mistake away counts as alike, and
// lettersForASlipWithin the same for a name that contains such a spelling. With shorter words, most such names are
// ordinary words of their own.
const lettersForASlip, lettersForASlipWithin = 5, 6

// A Word is a brand or a title that somebody may imitate.
type Word struct {
	label  string // as people write it
	shapes [][]rune
}

// NewWord takes anything that could be claimed as a name.
func NewWord(text string) (Word, error) {
	name, err := record.Canonical(text)
	if err != nil {
		return Word{}, err
	}
	if name == record.RosterName {
		return Word{}, fmt.Errorf("%s is not a word", text)
	}
	label := labelOf(name)
	return Word{label, shapes(label)}, nil
}

func (w Word) String() string { return w.label }

// Likeness says how a canonical name resembles the first of some words that it does resemble. It returns "" if there is none.
func Likeness(name string, words []Word) string {
	label := labelOf(name)
	seen := shapes(label)
	for _, w := range words {
		letters := utf8.RuneCountInString(w.label)
		switch {
		case label == w.label:
			return "is " + w.label
		case w.matches(seen, slices.Equal):
			return "looks like " + w.label
		case w.matches(seen, func(word, name []rune) bool { return strings.Contains(string(name), string(word)) }):
			return "has " + w.label + " in it, or letters that look like it"
		case letters >= lettersForASlip && w.matches(seen, func(word, name []rune) bool { return slips(word, name, false) <= 1 }):
			return "is one slip from " + w.label
		case letters >= lettersForASlipWithin && w.matches(seen, func(word, name []rune) bool { return slips(word, name, true) <= 1 }):
			return "has " + w.label + " in it, with one slip"
		}
	}
	return ""
}

// matches reports whether a test holds for some shape of the word and some shape of a name.
func (w Word) matches(seen [][]rune, test func(word, name []rune) bool) bool {
	return slices.ContainsFunc(w.shapes, func(word []rune) bool {
		return slices.ContainsFunc(seen, func(name []rune) bool { return test(word, name) })
	})
}

func labelOf(name string) string {
	if strings.HasPrefix(name, "xn--") {
		name = Unicode(name)
	}
	return strings.TrimSuffix(name, record.Suffix)
}

// standIns maps the ASCII letters that imitators use to those that they pass for. Unicode's tables have only some.
var standIns = strings.NewReplacer("-", "", "0", "o", "1", "l", "i", "l", "3", "e", "4", "a", "5", "s")

// joined makes one letter of two that pass for it. That swallows a letter of a word which ends or begins within the
// pair, as "solar" does in "solarnews". So labels are compared both with it and without.
var joined = strings.NewReplacer("rn", "m", "vv", "w")

// shapes reduces a label to forms that are the same for labels which differ only in hyphens, accents and letters that
// pass for one another.
func shapes(label string) (forms [][]rune) {
	if strings.ContainsFunc(label, func(r rune) bool { return r > unicode.MaxASCII }) {
		label = strings.Map(func(r rune) rune {
			if unicode.Is(unicode.Mn, r) {
				return -1
			}
			return unicode.ToLower(r)
		}, confusables.Skeleton(label))
	}
	label = standIns.Replace(label)
	for _, form := range slices.Compact([]string{joined.Replace(label), label}) {
		forms = append(forms, []rune(form))
	}
	return forms
}

// slips counts the letters that must be added, dropped, changed or swapped with a neighbour to turn word into label, or else into the
// nearest stretch within it.
func slips(word, label []rune, within bool) int {
	// This is the table of edit distances. Each row has, for every prefix of word, the distance to the label's letters
	// so far.
	size := len(word) + 1
	cells := make([]int, 3*size)
	older, old, row := cells[:size], cells[size:2*size], cells[2*size:]
	for i := range row {
		row[i] = i
	}
	least := len(word)
	for j, letter := range label {
		older, old, row = old, row, older
		if row[0] = j + 1; within {
			row[0] = 0
		}
		for i, wanted := range word {
			change := old[i]
			if letter != wanted {
				change++
			}
			row[i+1] = min(change, old[i+1]+1, row[i]+1)
			if isSwapped := i > 0 && j > 0 && word[i-1] == letter && label[j-1] == wanted; isSwapped {
				row[i+1] = min(row[i+1], older[i-1]+1)
			}
		}
		least = min(least, row[len(word)])
	}
	if within {
		return least
	}
	return row[len(word)]
}
