/* The barrier: how a wiped operator, or a newcomer, comes to sit in seat 0.
 *
 * Slots are one name's versions, 1 and up, and a checkpoint is known by the
 * newest version that it lists. The including model defines forget(i), which
 * erases what operator i holds in its slots, and under -DRESTATE, restate(i).
 */
byte ledger;          /* the newest certified checkpoint */
byte reached[SEATS];  /* the checkpoint that each operator has reached */
byte spoke[SEATS];    /* the newest slot in which it has voted or endorsed */
byte noted[SEATS];    /* spoke, when it stored the announcement */
byte answers;         /* the honest peers whose answers seat 0 has taken */
byte named;           /* the newest checkpoint in those answers */
bool recovering;
bool hostile;         /* the retired key has turned */

#define serving(i)     (!((i) == 0 && recovering))
#define rejoined       (epoch[0] && !recovering)
#define unanswered(i)  (epoch[i] && recovering && !(answers & (1 << (i))))

#ifdef ANSWER_UNSETTLED
#define mayAnswer(i)   true
#else
#define mayAnswer(i)   (reached[i] >= noted[i])
#endif

/* Three answers are needed. The liar's is free, and names checkpoint 0. */
#if defined(SKIP_BARRIER)
#define enoughAnswers  true
#elif defined(FEW_ANSWERS)
#define enoughAnswers  (answers != 0)
#else
#define enoughAnswers  two(answers)
#endif

#ifdef SKIP_CATCH_UP
#define caughtUp       true
#else
#define caughtUp       (reached[0] >= named)
#endif

/* Peers may learn of a new roster while the retiring operator still signs. */
#ifdef ROSTER
#define announced      true
#else
#define announced      epoch[0]
#endif

inline vacate() {
	!epoch[0] ->
	forget(0); reached[0] = 0; spoke[0] = 0;
	epoch[0] = 1; recovering = true
}

/* Peers 1 and 2 are interchangeable, so 1 hears first. */
inline store(i) {
	announced && !epoch[i] && (i == 1 || epoch[1]) -> epoch[i] = 1; noted[i] = spoke[i];
#ifdef RESTATE
	restate(i)
#endif
}

inline answer(i) {
	unanswered(i) && mayAnswer(i) ->
	answers = answers | (1 << i); named = max(named, reached[i]); noted[i] = 0
}

inline rejoin() {
	recovering && enoughAnswers && caughtUp ->
	recovering = false; answers = 0; named = 0
}

#if (defined(WIPE) || defined(ROSTER)) && !defined(ADOPT)
active proctype barrier() {
end:	do
#ifndef HANDOVER
	:: d_step { vacate() }
#endif
	:: d_step { store(1) }
	:: d_step { store(2) }
	:: d_step { answer(1) }
	:: d_step { answer(2) }
	:: d_step { rejoin() }
	od
}
#endif
