package home

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// The home directory notes each name that is its user's, with the public keys that they have used for it. A mirror's
// index of keys would not do: it can leave a name out, and lacks the names that their owner has lost.

// NoteMine makes a name one of MyNames, and adds to the keys that the user is known to hold for it. There are none if they are kept elsewhere.
func (h *Home) NoteMine(v *cert.Verifier, name string, keys []record.PublicKey) {
	if name == record.RosterName {
		return
	}
	known, err := h.readNoteOn(v, name, "keys", keysFormat)
	words := strings.Fields(known)
	had := len(words)
	for _, key := range keys {
		if word := key.Checksummed(); !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	if err == nil && (len(words) > had || had == 0) {
		err = h.writeNoteOn(v, name, "keys", keysFormat, []byte(strings.Join(words, "\n")+"\n"))
	}
	if err != nil {
		h.Notef("warning: %s will be missing from \"ark list\": %v", name, err)
	}
}

// NoteIfMine notes a name whose owner includes the default key, as it may after a transfer made elsewhere.
func (h *Home) NoteIfMine(v *cert.Verifier, r *record.Record) {
	key := cmp.Or(h.whole, h).defaultPublic.Load()
	if key == nil {
		key = new(h.readDefaultPublic()) // It is zero if there is none, so that the files are not sought again for each name.
		cmp.Or(h.whole, h).defaultPublic.Store(key)
	}
	if *key != (record.PublicKey{}) && slices.Contains(r.Owner.Keys, *key) {
		h.NoteMine(v, r.Name, []record.PublicKey{*key})
	}
}

// readDefaultPublic returns the public half of the default key, or zero. People often copy only the private file, so
// the .pub file is read only if that one is missing or encrypted.
func (h *Home) readDefaultPublic() record.PublicKey {
	key, err := keyfile.Public(h.DefaultKey())
	if err == nil {
		return key
	}
	path := keyfile.PublicPath(h.DefaultKey())
	if key, unread := keyfile.Public(path); unread == nil {
		return key
	}
	if errors.Is(err, keyfile.ErrEncrypted) {
		h.Notef("warning: your key is encrypted, so this cannot tell which names are yours, for \"ark list\" and "+
			"\"ark watch\". Run \"ark pubkey\" once, which writes %s.", path)
	}
	return record.PublicKey{}
}

// KeysFor returns the keys that have been used here for any of some names, once each. To parse a key is to check a point of the curve,
// which costs more than to read its note, so no key is parsed twice.
func (h *Home) KeysFor(v *cert.Verifier, names ...string) []record.PublicKey {
	texts, errs := make([]string, len(names)), make([]error, len(names))
	parallel.For(len(names), len(names) > 1, func(i int) { texts[i], errs[i] = h.readNoteOn(v, names[i], "keys", keysFormat) })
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

// MyNames returns, in order, the names that NoteMine has been told of, and those with a write that has no outcome. Some may never have been
// claimed, so see ShowsClaimed before a lookup. If the home cannot be read whole, Connected ends with that error.
func (h *Home) MyNames(v *cert.Verifier) []string {
	found, err := h.Files(v).Scan("keys", "pending", "wanted")
	if h.unlisted = err; err != nil {
		h.Notef("warning: names may be missing: %v", err)
	}
	delete(found, record.RosterName)
	return slices.Sorted(maps.Keys(found))
}

// Unlisted returns why MyNames has left names out, if the home could not be read whole.
func (h *Home) Unlisted() error { return h.unlisted }
