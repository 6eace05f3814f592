// Making records: section 2 of docs/protocol.md.

import { concat, encodeInt, encodeList, hash, hex, tagged, utf8 } from '../src/codec.js';
import { encodeContent, heldUnder, lastFreed, parseRecord, signedContent, verifyRecord } from '../src/record.js';

const ED25519 = encodeInt(1);

export const soleOwner = (key) => ({ threshold: 1, keys: [key] });

/** @type {() => string} */
const newRequest = () => hex(crypto.getRandomValues(new Uint8Array(8)));

/**
 * Returns the request id that stands for a caller's word. The ark command's --request makes the same.
 * @type {(word: string) => string}
 */
export const requestID = (word) => hash(utf8(word)).slice(0, 16);

/** @type {(roster: import('../types/index.d.ts').Roster) => 1 | 2} */
export const formatOf = (roster) => (roster?.rules?.revision >= 3 ? 2 : 1);

/** Returns the signed version after prev, which is null for version 1. Its `bytes` are its encoding. */
export async function signRecord(registry, wanted, prev, keys) {
  const { name, owner, data } = wanted;
  const format = Math.max(wanted.format ?? 1, prev?.format ?? 1); // A name never goes back to format 1.
  if (!/^\d+$/.test(owner.threshold)) throw new Error(`a threshold must be a whole number, and not ${owner.threshold}`);
  const place = { version: (prev?.version ?? 0) + 1, prev: prev?.digest ?? null, tenure: heldUnder(prev), freed: lastFreed(prev) };
  const since = prev ? prev.releasedIn + 1 : (wanted.since ?? 0);
  const { memo = new Uint8Array(), extensions = [] } = wanted;
  const fields = { ...place, format, name, owner, data, request: wanted.request ?? newRequest(), since, memo, extensions };
  const content = encodeContent(fields);
  const signers = prev?.owner.keys.length ? prev.owner : owner;
  const held = signers.keys.map((key, index) => ({ index, key: keys.find((k) => k.publicKey === key) })).filter(({ key }) => key);
  if (held.length < signers.threshold) throw new Error(`${signers.threshold} of the owner’s keys must sign, and there are ${held.length} here`);
  const message = tagged('ark/record', registry, signedContent(fields));
  const shares = await Promise.all(held.slice(0, signers.threshold).map(async ({ index, key }) => concat(encodeInt(index), ED25519, await key.sign(message))));
  const bytes = concat(content, encodeList(shares, (share) => share));
  const record = parseRecord(bytes);
  verifyRecord(registry, record, prev);
  return { ...record, bytes };
}
