package fold

// Savings returns what a seat's Allowance would be if the registry were open.
func (f *Fold) Savings(seat int) int {
	return (&Gate{owed: f.state.Gate.owed}).Allowance(seat, f.term.Roster)
}
