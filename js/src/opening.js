// Section 3 of docs/protocol.md: the rules of an opening.

import { need } from './codec.js';

/** @typedef {{opensAt: number, drawUntil: number, drawCheckpoints: number, claimsPerDay: number, claimsBurst: number}} Opening */

/** The members of a genesis file's rules that spell an opening, in the order of its layout. */
export const OPENING_MEMBERS = ['opens_at', 'draw_until', 'draw_checkpoints', 'claims_per_day', 'claims_burst'];

const LAST_TIME = 253_402_300_799;
const LIMITS = [LAST_TIME, LAST_TIME, 60, 2 ** 31 - 1, 2 ** 31 - 1];

/**
 * Reads the rules of an opening, if a roster goes on to them. A rule that is absent is 0, and times are in seconds since 1970.
 *
 * @param {{at: number, input: Uint8Array, int: (limit: number) => number}} r
 * @returns {Opening}
 */
export function opening(r) {
  const stated = r.at < r.input.length;
  const numbers = LIMITS.map((limit) => (stated ? r.int(limit) : 0));
  const [opensAt, drawUntil, drawCheckpoints, claimsPerDay, claimsBurst] = numbers;
  const onlyFillsItsPlace = r.at < r.input.length && numbers.every((n) => n === 0);
  need(!stated || onlyFillsItsPlace || (claimsPerDay > 0 && claimsBurst > 0), 'the rules of an opening need an allowance');
  need(opensAt <= drawUntil && drawUntil > 0 === drawCheckpoints > 0, 'an opening needs draws, and draws need both an end and a window');
  return { opensAt, drawUntil, drawCheckpoints, claimsPerDay, claimsBurst };
}
