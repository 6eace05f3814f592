package tree

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/disk"
)

const (
	// unsavedShare sets how often images are written: memory may hold one unsaved version for every unsavedShare names
	// in images. A start replays an eighth as many versions as there are names. The part that is written next has twice
	// the average waiting, so each new version costs the writing of about 9 entries, or 17 if all go to one part.
	unsavedShare = 16
	// savedTogether is how many images Save writes in parallel.
	savedTogether = 8
)

// Open returns a tree with those of the directory's images that fits accepts, and the first page whose entries some
// part lacks. The caller must Load the entries from that page on, Rehash, and compare the root with a certified one.
// Until then it may ask nothing else of the tree.
func Open(c Config, fits func(m Mark, bytes int64) bool) (t *Tree, page uint64) {
	t = New(c)
	names, _ := c.FS.List() // The tree can do without its images.
	if !slices.ContainsFunc(names, IsImage) {
		return t, 0
	}
	parallel.For(parts, true, func(i int) {
		if _, found := slices.BinarySearch(names, imageName(i)); !found {
			return
		}
		if im, err := openImage(c.FS, i); err != nil {
			t.config.Log.Warn("an image of the tree of names will be rebuilt from the pages", "err", err)
		} else if fits(im.Mark, im.file.Size()) {
			t.parts[i].image = im
			if _, found := slices.BinarySearch(names, outlineName(i)); found && c.Quick {
				if head := readOutlineHead(c.FS, i); fits(head.Mark, 0) {
					t.parts[i].outline = head
				}
			}
		} else {
			im.close()
		}
	})
	order := t.byTurn()
	t.covered = t.parts[order[parts-1]].image.mark().Place
	return t, t.parts[order[0]].image.mark().Pages
}

// IsImage reports whether a file's name is that of an image or an outline, finished or not.
func IsImage(name string) bool {
	var part int
	_, err := fmt.Sscanf(name, imagePrefix+"%2x", &part)
	return err == nil && (disk.Finished(name) == imageName(part) || disk.Finished(name) == outlineName(part))
}

// RemoveImages removes all the images in a directory.
func RemoveImages(fs disk.FS) error { return disk.RemoveAll(fs, IsImage) }

// HasImages reports whether any part has an image.
func (t *Tree) HasImages() bool { return t.any(func(*image) bool { return true }) }

// Damaged reports whether any read of an image has failed.
func (t *Tree) Damaged() bool { return t.any(func(im *image) bool { return im.damaged.Load() }) }

func (t *Tree) any(test func(*image) bool) bool {
	for i := range t.parts {
		if im := t.parts[i].image; im != nil && test(im) {
			return true
		}
	}
	return false
}

// RemoveDamaged removes the images that are damaged, so that the next tree is built without them.
func (t *Tree) RemoveDamaged() {
	parallel.For(parts, true, func(i int) { _ = t.parts[i].image.check() }) // It notes any damage.
	for i := range t.parts {
		if im := t.parts[i].image; im != nil && im.damaged.Load() {
			_ = t.config.FS.Remove(imageName(i)) // If it stays, the next tree finds the damage again.
		}
	}
}

// Close closes the images. Nobody may be using the tree, or writing a Draft of it.
func (t *Tree) Close() {
	for i := range t.parts {
		t.parts[i].image.close()
	}
}

// stored returns how many names the images have.
func (t *Tree) stored() (names uint64) {
	for i := range t.parts {
		names += uint64(t.parts[i].image.len())
	}
	return names
}

func (t *Tree) allowance() uint64 { return max(t.config.Unsaved, t.stored()/unsavedShare) }

// Due reports whether an image should be written. That is so if one has needed its parity, if too many versions wait in
// memory, or if a part's image is so old that it would slow a start.
func (t *Tree) Due() bool {
	switch {
	case t.config.FS == nil || t.versions < t.resting:
		return false
	case t.any((*image).isWorn):
		return true
	case t.versions <= t.config.Unsaved:
		return false
	}
	unsaved, oldest := uint64(0), t.versions
	for i := range t.parts {
		unsaved, oldest = unsaved+t.parts[i].unsaved, min(oldest, t.parts[i].savedAt)
	}
	return max(unsaved, (t.versions-oldest)/3) > t.allowance()
}

// byTurn returns the numbers of the parts in the order in which their images should be written: worn images first, and
// then the oldest.
func (t *Tree) byTurn() []int {
	var ranks [parts]uint64 // 0 comes first
	numbers := make([]int, parts)
	for i := range numbers {
		if numbers[i] = i; !t.parts[i].image.isWorn() {
			ranks[i] = 1 + t.parts[i].image.mark().Place
		}
	}
	slices.SortStableFunc(numbers, func(i, j int) int {
		return cmp.Or(cmp.Compare(ranks[i], ranks[j]), cmp.Compare(t.parts[i].savedAt, t.parts[j].savedAt))
	})
	return numbers
}

// Save writes and adopts images for as long as any is due. The tree must hold exactly the entries before the mark now,
// and nobody else may be changing it.
func (t *Tree) Save(now Mark, exclusively func(func())) (err error) {
	for t.Due() {
		// While the ledger is replayed to rebuild a lost image, the other images are newer than now. They must not be
		// replaced with older ones.
		numbers := slices.DeleteFunc(t.byTurn(), func(i int) bool { return t.parts[i].image.mark().Place > now.Place })
		drafts := make([]*Draft, min(savedTogether, len(numbers)))
		parallel.For(len(drafts), t.versions >= manyEntries, func(i int) {
			t.parts[numbers[i]].drain()
			drafts[i] = t.draft(numbers[i], now)
			drafts[i].Write()
		})
		for _, d := range drafts {
			err = cmp.Or(err, t.Adopt(d, exclusively))
		}
		parallel.For(len(drafts), t.versions >= manyEntries, func(i int) { drafts[i].Close() })
	}
	return err
}
