package sim

// The files are named from internal/core.
const (
	rules, rounds       = "agree/slot.go", "agree/progress.go"
	closing, recovery   = "membership/closing.go", "membership/recovery.go"
	speak, repair       = "slots/speak.go", "slots/repair.go"
	bundles, restart    = "slots/bundles.go", "slots/restart.go"
	juniors, intake     = "slots/juniors.go", "slots/intake.go"
	tickets, outbox     = "desk/tickets.go", "desk/outbox.go"
	keeper, handingOver = "checkpoint/keeper.go", "membership/rosters.go"
)

// safety breaks one rule at a time on which a promise rests.
var safety = []mutation{
	{"voting twice", rules, theSeeds, []string{"max(s.current, e.Round)\n\ts.note(e)", "max(s.current, e.Round)\n\tif e.Kind != cert.Vote {\n\t\ts.note(e)\n\t}"}},
	{"endorsing without a proof", rules, theSeeds, []string{"func (s *Slot) endorse(h Host) {",
		"func (s *Slot) endorse(h Host) {\n\tif r := s.round(s.current); !r.endorsed && r.votes.heard.Len() >= s.view.Size.Quorum() {\n" +
			"\t\tif d := r.votes.tallies[0].digest; s.Holds(d) {\n\t\t\ts.say(h, cert.Endorsement, d)\n\t\t}\n\t}"}},
	{"ignoring the lock", rules, theAttack("WithAProofBetweenTwoLocks"), []string{" && s.mayVote(digest)", ""}},
	{"unlocking on an old proof", rules, theAttack("WithAProofBetweenTwoLocks"), []string{" && proof.Round > s.lock.Round", ""}},
	{"keeping the old lock round", rules, theAttack("WithAProofBetweenTwoLocks"), []string{"if e.Round >= s.lock.Round {", "if s.lock.Digest.IsZero() || s.lock.Digest != e.Digest {"}},
	{"endorsing a round already left", rules, theSeeds, []string{
		"s.proof.Round == s.current && !s.round(s.current).endorsed", "!s.round(s.proof.Round).endorsed",
		"s.say(h, cert.Endorsement, s.proof.Digest)",
		"e := cert.Entry{Kind: cert.Endorsement, Round: s.proof.Round, Slot: s.ID, Digest: s.proof.Digest}\n\t\ts.note(&e)\n\t\th.Say(e)"}},
	{"endorsing in round 0 on a later certificate", rules, theSeeds, []string{" || s.certificate.Round > 0", ""}},
	{"forgetting the lock in a restart", rules, theAttack("OnALockAcrossARestart"), []string{"max(s.current, e.Round)\n\ts.note(e)", "max(s.current, e.Round)\n\ts.note(e)\n\ts.lock = cert.Entry{}"}},

	{"a run that does not sign its count", "../../cert/bundle.go", theAttack("ByMiscountingABundle"), []string{"r.Bundle[:]...), uint64(r.Count))", "r.Bundle[:]...), 0)"}},
	{"hearing a run with a wrong count", "slots/hear.go", theSeeds, []string{"run.Count != len(b.spots)", "false"}},
	{"a run that selects its whole bundle", "signer/signer.go", theSeeds, []string{"page.runs[at].Selected.Add(index)", "for i := range b.Records {\n\t\tpage.runs[at].Selected.Add(i)\n\t}"}},
	{"a run before its bundle is durable", speak, theSeeds, []string{"signer.KeepBundle(b.Bundle)", ""}},
	{"a bundle trimmed while a slot needs it", speak, nodeTests, []string{"s.needFrame(b.storedIn)", "s.needFrame(signer.NextFrame())"}},
	{"a bundle not stored again after it was trimmed", speak, nodeTests, []string{"!signer.Keeps(b.storedIn)", "b.storedIn == 0"}},
	{"a restart that forgets runs", restart, theSeeds, []string{"t.replayRun(f.Batch, i)", "_ = i"}},
	{"a restart that forgets plain entries", restart, theSeeds, []string{"t.restoreEntry(s, &f.Batch.Entries[i], from, i)", "_ = from"}},
	{"a restart that forgets far checkpoints", keeper, nodeTests, []string{"k.slotAtAnyDistance(id.Version)", "k.slot(id.Version)"}},
	{"statements that forget in a restart", restart, theSeeds, []string{"t.Signer.Recall(*e)", ""}},
	{"statements that overlook runs", "signer/signer.go", theSeeds, []string{"s.note(e)\n\tpage, key :=", "page, key :="}},
	{"a batch that says too much", "signer/signer.go", nodeTests, []string{".said == cert.MaxEntries", ".said < 0"}},

	{"no wait for notices", "lanes/ripeness.go", theAttack("OnALoneClaim"), []string{"rules.Notice() == 0", "rules.Notice() >= 0"}},
	{"a claim without a notice", "lanes/ripeness.go", nodeTests, []string{"now + rules.Notice()", "now"}},
	{"a name that is not flagged", tickets, nodeTests, []string{"d.flag(t)", ""}},
	{"a flag that is ignored", "lanes/ripeness.go", nodeTests, []string{"r.names.noteAll(now, m.Flags)", ""}},
	{"a notice that is not passed on", "desk/notices.go", theAttack("OnALoneClaim"), []string{"d.SendTo(d.Peers(), m)", ""}},
	{"a notice dropped in silence", "desk/notices.go", nodeTests, []string{"d.refuseNotice(n.client, n.digest, wire.Overloaded)", ""}},
	{"a claim on the liars' word", "slots/offers.go", theSeeds, []string{"Version == 1 && o.namers.Len() >= t.Size.OneHonest()", "Version == 1 && o.namers.Len() >= t.Size.Liars()"}},
	{"an update on the word of five", "slots/offers.go", nodeTests, []string{"s.ID.Version == 1 && o.namers", "s.ID.Version >= 1 && o.namers"}},
	{"a seat that bundles what it has not checked", outbox, theSeeds, []string{"case verdict == nil && d.Live():", "case d.Live():"}},
	{"an unchecked owner signature", "../../record/verify.go", theSeeds, []string{"return ErrBadSignature\n", "continue\n"}},

	{"recovery without the incarnation lists", "../../cert/quorum.go", theAttack("WithAForgottenVote"), []string{" && !a.Outdates(b) && !b.Outdates(a)", ""}},
	{"recovery without the barrier", recovery, theSeeds, []string{" && m.host.Floor() >= p.barrier.frame", ""}},
	{"recovery without the checkpoint", recovery, theAttack("OnARecoveryWithoutPages"), []string{"m.host.LedgerReady(c.checkpoint)", "true"}},
	{"trusting an old disk", "membership/headers.go", theSeeds, []string{"m.hearOwnHeader(h)", ""}},
	{"trusting a disk from another past", recovery, nodeTests, []string{" && !m.logContradicts(h)", ""}},
	{"a laggard that judges retired keys alone", closing, theAttack("OnALaggardWithRetiredKeys"), []string{" && openTo.Len() >= m.size.Quorum()", " && openTo != 0"}},
	{"retired keys that count for ever", closing, theSeeds, []string{"m.open <= version && openTo.Len() >= m.size.Quorum()", "openTo.Len() >= 0"}},
	{"closing a roster alone", closing, nodeTests, []string{"settled.With(m.self).Len() < m.size.Quorum()", "settled.With(m.self) == 0"}},
	{"closing a roster before its checkpoint", closing, theAttack("OnAnIdleShardThatHearsOfAChange"), []string{"oldest = min(oldest, certificate.Members[0].Header.Roster)", ""}},
	{"a new key that trusts any directory", handingOver, theAttack("ByHandingOverAnOldCopy"), []string{"outgoing == m.cfg.Key && m.state", "outgoing != m.cfg.Key || m.state"}},
	{"handing over a disk that no peer has vouched for", handingOver, theAttack("ByHandingOverARestoredDirectory"), []string{" && m.state == wire.Live", ""}},

	{"no fsync before signing", "../store/wal/wal.go", theSeeds, []string{"err := l.file.Sync()", "err := error(nil)"}},
	{"a quorum of 8", "../../roster/quorum.go", theSeeds, []string{"return int(n) - n.Liars()", "return int(n) - n.Liars() - 1"}},
	{"a read from 8 statements", "../../cert/lookup.go", theSeeds, []string{"vouchers.Len() < need", "vouchers.Len() < need-1"}},
	{"a read from an old checkpoint", "../../cert/lookup.go", theSeeds, []string{"s.Checkpoint <= a.Checkpoint.Number && ", ""}},
	{"an unchecked draft", "checkpoint/draft.go", theSeeds, []string{" || update.Checkpoint != d.Checkpoint", ""}},
	{"an unchecked catch-up range", "../store/ledger/transfer.go", theSeeds, []string{"!ok || root != target.LogRoot", "!ok && root != target.LogRoot"}},
}

// progress switches off one mechanism at a time. One that no test misses is either untested or not needed.
var progress = []mutation{
	{"no finishing after a certificate", rules, agreeTests, []string{"s.current > 0 || s.certificate.Round > 0", "true"}},
	{"no proofs but the newest", rules, agreeTests, []string{"const maxOutdone = 16", "const maxOutdone = 0"}},
	{"no persuading", rounds, agreeTests, []string{"s.persuade(h, r)", ""}},
	{"no proof for the coordinator", rounds, agreeTests, []string{"h.Show(roster.Set(0).With(s.coordinator()), s.Proof(), nil)", ""}},
	{"no leaving a hopeless round", rounds, agreeTests, []string{"hopeless := ", "hopeless := false && "}},
	{"no asking for a second record", rounds, nodeTests, []string{"h.Need(record.Digest{})", ""}},
	{"no skipping the absent", rounds, nodeTests, []string{" && s.view.Absent.Has(s.coordinator())", " && false"}},

	{"no conceding", repair, theAttack("WithARivalThatIsForgotten"), []string{"s.Concede()", ""}},
	{"no restating on a new spelling", "slots/offers.go", nodeTests, []string{"o.slot.sayIn(new, e)", ""}},
	{"no restating in a stall", repair, nodeTests, []string{"s.restate()", ""}},
	{"no restating under a new roster", handingOver, nodeTests, []string{"m.host.Restate()", ""}},
	{"no restating after a restart", "node/host.go", nodeTests, []string{"\th.Restate()", "\t"}},
	{"no adopting", repair, nodeTests, []string{"t.Desk.Adopt(o.record, lane)", ""}},
	{"no repairing a long race", repair, nodeTests, []string{"longRace = 4 * time.Second", "longRace = time.Hour"}},
	{"no asking for the outcome of a race", repair, nodeTests, []string{"t.ask(asked, &wire.Want{Slot: s.ID, OnlyOutcome: true})", "_ = asked"}},
	{"no asking for the outcome in a stall", repair, nodeTests, []string{"t.ask(t.Draw(1, t.Present), &wire.Want{Slot: s.ID, OnlyOutcome: true})", ""}},
	{"no asking for the version before", repair, nodeTests, []string{"t.Draw(1, knowing)", "knowing&0"}},
	{"no fetching bodies", repair, nodeTests, []string{"t.ask(holders, &wire.Want{Slot: s.ID, Digest: f.digest})", "_ = holders"}},
	{"no fetching bundles", bundles, nodeTests, []string{"t.SendTo(ask, want)", "_ = want"}},
	{"no resending bundles", "node/peers.go", nodeTests, []string{"n.slots.Resend(seat)", ""}},
	{"no resending batches", "node/peers.go", nodeTests, []string{"n.signer.Issued(n.floor())", "n.signer.Issued(1 << 60)"}},
	{"no excusing a peer that was cut off", "node/peers.go", nodeTests, []string{"n.desk.Excuse(seat)", ""}},
	{"no keeping proofs", speak, nodeTests, []string{"t.Signer.KeepProof(s.ProofOf(e.Digest))", ""}},
	{"no exception for five voters", bundles, nodeTests, []string{"\t\tverdict = lanes.Taken\n", ""}},
	{"no budget for a lane", "lanes/lane.go", theAttack("ByFillingTheRegistry"), []string{"load.Cost[class] > 0 &&", "false &&"}},
	{"no charge for settled bundles", bundles, nodeTests, []string{"case from != b.Seat && !slices", "case !slices"}},
	{"no weighing of waiting runs", bundles, nodeTests, []string{"1 + r.batch.Header.Count/leavesPerRun", "1"}},
	{"no limit on a seat's places", "slots/offers.go", nodeTests, []string{"const placesEach = 4", "const placesEach = 255"}},
	{"no yielding to a junior claim", juniors, nodeTests, []string{" || s.Round() >= s.yieldIn", ""}},
	{"no disputing", juniors, nodeTests, []string{"s.Dispute()", ""}},
	{"no confronting", repair, theSeeds, []string{"s.Confront(s, s.eldest().digest)", ""}},
	{"no following the witnesses", juniors, nodeTests, []string{"return i >= 0", "return false"}},
	{"no benefit of the doubt after an absence", juniors, nodeTests, []string{"o.ripening.Seen = longAgo", ""}},
	{"no benefit of the doubt after a restart", "slots/restart.go", nodeTests, []string{"o.ripening.Seen = longAgo", ""}},
	{"no passing for updates", intake, nodeTests, []string{"a.load.Cost[lanes.Claims] == 0", "false"}},
	{"no pausing a lane", intake, nodeTests, []string{"unseconded > lanes.MaxUnseconded(t.Rules())", "unseconded < 0"}},
	{"no expecting", intake, nodeTests, []string{"t.Desk.Expect(a.bundle.Records)", ""}},
	{"no waiting for a bundle that is queued", bundles, nodeTests, []string{"t.intake.signers[m.root] != 0", "false"}},
	{"no repairing in another lane", repair, nodeTests, []string{"lane = at.seat", ""}},
	{"no allowing for ripeness in loneliness", repair, nodeTests, []string{"max(s.openedAt, s.ripeAt())", "s.openedAt"}},
	{"a wake for every junior claim that is needed", juniors, nodeTests, []string{"if !s.outranked {", "if true {"}},
	{"no noticing a split in a quiet slot", "slots/hear.go", nodeTests, []string{" || s.outranked", ""}},
	{"no barring", "slots/checks.go", nodeTests, []string{"t.Lanes[seat].Bar(t.Now)", ""}},
	{"no pardon in a check under way", "slots/checks.go", nodeTests, []string{"t.Members.Roster() != version", "version == 0"}},
	{"no pardon for a newcomer", "node/host.go", nodeTests, []string{"h.slots.Vacate(seat)", ""}},

	{"no backups", tickets, nodeTests, []string{"backupAfter = 150 * time.Millisecond", "backupAfter = time.Hour"}},
	{"backups that step in while they are behind", tickets, nodeTests, []string{"d.Now < backupAt+d.leeway()", "d.Now < backupAt"}},
	{"no bundling what is overdue", tickets, theAttack("OnTheBackups"), []string{"overdueAfter = 500 * time.Millisecond", "overdueAfter = time.Hour"}},
	{"no postponing under congestion", tickets, nodeTests, []string{"overdueAt += 2 * ", "overdueAt += 0 * "}},
	{"no notice for a claim that lacks one", tickets, nodeTests, []string{"!t.ripening.Noticed && ", "false && "}},
	{"no stretch for juniors", "lanes/ripeness.go", nodeTests, []string{"return 3 * r.lateness", "return 0"}},
	{"no pledging", "desk/desk.go", nodeTests, []string{"d.reviewPledges()", ""}},
	{"no waiting for a pledged claim", "lanes/ripeness.go", nodeTests, []string{"ripening.At + r.Patience(rules)", "ripening.At"}},
	{"no remembering that a pledged name is out", "lanes/ripeness.go", nodeTests, []string{"out = min(out, since)", "_ = since"}},
	{"no remembering that an open slot's name is out", "slots/offers.go", nodeTests, []string{"s.table.Now, s.openedAt,", "s.table.Now, s.table.Now,"}},
	{"no stretch for a claim that is out", outbox, nodeTests, []string{"limit = max(limit, ", "limit = min(limit, "}},
	{"no leaving the queue", outbox, nodeTests, []string{"!t.ended && d.plan(t).record == nil", "false"}},
	{"no refusing a forger's other records", outbox, nodeTests, []string{"d.outbox.forgers[t.source] = d.Now", ""}},
	{"no throttle", "desk/outbox.go", nodeTests, []string{"waited/max(1, sources)", "0*waited*sources"}},
	{"no staying out after a proof", tickets, nodeTests, []string{"case standing.Proven:", "case false:"}},
	{"no bundling updates apart", outbox, nodeTests, []string{"o.claimsTurn = apart && spent > 0", ""}},
	{"no waiting out an outage", tickets, nodeTests, []string{"d.Slots.Standing(t.record).Vote != nil", "false"}},
	{"no window", outbox, nodeTests, []string{"o.window.Room(rules, class)-already", "1<<30-already"}},

	{"no restating a checkpoint", keeper, nodeTests, []string{"restateAfter = 1500 * time.Millisecond", "restateAfter = time.Hour"}},
	{"no serving a restored draft", keeper, nodeTests, []string{"d.state == valid || d.stored", "d.state == valid"}},
	{"no keeping a restored draft", "checkpoint/slot.go", nodeTests, []string{"old.stored || ", ""}},
	{"no asking for listed slots", "checkpoint/draft.go", nodeTests, []string{"k.wantListed(s, d)\n", "\n"}},
	{"no outcomes after a leap", keeper, nodeTests, []string{"k.Leapt()", ""}},
	{"no showing an unserved checkpoint", "checkpoint/lag.go", nodeTests, []string{"k.SendTo(k.Draw(1, k.holders(0)), &wire.Checkpoint{Certified: target})", ""}},
}
