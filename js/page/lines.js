// The records of a text, with the lines that they stand in.

import { badAddresses } from '../owner/addresses.js';
import { absolute, entries, mergeRecords, typeAndValues } from '../owner/include.js';

/** @typedef {{host: string, type: string, value: string, origin: string, inherits: boolean, first: number, end: number}} Written it has the lines from first up to end */

/**
 * Returns every entry of a text but its $ORIGIN and $TTL lines, whether it is served or not.
 * @type {(domain: string, text: string) => Written[]}
 */
export function writtenIn(domain, text) {
  let [origin, host] = [`${domain}.`, `${domain}.`];
  return entries(text).flatMap(({ words, first, end }) => {
    const { type, values } = typeAndValues(words);
    if (type === '$ORIGIN') origin = absolute(values.join(' '), origin);
    if (words[0] && !words[0].startsWith('$')) host = absolute(words[0], origin);
    return type === '$ORIGIN' || type === '$TTL' ? [] : [{ host, type, value: values.join(' '), origin, inherits: !words[0], first, end }];
  });
}

/** @type {(record: Written) => boolean} */
const isMisplaced = ({ host, type }) => (['NS', 'DNAME'].includes(type) ? host.startsWith('*.') : ['A', 'AAAA', 'MX'].includes(type) && host.includes('_'));

/**
 * Works out what a name serves. A line that gateways cannot read hides no other, so those that the page knows of are left out first.
 * A mirror's word is not taken for that, or it could keep a record from being copied.
 * @type {(domain: string, own: string, included: string, lapsed: string[]) => import('../owner/include.js').Merged}
 */
export function mergeTexts(domain, own, included, lapsed) {
  /** @param {string} text */
  const judged = (text) => ({ text, invalid: [...badAddresses(text).map(({ line }) => line), ...writtenIn(domain, text).filter(isMisplaced).map(({ first }) => first)] });
  return mergeRecords(domain, judged(own), judged(included), lapsed);
}
