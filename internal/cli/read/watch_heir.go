package read

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// People edit a watch's command line, often because its reports have not been arriving. So a watch that has no place
// of its own yet begins, for each name and each word, at the earliest point that another place in the home holds.

var placeName = regexp.MustCompile(`^watch-[0-9a-f]{16}$`)

// stoppedKept is how long a place goes on counting after its watch has stopped, whatever heirs it has.
// Nothing shows which watch an edited command line belongs to, and a repeated report does less harm than a lost one.
const stoppedKept = 30 * 24 * time.Hour

// inherit fills in a new place from the others in its directory.
func (p *watchPlace) inherit() error {
	others, err := placesIn(filepath.Dir(p.path))
	if err != nil {
		return err
	}
	p.Names, p.Replaces = map[string]reportedName{}, map[string]record.Digest{}
	cursors := map[string]client.Cursor{}
	var fromStart []string
	slices.SortFunc(others, func(a, b *watchPlace) int { return a.touched.Compare(b.touched) })
	for _, other := range others {
		// A place that was left long ago would repeat all that has happened since, so it counts no more once it has an heir.
		// But a home may have several watches of one name, and each must find what was waiting when it is mended. So an heir
		// replaces only one place, which is the one that has been still for longest.
		sum := other.sum()
		counts := func(subject string, isHeld func(*watchPlace) bool) bool {
			if slices.ContainsFunc(others, func(heir *watchPlace) bool { return heir.Replaces[subject] == sum && isHeld(heir) }) {
				return time.Since(other.touched) < stoppedKept
			}
			p.Replaces[subject] = cmp.Or(p.Replaces[subject], sum)
			return true
		}
		for name, r := range other.Names {
			had, found := p.Names[name]
			isEarlier := !found || cmp.Or(cmp.Compare(r.Rescue, had.Rescue), cmp.Compare(r.Version, had.Version)) < 0
			if counts(name, func(heir *watchPlace) bool { return heir.hasName(name) }) && isEarlier {
				p.Names[name] = r
			}
		}
		for _, word := range p.Words {
			if !other.hasWord(word) || !counts("like "+word, func(heir *watchPlace) bool { return heir.hasWord(word) }) {
				continue
			}
			had, found := cursors[word]
			if cursors[word] = other.Cursor; found {
				cursors[word] = had.Earlier(other.Cursor)
			}
			if other.Past {
				fromStart = append(fromStart, word)
			}
		}
	}
	p.beginWords(cursors, fromStart)
	return nil
}

// beginWords sets the one cursor that misses nothing for any word. The words in fromStart have been sought from the
// registry's first claim.
func (p *watchPlace) beginWords(cursors map[string]client.Cursor, fromStart []string) {
	hasPast := !slices.ContainsFunc(p.Words, func(word string) bool { return !slices.Contains(fromStart, word) })
	if p.Past && !hasPast {
		p.hasCursor = true // It is empty, which is the beginning.
		return
	}
	p.Past = hasPast && len(p.Words) > 0
	for _, cursor := range cursors {
		if p.hasCursor {
			cursor = cursor.Earlier(p.Cursor)
		}
		p.Cursor, p.hasCursor = cursor, true
	}
}

func placesIn(dir string) (places []*watchPlace, _ error) {
	entries, err := os.ReadDir(dir)
	if os.IsNotExist(err) {
		return nil, nil
	}
	for _, entry := range entries {
		if !placeName.MatchString(entry.Name()) {
			continue
		}
		p := &watchPlace{path: filepath.Join(dir, entry.Name())}
		info, err := entry.Info()
		if err := cmp.Or(err, p.read()); err != nil {
			return nil, err
		}
		p.touched = info.ModTime()
		places = append(places, p)
	}
	return places, err
}

func (p *watchPlace) hasName(name string) bool {
	_, found := p.Names[name]
	return found
}

// hasWord also holds for a place that has a cursor, but was stored before places listed their words.
func (p *watchPlace) hasWord(word string) bool {
	return slices.Contains(p.Words, word) || p.Words == nil && p.Cursor != ""
}

// sum stands for a place as it is now. It changes whenever that place's watch looks again: see touch.
func (p *watchPlace) sum() record.Digest {
	return sha256.Sum256(fmt.Append(nil, filepath.Base(p.path), p.Cursor, p.Names, p.touched.UnixNano()))
}

// touch shows that the place's watch is still in use, even if it has got no further. It may run beside its heir, and
// have events that only it has yet to deliver.
func (p *watchPlace) touch() error {
	return os.Chtimes(p.path, time.Time{}, time.Now())
}
