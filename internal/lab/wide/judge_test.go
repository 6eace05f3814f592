package wide

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

func TestTheJudgeAcceptsWhatIsAllowed(t *testing.T) {
	for what, change := range map[string]func(*story){
		"the story as it is":                        func(*story) {},
		"a lookup that overlaps a write is old":     func(s *story) { s.events["early"] = s.read(30, viaGo, 1) },
		"a write with no outcome lands":             func(s *story) { e := s.events["release"]; e.Outcome, e.Got, e.Proof = unknown, nil, nil },
		"a refused write is sent again":             func(s *story) { s.events["refused"].Sent = s.v[2].Bytes() },
		"a mirror that is alone says how old it is": aloneOnAnOldDisk(seconds(70)),
		"a rescue lists the write that it loses":    func(s *story) { s.loseTheEnd(map[string]uint64{storyName: 4}) },

		"a retired key's checkpoint is refused between two keys": staleRefused(retiredKeysCountForNothing, "a key that has left the roster"),

		"a reader who has not heard of the new key is answered": betweenKeysFor(1),

		"a write with no outcome lands during the audit": landsDuringAudit(unknown, 201),

		"a claim is run again, and loses": savedAndCalledLost(claimRunAgain),

		"a feed that begins late lacks the earlier versions":         fed(45, 3, 4, 5),
		"a released name is called free":                             asked(105, event{Call: callAvailable, Unowned: true}),
		"a release has ended an inclusion":                           asked(120, event{Via: viaIncluded, IncludedFrom: 2}),
		"a claim that was sent before the opening is saved after it": during(event{Kind: kindClosed, Start: seconds(5), End: seconds(10) + 1}),
		"a claim is within the allowance":                            during(event{Kind: kindRationed, End: seconds(200), Shards: 1, Allowance: 1}),
		"a list has its key's name":                                  listedFor(alice),
		"a loser has the higher rank":                                drawn(1),
	} {
		s := newStory()
		change(s)
		if v := judgeAll(s.recording()); len(v.broken) > 0 {
			t.Errorf("%s: the judge finds %q", what, v.broken)
		}
	}
}

// A lie falsifies the story. The judge must find just these promises broken, and no others.
type lie struct {
	what   string
	breaks []promise
	tell   func(*story)
}

func promises(list ...promise) []promise { return list }

// outdated has one way of reading give version 1, long after version 2 was saved.
func outdated(way via) func(*story) {
	return func(s *story) { s.events["outdated"] = s.read(45, way, 1) }
}

// listedFor has the list of some key's names show Alice's version 2.
func listedFor(key record.PrivateKey) func(*story) {
	return func(s *story) {
		s.events["list"] = s.read(40, viaList, 2)
		s.events["list"].Key = key.Public().Checksummed()
	}
}

// claimLoses has a call of Claim, at some second, be shown a version as the winner.
func claimLoses(second, version int) func(*story) {
	return func(s *story) {
		e := s.events["claim again"]
		e.Got, e.Proof = raw(s.v[version]), s.certify(s.v[version])
		s.events["claim again"] = at(second, *e)
	}
}

// staleRefused has the read in the outage be refused, in a window that is about some promise.
func staleRefused(about promise, why string) func(*story) {
	return func(s *story) {
		e := s.events["stale"]
		s.events["outage"].Promise, e.Outcome, e.Got, e.Note = about, refused, nil, why
	}
}

// betweenKeysFor puts the outage before the first checkpoint of roster 2, and has a reader who knows some roster be answered in it.
func betweenKeysFor(known uint64) func(*story) {
	return func(s *story) {
		s.events["outage"].Promise, s.events["outage"].Known, s.events["stale"].Known = retiredKeysCountForNothing, 2, known
	}
}

// withoutEffect has a write be called saved, of which the history knows nothing.
func withoutEffect(way via) func(*story) {
	return func(s *story) {
		s.events["in vain"] = at(85, event{Kind: kindWrite, Via: way, Token: "token-99", Outcome: saved})
	}
}

// calledRefused has the release be refused, though it is in the history.
func calledRefused(way via, call string) func(*story) {
	return func(s *story) {
		s.events["release"] = at(100, event{Kind: kindWrite, Via: way, Call: call, Sent: s.v[4].Bytes(), Outcome: refused})
	}
}

// aloneOnAnOldDisk has a mirror that reaches nobody give version 2, which was replaced at 81 s.
func aloneOnAnOldDisk(asOf time.Duration) func(*story) {
	return func(s *story) {
		s.events["old disks"].Kind, s.events["caught up"].Got, s.events["caught up"].AsOf = kindAlone, raw(s.v[2]), asOf
	}
}

// landsDuringAudit has Bob's claim be only in a second reading of the history, with some date.
func landsDuringAudit(claim outcome, dated int) func(*story) {
	return func(s *story) {
		s.events["bob's claim"].Outcome, s.events["final"].Got = claim, raw(s.v[1:5]...)
		s.events["second reading"] = at(220, event{Kind: kindFinal, Got: raw(s.v[1:]...), Outcome: answered, AsOf: seconds(dated)})
	}
}

// These are the ways in which the load has a claim made for it. Only the last may be a new claim with an old token.
var (
	claimByLibrary = event{Via: viaGo, Call: "Claim"}
	claimByCommand = event{Via: viaCLI, Call: "claim"}
	claimRunAgain  = event{Via: viaCLI, Call: "claim, paused", Rerun: true}
)

// undoesARelease has Bob's claim take the name a second time, after he has released it.
func undoesARelease(claim event) func(*story) {
	return func(s *story) {
		s.v = append(s.v, s.next(5, nil, ""))
		s.v = append(s.v, s.next(6, &bob, "token-5"))
		claim.Kind, claim.Token, claim.Outcome = kindWrite, "token-5", unknown
		s.events["bob's release"], s.events["second run"], s.events["final"].Got = s.write(120, s.v[6], s.v[6]), at(130, claim), raw(s.v[1:]...)
	}
}

// savedAndCalledLost has the claim that made version 1 be told that it has lost to version 2.
func savedAndCalledLost(claim event) func(*story) {
	return func(s *story) {
		claim.Kind, claim.Token, claim.Outcome = kindWrite, "token-1", lost
		if claim.Via != viaCLI {
			claim.Got, claim.Proof = raw(s.v[2]), s.certify(s.v[2])
		}
		s.events["slow claim"] = at(35, claim)
	}
}

func asked(second int, e event) func(*story) {
	e.Kind, e.Outcome = kindRead, answered
	return func(s *story) { s.events["asked"] = at(second, e) }
}

func during(w event) func(*story) { return func(s *story) { s.events["window"] = &w } }

// fed has a feed that began at some second bring some versions.
func fed(second int, versions ...int) func(*story) {
	return func(s *story) {
		e := at(second, event{Kind: kindFeed})
		for _, n := range versions {
			e.Got = append(e.Got, s.v[n].Bytes())
		}
		s.events["feed"] = e
	}
}

// drawn has an early claim lose to version 1, under a lot that gives it the higher rank if order is 1, and the lower if that is -1.
func drawn(order int) func(*story) {
	return func(s *story) {
		loser, lot := s.next(0, &bob, "token-30"), cert.Lot(0)
		for bytes.Compare(rank(lot, loser), rank(lot, s.v[1])) != order {
			lot++
		}
		winners := cert.NewWinners(s.v[1:2])
		q := &cert.Quorum{Entry: cert.Entry{Kind: cert.KindWinners, Round: lot.Round(), Digest: winners.Digest()}, Place: winners.Place(0)}
		e := at(1, event{Kind: kindWrite, Via: viaGo, Call: "Claim", Note: noteEntrant, Token: "token-30", Outcome: lost, Got: raw(s.v[1])})
		e.End, e.Proof = seconds(11), s.signAll(s.v[1], q, 0, 1, 2, 3, 4, 5, 6, 7, 8)
		s.events["entrant"], s.events["entry"] = e, at(1, event{Kind: kindOffer, Sent: loser.Bytes()})
		during(event{Kind: kindDrawing, End: seconds(15)})(s)
	}
}

var lies = []lie{
	{"a name that has an owner is called free", promises(freshPrivateLookups), asked(45, event{Call: callAvailable, Unowned: true})},
	{"a released name is called taken", promises(freshPrivateLookups), asked(105, event{Call: callAvailable, Owned: true})},
	{"a private lookup misses a claim", promises(freshPrivateLookups), asked(12, event{Call: callPrivate})},
	{"a feed lacks the first version", promises(feedsOmitNothing), fed(0, 2, 3, 4, 5)},
	{"a feed lacks a version", promises(feedsOmitNothing), fed(0, 1, 2, 4, 5)},
	{"a feed lacks the last version", promises(feedsOmitNothing), fed(0, 1, 2, 3, 4)},
	{"a feed repeats a version", promises(feedsOmitNothing), fed(0, 1, 2, 3, 4, 5, 5)},
	{"a feed lacks a write that followed its first cursor", promises(feedsOmitNothing), fed(45, 4, 5)},
	{"a feed lacks a name", promises(feedsOmitNothing), fed(45)},
	{"the copy of the ledger is old", promises(freshCopies), asked(45, event{Via: viaCopy, Token: "token-1"})},
	{"included records are old", promises(freshInclusions), asked(45, event{Via: viaIncluded, IncludedFrom: 1, Token: "token-1"})},
	{"an inclusion outlasts a release", promises(noForgedAnswers), asked(120, event{Via: viaIncluded, IncludedFrom: 2, Token: "token-5"})},
	{"included records are left out", promises(noForgedAnswers), asked(45, event{Via: viaIncluded, IncludedFrom: 2})},
	{"a name is claimed before the opening", promises(nothingBeforeTheBell), during(event{Kind: kindClosed, Start: seconds(5), End: seconds(15)})},
	{"a released name is claimed before the opening", promises(nothingBeforeTheBell), during(event{Kind: kindClosed, Start: seconds(20), End: seconds(120)})},
	{"an open registry is called closed", promises(documentedFailures), func(s *story) { s.events["refused"].Blames = kindClosed }},
	{"a loser has the lower rank", promises(drawsAreByLot), drawn(-1)},
	{"no claim waits for a draw", promises(drawsAreByLot), during(event{Kind: kindDrawing, End: seconds(15)})},
	{"a claim is saved with no allowance", promises(allowancesHold), during(event{Kind: kindRationed, End: seconds(200), Shards: 1})},
	{"one seat enters two claims with an allowance of one", promises(allowancesHold), func(s *story) {
		s.events["first"], s.events["second"] = at(9, event{Kind: kindOffer, Call: callAtSeat + "0", Sent: s.v[1].Bytes()}), at(109, event{Kind: kindOffer, Call: callAtSeat + "0", Sent: s.v[5].Bytes()})
		during(event{Kind: kindRationed, End: seconds(200), Shards: 1, Allowance: 1})(s)
	}},
	{"Claim loses to its own key's version 1, which has just been replaced", promises(claimIsCurrent), func(s *story) {
		claimLoses(40, 1)(s)
		s.events["offer"] = at(40, event{Kind: kindOffer, Sent: s.next(0, &alice, "token-23").Bytes()})
	}},

	{"a certificate has a bit flipped", promises(certifiedOutcomes), func(s *story) { s.events["set"].Proof = flipped(s.events["set"].Proof) }},
	{"a certificate has eight signers", promises(certifiedOutcomes), func(s *story) { s.events["set"].Proof = s.certifyBy(s.v[2], 0, 1, 2, 3, 4, 5, 6, 7) }},
	{"a certificate is of another record", promises(certifiedOutcomes), func(s *story) { s.events["set"].Proof = s.certify(s.v[1]) }},
	{"the history loses its end", promises(nothingIsLost), func(s *story) { s.drop("bob's claim"); s.events["final"].Got = raw(s.v[1:4]...) }},
	{"the history cannot be read", promises(nothingIsLost), func(s *story) { s.drop("final") }},
	{"both rivals are saved", promises(nothingIsLost, oneRecordPerSlot, noFalseAccusation), func(s *story) { s.events["rival"] = s.write(30, s.rival, s.rival) }},
	{"a version is not signed by its owner", promises(onlyOwnersChange), func(s *story) {
		stolen := s.next(5, &alice, "token-6")
		stolen = get(stolen.Content.With([]record.OwnerSignature{{Signature: alice.Sign(stolen.Message(s.genesis.ID()))}}))
		s.events["final"].Got, s.events["offer"] = raw(append(s.v[1:], stolen)...), at(150, event{Kind: kindOffer, Sent: stolen.Bytes()})
	}},
	{"a version was never sent", promises(onlyOwnersChange), func(s *story) { s.drop("release") }},
	{"a released name is claimed with a wrong signature", promises(releasedNamesAreFree), func(s *story) {
		claim := get(s.v[5].Content.With([]record.OwnerSignature{{Signature: alice.Sign(s.v[5].Message(s.genesis.ID()))}}))
		s.events["final"].Got = raw(append(s.v[1:5], claim)...)
	}},
	{"a secret name goes to a stranger", promises(secretsAreNotStolen), func(s *story) { s.drop("claim") }},
	{"a wrongly signed record lands", promises(wrongKeysChangeNothing), func(s *story) { s.events["thief"].Sent = s.v[2].Bytes() }},
	{"a change is applied again", promises(appliedOnce), func(s *story) {
		again := s.next(5, &bob, "token-3")
		s.events["final"].Got, s.events["offer"] = raw(append(s.v[1:], again)...), at(150, event{Kind: kindOffer, Sent: again.Bytes()})
	}},
	{"one call of Claim undoes a release", promises(appliedOnce), undoesARelease(claimByLibrary)},
	{"a command's claim undoes a release", promises(appliedOnce), undoesARelease(claimByCommand)},
	{"a claim that is run again undoes a release", promises(appliedOnce), undoesARelease(claimRunAgain)},

	{"a lookup is old", promises(freshLookups), outdated(viaGo)},
	{"the command's lookup is old", promises(trueExitCodes), outdated(viaCLI)},
	{"HTTP is old", promises(freshHTTP), outdated(viaHTTP)},
	{"RDAP is old", promises(freshRDAP), outdated(viaRDAP)},
	{"DNS is old", promises(freshDNS), outdated(viaDNS)},
	{"the cache is too old", promises(boundedCache), outdated(viaCached)},
	{"a claimed name is absent", promises(freshLookups), func(s *story) { s.events["absent"] = s.read(12, viaGo, 0) }},
	{"a lookup is older than a gateway's answer", promises(freshLookups), func(s *story) {
		s.events["update"].Outcome, s.events["news"], s.events["old"] = unknown, s.read(82, viaDNS, 3), s.read(84, viaGo, 2)
	}},
	{"Claim loses to a record that has been replaced", promises(claimIsCurrent), claimLoses(85, 2)},
	{"Claim loses to a version 1 that has only just been replaced", promises(claimIsCurrent), claimLoses(40, 1)},
	{"Claim loses to a version 1 that was replaced long ago", promises(claimIsCurrent), claimLoses(85, 1)},
	{"a mirror answers from an old disk", promises(mirrorsCatchUpFirst), func(s *story) { s.events["caught up"].Got = raw(s.v[2]) }},
	{"a mirror that is alone calls an old disk new", promises(mirrorsCatchUpFirst), aloneOnAnOldDisk(seconds(90))},
	{"an operator answers from an old disk", promises(oldOperatorsCatchUpFirst), func(s *story) {
		s.events["old disks"].Promise, s.events["caught up"].Got = oldOperatorsCatchUpFirst, raw(s.v[2])
	}},
	{"an operator answers from an empty disk", promises(wipedOperatorsCatchUpFirst), func(s *story) {
		s.events["old disks"].Promise, s.events["caught up"].Got = wipedOperatorsCatchUpFirst, nil
	}},
	{"a history is old", promises(wholeHistories), func(s *story) { s.events["history"].Earlier, s.events["history"].Got = nil, raw(s.v[1]) }},
	{"a history lacks a version", promises(wholeHistories), func(s *story) { s.events["history"].Earlier = nil }},
	{"a history has a rival for a version", promises(wholeHistories), func(s *story) { s.events["history"].Earlier = raw(s.rival) }},
	{"a final history lacks a write that is dated before it", promises(wholeHistories), landsDuringAudit(unknown, 198)},
	{"a final history lacks a write that has no date", promises(wholeHistories), landsDuringAudit(unknown, 0)},
	{"a final history lacks a write that wrong clocks have dated", promises(wholeHistories), landsDuringAudit(unknown, 100_000_000)},
	{"a second reading lacks a write that the first has", promises(wholeHistories), func(s *story) {
		landsDuringAudit(unknown, 201)(s)
		s.events["final"].Got, s.events["second reading"].Got = raw(s.v[1:]...), raw(s.v[1:5]...)
	}},
	{"a final history lacks a saved write that a later one has", promises(nothingIsLost), landsDuringAudit(saved, 201)},
	{"a refused write lands during the audit", promises(trueExitCodes), landsDuringAudit(refused, 201)},
	{"a transfer empties the zone", promises(trueZone), func(s *story) {
		s.events["empty"] = at(87, event{Kind: kindStale, Via: viaTransfer, Outcome: answered})
	}},
	{"a transfer goes back", promises(trueZone), func(s *story) {
		s.events["newer"] = at(83, event{Kind: kindStale, Via: viaTransfer, Token: "token-2", Outcome: answered})
	}},
	{"DNS has data that nobody wrote", promises(noForgedAnswers), func(s *story) { s.events["read by dns"].Token = "token-99" }},
	{"a version is shown before it was sent", promises(nothingIsLost, noForgedAnswers), func(s *story) { s.events["absent"] = s.read(0, viaGo, 1) }},
	{"a transfer has data that nobody wrote", promises(trueZone), func(s *story) { s.events["transfer"].Token = "token-99" }},

	{"a refused write lands", promises(refusedIsRefused), calledRefused(viaGo, "")},
	{"an update that HTTP refused lands", promises(trueHTTPUpdates), calledRefused(viaHTTP, "records")},
	{"a claim that HTTP refused lands", promises(trueHTTPClaims), calledRefused(viaHTTP, "claims")},
	{"the winner is told that it lost", promises(certifiedOutcomes, lostIsLost), func(s *story) { s.events["set"].Outcome = lost }},
	{"a call of Claim is saved, and called lost", promises(lostIsLost), savedAndCalledLost(claimByLibrary)},
	{"a command's claim is saved, and called lost", promises(trueExitCodes), savedAndCalledLost(claimByCommand)},
	{"a claim that is run again is called lost, though the name is as it asks", promises(trueExitCodes), func(s *story) {
		s.events["slow claim"] = at(15, event{Kind: kindWrite, Via: viaCLI, Call: "claim", Rerun: true, Token: "token-1", Outcome: lost})
	}},
	{"a first run says that another has made its change", promises(trueExitCodes), func(s *story) { s.events["bob's claim"].Duplicate = true }},
	{"an edit that is run again is called lost", promises(trueExitCodes), savedAndCalledLost(event{Via: viaCLI, Call: "set", Rerun: true})},
	{"Claim loses to its own record", promises(certifiedOutcomes, lostIsLost), func(s *story) { s.events["claim again"].Token = "token-2" }},
	{"a command exits with 0 to no effect", promises(trueExitCodes), withoutEffect(viaCLI)},
	{"a bulk row is saved to no effect", promises(bulkJobsResume), withoutEffect(viaBulk)},
	{"a bulk row names another version", promises(bulkJobsResume), func(s *story) { s.events["update"].Via, s.events["update"].Version = viaBulk, 2 }},
	{"EPP says 1000 to no effect", promises(trueEPP), withoutEffect(viaEPP)},
	{"EPP refuses what it has saved", promises(trueEPP), func(s *story) { s.events["update"].Via, s.events["update"].Outcome = viaEPP, refused }},
	{"a list shows an old version", promises(trueLists), outdated(viaList)},
	{"a list has a stranger's name", promises(trueLists), listedFor(bob)},
	{"a dynamic update is saved to no effect", promises(trueDynamicUpdates), withoutEffect(viaUpdate)},
	{"a dynamic update goes beyond its grant", promises(trueDynamicUpdates), func(s *story) { s.events["update"].Wrong = "beyond its grant" }},
	{"a failure is of no documented kind", promises(documentedFailures), func(s *story) { s.events["refused"].Outcome = undocumented }},
	{"a call outlasts its deadline", promises(callsEndInTime), func(s *story) { s.events["release"].End += time.Minute }},

	{"a record is certified in an outage", promises(writesNeedAQuorum), func(s *story) { s.events["in the outage"] = s.write(60, s.v[3], s.v[3]); s.drop("cached") }},
	{"a lookup is fresh in an outage", promises(freshnessNeedsAQuorum), func(s *story) { s.events["in the outage"] = s.read(60, viaGo, 2) }},
	{"the cache answers late in an outage", promises(freshnessNeedsAQuorum), func(s *story) { s.events["servfail"] = s.read(60, viaCached, 2) }},
	{"nothing can be read in an outage", promises(staleReadsInOutages), func(s *story) { e := s.events["stale"]; e.Outcome, e.Got = refused, nil }},
	{"a read is refused between two keys, for another reason", promises(staleReadsInOutages), staleRefused(retiredKeysCountForNothing, "busy")},
	{"a retired key is blamed in a plain outage", promises(staleReadsInOutages), staleRefused(0, "a key that has left the roster")},
	{"a reader who knows of a new key is answered under the old one", promises(retiredKeysCountForNothing), betweenKeysFor(2)},
	{"a record is certified while a newcomer awaits the true end", promises(newcomersAwaitTheTrueEnd), func(s *story) {
		s.events["waiting"] = &event{Kind: kindParted, Promise: newcomersAwaitTheTrueEnd, Start: seconds(99), End: seconds(105)}
	}},
	{"DNS is silent in an outage", promises(promptServfail), func(s *story) { s.events["servfail"].Outcome = unreachable }},
	{"a lookup is refused while all is well", promises(lookupsPassBadMirrors), func(s *story) { s.events["read by dns"].Outcome = refused }},
	{"a write is refused while all is well", promises(writesPassBadRelays), func(s *story) { s.events["refused"].Limit = writeLimit }},
	{"a lookup is refused in a flood", promises(floodsStarveNobody), func(s *story) {
		s.events["served"].Promise, s.events["read by dns"].Outcome = floodsStarveNobody, refused
	}},

	{"a rescue loses a write, and lists none", promises(nothingIsLost, rescuesKeepOrList), func(s *story) { s.loseTheEnd(nil) }},
	{"a rescue lists only a later version", promises(nothingIsLost, rescuesKeepOrList), func(s *story) { s.loseTheEnd(map[string]uint64{storyName: 5}) }},
	{"a listed version is saved after the rescue, and lost", promises(nothingIsLost), func(s *story) {
		s.loseTheEnd(map[string]uint64{storyName: 4})
		s.events["again"] = s.write(150, s.v[4], s.v[4])
	}},
	{"a change of roster is no such thing", promises(changesVerify), func(s *story) { s.events["change"] = &event{Kind: kindRoster, Proof: s.certify(s.v[1])} }},
	{"the driver has seen something wrong", promises(auditPasses), func(s *story) { s.events["check"].Outcome = broken }},
}

func TestTheJudgeFindsEachLie(t *testing.T) {
	for _, lie := range lies {
		s := newStory()
		lie.tell(s)
		if v := judgeAll(s.recording()); !slices.Equal(v.brokenPromises(), lie.breaks) {
			t.Errorf("%s: want %v broken, but the judge finds %q", lie.what, lie.breaks, v.broken)
		}
	}
}

func TestEveryPromiseThatTheJudgeChecksHasALie(t *testing.T) {
	for p := range judgeAll(newStory().recording()).checked {
		if !slices.ContainsFunc(lies, func(l lie) bool { return slices.Contains(l.breaks, p) }) {
			t.Errorf("no lie breaks %v, %s", p, titles[p])
		}
	}
}
