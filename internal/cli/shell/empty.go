package shell

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ark-registry/ark/internal/cli/exit"
)

// A script's variable that is not set becomes an empty argument. If that counted as an absent one, "remove NAME @ TXT"
// would erase every value in place of one, and --propose would write in place of drafting. So no command runs with an
// empty argument, unless its help gives that a meaning.

// listeners are the flags whose empty address turns a listener off.
var listeners = []string{"http", "dns", "admin"}

const emptyNote = "ark/takes-empty"

// TakesEmpty marks a command for which an empty last argument has a meaning.
func TakesEmpty(cmd *cobra.Command) *cobra.Command {
	if cmd.Annotations == nil {
		cmd.Annotations = map[string]string{}
	}
	cmd.Annotations[emptyNote] = "yes"
	return cmd
}

// A textValue notes whether a flag has been given empty text. A list drops such text as it is parsed, so its final
// value would not show that.
type textValue struct {
	pflag.Value
	wasEmpty bool
}

func (v *textValue) Set(text string) error {
	parts := []string{text}
	if v.Type() == "stringSlice" {
		parts = strings.Split(text, ",")
	}
	v.wasEmpty = v.wasEmpty || slices.ContainsFunc(parts, isBlank)
	return v.Value.Set(text)
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// watchForEmpty prepares a command's flags for refuseEmpty.
func watchForEmpty(cmd *cobra.Command) {
	watch := func(f *pflag.Flag) {
		if _, isWatched := f.Value.(*textValue); isWatched || slices.Contains(listeners, f.Name) {
			return
		}
		if strings.HasPrefix(f.Value.Type(), "string") {
			if f.Value = (&textValue{Value: f.Value}); f.DefValue == "[]" {
				f.DefValue = "" // The help would otherwise show it as a default.
			}
		}
	}
	cmd.Flags().VisitAll(watch)
	cmd.PersistentFlags().VisitAll(watch)
}

func refuseEmpty(cmd *cobra.Command, args []string) (err error) {
	const cause = "is empty, as when a script has not set a variable. Nothing was done."
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if v, isWatched := f.Value.(*textValue); isWatched && v.wasEmpty {
			err = exit.Errorf(exit.Usage, "a value of --%s %s", f.Name, cause)
		}
	})
	at := slices.IndexFunc(args, isBlank)
	allowsEmpty, noSuchFlag := cmd.Flags().GetBool("empty")
	if at < 0 || at > 0 && (allowsEmpty || cmd.Annotations[emptyNote] != "") {
		return err
	}
	var advice string
	if at > 0 && noSuchFlag == nil {
		advice = " If you mean that, add --empty."
	}
	return exit.Errorf(exit.Usage, "argument %d of \"%s\" %s%s", at+1, cmd.CommandPath(), cause, advice)
}
