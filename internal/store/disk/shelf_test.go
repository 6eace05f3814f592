package disk

import (
	"strconv"
	"strings"
	"testing"
)

type countedFile struct {
	*strings.Reader
	open *int
}

func (f countedFile) Close() error { *f.open--; return nil }

func TestAShelfKeepsFewFilesOpenAndClosesNoneInUse(t *testing.T) {
	open := 0
	shelf := NewShelf(3, func(name string) (Reader, error) {
		open++
		return countedFile{strings.NewReader(name), &open}, nil
	})
	for i := range 10 {
		_ = shelf.With(strconv.Itoa(i), func(Reader) {})
	}
	if open != 3 {
		t.Errorf("%d files are open", open)
	}
	_ = shelf.With("9", func(Reader) {
		if shelf.Close(); open != 1 {
			t.Errorf("%d files are open while one is read", open)
		}
	})
	if _ = shelf.With("0", func(Reader) {}); open != 0 {
		t.Errorf("%d files stay open", open)
	}
}
