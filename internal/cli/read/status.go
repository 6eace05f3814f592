package read

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// statusWait bounds the wait for an operator that is silent, rather than down. It leaves time to ask twice.
const statusWait = 10 * time.Second

type operatorView struct {
	Seat        int           `json:"seat"`
	Name        string        `json:"name"`
	Country     string        `json:"country"`
	State       string        `json:"state"`
	Unproven    bool          `json:"unproven"`         // it has not fully rejoined, and counts as a fault
	Awaits      string        `json:"awaits,omitempty"` // what it needs from a person
	Outgoing    *outgoingView `json:"outgoing,omitempty"`
	Error       string        `json:"error,omitempty"`
	RoundTripMS float64       `json:"round_trip_ms"`
	Roster      uint64        `json:"roster"`
	Epoch       uint64        `json:"epoch"`
	View        uint64        `json:"view"`
	Leader      int           `json:"leader"`
	Height      uint64        `json:"height"`
	Checkpoint  *uint64       `json:"checkpoint"`
	Names       uint64        `json:"names"`
	Root        record.Digest `json:"root,omitzero"`
	Waiting     int           `json:"waiting"`
	LaneBytes   []int         `json:"lane_bytes,omitempty"` // by seat: the cost of its bundles that wait for this operator's receipt
	PagesHave   uint64        `json:"pages_have"`
	PagesWant   uint64        `json:"pages_want"`
	Fetched     uint64        `json:"bytes_fetched"`
	Accuses     []string      `json:"accuses,omitempty"`
	Version     string        `json:"version,omitempty"`
	Revision    int           `json:"highest_revision,omitzero"`
	LinksMS     []float64     `json:"links_ms,omitempty"` // by seat; 0 for itself, and for those in CannotReach
	CannotReach []string      `json:"cannot_reach,omitempty"`
}

// An outgoingView is the operator that is handing a seat over, while its shard may still need it.
type outgoingView struct {
	Name   string `json:"name"`
	State  string `json:"state"`
	Awaits string `json:"awaits,omitempty"`
}

type shardView struct {
	Shard      int    `json:"shard"`
	Live       int    `json:"live"`
	Unproven   int    `json:"unproven"`   // how many of those vote, and have yet to be granted
	Checkpoint uint64 `json:"checkpoint"` // the newest
	Current    int    `json:"current"`    // how many live operators have it, or are a moment behind
	// RootsAgree is false if two operators hold different certified checkpoints under one number.
	RootsAgree bool           `json:"roots_agree"`
	Log        *logView       `json:"log"` // nil unless more operators agree on it than can lie
	Operators  []operatorView `json:"operators"`
}

// A logView is the state of a shard's log, as most of its operators report it.
type logView struct {
	Epoch  uint64 `json:"epoch"`
	View   uint64 `json:"view"`
	Leader int    `json:"leader"`
}

func (o operatorView) log() logView { return logView{o.Epoch, o.View, o.Leader} }

// momentBehind is how many checkpoints apart operators may seem to be while all keep up. They make about two
// checkpoints a second, and are not all asked at the same moment.
const momentBehind = 3

func viewOperator(r *roster.Roster, s client.Status) operatorView {
	view := operatorView{
		Seat: s.Seat, Name: s.Operator.Name, Country: s.Operator.Country, State: s.State, Unproven: s.Unproven, Awaits: s.Awaits, RoundTripMS: s.RoundTrip.Seconds() * 1000,
		Roster: s.Roster, Epoch: s.Epoch, View: s.View, Leader: s.Leader, Height: s.Height, Waiting: s.Waiting, LaneBytes: s.Lanes,
		Accuses:   shell.OperatorNames(r, s.Convicted),
		PagesHave: s.PagesHave, PagesWant: s.PagesWant, Fetched: s.BytesFetched, Version: s.Version, Revision: s.Revision,
	}
	for seat, roundTrip := range s.Links[:min(len(s.Links), len(r.Operators))] {
		view.LinksMS = append(view.LinksMS, roundTrip.Seconds()*1000)
		if roundTrip == 0 && seat != s.Seat {
			view.CannotReach = append(view.CannotReach, r.Operators[seat].Name)
		}
	}
	if s.Awaits != "" { // A newcomer is live as soon as it has its epoch, though it may not speak in it yet.
		view.State = wire.Starting.String()
	}
	if o := s.Outgoing; o != nil {
		view.Outgoing = &outgoingView{o.Operator.Name, o.State, o.Awaits}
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
	digests := map[uint64]record.Digest{}
	for _, s := range all {
		if s.Shard != shard {
			continue
		}
		o := viewOperator(r, s)
		if view.Operators = append(view.Operators, o); o.State == "live" {
			view.Live++
			if s.Unproven {
				view.Unproven++
			}
		}
		if k := s.Checkpoint; k != nil {
			if other, ok := digests[k.Number]; ok && other != k.Digest() {
				view.RootsAgree = false
			}
			digests[k.Number] = k.Digest()
			view.Checkpoint = max(view.Checkpoint, k.Number)
		}
	}
	backers, most := map[logView]int{}, r.Size().Liars()
	for _, o := range view.Operators {
		// Count only live operators. One that is not may have any old checkpoint, or have lost its ledger, and may be
		// the only one that answers.
		if o.State == "live" && o.Checkpoint != nil && *o.Checkpoint+momentBehind >= view.Checkpoint {
			view.Current++
		}
		if o.State == "live" && o.Leader < len(view.Operators) {
			if backers[o.log()]++; backers[o.log()] > most {
				view.Log, most = new(o.log()), backers[o.log()]
			}
		}
	}
	return view
}

type statusFlags struct {
	links, lanes bool
	shards       []int
}

func (a *App) StatusCommand() *cobra.Command {
	var f statusFlags
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show each operator's state and checkpoint, and who leads",
		Long: `Show each operator's state, its version, its checkpoint, how far it has caught up, and the peers that
it cannot reach. WAITING counts the writes that it has taken from clients and not answered.
An operator that is "cut off" runs, but hears from too few of the others, and does not count as live.

With several shards it gives each one line, and then names the operators that are in trouble.

The leader puts writes in order. A new view begins whenever a leader is replaced, and a new epoch
whenever the roster changes. An operator asks to rejoin after its machine has booted. Until
that is granted it may vote, but still counts as a fault. After a disk is lost in a draw's window,
that lasts until the draw. If an operator awaits a person, the last lines say what to type.
Checkpoints are verified; the rest is each operator's own word.

It exits with 6 if a shard has fewer than 9 operators live, and with 8 if two certified
checkpoints conflict, which takes more than 4 liars.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("timeout") {
				a.Timeout = statusWait
			}
			return a.Briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.status(ctx, c, f) })
		},
	}
	// --links and --lanes only add tables to the output. They are off by default because those are long; give them to
	// find a slow link or a seat that floods.
	cmd.Flags().BoolVar(&f.links, "links", false, "also show the round trip from each operator to each other")
	cmd.Flags().IntSliceVar(&f.shards, "shard", nil, "show only these `shards`, and each of their operators")
	cmd.Flags().BoolVar(&f.lanes, "lanes", false, "also show how much of each seat's lane waits at each operator")
	return cmd
}

func (a *App) status(ctx context.Context, c *client.Client, f statusFlags) error {
	v := c.Verifier()
	if slices.ContainsFunc(f.shards, func(shard int) bool { return shard < 0 || shard >= v.Shards() }) {
		return exit.Errorf(exit.Usage, "--shard: the registry's shards are 0 to %d", v.Shards()-1)
	}
	all := c.Status(ctx)
	var shards []shardView
	for shard := range v.Shards() {
		if len(f.shards) == 0 || slices.Contains(f.shards, shard) {
			shards = append(shards, viewShard(v.Roster(), shard, all))
		}
	}
	inDetail := f.links || f.lanes || len(f.shards) > 0
	a.Report(map[string]any{"registry": v.ID(), "roster": v.Roster().Version(), "rules": v.Roster().Rules, "quorum": v.Size().Quorum(), "rescues": shell.ViewRescues(v), "shards": shards}, func() {
		a.Printf("Registry %.16s (%s), roster %d", v.ID(), shell.OneLine(v.Roster().Label), v.Roster().Version())
		a.Field("rules", shell.DescribeRules(v.Roster().Rules))
		for _, rescue := range shell.ViewRescues(v) {
			a.Field("rescued", rescue)
		}
		if upgrade := describeUpgrade(v.Roster(), all); upgrade != "" {
			a.Field("upgrade", upgrade)
		}
		if len(shards) > 1 && !inDetail {
			a.printShards(shards)
			return
		}
		for _, shard := range shards {
			a.printShard(shard)
			a.printAwaited(shard)
			if f.links {
				a.printGrid(shard, "MS TO", "from", operatorView.link)
			}
			if f.lanes {
				a.printGrid(shard, "KB WAITING OF", "at", operatorView.lane)
			}
		}
	})
	for _, s := range shards {
		if !s.RootsAgree {
			return exit.Errorf(exit.Invalid, "two certified checkpoints of shard %d conflict: more than %d operators are faulty. See \"ark evidence\".", s.Shard, v.Size().Liars())
		}
	}
	for _, s := range shards {
		if s.Live < v.Size().Quorum() {
			return exit.Errorf(exit.Unavailable, "shard %d has %d operators live, and needs %d for writes and fresh lookups", s.Shard, s.Live, v.Size().Quorum())
		}
	}
	return nil
}

func (a *App) printShard(s shardView) {
	table := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSEAT\tOPERATOR\tSTATE\tCHECKPOINT\tNAMES\tROOT\tWAITING\tVERSION\tNOTES")
	for _, o := range s.Operators {
		checkpoint := "-\t-\t-"
		if o.Checkpoint != nil {
			checkpoint = fmt.Sprintf("%d\t%d\t%.12s", *o.Checkpoint, o.Names, o.Root)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%s\t%s\n", o.Seat, shell.OneLine(o.Name+" ("+o.Country+")"), o.State, checkpoint, o.Waiting, shell.OneLine(cmp.Or(o.Version, "-")), shell.OneLine(o.notes(s.Log)))
	}
	table.Flush()
	for _, o := range s.Operators {
		if o.Outgoing != nil {
			a.Printf("Seat %d is changing hands, and its outgoing operator %s is %s.", o.Seat, shell.OneLine(o.Outgoing.Name), o.Outgoing.State)
		}
	}
	a.Printf("%s", s.standing())
	if s.Live == 0 {
		return
	}
	if s.Unproven > 0 {
		a.Printf("%d of the live have yet to be granted, and still count as faults. Restart no other operator until then.", s.Unproven)
	}
	if s.Log == nil {
		a.Printf("Too few operators agree on a leader.")
	} else {
		a.Printf("The leader is %s, in view %d of epoch %d.", shell.OneLine(s.Operators[s.Log.Leader].Name), s.Log.View, s.Log.Epoch)
	}
}

// standing says in one sentence how a shard is doing.
func (s shardView) standing() string {
	verdict := "roots agree"
	if !s.RootsAgree {
		verdict = "ROOTS CONFLICT"
	}
	switch {
	case !slices.ContainsFunc(s.Operators, func(o operatorView) bool { return o.Checkpoint != nil }):
		return fmt.Sprintf("Shard %d: no operator shows a checkpoint.", s.Shard)
	case s.Live == 0:
		return fmt.Sprintf("Shard %d: 0 of %d live, so none is known to be up to date; the newest checkpoint shown is %d; %s.", s.Shard, len(s.Operators), s.Checkpoint, verdict)
	}
	return fmt.Sprintf("Shard %d: %d of %d live; %d up to date, at checkpoint %d; %s.", s.Shard, s.Live, len(s.Operators), s.Current, s.Checkpoint, verdict)
}

// printAwaited says which operators need a person, and what that person has to do.
func (a *App) printAwaited(shards ...shardView) {
	for _, need := range []struct {
		awaited wire.Awaited
		advice  string
	}{
		{wire.AVouch, "Each administrator who knows that the machine has not been restored from a snapshot or a backup runs there:\n" +
			"  ark operator vouch --config FILE"},
		{wire.ATrueEnd, "Its administrator asks the outgoing party for the \"end\" in that operator's log, and starts it again with:\n" +
			"  ark operator run --config FILE --true-end DIGEST"},
		{wire.AnUpgrade, "Each administrator installs a release that can run the roster's revision of the rules, and restarts the operator."},
	} {
		where := map[string][]int{} // the shards, by who awaits it there
		for _, s := range shards {
			if who := s.awaiting(need.awaited); who != "" {
				where[who] = append(where[who], s.Shard)
			}
		}
		for _, who := range slices.Sorted(maps.Keys(where)) {
			a.Printf("A PERSON IS NEEDED for %s at %s.", describeShards(where[who]), who)
		}
		if len(where) > 0 {
			a.Printf("%s", need.advice)
		}
	}
}

// awaiting lists the operators of a shard that await something.
func (s shardView) awaiting(awaited wire.Awaited) string {
	var names []string
	for _, o := range s.Operators {
		if o.Awaits == awaited.String() {
			names = append(names, shell.OneLine(o.Name))
		}
		if o.Outgoing != nil && o.Outgoing.Awaits == awaited.String() {
			names = append(names, shell.OneLine(o.Outgoing.Name)+" (outgoing)")
		}
	}
	return strings.Join(names, ", ")
}

// printGrid prints a row for each operator, and in it a cell for each seat.
func (a *App) printGrid(s shardView, heading, rowHeading string, cell func(o operatorView, seat int) string) {
	table := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%s\t", heading)
	for _, o := range s.Operators {
		fmt.Fprintf(table, "%d\t", o.Seat)
	}
	for _, o := range s.Operators {
		fmt.Fprintf(table, "\n%s %d\t", rowHeading, o.Seat)
		for seat := range s.Operators {
			fmt.Fprint(table, cell(o, seat), "\t")
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

func (o operatorView) link(seat int) string {
	switch {
	case seat == o.Seat || seat >= len(o.LinksMS):
		return "-"
	case o.LinksMS[seat] == 0:
		return "down"
	}
	return fmt.Sprintf("%.0f", o.LinksMS[seat])
}

func (o operatorView) lane(seat int) string {
	if seat >= len(o.LaneBytes) {
		return "-"
	}
	return fmt.Sprintf("%.0f", float64(o.LaneBytes[seat])/1000)
}

// notes says what is remarkable about an operator, in a shard whose log stands as given.
func (o operatorView) notes(log *logView) string {
	if o.Error != "" {
		return o.Error
	}
	notes := []string{fmt.Sprintf("%.0f ms", o.RoundTripMS)}
	switch {
	case o.State != "live":
	case log == nil || o.log() != *log:
		notes = append(notes, fmt.Sprintf("in view %d of epoch %d", o.View, o.Epoch))
	case o.Seat == log.Leader:
		notes = append(notes, "leads")
	}
	if o.State == "live" && o.Unproven {
		notes = append(notes, "votes, but is not yet granted")
	}
	if o.Awaits != "" {
		notes = append(notes, "awaits "+o.Awaits)
	}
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
	return fmt.Sprintf("%s lied in shard %d: %s.", shell.OneLine(e.Operator), e.Shard, e.Lie)
}

func viewEvidence(v *cert.Verifier, cases []*cert.Evidence) []evidenceView {
	views := []evidenceView{}
	for _, e := range cases {
		h := e.A.Header
		views = append(views, evidenceView{h.Seat, v.RosterAt(h.Roster).Operators[h.Seat].Name, v.Key(h), h.Shard, e.String()})
	}
	return views
}

func (a *App) EvidenceCommand() *cobra.Command {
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
			if err := (certfile.Kind{Evidence: true}).Check(out); err != nil {
				return err
			}
			return a.Briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.evidence(ctx, c, out) })
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "save the evidence to this `file`, if there is any")
	return cmd
}

func (a *App) evidence(ctx context.Context, c *client.Client, out string) error {
	cases, err := c.Evidence(ctx)
	if err != nil {
		return exit.Errorf(exit.Unavailable, "cannot gather evidence: %w\nSee \"ark status\".", err)
	}
	if out != "" && len(cases) > 0 {
		if err := certfile.Write(c.Verifier(), out, cert.File{Evidence: cases}); err != nil {
			return err
		}
	}
	views := viewEvidence(c.Verifier(), cases)
	a.Report(map[string]any{"evidence": views}, func() {
		if len(views) == 0 {
			a.Printf("No operator that answered holds evidence of a lie.")
		}
		for _, e := range views {
			a.Printf("%s", e)
		}
	})
	return nil
}
