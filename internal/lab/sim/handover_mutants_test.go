package sim

const handoverGo, concludeGo, fileGo = "node/handover.go", "signer/handover.go", "executor/file.go"

// handovers takes out, one at a time, the rules by which a new roster begins only at the true end of the last.
var handovers = []mutation{
	{"a newcomer that is the ninth on the word of eight", handoverGo, theAttack("ByEndingAnEpochAgainWithItsOutgoingKey"), []string{
		"n.peersAtOwnOutset() >= w.Size.Quorum() ||", "n.peersAtOwnOutset() >= w.Size.Quorum()-1 ||"}},
	{"taking any end once one has been given by hand", handoverGo, theAttack("ByEndingAnEpochAgainWithItsOutgoingKey"), []string{
		"n.cfg.IsTrueEnd(k.Digest())", "true"}},
	{"counting the outgoing key among the nine that stay", handoverGo, theAttack("ByEndingAnEpochAgainWithItsOutgoingKey"), []string{
		"return m.Header.Seat == w.Self", "return false"}},
	{"standing at an end without having been admitted", handoverGo, theAttack("ByAnOldDiskAsTheNinthAtASecondEnd"), []string{
		"n.signer.StandsIn(e.Roster, e.Number) && ", ""}},
	{"taking a grant from an end that a retired key may have forged", memoryGo, theAttack("ByGrantingAnOldDiskAtASecondEnd"), []string{
		" && n.mayTakeGrant()", ""}},
	{"executing the log up to a second end", fileGo, theAttack("ByOtherBlocksForOneWhoSignedTheTrueEnd"), []string{
		"; again && before", "; false && again && before"}},
	{"endorsing more after the end of its roster", concludeGo, theAttack("ByARivalAfterAHandoverWithNobodysWord"), []string{
		"e.Kind == cert.KindFastPath || e.Kind == cert.KindWinners || ", ""}},
	{"waiting for the word of an outgoing party that has none", handoverGo, "^TestANewcomerNeedsNobodysWordForAnEndThatTheOutgoingKeyHasNotSigned$", []string{
		"return m.Header.Seat == w.Self", "return true"}},
	{"taking no end that is given by hand", handoverGo, "^TestANewcomerIsTheNinthOnlyOnTheOutgoingPartysWord$", []string{
		"n.cfg.IsTrueEnd(k.Digest())", "false"}},
	{"believing a quorum of a roster that has lost a key", "../../cert/quorum.go", theAttack("ByCompletingAFastPathCertificateWithLaggards"), []string{
		"verdict == nil && v.hasLostAKey(headers[0].Roster)", "false"}},
}
