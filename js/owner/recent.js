// What a checkpoint's time proves, by this machine's clock. See sections 5 and 9 of docs/protocol.md.

import { decode } from '../src/codec.js';
import { parseFile } from '../src/file.js';
import * as layout from '../src/layout.js';

/** @typedef {{roster: number, epoch: number, seat: number, number: number}} Header */
/** @typedef {{members: {header: Header}[]}} Quorum */
/** @typedef {{time: number | null, certificate: Quorum | null}} Checkpoint */

/** How far a checkpoint's time may be from this machine's clock, either way. */
export const RECENT_MS = 30_000;

/**
 * Reports whether a verified checkpoint was certified under a roster, and at about the present time.
 *
 * @param {Checkpoint | null | undefined} checkpoint
 * @param {{version: number}} roster
 * @returns {boolean}
 */
export function isRecent(checkpoint, roster) {
  if (!checkpoint?.time) return false;
  return checkpoint.certificate?.members[0].header.roster === roster.version && Math.abs(Date.now() - checkpoint.time) <= RECENT_MS;
}

/**
 * Counts the operators who have signed both quorums, and the first no earlier than the second.
 *
 * @param {Quorum} quorum
 * @param {Quorum | null | undefined} earlier
 * @returns {number}
 */
function signedSince(quorum, earlier) {
  return quorum.members.filter(({ header: h }) =>
    earlier?.members.some(({ header: e }) => e.seat === h.seat && e.roster === h.roster && (e.epoch - h.epoch || e.number - h.number) <= 0),
  ).length;
}

/**
 * Reports whether a verified record is in a recent checkpoint, or was endorsed after one of those given. Otherwise a server could show the
 * first owner of long ago, and so hide that the name has been released. If none of those given is recent, the clock may be wrong, and it
 * reports false.
 *
 * @param {string} file the text of the record's certificate
 * @param {(Checkpoint | undefined)[]} checkpoints verified ones of the name's shard
 * @param {{roster: {version: number}, liars: number}} verifier
 * @returns {boolean}
 */
export function heldLately(file, checkpoints, { roster, liars }) {
  const recent = checkpoints.filter((checkpoint) => isRecent(checkpoint, roster));
  if (recent.length === 0) return false;
  const { later, certificate, checkpoint } = decode(parseFile(file).certificates[0], layout.certified);
  if (later.length > 0) return false;
  return certificate ? recent.some((k) => signedSince(certificate, k?.certificate) > liars) : isRecent(checkpoint, roster);
}
