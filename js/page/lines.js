// The records of a text, with the lines that they stand in.

import { badAddresses } from '../owner/addresses.js';
import { absolute, entries, mergeRecords, typeAndValues } from '../owner/include.js';
import { isPlainLine } from './served.js';

/** @typedef {{host: string, type: string, value: string, ttlAndClass: string[], origin: string, inherits: boolean, first: number, end: number}} Written it has the lines from first up to end */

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
    return type === '$ORIGIN' || type === '$TTL' ? [] : [{ host, type, value: values.join(' '), ttlAndClass: words.slice(1, -values.length - 1), origin, inherits: !words[0], first, end }];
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

/** The types that neither hide other records nor give keys. */
const HARMLESS = ['CAA', 'HTTPS', 'LOC', 'MX', 'NAPTR', 'SRV', 'SSHFP', 'SVCB', 'TXT', 'URI'];

/** The data of a pin, in each of its forms. */
const PIN_DATA = /(?<=^\d+ \d+ )(0 (?:[\da-f]{2})+|1 (?:[\da-f] ?){64}|2 (?:[\da-f] ?){128})$/i;

/** @type {(domain: string, record: Written, type: string, value: string) => boolean} */
const readsAs = (domain, { host, ttlAndClass, origin }, type, value) => origin === `${domain}.` && isPlainLine(domain, [host, ...ttlAndClass, type, value].join(' '));

/** @type {(domain: string, record: Written) => boolean} */
function isCertain(domain, record) {
  const { type, value } = record;
  return /^[A-Z]+$/.test(type) && readsAs(domain, record, type, type === 'TLSA' ? value.replace(PIN_DATA, `1 ${'0'.repeat(64)}`) : value);
}

/**
 * Returns a test of whether the page knows all that a manager's line does. A manager can write one that gateways read otherwise, and
 * that gives it a key for the owner's host once it stands in the owner's name. A harmless type needs no check beside an address.
 * @type {(domain: string, text: string) => (record: Written) => boolean}
 */
export function understoodIn(domain, text) {
  const all = writtenIn(domain, text);
  /** @param {string} host */
  const hasAddress = (host) => all.some((other) => other.host === host && ['A', 'AAAA'].includes(other.type) && isCertain(domain, other))
    && !all.some((other) => other.host === host && other.type === 'CNAME');
  return (record) => isCertain(domain, record) || (HARMLESS.includes(record.type) && readsAs(domain, record, 'A', '192.0.2.1') && hasAddress(record.host) && !/[()]/.test(record.value));
}
