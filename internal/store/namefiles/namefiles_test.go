package namefiles_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/store/namefiles"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(t *testing.T, dir string, form namefiles.Form) *namefiles.Store {
	s := namefiles.New(dir, form)
	t.Cleanup(s.Close)
	return s
}

func TestTheLastWriteCountsWhicheverFormItHas(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	loose, packed := open(t, dir, namefiles.Loose), open(t, dir, namefiles.Packed)
	for i, step := range []struct {
		by   *namefiles.Store
		data []byte
	}{
		{loose, []byte("1")}, {packed, []byte("2")}, {packed, bytes.Repeat([]byte("3"), 9000)}, {packed, []byte{}}, {loose, []byte("4")},
		{loose, nil}, {packed, []byte("5")}, {loose, []byte("6")}, {packed, nil},
	} {
		must(0, step.by.Write("con.ark", "note", step.data))
		want := map[string][]string{"con.ark": {"note"}}
		if step.data == nil {
			clear(want)
		}
		for _, s := range []*namefiles.Store{loose, packed} {
			loose.Close()
			packed.Close()
			if data, err := s.Read("con.ark", "note"); !bytes.Equal(data, step.data) || errors.Is(err, fs.ErrNotExist) != (step.data == nil) {
				t.Errorf("after step %d, Read gives %.20q, %v", i, data, err)
			}
			if found := must(s.Scan("n*")); !reflect.DeepEqual(found, want) || !reflect.DeepEqual(must(s.Files("con.ark", "*")), want["con.ark"]) {
				t.Errorf("after step %d, Scan finds %v", i, found)
			}
		}
	}
}

func TestWhatIsStagedEndsWithTheLock(t *testing.T) {
	dir := t.TempDir()
	s, other := open(t, dir, namefiles.Packed), open(t, dir, namefiles.Loose)
	unlock := must(s.TryLock("a.ark"))
	must(0, s.Stage("a.ark", "note", []byte("half")))
	if string(must(s.Read("a.ark", "note"))) != "half" || must(other.TryLock("a.ark")) != nil {
		t.Error("the holder does not see its own change, or is not alone")
	}
	unlock()
	must(other.TryLock("a.ark"))()
	must(0, s.Commit("a.ark"))
	if _, err := s.Read("a.ark", "note"); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
}

func TestADamagedDatabaseIsNotTakenForAnEmptyOne(t *testing.T) {
	dir := t.TempDir()
	s, path := open(t, dir, namefiles.Packed), filepath.Join(dir, "packed", "files.db")
	must(0, s.Write("a.ark", "pending", []byte("x")))
	s.Close()
	sound := must(os.ReadFile(path))
	for _, kept := range []int{0, 2 * os.Getpagesize()} {
		dir := t.TempDir()
		damaged, path := append(sound[:kept:kept], make([]byte, len(sound)-kept)...), filepath.Join(dir, "packed", "files.db")
		must(0, os.Mkdir(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, damaged, 0o600))
		if _, err := open(t, dir, namefiles.Packed).Read("a.ark", "pending"); errors.Is(err, fs.ErrNotExist) || !strings.Contains(fmt.Sprint(err), path) {
			t.Error(err)
		}
	}
}

// writeUntilKilled prints each name whose pair of files has been committed.
func writeUntilKilled(dir string) {
	s := namefiles.New(dir, namefiles.Packed)
	must(s.TryLock("held.ark"))
	for writer := range 200 {
		go func() {
			for n := 0; ; n++ {
				name := fmt.Sprintf("w%d-%d.ark", writer, n)
				must(0, s.Stage(name, "first", make([]byte, 500)))
				must(0, s.Write(name, "second", []byte(name)))
				fmt.Println(name)
			}
		}()
	}
	io.Copy(io.Discard, os.Stdin) // That ends if the parent dies first.
	os.Exit(1)
}

func TestABusyProcessLetsOthersInAndLosesNothingToAKill(t *testing.T) {
	if dir := os.Getenv("NAMEFILES_CHILD"); dir != "" {
		writeUntilKilled(dir)
	}
	t.Parallel()
	dir := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), "NAMEFILES_CHILD="+dir), os.Stderr
	defer must(child.StdinPipe()).Close()
	lines := bufio.NewScanner(must(child.StdoutPipe()))
	must(0, child.Start())
	var confirmed []string
	for len(confirmed) < 1000 && lines.Scan() {
		confirmed = append(confirmed, lines.Text())
	}
	var rest sync.WaitGroup
	rest.Go(func() {
		for lines.Scan() {
			confirmed = append(confirmed, lines.Text())
		}
	})
	s := open(t, dir, namefiles.Packed)
	must(0, s.Write("parent.ark", "note", []byte("x")))
	if must(s.TryLock("held.ark")) != nil {
		t.Error("two processes have one name's lock")
	}
	must(0, child.Process.Kill())
	rest.Wait()
	child.Wait()

	must(s.TryLock("held.ark"))()
	must(s.Read("parent.ark", "note"))
	found := must(s.Scan("first", "second"))
	for _, name := range confirmed {
		if found[name] == nil {
			t.Fatalf("%s was confirmed, and is lost", name)
		}
	}
	for name, files := range found {
		if len(files) != 2 {
			t.Fatalf("%s has only %v", name, files)
		}
	}
}

func TestAPreloadChangesNoAnswer(t *testing.T) {
	dir := t.TempDir()
	loose, s := open(t, dir, namefiles.Loose), open(t, dir, namefiles.Packed)
	names := []string{"con.ark", "a.ark", "staged.ark", "absent.ark"}
	for i := range 1500 {
		names = append(names, fmt.Sprintf("n%d.ark", i))
	}
	for i, name := range names {
		if name != "absent.ark" {
			must(0, errors.Join(s.Stage(name, "note", bytes.Repeat([]byte(name), i%50)), s.Stage(name, "other", []byte(name))))
		}
	}
	must(0, errors.Join(s.Commit(names...), loose.Write("con.ark", "note", []byte("loose")), loose.Write("a.ark", "none", []byte("loose"))))
	must(0, s.Stage("staged.ark", "note", nil))
	readAll := func() (all []string) {
		for _, name := range names {
			for _, file := range []string{"none", "note", "other"} {
				data, err := s.Read(name, file)
				all = append(all, fmt.Sprint(string(data), err))
			}
		}
		return all
	}
	want := readAll()
	for _, some := range [][]string{names[:5], names} { // A long list has its loose files found in another way.
		done := s.Preload(some, "none", "note")
		if !reflect.DeepEqual(readAll(), want) {
			t.Errorf("a preload of %d names changes what is read", len(some))
		}
		done()
	}
	must(0, s.Write("absent.ark", "note", []byte("new")))
	must(s.Read("absent.ark", "note"))
}
