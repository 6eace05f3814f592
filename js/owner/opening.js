// What the rules of an opening mean to a claimant. See "Under the rules of an opening" in section 9 of docs/protocol.md.

import { decode, hash, tag, unhex } from '../src/codec.js';
import { parseFile } from '../src/file.js';
import * as layout from '../src/layout.js';
import { digestAsSigned, isMovable } from '../src/record.js';

/** @typedef {{rules?: import('../src/opening.js').Opening}} Roster */
/** @typedef {{lot: string, winnerRank: string, loserRank: string, outranked: boolean}} Draw */

/** How near the opening must be for a claim to wait for it unasked, since the agreed time lags the true one. */
export const GRACE_MS = 4000;

/** How much longer a window may last, while it waits for an operator. It stops waiting if all its stuck claims are given up. */
export const EXTENSION_MS = 180_000;

const POLL_MS = 300;
const RESTLESS_MS = 8000; // a registry makes checkpoints without a rest for this long before it opens
const LONGEST_PAUSE_MS = 60_000; // a timer stands still while the machine is suspended
const CHECKPOINT_MS = 1500; // the most that one takes, unless the log stalls
const HAS_LOT = 2 ** 52;

/** @type {(roster: Roster) => number} */
export const opensAt = ({ rules }) => (rules?.opensAt ?? 0) * 1000;

/**
 * Returns how long a claim may have to wait for its draw, or 0 if the draws are over at an agreed time.
 * @type {(roster: Roster, agreed: number) => number}
 */
export function drawWait({ rules }, agreed) {
  const longest = (rules?.drawCheckpoints ?? 0) * CHECKPOINT_MS;
  return agreed > (rules?.drawUntil ?? 0) * 1000 + longest ? 0 : longest;
}

/** @type {(left: number) => number} */
const approach = (left) => (left <= RESTLESS_MS ? Math.max(left, POLL_MS) : Math.min(left / 2, LONGEST_PAUSE_MS));

/**
 * Returns how long to wait before asking the time again, given the agreed time or 0. This machine's clock may shorten that, since the agreed
 * time stands still while the registry is down. The random part spreads a crowd over the start of the first window.
 * @type {(roster: Roster, agreed: number) => number}
 */
export function pauseBeforeBell(roster, agreed) {
  const byOwnClock = Math.max(approach(opensAt(roster) - Date.now()), GRACE_MS);
  return Math.min(agreed ? approach(opensAt(roster) - agreed) : GRACE_MS, byOwnClock) + Math.random() * Math.min(drawWait(roster, 0) / 16, 2000);
}

/**
 * Ranks a claim that has lost against the winner in a verified certificate. It returns null if that states no lot. The lowest rank wins, so a
 * claim that is not `outranked` was not in that draw.
 * @type {(file: string, loser: import('../types/index.d.ts').NameRecord) => Draw | null}
 */
export function drawOf(file, loser) {
  const { record, later, certificate } = decode(parseFile(file).certificates[0], layout.certified);
  const isRival = record.version === loser.version || (loser.version === 1 && isMovable(record) && record.freed < loser.since);
  if (certificate?.entry.kind !== layout.WINNERS || certificate.entry.round < HAS_LOT || later.length > 0 || !isRival) return null;
  const lot = Math.floor((certificate.entry.round - HAS_LOT) / 2 ** 16).toString(16).padStart(9, '0');
  const [winnerRank, loserRank] = [record, loser].map((claim) => hash(tag('ark/rank'), unhex(lot.padStart(16, '0')), unhex(digestAsSigned(claim))));
  return { lot, winnerRank, loserRank, outranked: winnerRank < loserRank };
}
