/* The recovery that the barrier replaced (journal/model.md). Peers answer at once,
 * with their lock and round; the recoverer adopts the newest lock and sits out
 * every round reported.
 */
inline adoptLock(since, record) {
#ifndef NO_ADOPTED_LOCK
	if
	:: since > lockedIn[0] -> lockedIn[0] = since; lockedOn[0] = record
	:: else
	fi
#else
	skip
#endif
}

inline sitOut(rounds) {
#ifndef NO_NIL_ROUNDS
	round[0] = max(round[0], rounds)
#else
	skip
#endif
}

inline report(i) {
	unanswered(i) -> answers = answers | (1 << i); noted[i] = 0;
	adoptLock(lockedIn[i], lockedOn[i]);
	if
	:: spoke[i] -> sitOut(round[i] + 1)
	:: else
	fi
}

/* The liar may report any proof that exists: rounds 0 and 1 are all that matter in three. */
inline reportProof(r, x) {
	recovering && proof(r, x) -> adoptLock(r + 1, x); sitOut(r + 1)
}

active proctype adopt() {
end:	do
	:: d_step { vacate() }
	:: d_step { store(1) }
	:: d_step { store(2) }
	:: d_step { report(1) }
	:: d_step { report(2) }
	:: d_step { reportProof(0, 0) }
	:: d_step { reportProof(0, 1) }
	:: d_step { reportProof(1, 0) }
	:: d_step { reportProof(1, 1) }
	:: d_step { recovering && enoughAnswers && round[0] < ROUNDS -> rejoin() }
	od
}
