/* One read of one name: what the reader accepts is at least as new as any record
 * for which a certificate could be assembled when the read began.
 *
 * slot.pml shows that a version has one record, so here a record is its version,
 * and 0 is "no such name". The mirror is hostile. The liar's statement, like the
 * retired key's, names checkpoint 0 and no exception.
 */
#include "quorum.h"

#define VERSIONS 2

byte endorsements[VERSIONS + 1];
byte certified;            /* the newest version that has a certificate */
byte endorsed[SEATS];      /* the newest version that it remembers endorsing */

bool reading;
byte floor;                /* certified, when the read began */
byte asked;                /* the checkpoint that the mirror's question names */

byte kept, keptDemand;     /* a statement's signature, and the version that it demands */

hidden byte base, exception, shown, offered, accepted;

inline forget(i) { endorsed[i] = 0 }

#include "barrier.h"

inline endorse(i, v) {
	serving(i) && v <= certified + 1 && v > reached[i] ->
	endorsements[v] = endorsements[v] | signature(i);
	endorsements[v] = (quorum(endorsements[v]) -> COMPLETE : endorsements[v]);
	endorsed[i] = max(endorsed[i], v); spoke[i] = endorsed[i];
	certified = (quorum(endorsements[v]) -> max(certified, v) : certified)
}

#ifdef REPLAYED_STATEMENT
#define hasNonce       true
#else
#define hasNonce       reading
#endif

#ifdef STATE_WHILE_RECOVERING
#define mayState(i)    true
#else
#define mayState(i)    serving(i)
#endif

#ifdef EXCEPT_ONLY_ENDORSED
#define newest(i)      endorsed[i]
#else
#define newest(i)      max(endorsed[i], reached[i])
#endif

/* Statements must be of one roster version; their incarnations do not matter. */
#if defined(FEW_STATEMENTS)
#define enough(s)      true
#elif defined(ROSTER)
#define enough(s)      quorum((s) | (hostile -> RETIRED_KEY : 0))
#else
#define enough(s)      two(seats(s))
#endif

/* The reader's rule: no older than a statement's checkpoint, or than its exception. */
#if defined(IGNORE_EXCEPTIONS)
#define demanded       base
#elif defined(IGNORE_BASE)
#define demanded       max(asked, exception)
#else
#define demanded       max(base, exception)
#endif

/* Exceptions are relative to the mirror's checkpoint, or the oldest one remembered.
 * The mirror keeps one statement, tries every other beside it, and offers the
 * oldest record that the reader would accept. */
inline state(i, remembered) {
	hasNonce && mayState(i) && remembered <= reached[i] ->
	base = max(asked, remembered);
	exception = (newest(i) > base -> newest(i) : 0);
	shown = kept | signature(i);
	offered = max(keptDemand, demanded);
	accepted = reading && enough(shown);
	promise(!accepted || offered >= floor);
	if
	:: !kept -> kept = shown; keptDemand = offered
	:: else
	fi
}

proctype operator(byte i) {
end:	do
	:: d_step { endorse(i, 1) }
	:: d_step { endorse(i, 2) }
	:: d_step { reached[i] < ledger -> reached[i]++ }
	:: d_step { state(i, 0) }
	:: d_step { state(i, 1) }
	:: d_step { state(i, 2) }
	od
}

init {
	atomic { run operator(0); run operator(1); run operator(2) }
end:	do
	:: d_step { ledger < certified -> ledger++ }
	:: d_step { !reading && asked < ledger -> asked++ }
	:: d_step { !reading -> reading = true; floor = certified }
#ifdef ROSTER
	:: d_step { rejoined && !reading -> hostile = true }
#endif
	od
}
