package home

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// Nobody can tell two public keys apart by eye, so a signer would not notice that a draft replaces one. The home
// therefore keeps its user's own labels for keys. Labels never come from a draft, since a thief would call their own
// key "office".

// labelsFormat is that of a note with a line for each key: its checksummed form, a space, and its label.
const labelsFormat = "ark/labels/1"

// Labels are a user's names for keys, by each key's checksummed form.
type Labels map[string]string

func (h *Home) labelsPath() string { return filepath.Join(h.Dir, "labels") }

// Labels reads the home's labels.
func (h *Home) Labels() (Labels, error) {
	text, err := ReadNote(h.labelsPath(), labelsFormat)
	labels := Labels{}
	for line := range strings.Lines(text) {
		if key, label, ok := strings.Cut(strings.TrimSpace(line), " "); ok {
			labels[key] = label
		}
	}
	return labels, err
}

// LabelsToShow is Labels for display. It ignores an error, since the keys themselves are shown too.
func (h *Home) LabelsToShow() Labels {
	labels, err := h.Labels()
	if err != nil {
		h.labelsWarning.Do(func() { h.Notef("warning: keys are shown without their labels: %v", err) })
	}
	return labels
}

// WriteLabels replaces the home's labels.
func (h *Home) WriteLabels(labels Labels) error {
	if err := files.MakeDir(h.Dir); err != nil {
		return err
	}
	var text []byte
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		text = fmt.Appendln(text, key, labels[key])
	}
	return WriteNote(h.labelsPath(), labelsFormat, text)
}

// Describe returns a key, followed by its label if it has one.
func (l Labels) Describe(key record.PublicKey) string {
	if label := l[key.Checksummed()]; label != "" {
		return fmt.Sprintf("%s (%s)", key.Checksummed(), label)
	}
	return key.Checksummed()
}
