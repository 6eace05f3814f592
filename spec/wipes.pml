/* Two overlapping wipes: one round of one slot never has proofs for two records.
 *
 * This needs n = 7, f = 2: at n = 4 a recoverer needs everyone else, so recoveries
 * cannot overlap. Operators 0 to 4 are honest, and 0 and 1 may each be wiped once.
 * The liars sign everything, so three honest operators make a quorum.
 *
 * A peer that voted before it stored an announcement answers only once the slot is
 * settled, and whoever takes that answer never votes in it (slot.pml). So only the
 * other answers are modelled.
 */
#define HONEST 5
#define WIPED  2

/* A header is the set of wiped operators whose new incarnation it lists. */
byte knows[HONEST];
bool voted[HONEST], recovering[WIPED];

/* Signed messages, gathered towards a quorum: two proofs, and each recoverer's answers.
 * Gathering is the adversary's choice, and it gains nothing from a fourth member. */
#define PROOF(x)   (x)
#define ANSWERS(w) (2 + (w))
byte members[4];
byte listed[4];            /* the new incarnations that some member lists */
byte outdated[4];          /* the members who signed before their own wipe */

#define only(i)         (1 << (i))
#define size(s)        (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define gathered(q)        (size(members[q]) == 3)
#define consistent(q)  ((listed[q] & outdated[q]) == 0)
#define valid(q)       (gathered(q) && consistent(q))
#define serving(i)     (i >= WIPED || !recovering[i % WIPED])
#define wiped(w)       (knows[w] & only(w))

#ifdef UNCHECKED_ANSWERS
#define enoughAnswers(w) gathered(ANSWERS(w))
#else
#define enoughAnswers(w) valid(ANSWERS(w))
#endif

inline gather(q, i) {
	if
	:: !gathered(q) && !(members[q] & only(i)) ->
		members[q] = members[q] | only(i);
		listed[q] = listed[q] | knows[i];
		outdated[q] = outdated[q] | (only(i) & ~knows[i] & (only(WIPED) - 1))
	:: else
	fi
}

inline vote(i, x) {
	serving(i) && !voted[i] -> voted[i] = true; gather(PROOF(x), i);
#ifdef REACH
	assert(!(REACH))
#else
	assert(!(valid(PROOF(0)) && valid(PROOF(1))))
#endif
}

inline answer(i, w) {
	i != w && recovering[w] && serving(i) && !voted[i] ->
	knows[i] = knows[i] | only(w); gather(ANSWERS(w), i)
}

inline wipe(w) {
	!wiped(w) -> knows[w] = only(w); voted[w] = false; recovering[w] = true
}

inline rejoin(w) {
	recovering[w] && enoughAnswers(w) -> recovering[w] = false;
#ifndef FORGET_INCARNATIONS
	knows[w] = knows[w] | listed[ANSWERS(w)];
#endif
	members[ANSWERS(w)] = 0; listed[ANSWERS(w)] = 0; outdated[ANSWERS(w)] = 0
}

active [HONEST] proctype operator() {
end:	do
	:: d_step { vote(_pid, 0) }
	:: d_step { vote(_pid, 1) }
	:: d_step { answer(_pid, 0) }
	:: d_step { answer(_pid, 1) }
	od
}

active proctype disks() {
end:	do
	:: d_step { wipe(0) }
	:: d_step { wipe(1) }
	:: d_step { rejoin(0) }
	:: d_step { rejoin(1) }
	od
}
