package executor

// Savings returns what a seat's Allowance would be if the registry were open.
func (ex *Executor) Savings(seat int) int {
	return (&Gate{owed: ex.state.Gate.owed}).Allowance(seat, ex.session.Roster)
}
