package read

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/cli/shell"
)

// printShards gives each shard one line. An operator that is down is usually down in all shards, so each of an
// operator's troubles is printed once, with a list of the shards.
func (a *App) printShards(shards []shardView) {
	a.Printf("")
	for _, s := range shards {
		line := s.standing()
		if s.Log != nil {
			line += fmt.Sprintf(" %s leads.", shell.OneLine(s.Operators[s.Log.Leader].Name))
		}
		a.Printf("%s", line)
	}
	for seat, o := range shards[0].Operators {
		var troubles []string
		where := map[string][]int{}
		for _, s := range shards {
			for _, trouble := range s.Operators[seat].troubles(s.Checkpoint) {
				if where[trouble] = append(where[trouble], s.Shard); !slices.Contains(troubles, trouble) {
					troubles = append(troubles, trouble)
				}
			}
		}
		for i, trouble := range troubles {
			troubles[i] = trouble + " in " + describeShards(where[trouble])
		}
		if len(troubles) > 0 {
			a.Printf("Seat %d, %s", seat, shell.OneLine(o.Name+": "+strings.Join(troubles, "; ")+"."))
		}
	}
	if slices.ContainsFunc(shards, func(s shardView) bool { return s.Unproven > 0 }) {
		a.Printf("An operator that has yet to be granted still counts as a fault. Restart no other in that shard until then.")
	}
	a.printAwaited(shards...)
	a.Printf("To see each operator of a shard, add --shard NUMBER.")
}

func describeShards(numbers []int) string {
	if len(numbers) == 1 {
		return fmt.Sprint("shard ", numbers[0])
	}
	return "shards " + shell.Ranges(numbers)
}

// troubles returns what is wrong with an operator, in a shard whose newest checkpoint is given.
func (o operatorView) troubles(newest uint64) (troubles []string) {
	switch {
	case o.State != "live":
		troubles = append(troubles, o.State)
	case o.Unproven:
		troubles = append(troubles, "not yet granted")
	case o.Checkpoint == nil || *o.Checkpoint+momentBehind < newest:
		troubles = append(troubles, "behind")
	}
	if o.Outgoing != nil {
		troubles = append(troubles, "its outgoing operator is "+o.Outgoing.State)
	}
	if len(o.Accuses) > 0 {
		troubles = append(troubles, "claims evidence against "+strings.Join(o.Accuses, ", "))
	}
	return troubles
}
