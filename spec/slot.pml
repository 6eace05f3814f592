/* One slot: no two records are ever certified.
 *
 * An operator votes for anything that the safety rules allow and leaves a round
 * whenever it likes, which covers every timer, ranking and coordinator.
 * Any valid record may have its vote. runs.pml shows that runs stand for entries.
 * A nil vote is in no proof, so it is the same as no vote.
 */
#include "quorum.h"

#ifndef RECORDS
#define RECORDS 2
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif

#define cell(r, x)     ((r) * RECORDS + (x))
#define proof(r, x)    quorum(votes[cell(r, x)])

byte votes[ROUNDS * RECORDS];
byte endorsements[ROUNDS * RECORDS];
byte seen;                 /* records are interchangeable, so they appear in order */
byte certified;            /* the records for which a certificate could be assembled */

byte round[SEATS];
bool voted[SEATS], endorsed[SEATS];  /* in its current round */
byte lockedIn[SEATS];                /* the lock's round plus one; 0 if unlocked */
byte lockedOn[SEATS];

hidden byte k, allowed;

inline forget(i) {
	round[i] = 0; voted[i] = false; endorsed[i] = false;
	lockedIn[i] = 0; lockedOn[i] = 0
}

/* An operator says again, under its new header, what it has said. A signature only ever allows more, so doing that at once
 * and for every round covers the code, which does it later and for one round. */
#ifdef RESTATE
#define again(set, i)  set = ((set) & (1 << (i)) -> (set) | signature(i) : (set)); set = (quorum(set) -> COMPLETE : set)

inline restate(i) {
	for (k : 0 .. ROUNDS * RECORDS - 1) {
		again(votes[k], i);
		again(endorsements[k], i);
		certified = certified | (quorum(endorsements[k]) << (k % RECORDS))
	}
#ifdef RESTATED_IS_NEW
	noted[i] = 0;
#endif
	promise(!two(certified))
}
#endif

#include "barrier.h"

#define deciding(i)    (serving(i) && reached[i] == 0)

/* Notices give record 0 a head start: no rival is valid until so many honest operators have endorsed it in round 0. */
#ifdef HEAD_START
byte ahead;
#define valid(x)       (x == 0 || ahead >= HEAD_START)
#define claimWins      (certified <= 1)
#else
#define valid(x)       true
#define claimWins      true
#endif

#ifdef COUNT_FIRST
byte first;                /* honest round-0 votes for record 0 */
#endif

/* A round has proofs for one record at most. The other searches leave this out,
 * so that their mutations must go all the way to a second certificate. */
#ifdef ONE_PROOF
#define oneProof(r)    (!(proof(r, 0) && proof(r, 1)))
#else
#define oneProof(r)    true
#endif

inline sign(set, i) {
	set = set | signature(i);
	set = (quorum(set) -> COMPLETE : set);
#if defined(WIPE) || defined(ROSTER)
	spoke[i] = 1
#endif
}

inline checkLock(i, x) {
	allowed = (lockedIn[i] == 0 || lockedOn[i] == x);
#if defined(IGNORE_LOCK)
	allowed = true;
#elif defined(UNLOCK_ON_OLD_PROOF)
	for (k : 0 .. ROUNDS - 1) { allowed = allowed || proof(k, x) }
#else
	for (k : lockedIn[i] .. ROUNDS - 1) { allowed = allowed || proof(k, x) }
#endif
}

inline vote(i, x) {
	deciding(i) && !voted[i] && x <= seen && valid(x) ->
	checkLock(i, x);
	if
	:: allowed ->
		sign(votes[cell(round[i], x)], i);
		seen = max(seen, x + 1);
#ifndef VOTE_TWICE
		voted[i] = true;
#endif
#ifdef COUNT_FIRST
		first = first + (round[i] == 0 && x == 0);
#endif
	:: else
	fi;
	promise(oneProof(round[i]))
}

#ifdef ENDORSE_WITHOUT_PROOF
#define justified(r, x) true
#else
/* One who learns of a round-0 certificate while still in round 0 endorses its record, with no proof in hand. */
#define justified(r, x) (proof(r, x) || (r == 0 && quorum(endorsements[cell(0, x)])))
#endif

inline endorse(i, r, x) {
	deciding(i) && !endorsed[i] && justified(r, x) ->
	sign(endorsements[cell(r, x)], i);
	certified = certified | (quorum(endorsements[cell(r, x)]) << x);
#ifndef ENDORSE_TWICE
	endorsed[i] = true;
#endif
#ifdef KEEP_LOCK_ROUND
	lockedIn[i] = (lockedIn[i] -> lockedIn[i] : r + 1);
#else
	lockedIn[i] = r + 1;
#endif
	lockedOn[i] = x;
#ifdef HEAD_START
	ahead = ahead + (r == 0 && x == 0);
#endif
	promise(!two(certified) && claimWins)
}

#ifdef FINISH_ANY_ROUND
/* The mutation: it does so for a certificate of any round, wherever it is, and takes that for its lock. */
inline finish(i, x) {
	certified & (1 << x) -> sign(endorsements[cell(0, x)], i); lockedIn[i] = 1; lockedOn[i] = x
}
#endif

#ifdef RESTATE_OLD_LOCK
/* The mutation: in a slot that has stalled, it repeats its last endorsement as one of the round that it is in. */
inline restateLock(i) {
	lockedIn[i] && !endorsed[i] ->
	k = cell(round[i], lockedOn[i]);
	sign(endorsements[k], i);
	certified = certified | (quorum(endorsements[k]) << lockedOn[i]);
	promise(!two(certified))
}
#endif

/* Signatures that can no longer become part of a quorum are dropped, to save states. */
#if defined(ROSTER) || defined(ENDORSE_LEFT_ROUND) || defined(FINISH_ANY_ROUND)
#define over(r)        false
#elif defined(WIPE)
#define over(r)        (epoch[0] && round[0] > r && round[1] > r && round[2] > r)
#else
#define over(r)        (round[0] > r && round[1] > r && round[2] > r)
#endif

inline sweep() {
	for (k : 0 .. ROUNDS * RECORDS - 1) {
		if
		:: over(k / RECORDS) -> votes[k] = (quorum(votes[k]) -> COMPLETE : 0); endorsements[k] = 0
		:: else
		fi
	}
	skip
}

/* Reaching the checkpoint only silences an operator, except where the barrier waits for it. */
inline settle(i) {
	certified && !reached[i] && (i == 0 -> recovering && named : unanswered(i)) ->
	ledger = 1; reached[i] = 1; forget(i)
}

inline leave(i) {
	deciding(i) && round[i] < ROUNDS - 1 ->
	round[i]++; voted[i] = false; endorsed[i] = false;
	sweep()
}

proctype operator(byte i) {
end:	do
	:: d_step { vote(i, 0) }
	:: d_step { vote(i, 1) }
	:: d_step { endorse(i, round[i], 0) }
	:: d_step { endorse(i, round[i], 1) }
#if RECORDS > 2
	:: d_step { vote(i, 2) }
	:: d_step { endorse(i, round[i], 2) }
#endif
#ifdef ENDORSE_LEFT_ROUND
	:: d_step { endorse(i, 0, 0) }
	:: d_step { endorse(i, 0, 1) }
#endif
#ifdef FINISH_ANY_ROUND
	:: d_step { finish(i, 0) }
#endif
#ifdef RESTATE_OLD_LOCK
	:: d_step { restateLock(i) }
#endif
	:: d_step { leave(i) }
#if (defined(WIPE) || defined(ROSTER)) && !defined(ADOPT)
	:: d_step { settle(i) }
#endif
	od
}

#ifdef HANDOVER
/* Seat 0's new key carries on from the old key's memory, and restates as any operator does.
 * closing.pml has what the old key can do if it leaks. */
active proctype handOver() {
end:	d_step {
		epoch[0] = 1;
#ifdef HANDOVER_OLD_COPY
		forget(0);
#endif
		restate(0)
	}
}
#elif defined(ROSTER)
/* Once the newcomer is in, the retired key signs everything under the old roster.
 * What it completes in a settled slot is refused: there the checkpoint rules. */
#ifdef OLD_CERTIFICATES_LAST
#define oldRosterCounts true
#else
#define oldRosterCounts (ledger == 0)
#endif

active proctype retiredKey() {
end:	d_step {
		rejoined -> hostile = true;
		for (k : 0 .. ROUNDS * RECORDS - 1) {
			votes[k] = votes[k] | RETIRED_KEY;
			allowed = oldRosterCounts && quorum(endorsements[k] | RETIRED_KEY);
			certified = certified | (allowed << (k % RECORDS))
		}
		promise(!two(certified))
	}
}
#endif

#ifdef ADOPT
#include "adopt.h"
#endif

init { atomic { run operator(0); run operator(1); run operator(2) } }
