package fitness

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/roster"
)

// Measurements are all that is known of one machine.
type Measurements struct {
	Processor Processor `json:"processor"`
	Memory    uint64    `json:"memory_bytes"`
	Shards    []Shard   `json:"shards"`
	Links     []*Link   `json:"links"`
}

// A Shard is one of those that the machine runs.
type Shard struct {
	Stored Ledger `json:"stored"`
	Disk   Disk   `json:"disk"`
}

// A Verdict says how one part of the machine compares with what is needed.
type Verdict string

// The verdicts.
const (
	Enough     Verdict = "ok"
	Short      Verdict = "short"
	Unmeasured Verdict = "not measured"
	// Warning is the verdict for an estimate, for a processor with little to spare, and for a few slow links. The peers
	// at the other end of those links may be at fault, or lying, and a registry can do without a few peers.
	Warning Verdict = "warning"
)

// A Finding is the verdict on one part, in words.
type Finding struct {
	Part    string  `json:"part"`
	Verdict Verdict `json:"verdict"`
	Has     string  `json:"has"`
	Needs   string  `json:"needs"`
	Advice  string  `json:"advice,omitempty"` // what would go wrong, and what to do, unless there is enough
}

// judge returns a finding for one part. It includes the advice only if the part falls short.
func judge(part string, measured, enough bool, has, needs, advice string) Finding {
	switch {
	case !measured:
		return Finding{Part: part, Verdict: Unmeasured, Has: "?", Needs: needs}
	case enough:
		return Finding{part, Enough, has, needs, ""}
	}
	return Finding{part, Short, has, needs, advice}
}

// Judge holds the measurements to what a roster's rules need. It does no I/O.
func (m *Measurements) Judge(r *roster.Roster) []Finding {
	needs := NeedsOf(r, Ledger{})
	return slices.Concat(
		[]Finding{m.judgeProcessor(needs), m.judgeLoop(needs), m.judgeMemory(r)},
		m.judgeDisks(r),
		[]Finding{m.judgeDistance(r, needs), m.judgeLinks(r, needs, up), m.judgeLinks(r, needs, down)},
	)
}

func (m *Measurements) judgeProcessor(needs Needs) Finding {
	have, want := m.Processor.Cores, float64(len(m.Shards))*m.Processor.coresFor(needs)
	advised := float64(len(m.Shards)) * m.Processor.advisedCoresFor(needs)
	f := judge("processor", true, float64(have) >= want, fmt.Sprintf("%d cores", have), fmt.Sprintf("%.1f like these", want),
		fmt.Sprintf("In a rush of hostile writes this operator would fall behind its peers, and count among the faults. Give it %.0f cores that nothing else uses, "+
			"or better %.0f. Ordinary writes at the same rates would need %.0f.",
			math.Ceil(want), math.Ceil(advised), math.Ceil(float64(len(m.Shards))*m.Processor.ordinaryCoresFor(needs))))
	if f.Verdict == Enough && float64(have) < advised {
		f.Verdict = Warning
		f.Advice = fmt.Sprintf("A rush of hostile writes would take over half of the processor, so a backlog would drain slowly. %.0f cores would leave half free.", math.Ceil(advised))
	}
	return f
}

// judgeLoop only warns, since its figure is scaled from another machine's profiles.
func (m *Measurements) judgeLoop(needs Needs) Finding {
	share := m.Processor.loopShareFor(needs)
	f := judge("speed of one core", true, share <= 1, fmt.Sprintf("about %.0f%% busy", 100*share), "at most 100%",
		"One goroutine decides all of a shard's writes, and with claims and updates both at their highest rates it may not keep up. More cores do not help: use faster ones, or ask for lower rates.")
	if f.Verdict == Short {
		f.Verdict = Warning
	}
	return f
}

func (m *Measurements) judgeMemory(r *roster.Roster) Finding {
	var want uint64
	for _, s := range m.Shards {
		want += NeedsOf(r, s.Stored).Memory
	}
	return judge("memory", m.Memory > 0, m.Memory >= want, gibibytes(m.Memory), gibibytes(want),
		"In a rush the operator could be killed for lack of memory. Add some, or raise the limit of its container.")
}

// judgeDisks judges each file system once, by what all the shards on it need together.
func (m *Measurements) judgeDisks(r *roster.Roster) (findings []Finding) {
	judged := map[uint64]bool{}
	for _, first := range m.Shards {
		d := first.Disk
		if judged[d.device] {
			continue
		}
		judged[d.device] = true
		var want Needs
		for _, s := range m.Shards {
			if needs := NeedsOf(r, s.Stored); s.Disk.device == d.device {
				want.Fsync, want.DiskBytes, want.FreeDisk = needs.Fsync, want.DiskBytes+needs.DiskBytes, want.FreeDisk+needs.FreeDisk
			}
		}
		findings = append(findings,
			judge("fsync", d.Bytes > 0, d.Fsync <= want.Fsync, milliseconds(d.Fsync), "at most "+milliseconds(want.Fsync),
				fmt.Sprintf("Every vote waits for the disk, and a claim waits for four votes. Move %s to a local SSD with power-loss protection.", d.Dir)),
			judge("disk writes", d.Bytes > 0, d.Bytes >= want.DiskBytes, Speed(d.Bytes), Speed(want.DiskBytes),
				fmt.Sprintf("Every bundle is stored before its receipt is given, so this operator would fall behind in a rush. Move %s to a faster disk.", d.Dir)),
			judge("free disk", d.Free > 0, d.Free >= want.FreeDisk, gibibytes(d.Free), gibibytes(want.FreeDisk),
				fmt.Sprintf("An operator stops when its disk is full. Make room in %s for a rush, and for a copy of the ledger.", d.Dir)))
	}
	return findings
}

// judgeDistance judges the round trip to the farthest peer of the nearest quorum.
func (m *Measurements) judgeDistance(r *roster.Roster, needs Needs) Finding {
	var roundTrips []time.Duration
	for _, l := range m.Links {
		if l.RoundTrip > 0 && l.Shard == m.Links[0].Shard {
			roundTrips = append(roundTrips, l.RoundTrip)
		}
	}
	slices.Sort(roundTrips)
	var farthest time.Duration
	if peers := r.Size().Quorum() - 1; len(roundTrips) >= peers {
		farthest = roundTrips[peers-1]
	}
	return judge("round trip to a quorum", farthest > 0, farthest <= needs.RoundTrip, milliseconds(farthest), "at most "+milliseconds(needs.RoundTrip),
		"Writes through this seat are slow, and so are all writes whenever a quorum needs it. Ask your provider for better routes, or move nearer to your peers.")
}

// judgeLinks judges the bandwidth in one direction, and tells whether this machine's own link is at fault or just the
// paths to a few peers. It blames the own link if more peers are slow than may lie, or if a path that was slow beside
// the others is fast enough alone.
func (m *Measurements) judgeLinks(r *roster.Roster, needs Needs, d direction) Finding {
	var have, want float64
	var tried, slow roster.Set
	var names []string
	crowded := false
	for _, l := range m.Links {
		flow := d.of(l)
		if flow.Together == nil {
			continue
		}
		have, want, tried = have+*flow.Together, want+needs.PeerBytes, tried.With(l.seat)
		if flow.shortOf(needs.PeerBytes) && !slow.Has(l.seat) {
			slow, names = slow.With(l.seat), append(names, l.Peer)
			crowded = crowded || flow.Alone != nil && *flow.Alone >= needs.PeerBytes
		}
	}
	peers := int(r.Size()) - 1
	all := needs.PeerBytes * float64(peers*len(m.Shards))
	f := Finding{Part: d.String(), Verdict: Enough, Has: Speed(have), Needs: Speed(all)}
	if tried.Len() < peers {
		f.Has += fmt.Sprintf(" with %d of %d peers", tried.Len(), peers)
	}
	switch many := slow.Len() > r.Size().Liars(); {
	case have < want && crowded:
		f.Verdict = Short
		f.Advice = fmt.Sprintf("The peers are faster one at a time, so this machine's own link is too narrow, and it would fall behind in a rush. "+
			"Get a link of at least %.0f Mbit/s, and more if clients use it too.", math.Ceil(all*8/1e6))
	case many:
		f.Verdict = Short
		f.Advice = fmt.Sprintf("%d peers get less than %s each, so this operator would fall behind in a rush. "+
			"Apply deploy/sysctl.conf, and see that your link has %.0f Mbit/s and loses few packets.", slow.Len(), Speed(needs.PeerBytes), math.Ceil(all*8/1e6))
	case slow != 0:
		f.Verdict = Warning
		f.Advice = fmt.Sprintf("Less than %s was carried with %s. The other peers were fast enough, so look for the fault on the way there, or at that end.",
			Speed(needs.PeerBytes), strings.Join(names, ", "))
	case tried == 0:
		f.Verdict, f.Has = Unmeasured, "?"
	case have < all: // Too few peers took part to show that the link has room for all.
		f.Verdict = Unmeasured
	}
	return f
}

// Speed puts bytes a second in words.
func Speed(perSecond float64) string { return fmt.Sprintf("%.1f MB/s", perSecond/1e6) }

func gibibytes(bytes uint64) string { return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30)) }

func milliseconds(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
