// Whether a request has run, from the history of its name: yes, no, or cannot tell. It is the rule of Go's package rerun.

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */
/** @typedef {NameRecord['owner']} Owner */

/** @type {(a: Owner, b: Owner) => boolean} */
export const isSameOwner = (a, b) => a.threshold === b.threshold && a.keys.join() === b.keys.join();

/**
 * Searches a name's history for a request's id, from the record `newest` backwards. It returns null if the request has never run.
 * Otherwise it returns the record that has the id. Anybody can copy an id, so that is certain to be the request's only if the owner who
 * has authorised it has one of the caller's keys.
 *
 * @param {{id: string, keys: string[], gives: Owner | null}} request `gives` is the new owner of a claim or a transfer, and null for an edit
 * @param {NameRecord} newest
 * @param {(later: NameRecord) => Promise<NameRecord[]>} older returns at least one of the versions before a record, newest first
 * @returns {Promise<{record: NameRecord, isCertain: boolean} | null>}
 */
export async function hasRun({ id, keys, gives }, newest, older) {
  let [found, page] = [/** @type {{record: NameRecord, isCertain: boolean} | null} */ (null), /** @type {NameRecord[]} */ ([])];
  // A record in format 1 has no id, and never follows one in format 2.
  for (let /** @type {NameRecord | undefined} */ record = newest; record?.request; record = page.shift()) {
    if (page.length === 0 && record.version > 1) page = await older(record);
    const holder = page[0]?.owner.keys.length > 0 ? page[0].owner : null;
    const owner = gives ?? holder;
    if (record.request !== id || !owner || !isSameOwner(record.owner, owner)) continue;
    if ((holder ?? record.owner).keys.some((key) => keys.includes(key))) return { record, isCertain: true };
    found ??= { record, isCertain: false };
  }
  return found;
}
