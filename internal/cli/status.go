package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// statusWait bounds the wait for an operator that is silent, rather than down.
const statusWait = 5 * time.Second

type operatorView struct {
	Seat        int           `json:"seat"`
	Name        string        `json:"name"`
	Country     string        `json:"country"`
	State       string        `json:"state"`
	Error       string        `json:"error,omitempty"`
	RoundTripMS float64       `json:"round_trip_ms"`
	Roster      uint64        `json:"roster"`
	Incarnation uint64        `json:"incarnation"`
	Checkpoint  *uint64       `json:"checkpoint"`
	Names       uint64        `json:"names"`
	Root        record.Digest `json:"root,omitzero"`
	OpenSlots   int           `json:"open_slots"`
	PagesHave   uint64        `json:"pages_have"`
	PagesWant   uint64        `json:"pages_want"`
	Fetched     uint64        `json:"bytes_fetched"`
	Accuses     []string      `json:"accuses,omitempty"`
	Version     string        `json:"version,omitempty"`
	LinksMS     []float64     `json:"links_ms,omitempty"` // by seat; 0 for itself, and for those in CannotReach
	CannotReach []string      `json:"cannot_reach,omitempty"`
}

type shardView struct {
	Shard      int    `json:"shard"`
	Live       int    `json:"live"`
	Checkpoint uint64 `json:"checkpoint"` // the newest
	Current    int    `json:"current"`    // how many operators have it
	// RootsAgree is false if two operators hold different certified checkpoints under one number.
	RootsAgree bool           `json:"roots_agree"`
	Operators  []operatorView `json:"operators"`
}

func viewOperator(r *roster.Roster, s client.Status) operatorView {
	view := operatorView{
		Seat: s.Seat, Name: s.Operator.Name, Country: s.Operator.Country, State: s.State, RoundTripMS: s.RoundTrip.Seconds() * 1000,
		Roster: s.Roster, Incarnation: s.Incarnation, OpenSlots: s.OpenSlots, Accuses: operatorNames(r, s.Convicted),
		PagesHave: s.PagesHave, PagesWant: s.PagesWant, Fetched: s.BytesFetched, Version: s.Version,
	}
	for seat, roundTrip := range s.Links[:min(len(s.Links), len(r.Operators))] {
		view.LinksMS = append(view.LinksMS, roundTrip.Seconds()*1000)
		if roundTrip == 0 && seat != s.Seat {
			view.CannotReach = append(view.CannotReach, r.Operators[seat].Name)
		}
	}
	if s.Err != nil {
		view.State, view.Error = "unreachable", s.Err.Error()
	}
	if k := s.Checkpoint; k != nil {
		view.Checkpoint, view.Names, view.Root = &k.Number, k.Names, k.Root
	}
	return view
}

func viewShard(r *roster.Roster, shard int, all []client.Status) shardView {
	view := shardView{Shard: shard, RootsAgree: true}
	digests, holders := map[uint64]record.Digest{}, map[uint64]int{}
	for _, s := range all {
		if s.Shard != shard {
			continue
		}
		view.Operators = append(view.Operators, viewOperator(r, s))
		if s.State == "live" {
			view.Live++
		}
		if k := s.Checkpoint; k != nil {
			if other, ok := digests[k.Number]; ok && other != k.Digest() {
				view.RootsAgree = false
			}
			digests[k.Number] = k.Digest()
			holders[k.Number]++
			view.Checkpoint = max(view.Checkpoint, k.Number)
		}
	}
	view.Current = holders[view.Checkpoint]
	return view
}

func (a *app) statusCommand() *cobra.Command {
	var links bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show each operator's state, version and checkpoint",
		Long: `Show each operator's state, its version, its checkpoint, how far it has caught up, and the peers that
it cannot reach. Checkpoints are verified; the rest is each operator's own word.

It exits with 6 if a shard has fewer than 9 operators live, and with 8 if two certified
checkpoints conflict, which takes more than 4 liars.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("timeout") {
				a.timeout = statusWait
			}
			return a.briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.status(ctx, c, links) })
		},
	}
	cmd.Flags().BoolVar(&links, "links", false, "also show the round trip from each operator to each other")
	return cmd
}

func (a *app) status(ctx context.Context, c *client.Client, links bool) error {
	all := c.Status(ctx)
	v := c.Verifier()
	var shards []shardView
	for shard := range v.Shards() {
		shards = append(shards, viewShard(v.Roster(), shard, all))
	}
	a.report(map[string]any{"registry": v.ID(), "roster": v.Roster().Version(), "rules": v.Roster().Rules, "quorum": v.Size().Quorum(), "rescues": viewRescues(v), "shards": shards}, func() {
		a.printf("Registry %.16s (%s), roster %d", v.ID(), oneLine(v.Roster().Label), v.Roster().Version())
		a.field("rules", describeRules(v.Roster().Rules))
		for _, rescue := range viewRescues(v) {
			a.field("rescued", rescue)
		}
		for _, shard := range shards {
			a.printShard(shard)
			if links {
				a.printLinks(shard)
			}
		}
	})
	for _, s := range shards {
		if !s.RootsAgree {
			return fail(exitInvalid, "two certified checkpoints of shard %d conflict: more than %d operators are faulty. See \"ark evidence\".", s.Shard, v.Size().Liars())
		}
	}
	for _, s := range shards {
		if s.Live < v.Size().Quorum() {
			return fail(exitUnavailable, "shard %d has %d operators live, and needs %d for writes and fresh lookups", s.Shard, s.Live, v.Size().Quorum())
		}
	}
	return nil
}

func (a *app) printShard(s shardView) {
	table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSEAT\tOPERATOR\tSTATE\tCHECKPOINT\tNAMES\tROOT\tVERSION\tNOTES")
	for _, o := range s.Operators {
		checkpoint := "-\t-\t-"
		if o.Checkpoint != nil {
			checkpoint = fmt.Sprintf("%d\t%d\t%.12s", *o.Checkpoint, o.Names, o.Root)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\n", o.Seat, oneLine(o.Name+" ("+o.Country+")"), o.State, checkpoint, oneLine(cmp.Or(o.Version, "-")), oneLine(o.notes()))
	}
	table.Flush()
	verdict := "roots agree"
	if !s.RootsAgree {
		verdict = "ROOTS CONFLICT"
	}
	if s.Current == 0 {
		a.printf("Shard %d: no operator shows a checkpoint.", s.Shard)
		return
	}
	a.printf("Shard %d: %d of %d live; %d at checkpoint %d; %s.", s.Shard, s.Live, len(s.Operators), s.Current, s.Checkpoint, verdict)
}

// printLinks prints a row for each operator, and a column for each of its peers.
func (a *app) printLinks(s shardView) {
	table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\nMS TO\t")
	for _, to := range s.Operators {
		fmt.Fprintf(table, "%d\t", to.Seat)
	}
	for _, from := range s.Operators {
		fmt.Fprintf(table, "\nfrom %d\t", from.Seat)
		for to := range s.Operators {
			switch {
			case to == from.Seat || to >= len(from.LinksMS):
				fmt.Fprint(table, "-\t")
			case from.LinksMS[to] == 0:
				fmt.Fprint(table, "down\t")
			default:
				fmt.Fprintf(table, "%.0f\t", from.LinksMS[to])
			}
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

func (o operatorView) notes() string {
	if o.Error != "" {
		return o.Error
	}
	notes := []string{fmt.Sprintf("%.0f ms", o.RoundTripMS)}
	if o.PagesHave < o.PagesWant {
		notes = append(notes, fmt.Sprintf("catching up: %d of %d pages (%.0f%%), %.1f MB fetched",
			o.PagesHave, o.PagesWant, 100*float64(o.PagesHave)/float64(o.PagesWant), float64(o.Fetched)/1e6))
	}
	if len(o.CannotReach) > 0 {
		notes = append(notes, "cannot reach "+strings.Join(o.CannotReach, ", "))
	}
	if len(o.Accuses) > 0 {
		notes = append(notes, "claims evidence against "+strings.Join(o.Accuses, ", "))
	}
	return strings.Join(notes, "; ")
}

type evidenceView struct {
	Seat     int              `json:"seat"`
	Operator string           `json:"operator"`
	Key      record.PublicKey `json:"key"`
	Shard    int              `json:"shard"`
	Lie      string           `json:"lie"`
}

func (e evidenceView) String() string {
	return fmt.Sprintf("%s lied in shard %d: %s.", oneLine(e.Operator), e.Shard, e.Lie)
}

func viewEvidence(v *cert.Verifier, cases []*cert.Evidence) []evidenceView {
	views := []evidenceView{}
	for _, e := range cases {
		h := e.A.Header
		views = append(views, evidenceView{h.Seat, v.RosterAt(h.Roster).Operators[h.Seat].Name, v.Key(h), h.Shard, e.String()})
	}
	return views
}

func (a *app) evidenceCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "evidence [FILE]",
		Short: "List and verify proofs that operators lied",
		Long: `Gather the evidence that operators hold against each other, and list each case that verifies:
two signed messages where the protocol allows one. With FILE, check saved evidence offline.`,
		Example: "  ark evidence --out lies.pem\n  ark evidence lies.pem",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				return a.verify(args, "")
			}
			if err := (certFileKind{evidence: true}).check(out); err != nil {
				return err
			}
			return a.briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.evidence(ctx, c, out) })
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "save the evidence to this `file`, if there is any")
	return cmd
}

func (a *app) evidence(ctx context.Context, c *client.Client, out string) error {
	cases, err := c.Evidence(ctx)
	if err != nil {
		return fail(exitUnavailable, "cannot gather evidence: %w\nSee \"ark status\".", err)
	}
	if out != "" && len(cases) > 0 {
		if err := writeCertFile(c.Verifier(), out, cert.File{Evidence: cases}); err != nil {
			return err
		}
	}
	views := viewEvidence(c.Verifier(), cases)
	a.report(map[string]any{"evidence": views}, func() {
		if len(views) == 0 {
			a.printf("No operator that answered holds evidence of a lie.")
		}
		for _, e := range views {
			a.printf("%s", e)
		}
	})
	return nil
}
