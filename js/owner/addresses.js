// The one slip in a name's data that the library refuses. Other text passes, since a program may keep what it likes in a name.

import { entries, typeAndValues } from './include.js';

/** @type {(word: string) => boolean} */
export const isIPv4 = (word) => /^((25[0-5]|(2[0-4]|1\d|[1-9]?)\d)(\.(?!$)|$)){4}$/.test(word);

/** @type {(word: string) => boolean} */
const isIPv6 = (word) => /^[\da-f:.]+$/i.test(word) && URL.canParse(`http://[${word}]`);

/**
 * Returns the A and AAAA records that have no such address, each with the index of its line.
 * @type {(text: string) => {line: number, type: string, value: string}[]}
 */
export const badAddresses = (text) =>
  entries(text).flatMap(({ words, first }) => {
    const { type, values } = typeAndValues(words);
    const isBad = values.length === 1 && ((type === 'A' && !isIPv4(values[0])) || (type === 'AAAA' && !isIPv6(values[0])));
    return isBad ? [{ line: first, type, value: values[0] }] : [];
  });

/**
 * Throws if text has such a record, and the text before it has not. Gateways would leave that line out.
 * @type {(before: string, text: string) => void}
 */
export function checkAddresses(before, text) {
  const old = badAddresses(before);
  const bad = badAddresses(text).find(({ type, value }) => !old.some((other) => other.type === type && other.value === value));
  if (bad) throw new Error(`line ${bad.line + 1}: “${bad.value}” is no address for an ${bad.type} record`);
}
