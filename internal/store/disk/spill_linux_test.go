package disk

import "testing"

func TestASpillGivesNoElementThatTheDiskHasChanged(t *testing.T) {
	dir, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	var list Spill[uint64]
	for i := range uint64(leastSpilt) {
		list.Append(dir, i)
	}
	if list.At(7) != 7 || list.At(leastSpilt-1) != leastSpilt-1 || list.region == nil {
		t.Fatal("the list has lost an element, or is on the heap")
	}
	clear(list.region.bytes[:512])
	defer func() { _ = recover() }()
	t.Errorf("a blank sector has given the element %d", list.At(7))
}
