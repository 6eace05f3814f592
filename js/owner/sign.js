// Making records: section 2 of docs/protocol.md.

import { concat, encodeBytes, encodeInt, encodeList, tagged, unhex, utf8 } from '../src/codec.js';
import { parseRecord, verifyRecord } from '../src/record.js';

const FORMAT = encodeInt(1);
const ED25519 = encodeInt(1);

export const soleOwner = (key) => ({ threshold: 1, keys: [key] });

/** Returns the signed version after prev, which is null for version 1. Its `bytes` are its encoding. */
export async function signRecord(registry, { name, owner, data }, prev, keys) {
  if (!/^\d+$/.test(owner.threshold)) throw new Error(`a threshold must be a whole number, and not ${owner.threshold}`);
  const content = concat(
    FORMAT,
    encodeBytes(utf8(name)),
    prev ? concat(encodeInt(prev.version + 1), unhex(prev.digest)) : encodeInt(1),
    encodeInt(owner.threshold),
    encodeList(owner.keys, (key) => concat(ED25519, unhex(key))),
    encodeBytes(data),
  );
  const signers = prev?.owner.keys.length ? prev.owner : owner;
  const held = signers.keys.map((key, index) => ({ index, key: keys.find((k) => k.publicKey === key) })).filter(({ key }) => key);
  if (held.length < signers.threshold) throw new Error(`${signers.threshold} of the owner’s keys must sign, and there are ${held.length} here`);
  const message = tagged('ark/record', registry, content);
  const shares = await Promise.all(held.slice(0, signers.threshold).map(async ({ index, key }) => concat(encodeInt(index), ED25519, await key.sign(message))));
  const bytes = concat(content, encodeList(shares, (share) => share));
  const record = parseRecord(bytes);
  verifyRecord(registry, record, prev);
  return { ...record, bytes };
}
