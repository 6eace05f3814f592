package wide

import "fmt"

// A promise is known by its number in cmd/arkcheck/promises.md.
type promise int

// These are the promises that a run can find broken. cmd/arkcheck/promises.md says how the others follow from them, or
// what else checks them.
const (
	certifiedOutcomes          promise = 1
	nothingIsLost              promise = 3
	oneRecordPerSlot           promise = 4
	onlyOwnersChange           promise = 5
	freshLookups               promise = 6
	noForgedAnswers            promise = 7
	writesNeedAQuorum          promise = 9
	progress                   promise = 10
	staleReadsInOutages        promise = 11
	racesEnd                   promise = 12
	agreement                  promise = 14
	wipedOperatorsCatchUpFirst promise = 17
	oldOperatorsCatchUpFirst   promise = 18
	mirrorsCatchUpFirst        promise = 19
	filesAreKept               promise = 20
	refusedIsRefused           promise = 21
	lostIsLost                 promise = 22
	documentedFailures         promise = 23
	appliedOnce                promise = 24
	claimIsCurrent             promise = 26
	releasedNamesAreFree       promise = 27
	wrongKeysChangeNothing     promise = 28
	secretsAreNotStolen        promise = 29
	noFalseAccusation          promise = 30
	freshnessNeedsAQuorum      promise = 31
	noClockIsTrusted           promise = 32
	noCrash                    promise = 33
	wholeHistories             promise = 36
	callsEndInTime             promise = 38
	lookupsPassBadMirrors      promise = 39
	writesPassBadRelays        promise = 40
	badLeadersCostSeconds      promise = 41
	updatesNeedNoLeader        promise = 42
	restartedOperatorsReturn   promise = 43
	forgetfulOperatorsReturn   promise = 44
	recoveryUnderLoad          promise = 45
	slowOperatorStopsNothing   promise = 46
	statusShowsTheLive         promise = 47
	readersReturn              promise = 48
	badDisksAreNoticed         promise = 49
	changesVerify              promise = 50
	changesComplete            promise = 51
	sleepersFollowChanges      promise = 52
	retiredKeysCountForNothing promise = 53
	rescuesKeepOrList          promise = 54
	upgradesLoseNothing        promise = 55
	freshDNS                   promise = 56
	boundedCache               promise = 57
	promptServfail             promise = 58
	validDNSSEC                promise = 59
	freshHTTP                  promise = 60
	trueHTTPUpdates            promise = 61
	trueHTTPClaims             promise = 62
	freshRDAP                  promise = 63
	trueDynamicUpdates         promise = 64
	trueZone                   promise = 65
	trueExitCodes              promise = 67
	offlineProofs              promise = 68
	auditPasses                promise = 69
	liarsAreConvicted          promise = 70
	floodsStarveNobody         promise = 71
	restartsHoldNothingUp      promise = 72
	lateLeadersGainLittle      promise = 73
	newcomersAwaitTheTrueEnd   promise = 74
	eachRunIsANewRequest       promise = 75
	cutOffPrimariesStop        promise = 76
	freshPrivateLookups        promise = 77
	freeNamesStayPrivate       promise = 78
	feedsOmitNothing           promise = 79
	freshCopies                promise = 80
	freshInclusions            promise = 81
	nothingBeforeTheBell       promise = 82
	drawsLoseNoClaim           promise = 83
	drawsAreByLot              promise = 84
	allowancesHold             promise = 85
	ownersOutrankManagers      promise = 86
	trueLists                  promise = 87
	quotasAreKept              promise = 88
	bulkJobsResume             promise = 89
	trueEPP                    promise = 90
)

var titles = map[promise]string{
	certifiedOutcomes:          "saved and lost come with a certificate",
	nothingIsLost:              "nothing certified is lost",
	oneRecordPerSlot:           "one record for a slot",
	onlyOwnersChange:           "only the owner changes a name",
	freshLookups:               "a lookup is fresh",
	noForgedAnswers:            "no answer is forged",
	writesNeedAQuorum:          "no write without a quorum",
	progress:                   "progress with 9 honest operators",
	staleReadsInOutages:        "stale reads without a quorum",
	racesEnd:                   "a race of 300 ends in seconds",
	agreement:                  "operators agree",
	wipedOperatorsCatchUpFirst: "an empty disk catches up before it answers",
	oldOperatorsCatchUpFirst:   "an old disk catches up before it answers",
	mirrorsCatchUpFirst:        "a mirror catches up before it answers",
	filesAreKept:               "no key or ledger is overwritten",
	refusedIsRefused:           "refused is refused",
	lostIsLost:                 "lost is lost",
	documentedFailures:         "every failure is a documented one",
	appliedOnce:                "a change is applied once",
	claimIsCurrent:             "Claim is current",
	releasedNamesAreFree:       "a released name is claimed anew",
	wrongKeysChangeNothing:     "too few or former keys change nothing",
	secretsAreNotStolen:        "a secret name is not stolen",
	noFalseAccusation:          "no honest operator is accused",
	freshnessNeedsAQuorum:      "nothing is fresh without a quorum",
	noClockIsTrusted:           "wrong clocks stop nothing",
	noCrash:                    "nothing crashes or exhausts its memory",
	wholeHistories:             "a history is whole and fresh",
	callsEndInTime:             "calls end in time",
	lookupsPassBadMirrors:      "lookups pass by bad mirrors",
	writesPassBadRelays:        "writes pass by bad relays",
	badLeadersCostSeconds:      "bad leaders cost seconds",
	updatesNeedNoLeader:        "updates and lookups wait for no leader",
	restartedOperatorsReturn:   "restarted operators return",
	forgetfulOperatorsReturn:   "wiped and rolled-back operators return",
	recoveryUnderLoad:          "the registry recovers under load",
	slowOperatorStopsNothing:   "one slow operator stops nothing",
	statusShowsTheLive:         "status shows the live",
	readersReturn:              "mirrors and gateways return",
	badDisksAreNoticed:         "a full or damaged disk is noticed",
	changesVerify:              "only valid changes of roster count",
	changesComplete:            "changes of roster complete",
	sleepersFollowChanges:      "sleepers follow the roster",
	retiredKeysCountForNothing: "retired keys are refused, and Renew works",
	rescuesKeepOrList:          "a rescue keeps each write or lists it",
	upgradesLoseNothing:        "an upgrade loses nothing",
	freshDNS:                   "DNS is fresh",
	boundedCache:               "cached DNS is within its bound",
	promptServfail:             "DNS says SERVFAIL in time",
	validDNSSEC:                "DNSSEC validates",
	freshHTTP:                  "HTTP is fresh",
	trueHTTPUpdates:            "HTTP's outcomes of updates are true",
	trueHTTPClaims:             "HTTP's outcomes of claims are true",
	freshRDAP:                  "RDAP is fresh",
	trueDynamicUpdates:         "the replies to dynamic updates are true",
	trueZone:                   "the zone and its transfers are right",
	trueExitCodes:              "exit codes are true",
	offlineProofs:              "proofs verify offline",
	auditPasses:                "the audit passes",
	liarsAreConvicted:          "careless liars are convicted",
	floodsStarveNobody:         "one source's flood starves nobody",
	restartsHoldNothingUp:      "a restart holds no claim up",
	lateLeadersGainLittle:      "a late leader gains little",
	newcomersAwaitTheTrueEnd:   "a newcomer awaits the true end",
	eachRunIsANewRequest:       "each run of a command is a new request",
	cutOffPrimariesStop:        "a primary that is cut off stops serving",
	freshPrivateLookups:        "a private lookup is fresh",
	freeNamesStayPrivate:       "a free name is shown to no server",
	feedsOmitNothing:           "the feed of changes omits nothing",
	freshCopies:                "DNS from a copy of the ledger is fresh",
	freshInclusions:            "included records are fresh",
	nothingBeforeTheBell:       "nothing is claimed before the opening",
	drawsLoseNoClaim:           "each claim in a draw has its outcome",
	drawsAreByLot:              "the lowest rank wins a draw",
	allowancesHold:             "no seat exceeds its allowance",
	ownersOutrankManagers:      "a manager displaces nothing of the owner's",
	trueLists:                  "a key's list has only its names",
	quotasAreKept:              "a sponsor's quota and bill are its own",
	bulkJobsResume:             "a resumed bulk job tells the truth",
	trueEPP:                    "EPP's replies and messages are true",
}

func (p promise) String() string { return fmt.Sprintf("P%d", int(p)) }

// hurried lists the promises whose checks allow only seconds. On a machine that is short of processors they can fail
// with no fault in the registry.
var hurried = []promise{
	staleReadsInOutages, racesEnd, callsEndInTime, lookupsPassBadMirrors, writesPassBadRelays, badLeadersCostSeconds,
	updatesNeedNoLeader, recoveryUnderLoad, statusShowsTheLive, promptServfail, floodsStarveNobody, restartsHoldNothingUp, lateLeadersGainLittle,
}
