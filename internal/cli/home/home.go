// Package home is what ark keeps between its runs: the registry to use, the changes of roster that it has heard, keys, and notes about
// names. It also connects a command to that registry, so that every command starts from the rosters that the home knows.
//
// The home directory holds:
//
//	genesis.json          the registry to use; without it, the one in dev/, or else the one in SystemDir
//	genesis.rosters       changes of roster that were handed out beside it, if any
//	owner.key, owner.pub  the key to sign with when none is named
//	dev/                  the registry of "ark dev"
//	ID/heard-X.rosters    the certified changes to that registry's roster, as far as they have been seen; see package heard
//	ID/signed             the drafts of rosters that offline keys have signed here
//	ID/rescue-N-KEY       the fingerprint of the one plan for the registry's Nth rescue that an offline key has signed here
//	ID/last-audit-N       the checkpoint of shard N that "ark audit" last found sound, which the next must extend
//	ID/fork-*, rival-*    evidence of a second history, from "ark audit" and "ark lookup"
//	ID/scan-X             how far "ark list --key" has searched the ledger for some keys' names
//	ID/NAME/N.cert        the certificate of version N of a name; N.X.cert is that of a record X which had that version before a rescue
//	ID/NAME/seen          the version and digest of the record last shown or written here; seen-N after a rescue to roster N
//	ID/NAME/wanted        release 691265f4 has drafted or sent a claim here, so the name is one of "ark list"
//	ID/NAME/keys          the public keys that have been used here for a name, which is then one of "ark list"
//	ID/NAME/pending       the entry of a request whose signed record has no outcome yet; see package owner
//	ID/NAME/X.entry       the entry of a request that another command has found saved, or of a finished row of "ark bulk"
//	ID/bulk/X             the word that ties the runs of "ark bulk" with one input together
//	ID/packed/            the files of ID/NAME that commands for many names have written; see package namefiles
//	ID/locks/             empty files, through which commands take turns at a name
package home

import (
	"cmp"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/heard"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// A Home is the home directory of one run of a command, with the global flags that say how to reach its registry.
type Home struct {
	*shell.Shell
	Dir, GenesisPath string
	Mirrors          []string
	Timeout          time.Duration

	Opened     map[string]record.Signer // the keys that have been read, by file
	OnProgress func(client.Progress)    // client.Config.Progress for the command's write, if it makes one
	Client     *client.Client           // if it is set, Connected uses it, and dials nothing

	// Form is how the command writes its files about names. One that sets it to Packed, before it uses any, must commit its notes.
	Form   namefiles.Form
	stores sync.Map // of *namefiles.Store, by registry
	whole  *Home    // whose stores this one uses, if it is from NotingTo

	sponsorKey   string // These two are the flags of RegisterSponsor.
	sponsorSeats []int

	defaultPublic atomic.Pointer[record.PublicKey] // of DefaultKey, once it has been read
	unlisted      error                            // why MyNames has left names out
	labelsWarning sync.Once
}

// NotingTo returns the home for one of a command's many names, whose notes and warnings are kept apart.
func (h *Home) NotingTo(notes io.Writer) *Home {
	return &Home{Shell: &shell.Shell{Stderr: notes}, Dir: h.Dir, GenesisPath: h.GenesisPath, Mirrors: h.Mirrors, Timeout: h.Timeout, whole: h}
}

// SystemDir is where a server's genesis file, keys and configuration are installed.
const SystemDir = "/etc/ark"

// DefaultDir returns the directory to use without --home.
func DefaultDir() string { return cmp.Or(heard.DefaultRoot(), ".ark") }

// DevDir returns the directory of the registry of "ark dev".
func (h *Home) DevDir() string { return filepath.Join(h.Dir, "dev") }

// DefaultKey returns the path of the key to sign with when none is named.
func (h *Home) DefaultKey() string { return filepath.Join(h.Dir, "owner.key") }

// RegistryPath names a file that belongs to one registry.
func (h *Home) RegistryPath(v *cert.Verifier, parts ...string) string {
	return filepath.Join(heard.Dir(h.Dir, v.ID()), filepath.Join(parts...))
}

// ServerDir returns the directory for a server's data: the one that was chosen, or else one under the registry's
// directory in the home. If a server that runs as root created that parent directory as its own, the home's owner would
// be locked out of it.
func (h *Home) ServerDir(v *cert.Verifier, chosen, name string) (string, error) {
	if chosen != "" {
		return chosen, nil
	}
	return h.RegistryPath(v, name), files.MakeDir(h.RegistryPath(v))
}

// FileName returns how a name is spelt at the start of a file's name.
func FileName(name string) string { return namefiles.FileName(name) }

// Files returns the files that the home has about the names of a registry.
func (h *Home) Files(v *cert.Verifier) *namefiles.Store {
	h = cmp.Or(h.whole, h)
	store, ok := h.stores.Load(v.ID())
	if !ok {
		store, _ = h.stores.LoadOrStore(v.ID(), namefiles.New(h.RegistryPath(v), h.Form))
	}
	return store.(*namefiles.Store)
}

// NamePath names a file in a name's directory.
func (h *Home) NamePath(v *cert.Verifier, name, file string) string {
	return h.Files(v).Path(name, file)
}

// ShowsClaimed reports whether anything here shows that a name has been claimed, so that a lookup gives nothing away.
func (h *Home) ShowsClaimed(v *cert.Verifier, name string) bool {
	if seen, _ := h.LastSeenEver(v, name); name == record.RosterName || seen.Version > 0 {
		return true
	}
	certificates, _ := h.Files(v).Files(name, "*.cert")
	return len(certificates) > 0
}
