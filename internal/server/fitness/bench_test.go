package fitness

import (
	"errors"
	"fmt"
	"testing"
)

// BenchmarkEachKindOfWork prints the figures that docs/sizing.md is worked out from, in µs of one core.
func BenchmarkEachKindOfWork(b *testing.B) {
	for _, vector := range []bool{false, true} {
		b.Run(fmt.Sprint("vector_curves=", vector), func(b *testing.B) {
			for b.Loop() {
				curves, failed := Curves(vector, func(warning string) { b.Skip(warning) })
				p, err := MeasureProcessor(13, curves)
				if err := errors.Join(failed, err); err != nil {
					b.Fatal(err)
				}
				w := p.Work
				for kind, rate := range map[string]float64{
					"signature": w.Signatures, "yardstick": w.Yardstick, "opening": w.Openings, "stranger": w.Strangers, "misdealt": w.Misdealt, "largest": w.Largest, "rival": w.Rivals,
				} {
					b.ReportMetric(1e6*p.each(rate), "µs/"+kind)
				}
			}
		})
	}
}
