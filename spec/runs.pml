/* Runs stand for entries: what a verifier reads out of an operator's runs is what the operator meant, and it still knows
 * all of that after a restart. slot.pml takes both for granted. One round is enough to show them, so this is round 0.
 *
 * One slot has the rivals A and B. OTHER is of a second slot, which only settles. FORGED is not valid. There are three bundles:
 *
 *     0: [OTHER, A, FORGED]      1: [A]      2: [B]
 *
 * As in quorum.h the liar has signed everything, so two of the three honest operators make a quorum.
 */
#define SEATS 3

/* A set of records is a byte. */
#define NONE    0
#define A       1
#define B       2
#define FORGED  4

/* A spot is a place in a bundle. The runs of one kind that an operator has signed are the set of the spots that they select. */
#define OTHER0  0
#define A0      1
#define A1      2
#define B2      3
#define spot(p)        (1 << (p))
#define bundleOf(p)    (1 << ((p) == OTHER0 -> 0 : (p) - 1))
#define recordAt(p)    ((p) == B2 -> B : A)

/* What the operator knows, and a restart clears. */
byte voted[SEATS], endorsed[SEATS];
byte stored[SEATS];   /* the bundles that it has put in its log at some time */

/* Its log. A frame leaves only once it is durable, so each step writes and speaks at once. */
byte runs[SEATS], endorsingRuns[SEATS];
byte logged[SEATS];   /* the bundles that are still there */
bool settled[SEATS];  /* OTHER is in its ledger */

/* What anyone can show that it has said. */
byte votes[SEATS], endorsements[SEATS];

#ifdef REACH
bool restarted, finished;
#define note(event)    event = true
#define promise(p)     assert(!(REACH))
#else
#define note(event)    skip
#define promise(p)     assert(p)
#endif

#define quorum(said, x) (((said[0] & said[1]) | (said[0] & said[2]) | (said[1] & said[2])) & (x))
#define proof(x)       quorum(votes, x)
#define certified(x)   quorum(endorsements, x)

/* INNOCENT: there is never evidence against an honest operator. The other searches leave this out, so that their mutations
 * must go all the way to a second certificate, or a forged one. */
#ifdef INNOCENT
#define innocent(i)    (votes[i] != (A | B) && endorsements[i] != (A | B))
#else
#define innocent(i)    true
#endif
#define safe(i)        (!(certified(A) && certified(B)) && !certified(FORGED) && innocent(i))

/* The last of three leaves has the path of the second of two, so without the count A's bit also reads as FORGED. */
#if defined(UNSIGNED_COUNT)
#define reading(p)     (recordAt(p) | ((p) == A0 -> FORGED : NONE))
#elif defined(WHOLE_BUNDLE)
#define reading(p)     (bundleOf(p) == 1 -> A | FORGED : recordAt(p))
#else
#define reading(p)     recordAt(p)
#endif

/* The bundle goes into the log with the run, unless it is there still. */
inline keep(i, p) {
#if defined(LOG_BUNDLE_ONCE)
	logged[i] = logged[i] | (bundleOf(p) & ~stored[i]);
	stored[i] = stored[i] | bundleOf(p)
#elif defined(BUNDLE_NOT_LOGGED)
	skip
#else
	logged[i] = logged[i] | bundleOf(p)
#endif
}

inline sayVote(i, p) {
	keep(i, p); runs[i] = runs[i] | spot(p); votes[i] = votes[i] | reading(p);
	promise(safe(i))
}

inline sayEndorsement(i, p) {
	keep(i, p); endorsingRuns[i] = endorsingRuns[i] | spot(p); endorsements[i] = endorsements[i] | reading(p);
	promise(safe(i))
}

inline voteOther(i) {
	!settled[i] -> keep(i, OTHER0); runs[i] = runs[i] | spot(OTHER0)
}

inline vote(i, p) {
	!voted[i] -> voted[i] = recordAt(p); sayVote(i, p)
}

inline endorse(i, p) {
	!endorsed[i] && proof(recordAt(p)) -> endorsed[i] = recordAt(p); sayEndorsement(i, p)
}

/* It repeats an entry on each bundle that spells the record, and when the slot stalls or it restarts. */
#ifdef REPEAT_BY_SLOT
#define spells(p, x)   (x != NONE)
#else
#define spells(p, x)   (x == recordAt(p))
#endif

inline repeatVote(i, p) {
	spells(p, voted[i]) -> sayVote(i, p)
}

inline repeatEndorsement(i, p) {
	spells(p, endorsed[i]) -> sayEndorsement(i, p)
}

/* One who learns of the certificate first says whatever it has not said yet, for the winner. */
#ifdef FINISH_VOTES_AGAIN
#define owesVote(i)    true
#else
#define owesVote(i)    (!voted[i])
#endif

inline finish(i, p) {
	certified(recordAt(p)) && !endorsed[i] ->
	note(finished);
	if
	:: owesVote(i) -> voted[i] = recordAt(p); sayVote(i, p)
	:: else
	fi;
	endorsed[i] = recordAt(p); sayEndorsement(i, p)
}

/* Bundle 0 may leave the log once every slot in which it was used is settled. The runs on it may well stay behind. */
#ifdef TRIM_WITH_ANY_SLOT
#define unneeded(i)    true
#else
#define unneeded(i)    (!((runs[i] | endorsingRuns[i]) & spot(A0)))
#endif

inline trim(i) {
	settled[i] && unneeded(i) -> logged[i] = logged[i] & ~1
}

/* A run says nothing to one who lacks its bundle. */
#define legible(i, set, p) (((set) & spot(p)) && (logged[i] & bundleOf(p)))
#define replayed(i, set)   (legible(i, set, A0) || legible(i, set, A1) -> A : (legible(i, set, B2) -> B : NONE))

inline restart(i) {
	note(restarted);
	voted[i] = replayed(i, runs[i]);
	endorsed[i] = replayed(i, endorsingRuns[i]);
#ifdef LOG_BUNDLE_ONCE
	stored[i] = logged[i];
#endif
	promise(true)
}

#define AT(p) \
	:: d_step { vote(_pid, p) } \
	:: d_step { endorse(_pid, p) } \
	:: d_step { repeatVote(_pid, p) } \
	:: d_step { repeatEndorsement(_pid, p) } \
	:: d_step { finish(_pid, p) }

active [SEATS] proctype operator() {
end:	do
	AT(A0)
	AT(A1)
	AT(B2)
	:: d_step { voteOther(_pid) }
	:: d_step { settled[_pid] = true }
	:: d_step { trim(_pid) }
	:: d_step { restart(_pid) }
	od
}
