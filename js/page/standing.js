// How a name stands to the keys that are open in the page.

import { count } from './text.js';

/** @typedef {{owner: {threshold: number, keys: string[]}}} Owned */
/** @typedef {{publicKey: string}} Key */

/** @type {(record: Owned, keys: Key[]) => number} */
export const keysHeld = ({ owner }, keys) => keys.filter((key) => owner.keys.includes(key.publicKey)).length;

/** @type {(record: Owned, keys: Key[]) => boolean} */
export const canChange = (record, keys) => record.owner.threshold > 0 && keysHeld(record, keys) >= record.owner.threshold;

/**
 * Returns a title for a name's newest record, which is null if it was never claimed, and the rest of a sentence that begins with the name.
 *
 * Anyone can list anyone's public key in an owner. So a name is not called Yours if the other keys are enough to take it.
 * @param {Owned | null} record
 * @param {Key[]} keys
 * @returns {{title: 'Free' | 'Taken' | 'Shared' | 'Not yours alone' | 'Yours', tone: string, words: string}}
 */
export function standing(record, keys) {
  if (!record?.owner.keys.length) return { title: 'Free', tone: 'good', words: 'has no owner.' };
  const { threshold, keys: { length } } = record.owner;
  const held = keysHeld(record, keys);
  const othersSuffice = length - held >= threshold;
  if (held === 0) return { title: 'Taken', tone: 'info', words: keys.length > 0 ? 'is held by another key.' : 'has an owner.' };
  if (held < threshold) {
    const others = othersSuffice ? ' The others can change it without you.' : '';
    return { title: 'Shared', tone: 'info', words: `needs ${threshold} of its ${length} keys for a change, and you have opened ${held}. Open ${count(threshold - held, 'more key')}, or open a draft that another signer has sent you.${others}` };
  }
  if (othersSuffice) return { title: 'Not yours alone', tone: 'warn', words: 'can be changed with your key, but also with keys that are not open here, and they can take it without you.' };
  return { title: 'Yours', tone: 'good', words: `is held by your ${threshold > 1 ? 'keys' : 'key'}.` };
}
