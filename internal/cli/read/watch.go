package read

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/record"
)

type watchFlags struct {
	every, heartbeat time.Duration
	like             []string
	past             bool
	exec             string
}

func (a *App) WatchCommand() *cobra.Command {
	var f watchFlags
	cmd := &cobra.Command{
		Use:   "watch [NAME...]",
		Short: "Report each change to your names, and claims of look-alikes, until Ctrl-C",
		Long: `Report every new version of some names, or else of those that "ark list" shows when this starts. It begins
after the version that was last seen or written with this --home, so a change made meanwhile is not missed.
It looks the names up once, and then reads the feed of all changes, from which no server can leave one out.
It also watches each name's manager, from its appointment on, and the .ark names of its name servers, since
their owners can change what DNS serves. A name that cannot be read is reported too: silence means no change.

--like also reports each claim of a name that resembles a word. No server learns the word.
--exec runs a shell command with each look's report as its input, again and again until it succeeds.
With either, the watch keeps its place in --home, and goes on where it stopped for each name and word.`,
		Example: `  ark watch
  ark watch example --json | jq -c 'select(.event == "transferred")'
  ark watch example --like example --heartbeat 24h --exec 'mail -s "ark watch" me@example.org'`,
		RunE: func(cmd *cobra.Command, args []string) error {
			words, err := f.check()
			if err != nil {
				return err
			}
			var names []string
			for _, arg := range args {
				name, err := a.NameToRead(arg)
				if err != nil {
					return err
				}
				if name == record.RosterName {
					return exit.Errorf(exit.Usage, "the roster is shown by \"ark roster show\"")
				}
				names = append(names, name)
			}
			return a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				return a.watch(ctx, c, names, words, f)
			})
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&f.every, "every", 10*time.Second, "how long to wait between two looks")
	flags.StringSliceVar(&f.like, "like", nil, "also report claims of names that resemble this `word`; may be repeated")
	flags.BoolVar(&f.past, "past", false, "with --like, begin at the registry's first claim, which downloads about 250 bytes for each write")
	flags.StringVar(&f.exec, "exec", "", "give each report to this shell `command`, as its input")
	flags.DurationVar(&f.heartbeat, "heartbeat", 0, "report at the start, and then this often, that everything has been read")
	return cmd
}

// check returns the words of --like.
func (f watchFlags) check() (words []lookalike.Word, _ error) {
	switch {
	case f.every <= 0:
		return nil, exit.Errorf(exit.Usage, "--every must be more than 0")
	case f.heartbeat < 0:
		return nil, exit.Errorf(exit.Usage, "--heartbeat must not be negative")
	case f.past && len(f.like) == 0:
		return nil, exit.Errorf(exit.Usage, "--past needs --like")
	}
	for _, text := range f.like {
		word, err := lookalike.NewWord(text)
		if err != nil {
			return nil, exit.Errorf(exit.Usage, "--like takes a word that could be a name: %w", err)
		}
		words = append(words, word)
	}
	return words, nil
}

func (a *App) watch(ctx context.Context, c *client.Client, names []string, words []lookalike.Word, f watchFlags) (err error) {
	place := new(watchPlace)
	if keepsPlace := f.exec != "" || len(words) > 0; keepsPlace {
		if place, err = a.loadWatchPlace(c.Verifier(), names, words, f); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		if names = a.MyNames(c.Verifier()); a.Unlisted() != nil {
			return a.Unlisted()
		}
	}
	if len(names)+len(words) == 0 {
		return exit.Errorf(exit.Usage, "no name is known to be yours here; say which to watch")
	}
	w, err := a.newWatcher(c, names, place.Names)
	if err != nil {
		return err
	}
	s := &scout{App: a, client: c, words: words, cursor: place.Cursor, feed: watched{name: "the feed"}}
	if beginsNow := len(words) > 0 && !place.hasCursor; beginsNow {
		brief, cancel := context.WithTimeout(ctx, a.Timeout)
		defer cancel()
		if s.cursor, err = c.CursorNow(brief); err != nil {
			return err
		}
		if err := place.write(place.Names, s.cursor); err != nil {
			return err
		}
		a.Notef("look-alikes are reported from now on; --past also finds older ones")
	}
	a.post = courier{command: f.exec}
	return (&rounds{watcher: w, scout: s, place: place, flags: f, names: len(names)}).run(ctx)
}
