package owner

import (
	"encoding/json"
	"strings"

	"github.com/ark-registry/ark/record"
)

// olderFormat is the format of the files in which releases up to 95d457b7 stored a signed record. There were up to
// three:
//
//	pending    while it had no outcome
//	N.untold   once another command had found it saved
//	X.request  if it was signed for a word, of whose SHA-256 X is the start. So X begins with the RequestID.
const olderFormat = "ark/pending/1"

// completeOlder fills in a Signed entry that was read from a file in olderFormat, which holds only the record.
func (e *Entry) completeOlder() error {
	r, err := record.Parse(e.Record)
	if err == nil {
		e.ID, e.State, e.Version, e.Digest = idOf(r), Signed, r.Version, r.Digest()
	}
	return err
}

// convert replaces a name's older files by entries. Each is removed after its entry is stored, so a crash loses none.
func (f Files) convert(name string) error {
	files, err := f.Files(name, "*.untold", "*.request")
	if err != nil {
		return err
	}
	var requests, untold []string
	worded := map[record.Digest]bool{}
	for _, file := range files {
		if strings.HasSuffix(file, ".untold") {
			untold = append(untold, file)
		} else if e, err := f.read(name, file); err != nil {
			return err
		} else if e != nil {
			requests, worded[e.Digest] = append(requests, file), true
		}
	}
	// The untold files are converted first, while the request files still show which records were signed for a word.
	for _, file := range untold {
		if err := f.convertUntold(name, file, worded); err != nil {
			return err
		}
	}
	for _, file := range requests {
		if err := f.convertRequest(name, file); err != nil {
			return err
		}
	}
	return nil
}

func (f Files) convertUntold(name, file string, worded map[record.Digest]bool) error {
	e, err := f.read(name, file)
	if e != nil && !worded[e.Digest] {
		e.State, e.Status, e.Record = Decided, Saved, nil
		err = f.Put(e)
	}
	if err != nil {
		return err
	}
	return f.Remove(name, file)
}

func (f Files) convertRequest(name, file string) error {
	e, err := f.read(name, file)
	if err != nil {
		return err
	}
	pending, err := f.Signed(name)
	if err != nil {
		return err
	}
	if err := e.ID.UnmarshalText([]byte(file[:min(len(file), len(e.ID.String()))])); err != nil {
		return err
	}
	// If the record is no longer pending, another command has settled it. Whether it won is read when it is asked for.
	if e.Worded = true; pending == nil || string(pending.Record) != string(e.Record) {
		e.State, e.Status, e.Record = Decided, Saved, nil
	}
	var older struct{ Told bool } // that other command has been told "saved" for it
	if text, _ := f.Read(name, file); json.Unmarshal(text, &older) == nil && older.Told && e.State == Decided {
		e.Status = Duplicate
	}
	if err := f.Put(e); err != nil {
		return err
	}
	return f.Remove(name, file)
}
