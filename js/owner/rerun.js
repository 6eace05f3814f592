// Whether a request has run, from the history of its name: yes, no, or cannot tell. It is the rule of Go's package rerun.

import { hex } from '../src/codec.js';

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */
/** @typedef {NameRecord['owner']} Owner */
/** @typedef {{record: NameRecord, before: NameRecord | undefined, isCertain: boolean}} Found */

/** @type {(a: Owner, b: Owner) => boolean} */
export const isSameOwner = (a, b) => a.threshold === b.threshold && a.keys.join() === b.keys.join();

/**
 * Searches a name's history for a request's id, from the record `newest` backwards. It returns null if the request has never run.
 * Otherwise it returns the record that has the id. Anybody can copy an id, so that is certain to be the request's only if the owner who
 * has authorised it has one of the caller's keys.
 *
 * @param {{id: string, keys: string[]}} request
 * @param {NameRecord} newest
 * @param {(later: NameRecord) => Promise<NameRecord[]>} older returns at least one of the versions before a record, newest first
 * @returns {Promise<Found | null>}
 */
export async function hasRun({ id, keys }, newest, older) {
  let [found, page] = [/** @type {Found | null} */ (null), /** @type {NameRecord[]} */ ([])];
  // A record in format 1 has no id, and never follows one in format 2.
  for (let /** @type {NameRecord | undefined} */ record = newest; record?.request; record = page.shift()) {
    if (page.length === 0 && record.version > 1) page = await older(record);
    if (record.request !== id) continue;
    const before = page.at(0);
    const signer = before?.owner.keys.length ? before.owner : record.owner;
    if (signer.keys.some((key) => keys.includes(key))) return { record, before, isCertain: true };
    found ??= { record, before, isCertain: false };
  }
  return found;
}

/**
 * Reports whether the record of an earlier call has made the change that `wanted` makes to `from`. Whatever that leaves as it is may have
 * been changed by others in between.
 *
 * @type {(from: NameRecord, wanted: {owner: Owner, data: Uint8Array}, earlier: Found) => boolean}
 */
export function isSameChange(from, { owner, data }, { record, before }) {
  const [keepsOwner, keepsData] = [isSameOwner(from.owner, owner), hex(from.data) === hex(data)];
  const isNewOwner = !before || !isSameOwner(before.owner, record.owner);
  const wasTransfer = isNewOwner && Boolean(before?.owner.keys.length);
  const gave = isNewOwner && isSameOwner(record.owner, owner);
  // An edit may have written the data that the name had, but a transfer has then only passed that on.
  const wrote = hex(record.data) === hex(data) && !(wasTransfer && before && hex(before.data) === hex(record.data));
  // A call that changes nothing now may have been either.
  return keepsOwner && keepsData ? wrote || (gave && wasTransfer) : (gave || keepsOwner) && (wrote || keepsData);
}
