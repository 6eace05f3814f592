/* Closing an old roster: nobody refuses a quorum that it still needs, and retired keys
 * that leak afterwards deceive nobody who has started since.
 *
 * There is one slot, which may be open at the change, and a few checkpoints. The liar
 * reports whatever does most harm, so two honest reports make a quorum. A newcomer that
 * has passed the barrier is an operator with nothing unsettled.
 */
#include "quorum.h"

#define CHECKPOINTS 3

byte spoke;                    /* the seats that spoke in the slot under the old roster */
byte ledger;                   /* the newest certified checkpoint */
byte listed;                   /* the checkpoint that lists the slot, or 0 */
bit  underNew[CHECKPOINTS + 1];  /* the roster of each checkpoint's certificate */
byte reached[SEATS];

bool settled[SEATS];           /* it has reported the old roster settled ... */
byte settledBy[SEATS];         /* ... at this checkpoint */
byte closed;                   /* the seats that have closed the old roster */
byte openTo[SEATS];            /* the seats whose last report to each operator was "open" */
byte restarted;                /* those that have started since the retired keys leaked */
bool leaked;

#define seat(i)        (1 << (i))
#define holdsSlot(i)   (listed > 0 && reached[i] >= listed)
#define onNew(i)       (reached[i] == 0 || underNew[reached[i]])
#define followers      (epoch[0] + epoch[1] + epoch[2])

#ifdef JUDGE_ALONE
#define honours(i)     (!(closed & seat(i)))
#else /* Itself, the liar and one more. */
#define honours(i)     (!(closed & seat(i)) && openTo[i] != 0)
#endif

#ifdef IGNORE_OWN_SLOTS
#define slotsDone(i)   true
#else
#define slotsDone(i)   (!(spoke & seat(i)) || holdsSlot(i))
#endif

#ifdef IGNORE_OWN_CHECKPOINT
#define done(i)        slotsDone(i)
#else
#define done(i)        (slotsDone(i) && onNew(i))
#endif

#if defined(CLOSE_BY_COUNT)    /* The rule that this one replaced. */
#define mayClose(i, j) (epoch[i] && reached[i] >= 2)
#elif defined(CLOSE_ALONE)
#define mayClose(i, j) (settled[i] && done(i))
#elif defined(CLOSE_BEHIND)
#define mayClose(i, j) (settled[i] && done(i) && settled[j])
#else
#define mayClose(i, j) (settled[i] && done(i) && settled[j] && reached[i] >= settledBy[j])
#endif

/* If a real quorum of the old roster exists, whoever has closed holds its slot. And it is
 * at a checkpoint that the others can accept, although its report stops them honouring. */
#define needsNothing(i) (!(closed & seat(i)) || (!two(spoke) || holdsSlot(i)) && onNew(i))
#define deceived(i)     ((restarted & seat(i)) && epoch[i] && honours(i))
#define sound(i)        (needsNothing(i) && !deceived(i))

/* A checkpoint needs two honest operators under one roster. Those that have followed the
 * change sign under the old one no more, and so an old certificate is complete by then. */
inline certify(new, lists) {
	ledger < CHECKPOINTS && (new -> followers >= 2 : followers <= 1) ->
	ledger++; underNew[ledger] = new;
	listed = (lists && !listed -> ledger : listed)
}

proctype operator(byte i; byte j; byte k) {
end:	do
	:: d_step { !epoch[i] && !holdsSlot(i) -> spoke = spoke | seat(i) }
	:: d_step { !epoch[i] -> epoch[i] = 1 }
	:: d_step { reached[i] < ledger && underNew[ledger] -> reached[i] = ledger }
	:: d_step { reached[i] < ledger && (underNew[reached[i] + 1] || !epoch[i] || honours(i)) -> reached[i]++ }
	:: d_step { epoch[i] && !settled[i] && done(i) -> settled[i] = true; settledBy[i] = reached[i] }
	:: d_step { mayClose(i, j) || mayClose(i, k) -> closed = closed | seat(i); openTo[i] = 0 }
	:: d_step { epoch[i] && epoch[j] && !(closed & (seat(i) | seat(j))) -> openTo[i] = 1 }
	:: d_step { epoch[i] && epoch[k] && !(closed & (seat(i) | seat(k))) -> openTo[i] = 1 }
	:: d_step { openTo[i] = 0; restarted = (leaked -> restarted | seat(i) : restarted) }
	od
}

active proctype world() {
end:	do
	:: d_step { certify(0, false) }
	:: d_step { certify(0, true) }
	:: d_step { certify(1, false) }
	:: d_step { certify(1, true) }
	:: d_step { two(closed) -> leaked = true }
	:: d_step { promise(sound(0) && sound(1) && sound(2)) }
	od
}

init { atomic { run operator(0, 1, 2); run operator(1, 2, 0); run operator(2, 0, 1) } }
