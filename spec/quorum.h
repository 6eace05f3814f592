/* Signatures and quorums at n = 4, f = 1.
 *
 * Seats 0, 1 and 2 are honest. The fourth has no process: it is taken to have
 * signed everything, under every header, so two honest seats make a quorum.
 * Signatures are never lost or delivered: whatever was signed is there to use.
 *
 * Seat 0 is the one that is wiped (-DWIPE) or changes hands (-DROSTER). A header
 * is of epoch 1 if it names seat 0's new incarnation, or the new roster version.
 */
#define SEATS 3

bit epoch[SEATS];

/* A set of signatures on one message is a byte: a bit for each seat and epoch. */
#define signature(i)   (1 << ((i) + SEATS * epoch[i]))
#define RETIRED_KEY    1
#define COMPLETE       63  /* once signatures make a quorum, whose they are is moot */
#define before(s)      ((s) & 7)
#define after(s)       ((s) >> SEATS)
#define seats(s)       (before(s) | after(s))
#define two(s)         (((s) & ((s) - 1)) != 0)

#if defined(NO_INCARNATION_LISTS) || defined(MIXED_ROSTERS)
#define quorum(s)      two(seats(s))
#elif defined(ROSTER)
#define quorum(s)      (two(before(s)) || two(after(s)))
#else /* Seat 0's old signature counts only beside a header of epoch 0. */
#define quorum(s)      (two(before(s)) || two(seats((s) & ~1)))
#endif

#define max(a, b)      ((a) > (b) -> (a) : (b))

/* -DREACH=state looks for that state instead, to show that the model gets there. */
#ifdef REACH
#define promise(p)     assert(!(REACH))
#else
#define promise(p)     assert(p)
#endif
