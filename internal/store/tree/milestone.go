package tree

// IsMilestone reports whether the tree keeps a version of a name even after the next has come.
func IsMilestone(version uint64) bool { return version%milestoneEvery == 0 }
