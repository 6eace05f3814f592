package executor

// Savings returns what a seat's Allowance would be without the lower burst that holds during draws.
func (ex *Executor) Savings(seat int) int {
	return (&Gate{owed: ex.state.Gate.owed}).Allowance(seat, ex.session.Roster)
}
