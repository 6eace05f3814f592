package namefiles

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ark-registry/ark/internal/parallel"
)

// preloadStep is how many names share a transaction, and a look at the directory.
const preloadStep = 1024

// A preload is some packed files of some names, as they were at one time.
type preload struct {
	files  []string
	byName map[string][][]byte // in the order of files, with nil for one that does not exist
}

// Preload reads some files of many names in a few transactions, since a Read by itself costs two calls to the system and a transaction.
// Until done is called, Read gives those files as they were, apart from what is staged. So it is for a caller that commits nothing meanwhile.
func (s *Store) Preload(names []string, files ...string) (done func()) {
	names = slices.DeleteFunc(slices.Clone(names), s.mayBeLoose(len(names)))
	contents := make([][]byte, len(names)*len(files))
	errs := make([]error, (len(names)+preloadStep-1)/preloadStep)
	parallel.For(len(errs), true, func(step int) {
		errs[step] = s.pack.transact(false, func(tx *bbolt.Tx) (err error) {
			index := tx.Bucket(indexBucket).Cursor()
			for i := step * preloadStep * len(files); i < min(len(contents), (step+1)*preloadStep*len(files)) && err == nil; i++ {
				contents[i], err = get(index, names[i/len(files)], files[i%len(files)])
			}
			return err
		})
	})
	p := &preload{files, make(map[string][][]byte, len(names))}
	for i, name := range names {
		if errs[i/preloadStep] == nil { // Otherwise Read meets the error again, and reports it.
			p.byName[name] = contents[i*len(files):]
		}
	}
	s.preloaded.Store(p)
	return func() { s.preloaded.Store(nil) }
}

// find reports whether the preload, which may be nil, knows a file's state.
func (p *preload) find(name, file string) (data []byte, isKnown bool) {
	if p == nil {
		return nil, false
	}
	if i, contents := slices.Index(p.files, file), p.byName[name]; i >= 0 && contents != nil {
		return contents[i], true
	}
	return nil, false
}

// mayBeLoose returns a test of whether a name may have loose files. It is told for how many names it will be asked.
func (s *Store) mayBeLoose(names int) func(name string) bool {
	if names >= preloadStep {
		if entries, err := os.ReadDir(s.dir); err == nil || errors.Is(err, fs.ErrNotExist) {
			listed := map[string]bool{}
			for _, entry := range entries {
				listed[entry.Name()] = true
			}
			return func(name string) bool { return listed[name] || listed["_"+name] }
		}
	}
	return func(name string) bool {
		_, err := os.Stat(s.Path(name, ""))
		return !errors.Is(err, fs.ErrNotExist)
	}
}
