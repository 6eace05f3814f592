// Drafts: records on their way from signer to signer, in the files that the ark command writes with --propose.

import { base64 } from '@scure/base';

import { concat, encodeInt, encodeList, hash, tagged, verifySignature } from '../src/codec.js';
import { carriesOnTenure, follows, parseRecord, ROSTER, signedContent, verifyRecord } from '../src/record.js';

const FORMAT = 'ark/draft/1';
const ED25519 = encodeInt(1);

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */
/** @typedef {import('../types/owner.d.ts').Key} Key */
/** @typedef {{format: string, registry: string, previous: string, record: string, signatures?: Record<string, string>}} DraftFile */

/** A draft of an edit, a transfer or a release. Nothing in it is taken on trust, since the new record names the one before it by digest. */
export class Draft {
  #file;
  #message;
  /** @type {Map<string, Uint8Array>} by public key */
  #signatures = new Map();

  /**
   * Reads a draft's file, and checks the signatures that it has so far.
   * @param {string} registry the id of the registry
   * @param {string} text
   */
  constructor(registry, text) {
    this.#file = parseFile(registry, text);
    try {
      /** @type {NameRecord} */
      this.next = parseRecord(base64.decode(this.#file.record));
      /** @type {NameRecord} */
      this.previous = this.#file.previous ? parseRecord(base64.decode(this.#file.previous)) : null;
      for (const [key, signature] of Object.entries(this.#file.signatures ?? {})) this.#signatures.set(key, base64.decode(signature));
    } catch (cause) {
      throw new Error('the draft is damaged, or was made by a newer program', { cause });
    }
    // A claim must leave sealed, and a roster needs checks that only the command makes.
    if (!this.previous?.owner.keys.length || this.next.name === ROSTER) throw new Error('a draft of a claim, or of a change of operators, needs the ark command');
    // A record with no tenure is signed as a claim. It would be shown as an edit, and could take the name after a release.
    if (!follows(this.next, this.previous) || !carriesOnTenure(this.next, this.previous)) throw new Error('the draft does not follow the version that it shows as the present one');
    this.#message = tagged('ark/record', registry, signedContent(this.next));
    for (const [key, signature] of this.#signatures) {
      const isGood = this.previous.owner.keys.includes(key) && signature.length === 64 && verifySignature(key, this.#message, signature);
      if (!isGood) throw new Error('one of the draft’s signatures is false');
    }
  }

  /** Is the same in every copy of the draft, so signers can compare it by another channel. */
  get fingerprint() {
    return hash(this.#message);
  }

  /** The number of signatures that it still needs. */
  get lacks() {
    return Math.max(this.previous.owner.threshold - this.#signatures.size, 0);
  }

  /** @type {(keys: Key[]) => Key[]} returns those of some keys that could add a signature */
  signersAmong(keys) {
    return keys.filter(({ publicKey }) => this.previous.owner.keys.includes(publicKey) && !this.#signatures.has(publicKey));
  }

  /** @param {Key[]} keys */
  async sign(keys) {
    for (const key of this.signersAmong(keys)) this.#signatures.set(key.publicKey, await key.sign(this.#message));
  }

  /** Returns the text of its file, with all the signatures so far. */
  text() {
    const signatures = Object.fromEntries([...this.#signatures].map(([key, signature]) => [key, base64.encode(signature)]));
    return `${JSON.stringify({ ...this.#file, signatures }, null, 2)}\n`;
  }

  /** @returns {NameRecord & {bytes: Uint8Array}} the finished record, once the draft lacks no signature */
  signed() {
    const { threshold, keys } = this.previous.owner;
    const shares = keys.flatMap((key, index) => (this.#signatures.has(key) ? [concat(encodeInt(index), ED25519, this.#signatures.get(key) ?? new Uint8Array())] : []));
    const bytes = concat(this.next.raw, encodeList(shares.slice(0, threshold), (/** @type {Uint8Array} */ share) => share));
    const record = parseRecord(bytes);
    verifyRecord(this.#file.registry, record, this.previous);
    return { ...record, bytes };
  }
}

/** @type {(registry: string, text: string) => DraftFile} */
function parseFile(registry, text) {
  let file;
  try {
    file = JSON.parse(text);
  } catch (cause) {
    throw new Error('that file is not a draft, or it has been cut short', { cause });
  }
  if (file?.format !== FORMAT) throw new Error('that file is not a draft that this page can read');
  if (file.registry !== registry) throw new Error('the draft is for another registry');
  return file;
}
