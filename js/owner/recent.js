// What a checkpoint's time proves, by this machine's clock. See sections 5 and 9 of docs/protocol.md.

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
