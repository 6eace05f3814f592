package home

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// BeforeRescue returns the function for owner.Writer.BeforeRescue, which reads the home's certificates.
func (h *Home) BeforeRescue(v *cert.Verifier) func(name string, from uint64) ([]*record.Record, error) {
	return func(name string, from uint64) (held []*record.Record, _ error) {
		if v.LastRescue() == 0 || name == record.RosterName {
			return nil, nil
		}
		found, err := h.Files(v).Files(name, "*.cert")
		if err != nil {
			return nil, err
		}
		for _, file := range found {
			var version uint64
			_, _ = fmt.Sscanf(file, "%d", &version) // Any other file is passed over below.
			if version < from || file != CertificateFile(version) && file != readFile(version) {
				continue
			}
			kept, err := h.ReadCertificate(v, name, file)
			if err != nil {
				return nil, fmt.Errorf("a certificate that may hold a write which a rescue has lost cannot be read: %w", err)
			}
			if len(kept.Certificates) > 0 && errors.Is(v.Certified(kept.Certificates[0]), cert.ErrRescued) {
				held = append(held, kept.Certificates[0].Record)
			}
		}
		slices.SortFunc(held, func(a, b *record.Record) int { return cmp.Compare(a.Version, b.Version) })
		return held, nil
	}
}
