// Section 1 of docs/protocol.md: the encoding, hashes and signatures.

import { ed25519 } from '@noble/curves/ed25519.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';

export { bytesToHex as hex, hexToBytes as unhex, concatBytes as concat, utf8ToBytes as utf8 };

/** Why something does not prove what it claims to. `verdict` is malformed, unsupported, invalid, not-fresh, retired, rescued or unknown-roster. */
export class ProofError extends Error {
  constructor(verdict, message) {
    super(message);
    this.verdict = verdict;
  }
}

export function need(condition, message, verdict = 'invalid') {
  if (!condition) throw new ProofError(verdict, message);
}

export const wellFormed = (condition, message) => need(condition, message, 'malformed');

/** Returns read(), for a part of something that decoded: if the part is malformed, the whole is invalid. */
export function orInvalid(read) {
  try {
    return read();
  } catch (error) {
    if (error.verdict === 'malformed') error.verdict = 'invalid';
    throw error;
  }
}

// Digests and keys are kept as hexadecimal strings, so that === compares them.
export const ZERO = '00'.repeat(32);

export const hash = (...parts) => bytesToHex(sha256(concatBytes(...parts)));

export const tag = (purpose) => utf8ToBytes(`${purpose}\0`);

export const tagged = (purpose, registry, fields) => concatBytes(tag(purpose), hexToBytes(registry), fields);

export const verifySignature = (key, message, signature) => ed25519.verify(signature, message, hexToBytes(key), { zip215: true });

export const parent = (left, right) => hash(hexToBytes(`01${left}${right}`));

/** Returns the root to which path leads from the encoded item, at index among count, or null if it leads to none. */
export function climb(item, index, count, path) {
  if (index >= count) return null;
  let digest = hash(Uint8Array.of(0), item);
  let used = 0;
  for (; count > 1; index >>= 1, count = (count + 1) >> 1) {
    if ((index ^ 1) >= count) continue;
    if (used === path.length) return null;
    const sibling = path[used++];
    digest = index & 1 ? parent(sibling, digest) : parent(digest, sibling);
  }
  return used === path.length ? digest : null;
}

export function encodeInt(n) {
  const bytes = [];
  for (; n >= 128; n = Math.floor(n / 128)) bytes.push(128 + (n % 128));
  return Uint8Array.of(...bytes, n);
}

export const encodeBytes = (bytes) => concatBytes(encodeInt(bytes.length), bytes);

export const encodeList = (items, each) => concatBytes(encodeInt(items.length), ...items.map(each));

/** Reads bytes with layout, a function of a Reader, which must use them all. */
export function decode(bytes, layout) {
  const reader = new Reader(bytes);
  const value = layout(reader);
  wellFormed(reader.at === bytes.length, 'trailing bytes');
  return value;
}

class Reader {
  at = 0;

  constructor(input) {
    this.input = input;
  }

  fixed(length) {
    wellFormed(length <= this.input.length - this.at, 'cut short');
    return this.input.subarray(this.at, (this.at += length));
  }

  int(limit = Number.MAX_SAFE_INTEGER) {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const [byte] = this.fixed(1);
      value += (byte & 127) * scale;
      wellFormed(value <= limit && scale <= 2 ** 49 && (byte > 0 || scale === 1), 'an integer is out of range or not minimal');
      if (byte < 128) return value;
    }
  }

  digest() {
    return bytesToHex(this.fixed(32));
  }

  /** Reads a number that says how to read what follows it. Only number 1 exists of each. */
  known(what) {
    const found = this.int();
    need(found === 1, `${what} ${found} is not known to this version of the software`, 'unsupported');
  }

  key() {
    this.known('key algorithm');
    return this.digest();
  }

  bytes(limit) {
    return this.fixed(this.int(limit));
  }

  text(limit) {
    return new TextDecoder('utf-8', { ignoreBOM: true }).decode(this.bytes(limit));
  }

  list(limit, layout) {
    const items = [];
    for (let left = this.int(limit); left > 0; left--) items.push(layout(this));
    return items;
  }

  /** Reads a list of tagged extensions. An odd tag may be skipped, and no even one has a meaning yet. */
  extensions() {
    let last = -1;
    return this.list(16, () => {
      const [tag, value] = [this.int(2 ** 31 - 1), this.bytes(65536)];
      wellFormed(tag > last, 'extensions are out of order');
      need(tag % 2 === 1, `extension ${tag} is not known to this version of the software`, 'unsupported');
      last = tag;
      return { tag, value };
    });
  }

  option(layout) {
    return this.int(1) ? layout(this) : null;
  }

  /** Adds to a structure the bytes that it came from. A value has one encoding, so those are what is hashed or signed. */
  keeping(layout) {
    const start = this.at;
    return { ...layout(this), raw: this.input.subarray(start, this.at) };
  }
}
