package shell

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// OwnedName is Name, for a command that cannot be used on the roster.
func (sh *Shell) OwnedName(typed string) (string, error) {
	if typed == record.RosterName {
		return "", exit.Errorf(exit.Usage, "the roster is changed with \"ark roster\"")
	}
	return sh.Name(typed)
}

// Name makes what was typed canonical, and warns if it could be taken for another name.
func (sh *Shell) Name(typed string) (string, error) {
	if name, isMarker := markerName(typed); isMarker { // A change to all of a key's names must not give up a frozen write.
		return "", fmt.Errorf(`%w %q: it is a rescue's. If it is your thaw token in a frozen version, see "ark renew" first; only "ark release" gives it up`, record.ErrBadName, name)
	}
	return sh.nameBy(record.Canonical, typed)
}

// NameToRelease is OwnedName, but also takes a thaw token that a rescue has given.
func (sh *Shell) NameToRelease(typed string) (string, error) {
	if name, isMarker := markerName(typed); isMarker {
		sh.Notef(`warning: this gives up any write that was saved in a frozen version. First see what "ark renew" says, in every home.`)
		return name, nil
	}
	return sh.OwnedName(typed)
}

func markerName(typed string) (name string, isMarker bool) {
	name, err := record.Readable(typed)
	return name, err == nil && frozen.IsMarker(name)
}

// NameToRead is Name for one that may be newer than this program's tables of Unicode.
func (sh *Shell) NameToRead(typed string) (string, error) { return sh.nameBy(record.Readable, typed) }

func (sh *Shell) nameBy(canonical func(string) (string, error), typed string) (string, error) {
	name, err := canonical(typed)
	if err != nil {
		return "", err
	}
	if warning := lookalike.Warning(name); warning != "" {
		sh.Notef("warning: look-alike name: %s is written %s. %s", name, lookalike.Unicode(name), warning)
	}
	return name, nil
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// Quoted returns a word as it has to be typed into a shell.
func Quoted(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
