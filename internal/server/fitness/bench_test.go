package fitness

import "testing"

// BenchmarkEachKindOfWork prints the figures that docs/sizing.md is worked out from, in µs of one core.
func BenchmarkEachKindOfWork(b *testing.B) {
	for b.Loop() {
		p, err := MeasureProcessor(13)
		if err != nil {
			b.Fatal(err)
		}
		w := p.Work
		for kind, rate := range map[string]float64{
			"signature": w.Signatures, "opening": w.Openings, "stranger": w.Strangers, "misdealt": w.Misdealt, "largest": w.Largest, "rival": w.Rivals,
		} {
			b.ReportMetric(1e6*p.each(rate), "µs/"+kind)
		}
	}
}
