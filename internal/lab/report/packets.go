package report

import "fmt"

// Packets is the account that a network of packets gives of itself, so that a reader can tell whether to trust the run.
type Packets struct {
	CongestionControl string  `json:"congestion_control"`
	LossPercent       float64 `json:"loss_percent"`
	Link              float64 `json:"link_mb_per_s,omitzero"` // of each server, if that was narrowed

	// These count packets of at most 1,500 bytes. All but the last are the model at work.
	Sent       uint64 `json:"sent"`
	Bytes      uint64 `json:"bytes"`
	Lost       uint64 `json:"lost"`       // by chance
	Cut        uint64 `json:"cut"`        // to a partition
	Overflowed uint64 `json:"overflowed"` // a host's link
	Missed     uint64 `json:"missed"`     // because the forwarder did not keep up
	// Operators is what all the operators' links have carried, both ways, by who was at the other end.
	Operators [3]Traffic `json:"operators_with_peers_mirrors_clients"`
	// Out and In are the megabytes a second that each operator's link was offered, by seat.
	Out []float64 `json:"out_mb_per_s,omitempty"`
	In  []float64 `json:"in_mb_per_s,omitempty"`

	// The forwarder's processor time includes the kernel's work to receive each packet.
	CPU   float64 `json:"forwarder_cpu_s"`
	Cores float64 `json:"forwarder_cores"`
	// Lateness is an upper bound on how much later than the model says a packet was delivered.
	LateP50 float64 `json:"late_p50_ms"`
	LateP99 float64 `json:"late_p99_ms"`
	LateMax float64 `json:"late_max_ms"`
}

// The indices of Packets.Operators.
const (
	WithPeers = iota
	WithMirrors
	WithClients
)

// Traffic is an amount on a link, with the packets' headers.
type Traffic struct {
	Packets uint64 `json:"packets"`
	Bytes   uint64 `json:"bytes"`
}

func (t Traffic) String() string { return fmt.Sprintf("%d (%.1f MB)", t.Packets, float64(t.Bytes)/1e6) }

func (p *Packets) String() string {
	return fmt.Sprintf("%d sent under %s: %d lost (%g%% between cities), %d cut, %d overflowed a link\n"+
		"at operators    %v with peers, %v with mirrors, %v with clients\n"+
		"MB/s out        %.1f\nMB/s in         %.1f\n"+
		"forwarder       %.2f cores, %d packets missed, late by at most %.2f ms (p50), %.2f ms (p99), %.1f ms (max)",
		p.Sent, p.CongestionControl, p.Lost, p.LossPercent, p.Cut, p.Overflowed,
		p.Operators[WithPeers], p.Operators[WithMirrors], p.Operators[WithClients], p.Out, p.In, p.Cores, p.Missed, p.LateP50, p.LateP99, p.LateMax)
}

// lateLimit is the lateness, in milliseconds, beyond which the forwarder has a real part in the latencies.
const lateLimit = 10

// Notes says so if the forwarder, and not the registry, may have limited the run. A nil Packets has none.
func (p *Packets) Notes() []string {
	if p == nil || p.Missed == 0 && p.LateP99 <= lateLimit {
		return nil
	}
	return []string{fmt.Sprintf("THE FORWARDER FELL BEHIND: it missed %d packets, and the p99 of its lateness was %.0f ms: "+
		"give the run more cores, or lower --scale", p.Missed, p.LateP99)}
}
