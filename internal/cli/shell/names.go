package shell

import (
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
	if name, err := record.Readable(typed); err == nil && frozen.IsMarker(name) { // Nobody can claim it, but a rescue may have given it as a stake.
		return name, nil
	}
	return sh.nameBy(record.Canonical, typed)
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
