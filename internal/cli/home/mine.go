package home

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// A mirror's index of keys can leave a name out, and has none that its owner has lost. So the home directory notes each name that is
// its user's, with the public keys that they have used for it.

// NoteMine adds to the keys that the user is known to hold for a name.
func (h *Home) NoteMine(v *cert.Verifier, name string, keys []record.PublicKey) {
	known := h.KeysFor(v, name)
	keys = slices.DeleteFunc(slices.Clone(keys), func(key record.PublicKey) bool { return slices.Contains(known, key) })
	if len(keys) == 0 || name == record.RosterName {
		return
	}
	var text []byte
	for _, key := range append(known, keys...) {
		text = fmt.Appendln(text, key.Checksummed())
	}
	if err := WriteNote(h.NamePath(v, name, "keys"), keysFormat, text); err != nil {
		h.Notef("warning: %s will be missing from \"ark list\": %v", name, err)
	}
}

// NoteWanted marks a name for which a claim has been drafted, signed or sent here, and has no outcome.
func (h *Home) NoteWanted(v *cert.Verifier, name string) {
	if err := WriteNote(h.NamePath(v, name, "wanted"), wantedFormat, nil); err != nil {
		h.Notef("warning: do not run \"ark list\" or \"ark watch\" until the claim of %s has an outcome: %v", name, err)
	}
}

// stillSecret reports whether a name is wanted, and nothing here shows that it has been claimed. A lookup would give it away.
func (h *Home) stillSecret(v *cert.Verifier, name string) bool {
	return len(h.FilesOf(v, name, "wanted")) > 0 && len(h.FilesOf(v, name, "*.cert")) == 0 && h.LastSeen(v, name).Version == 0
}

// NoteIfMine notes a name whose owner includes the default key, as it may after a transfer made elsewhere.
func (h *Home) NoteIfMine(v *cert.Verifier, r *record.Record) {
	key, err := keyfile.Public(keyfile.PublicPath(h.DefaultKey()))
	if err == nil && slices.Contains(r.Owner.Keys, key) {
		h.NoteMine(v, r.Name, []record.PublicKey{key})
	}
}

// KeysFor returns the keys that have been used here for any of some names, once each. To parse a key is to check a point of the curve,
// which costs more than to read its note, so no key is parsed twice.
func (h *Home) KeysFor(v *cert.Verifier, names ...string) []record.PublicKey {
	texts, errs := make([]string, len(names)), make([]error, len(names))
	parallel.For(len(names), len(names) > 1, func(i int) { texts[i], errs[i] = ReadNote(h.NamePath(v, names[i], "keys"), keysFormat) })
	var words []string
	known := map[string]bool{}
	for i, text := range texts {
		if errs[i] != nil {
			h.Notef("warning: %v", errs[i])
		}
		for word := range strings.FieldsSeq(text) {
			if !known[word] {
				words, known[word] = append(words, word), true
			}
		}
	}
	keys := make([]record.PublicKey, len(words))
	parallel.For(len(words), len(words) > 1, func(i int) {
		if key, err := record.ParsePublicKey(words[i]); err == nil {
			keys[i] = key
		}
	})
	return slices.DeleteFunc(keys, func(key record.PublicKey) bool { return key == record.PublicKey{} })
}

// MyNames returns the names that NoteMine has been told of, in order, but for those that must not be looked up.
func (h *Home) MyNames(v *cert.Verifier) []string {
	return slices.DeleteFunc(h.NamesWith(v, "keys"), func(name string) bool {
		secret := h.stillSecret(v, name)
		if secret {
			h.Notef("%s is left out: its claim has no outcome here, and a lookup would give the name away.\n"+
				"Make the claim again or, once you know that it is saved, run: ark lookup %[1]s", name)
		}
		return secret
	})
}
