package wide

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
)

const usage = `Check the promises on real processes, with shards, mirrors, relays and gateways. Exit with 1 if any is broken.

  arkcheck wide [--seed N]                     run every plan of the suite
  arkcheck wide --only PLAN,...                run some of them
  arkcheck wide --episodes A,B,... [flags]     run a plan of your own
  arkcheck wide RECORD...                      judge recordings again

Run it in the repository. It needs Linux, ip, unshare, nsenter and prlimit, and either root or user namespaces. All its traffic
stays in namespaces of its own, so several can run at once.
`

// A plan is one cluster, and what is done to it.
type plan struct {
	seed                                uint64
	shards, mirrorCount, rate, rushRate int
	histories                           int // that are read in each second
	relays, wan                         string
	older                               string // the program that the honest begin with, if it is not this release's
	lanes                               float64
	lab, followers, bills               bool
	liars                               []int
	lies, episodes                      []string
}

func (p plan) hasAnyOf(episodes []string) bool {
	return slices.ContainsFunc(p.episodes, func(name string) bool { return slices.Contains(episodes, name) })
}

type options struct {
	plan
	dir, bin                 string
	only                     []string
	falsify, keep, unhurried bool
}

type namedPlan struct{ name, flags string }

// suite is what one command runs. The seed picks the victims and the moments.
var suite = []namedPlan{
	{"short", "--rate 20 --histories 0 --mirrors 2 --liars 3,8 --episodes power-cut-and-wipe,rekey"},
	{"readers", "--shards 2 --falsify --episodes calm,mirrors-killed,gateways-paused,mirrors-paused,mirrors-silent,mirrors-power-cut,outage,race"},
	{"disks", "--lab --episodes kill-all,roll-back-in-turn,roll-back-and-restart-all,roll-back-a-moment,power-cut-and-wipe,wipe-in-turn,kill-at-rejoin,damage,ancient-disks"},
	{"rosters", "--shards 2 --liars 3,8 --episodes replace,rekey,amend,power-cut-some,partition,sleepers,chaos"},
	{"liars", "--liars 0,3,6,10 --episodes calm,race,convictions,kill-all,replace,slow-operator,outage,chaos"},
	{"leaders", "--episodes leaders-killed,leaders-deaf,leaders-mute,leader-paused,blip,overload"},
	{"relays", "--rate 60 --mirrors 13 --relays all --episodes relays-lonely,mirrors-old,mirrors-old-alone,power-cut,disks-full"},
	{"keys", "--rate 20 --mirrors 2 --relays none --episodes outage-in-change,rekey-all"},
	{"starved", "--lab --wan wan.json --rate 30 --mirrors 2 --relays none --rush 2000 --episodes starved-operator"},
	{"rescues", "--rate 60 --shards 2 --liars 3,8 --episodes rescue,kill-all,replace,mirrors-old,rescue"},
	{"leaks", "--rate 60 --episodes retired-keys,kill-all"},
	{"machines", "--rate 60 --episodes flood,files,wrong-clocks,outage,rekey,chaos"},
	{"backups", "--rate 60 --mirrors 2 --episodes crash-loop,restore-in-turn,five-old-disks"},
	{"restarts", "--rate 60 --mirrors 2 --episodes rolling-restart,power-cut,rolling-restart,five-snapshots"},
	{"handovers", "--rate 60 --mirrors 2 --episodes leaders-stopped,leader-fitful,handover-waits,repeated-commands"},
	{"lateness", "--rate 60 --mirrors 2 --liars 0,1,2,3 --lies late --episodes leaders-late"},
	{"primary", "--rate 5 --mirrors 2 --episodes primary-cut-off"},
	{"returns", "--rate 60 --liars 3,8 --episodes operators-old,wiped-alone,primary-old,wipes-and-kills"},
	{"mishaps", "--rate 60 --shards 2 --mirrors 2 --episodes second-processes,disks-fail,wrong-logs,rot-everywhere,wrong-requests"},
	{"years", "--rate 20 --mirrors 2 --episodes long-sleepers,rescue-in-change,many-changes"},
	{"silences", "--rate 20 --mirrors 2 --episodes pause-all,long-partition,long-power-cut,gateways-cut-off"},
	{"followers", "--followers --falsify --rate 60 --shards 2 --liars 3,8 --episodes calm,copy-old,mirrors-old,gateways-paused,outage,rekey,chaos"},
	{"opening", "--followers --rate 20 --mirrors 2 --liars 3,8 --episodes bell,rations"},
	{"draws", "--followers --rate 20 --mirrors 2 --liars 3,8 --episodes draws"},
	{"absence", "--rate 20 --mirrors 2 --relays none --liars 1,4,7,10 --lies corner+rig:befriend --episodes draw-absence"},
	{"registrars", "--rate 20 --shards 2 --liars 3,8 --episodes key-lists,bulk-jobs,epp,managers,sponsors"},
	{"bills", "--bills --rate 20 --mirrors 2 --relays none --liars 1,4,7,10 --lies overbill,overbill:poach,equivocate+forge+stale,withhold+replay " +
		"--episodes kill-all,rescue,begin-draws,kill-all,rescue"},
	{"upgrade", "--rate 60 --shards 2 --episodes calm,rekey,kill-all,wipe-in-turn,revise,calm"},
}

// chosenPlans leaves out the plan "upgrade" unless there is a release to upgrade from.
func (o options) chosenPlans() []namedPlan {
	if o.episodes != nil {
		return []namedPlan{{name: "own"}}
	}
	return slices.DeleteFunc(slices.Clone(suite), func(p namedPlan) bool {
		if o.only != nil {
			return !slices.Contains(o.only, p.name)
		}
		return (p.name == "upgrade") != (o.older != "")
	})
}

func planNames() (names []string) {
	for _, p := range suite {
		names = append(names, p.name)
	}
	return names
}

// listOf reads a flag's words, each of which must be among those known, if any are given.
func listOf(into *[]string, known ...string) func(string) error {
	return func(list string) error {
		*into = strings.Split(list, ",")
		for _, word := range *into {
			if known != nil && !slices.Contains(known, word) {
				return fmt.Errorf("there is no %q", word)
			}
		}
		return nil
	}
}

func (o *options) setLiars(list string) error {
	o.liars = nil
	for word := range strings.SplitSeq(list, ",") {
		seat, err := strconv.Atoi(word)
		if err != nil || seat < 0 || seat >= seats || slices.Contains(o.liars, seat) {
			return errors.New("want different seats, from 0 to 12")
		}
		o.liars = append(o.liars, seat)
	}
	return nil
}

func parse(args []string) (o options, recordings []string, err error) {
	o.lies = []string{"equivocate+forge+stale", "withhold+replay", "erase+censor+stale", "slow+equivocate+steal"}
	episodeNames := slices.Sorted(maps.Keys(episodes))
	flags := flag.NewFlagSet("arkcheck wide", flag.ContinueOnError)
	flags.Uint64Var(&o.seed, "seed", 0, "decides the keys, the victims and the moments (default: a new one)")
	flags.Func("only", "the `plans` of the suite to run: "+strings.Join(planNames(), ", "), listOf(&o.only, planNames()...))
	flags.Func("episodes", "the `episodes` of a plan of your own: "+strings.Join(episodeNames, ", "), listOf(&o.episodes, episodeNames...))
	flags.IntVar(&o.shards, "shards", 1, "groups of 13 processes")
	flags.IntVar(&o.mirrorCount, "mirrors", 4, "standalone mirrors; every second has the one before as its upstream, and those in a liar's city lie")
	flags.StringVar(&o.relays, "relays", "half", "which mirrors are relays: all, half or none")
	flags.IntVar(&o.rate, "rate", 100, "actions a second, of about two requests each")
	flags.IntVar(&o.histories, "histories", 1, "whole histories that are read in each second")
	flags.IntVar(&o.rushRate, "rush", 600, "claims a second in the episodes that have a rush")
	flags.Float64Var(&o.lanes, "lanes", 1, "multiplies the rates of the lanes")
	// --lab makes a kill as harsh as a power cut, and --wan adds a world's delays. They are off by default because the
	// operators are then not the program that is shipped. Give them after a change to what is synced, or to a timer.
	flags.BoolVar(&o.lab, "lab", false, "run the honest operators with arklab, so that a kill drops what they had not synced")
	flags.StringVar(&o.wan, "wan", "", "with --lab, delay the operators' links by the round trips in this `file`")
	// --followers is off by default, so that a plan's load stays comparable with its earlier runs. Give it to any plan
	// but "upgrade" after a change to these ways of reading. journal/check-of-the-opening.md has such runs.
	flags.BoolVar(&o.followers, "followers", false, "add private lookups, feeds of changes, included names and a DNS gateway that holds the ledger")
	// --bills is off because rationing changes how claims travel. Give it to any plan but "upgrade" after a change to the bills or to the rescue.
	flags.BoolVar(&o.bills, "bills", false, "ration claims from the start, add a sponsor, and compare the bills with the ledger at the end")
	// --liars adds liars to a plan of your own. There are none by default, so that a failure can be put down to the episodes; the suite's
	// plans choose theirs. Give it once the episodes pass without. journal/wide-check.md has runs with up to five.
	flags.Func("liars", "the `seats` that lie, such as 2,8,11", o.setLiars)
	flags.Func("lies", "the `behaviours` of each liar in turn (default "+strings.Join(o.lies, ",")+")", listOf(&o.lies))
	// --upgrade-from checks that this build takes over an older one's files and signatures. It is off by default
	// because it needs that older program. Give it after a change of format or protocol. journal/wide-check.md has such
	// runs from d98578b.
	flags.StringVar(&o.older, "upgrade-from", "", "found the registry with this older ark `program`. All are upgraded at once, unless an episode does it in turn")
	flags.StringVar(&o.dir, "dir", "", "a new `directory` for data, logs and recordings (default: a temporary one, kept on failure)")
	flags.StringVar(&o.bin, "bin", "", "the `directory` of the programs; those that are missing are built there (default: a temporary one)")
	// --keep, like --dir, leaves a passing run to be looked into. It is off by default because logs and recordings are
	// large.
	flags.BoolVar(&o.keep, "keep", false, "keep the logs and the recording of a run that passes")
	// --falsify shows that the judge can fail. It is off by default because it judges the recording again for each
	// falsehood, and the plan "readers" does so anyway. Give it after a change to the judge.
	flags.BoolVar(&o.falsify, "falsify", false, "also falsify the recording in many ways, and demand that the judge catches each")
	// --unhurried keeps a busy machine from failing a run. It is off by default because it also hides a registry that
	// has become slow. Give it only where the cores are shared, and never for a run that is to show that those promises
	// hold. journal/changed-tests.md records which limit it lifts.
	flags.BoolVar(&o.unhurried, "unhurried", false, "do not fail for the promises that allow only seconds, as on a machine that is busy")
	flags.Usage = func() { fmt.Fprint(os.Stderr, usage, "\n"); flags.PrintDefaults() }
	if err := flags.Parse(args); err != nil {
		return o, nil, err
	}
	if o.seed == 0 {
		o.seed = 1 + rand.Uint64N(1e6)
	}
	return o, flags.Args(), o.validate()
}

func (o options) validate() error {
	switch {
	case o.shards < 1 || o.shards > 9 || o.mirrorCount < 1 || o.mirrorCount > 52 || o.rate < 1 || o.rate > 1e6:
		return errors.New("want 1 to 9 shards, 1 to 52 mirrors, and a rate from 1 to a million")
	case !slices.Contains([]string{"all", "half", "none"}, o.relays):
		return errors.New("--relays must be all, half or none")
	case !o.followers && slices.Contains(o.episodes, "copy-old"):
		return errors.New("the episode copy-old needs --followers")
	case o.liars == nil && slices.Contains(o.episodes, "draw-absence"):
		return errors.New("the episode draw-absence needs --liars")
	case o.liars != nil && slices.Contains(o.episodes, "outage-in-change"):
		return errors.New("the episode outage-in-change cannot have --liars, whose votes would end the outage")
	case o.bills && (o.relays != "none" || o.hasAnyOf(unrationing)):
		return fmt.Errorf("--bills needs --relays none, and goes with none of the episodes %v", unrationing)
	case o.older == "" && (slices.Contains(o.only, "upgrade") || slices.Contains(o.episodes, "upgrade-in-turn")):
		return errors.New("an upgrade needs --upgrade-from")
	}
	return nil
}
