// Whether a request has run, from the history of its name: yes, no, or cannot tell. It is the rule of Go's package rerun.

import { hex } from '../src/codec.js';

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */
/** @typedef {NameRecord['owner']} Owner */
/** @typedef {{record: NameRecord, holder: Owner | null, isCertain: boolean}} Found `holder` had the name before that record */

/** @type {(a: Owner, b: Owner) => boolean} */
export const isSameOwner = (a, b) => a.threshold === b.threshold && a.keys.join() === b.keys.join();

/**
 * Searches a name's history for a request's id, from the record `newest` backwards. It returns null if the request has never run.
 * Otherwise it returns the record that has the id. Anybody can copy an id, so that is certain to be the request's only if the owner who
 * has authorised it has one of the caller's keys.
 *
 * @param {{id: string, keys: string[], gives: Owner | null}} request `gives` is the owner of a claim, and null for an edit or a transfer
 * @param {NameRecord} newest
 * @param {(later: NameRecord) => Promise<NameRecord[]>} older returns at least one of the versions before a record, newest first
 * @returns {Promise<Found | null>}
 */
export async function hasRun({ id, keys, gives }, newest, older) {
  let [found, page] = [/** @type {Found | null} */ (null), /** @type {NameRecord[]} */ ([])];
  // A record in format 1 has no id, and never follows one in format 2.
  for (let /** @type {NameRecord | undefined} */ record = newest; record?.request; record = page.shift()) {
    if (page.length === 0 && record.version > 1) page = await older(record);
    const holder = page[0]?.owner.keys.length > 0 ? page[0].owner : null;
    if (record.request !== id || !(gives ? isSameOwner(record.owner, gives) : holder)) continue;
    if ((holder ?? record.owner).keys.some((key) => keys.includes(key))) return { record, holder, isCertain: true };
    found ??= { record, holder, isCertain: false };
  }
  return found;
}

/**
 * Reports whether the record of an earlier call has made the change that `wanted` makes to `from`. Whatever that leaves as it is may have
 * been changed by others in between.
 *
 * @type {(from: NameRecord, wanted: {owner: Owner, data: Uint8Array}, earlier: Found) => boolean}
 */
export function isSameChange(from, { owner, data }, { record, holder }) {
  const [hasOwner, hasData] = [isSameOwner(record.owner, owner), hex(record.data) === hex(data)];
  const [keepsOwner, keepsData] = [isSameOwner(from.owner, owner), hex(from.data) === hex(data)];
  // A call that changes nothing now may be an edit, or a transfer that has been made.
  if (keepsOwner && keepsData) return hasData || (hasOwner && holder !== null && !isSameOwner(holder, owner));
  return (hasOwner || keepsOwner) && (hasData || keepsData);
}
