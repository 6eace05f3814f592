// What gateways serve for a name: its own records and its manager's, less the name servers that have lapsed.

import { badAddresses } from './addresses.js';
import { includeOf, mergeRecords } from './include.js';
import { exactText, isInForce, lapsedServers, listedPin } from './references.js';

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */

/** @type {(record: NameRecord | null) => import('./include.js').Text} */
export function textOf(record) {
  const text = record ? exactText(record) : '';
  return { text, invalid: badAddresses(text).map(({ line }) => line) };
}

/**
 * @param {NameRecord} record
 * @param {import('./references.js').LookUp} lookUp
 * @param {(later: NameRecord) => Promise<NameRecord[]>} before
 * @returns {Promise<import('../types/owner.d.ts').Served>}
 */
export async function serve(record, lookUp, before) {
  const line = includeOf(record.name, exactText(record));
  const newest = line && (await lookUp(line.name));
  const manager = line && (await isInForce({ since: line.since, pin: listedPin(record, line.name) }, newest, before)) ? newest : null;
  const lapsed = await lapsedServers(record, manager, lookUp);
  const records = mergeRecords(record.name, textOf(record), textOf(manager), lapsed).served;
  return { record, manager, lapsed, records: records.map(({ host, type, value }) => ({ host, type, value })) };
}
