// Section 2 of docs/protocol.md: names and records.

import { concat, decode, encodeBytes, encodeInt, encodeList, hash, hex, need, tag, tagged, unhex, utf8, verifySignature, wellFormed } from './codec.js';

export const ROSTER = '@roster';

const NAME = /^(?!-|(?!xn)..--)[a-z0-9-]{1,63}(?<!-)\.ark$/;

export const isName = (name) => name === ROSTER || NAME.test(name);

const SMALL_ORDER = new Set([
  '0000000000000000000000000000000000000000000000000000000000000000',
  '0100000000000000000000000000000000000000000000000000000000000000',
  '26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05',
  'c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a',
  'ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f',
  'edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f',
  'eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f',
]);

function smallOrder(key) {
  const y = unhex(key);
  y[31] &= 0x7f;
  return SMALL_ORDER.has(hex(y));
}

export const soundKeys = (keys) => new Set(keys).size === keys.length && !keys.some(smallOrder);

/** The invisible characters that UTS #46 drops. A name that is copied from a web page may end in one. */
const IGNORED = /[\u00ad\u200b\u2060\u2064\ufeff\u{1bca0}-\u{1bca3}\p{Variation_Selector}]|\u034f/gu;

/** Returns what a person typed before ".ark". A Chinese or Japanese keyboard has full stops and wide letters of its own. */
export const labelOf = (typed) =>
  typed.replace(IGNORED, '').replace(/[。．｡]/g, '.').replace(/\.$/, '').replace(/\.[^.]+$/, (end) => end.normalize('NFKC')).replace(/\.ark$/i, '');

/** Turns what a person typed into the form that records carry, or null if it is not a name. */
export function canonical(typed) {
  const label = labelOf(typed);
  // UTS #46 mapped the capital sharp s to "ss" until Unicode 15.0, and to the small one since, so clients could take it for different names.
  if (label.includes('\u1e9e')) return null;
  // The URL parser applies UTS #46. It would also find a host inside other text, so ASCII punctuation is kept from it.
  if (!/^(?:[a-zA-Z0-9-]|\P{ASCII})+$/u.test(label)) return null;
  try {
    const name = new URL(`http://${label}.ark`).hostname;
    return NAME.test(name) ? name : null;
  } catch {
    return null; // URL.canParse will not do: in Node 20 it refuses short Latin-1 text once its caller has been optimised.
  }
}

export const hashName = (name) => hash(tag('ark/name'), utf8(name));

export const shardOf = (nameHash, shards) => parseInt(nameHash.slice(-8), 16) % shards;

function content(r) {
  const format = r.int();
  need(format === 1 || format === 2, `record format ${format} is not known to this version of the software`, 'unsupported');
  const name = r.text(255);
  const version = r.int();
  const prev = version > 1 ? r.digest() : null;
  const owner = { threshold: r.int(2 ** 31 - 1), keys: r.list(255, () => r.key()) };
  const fields = { format, name, version, prev, owner, data: r.bytes(65536) };
  if (format === 1) return { ...fields, request: null, tenure: null, since: 0, freed: 0, memo: new Uint8Array(), extensions: [] };
  const request = hex(r.fixed(8));
  const tenure = r.option(() => hex(r.fixed(16)));
  wellFormed(tenure !== '00'.repeat(16), 'a tenure of zeros must be left out');
  return { ...fields, request, tenure, since: tenure ? 0 : r.int(), freed: r.int(), memo: r.bytes(65536), extensions: r.extensions() };
}

/**
 * Encodes the fields of a record that come before its signatures.
 *
 * @param {import('../types/index.d.ts').Content} content
 * @returns {Uint8Array}
 */
export function encodeContent({ format, name, version, prev, owner, data, request, tenure, since, freed, memo, extensions }) {
  const place = prev ? concat(encodeInt(version), unhex(prev)) : encodeInt(1);
  const keys = encodeList(owner.keys, (/** @type {string} */ key) => concat(encodeInt(1), unhex(key)));
  const start = concat(encodeInt(format), encodeBytes(utf8(name)), place, encodeInt(owner.threshold), keys, encodeBytes(data));
  if (format === 1) return start;
  const origin = tenure ? concat(encodeInt(1), unhex(tenure)) : concat(encodeInt(0), encodeInt(since));
  const rest = encodeList(extensions, (/** @type {{tag: number, value: Uint8Array}} */ each) => concat(encodeInt(each.tag), encodeBytes(each.value)));
  return concat(start, unhex(request ?? ''), origin, encodeInt(freed), encodeBytes(memo), rest);
}

/**
 * Reports whether a record is a claim of format 2. Its owner signs it as version 1, and operators may put it after a release.
 * @type {(content: import('../types/index.d.ts').Content) => boolean}
 */
export const isMovable = ({ format, tenure, owner }) => format === 2 && !tenure && owner.keys.length > 0;

/**
 * Returns the bytes of a record that its owner signs.
 * @type {(content: import('../types/index.d.ts').Content) => Uint8Array}
 */
export const signedContent = (content) => encodeContent(isMovable(content) ? { ...content, prev: null, freed: 0 } : content);

/**
 * Returns the digest that a claim had before operators gave it its place.
 * @type {(claim: import('../types/index.d.ts').NameRecord) => string}
 */
export function digestAsSigned(claim) {
  const shares = encodeList(claim.shares, (/** @type {{key: number, signature: Uint8Array}} */ each) => concat(encodeInt(each.key), encodeInt(1), each.signature));
  return hash(tag('ark/digest'), signedContent(claim), shares);
}

/**
 * Returns the tenure that a claim of format 2 begins, if it follows a release of that date.
 * @type {(claim: import('../types/index.d.ts').Content, freed: number) => string}
 */
export const tenureAfter = (claim, freed) => hash(tag('ark/tenure'), encodeContent({ ...claim, prev: null, freed })).slice(0, 32);

/**
 * Returns the `freed` of the version after a record.
 * @type {(record: import('../types/index.d.ts').NameRecord | null | undefined) => number}
 */
export const lastFreed = (record) => (record ? Math.max(record.freed, record.releasedIn) : 0);

/** The tenure that all claims of format 1 share. */
export const FORMAT_1_TENURE = hex(utf8('\x01ark/format-one\x01'));

/**
 * Returns the tenure under which a record holds its name: a hash of the claim that it comes from. A free name has none.
 *
 * @param {import('../types/index.d.ts').NameRecord | null | undefined} record
 * @returns {string | null}
 */
export function heldUnder(record) {
  if (!record?.owner.keys.length) return null;
  return record.format === 1 ? FORMAT_1_TENURE : (record.tenure ?? tenureAfter(record, record.freed));
}

/**
 * Reports whether a record is held under the tenure of the one before it.
 * @type {(record: import('../types/index.d.ts').NameRecord, prev: import('../types/index.d.ts').NameRecord | null) => boolean}
 */
export function carriesOnTenure(record, prev) {
  if (record.format === 1) return prev?.format !== 2;
  const isReplayed = prev?.owner.keys.length === 0 && prev.releasedIn >= record.since;
  return record.tenure === heldUnder(prev) && record.freed === lastFreed(prev) && !isReplayed;
}

export function share(r) {
  const key = r.int(15);
  r.known('key algorithm');
  return { key, signature: r.fixed(64) };
}

/** Decodes a record and checks its form, but not its signatures. */
export function parseRecord(bytes) {
  const record = decode(bytes, (r) => ({
    ...r.keeping(content),
    shares: r.list(16, share),
    releasedIn: r.at < bytes.length ? r.int() : null,
  }));
  wellFormed(record.releasedIn === null || (record.owner.keys.length === 0 && record.releasedIn > record.freed), 'only a release has a date, which is later than the last');
  wellFormed(record.version > 1 || record.freed === 0, 'version 1 follows no release');
  record.releasedIn ??= 0;
  const { format, name, version, data, memo, extensions, shares, owner: { threshold, keys } } = record;
  wellFormed(bytes.length <= 65536 && version >= 1, 'a record is too large, or has version 0');
  wellFormed(isName(name), 'a record has a bad name');
  wellFormed(name === ROSTER ? keys.length <= 16 : keys.length <= 8 && data.length + memo.length <= 4096, 'a record has too many keys or too much data');
  wellFormed(name !== ROSTER || format === 1, 'a roster has format 1');
  wellFormed(extensions.reduce((size, { value }) => size + value.length, 0) <= 1024, 'the extensions of a record are too large');
  const release = keys.length === 0 && threshold === 0 && data.length + memo.length + extensions.length === 0 && version > 1;
  wellFormed(release || (threshold >= 1 && threshold <= keys.length && soundKeys(keys)), 'a record has a bad owner');
  wellFormed(shares.every((share, i) => i === 0 || shares[i - 1].key < share.key), 'signatures are out of order');
  return { ...record, nameHash: hashName(name), digest: hash(tag('ark/digest'), bytes) };
}

/** Reports whether record is the version after prev (null for version 1), by its hash link alone. */
export const follows = (record, prev) =>
  prev ? record.name === prev.name && record.version === prev.version + 1 && record.prev === prev.digest : record.version === 1;

/** Reports whether record follows prev (null for version 1) and is signed by the right owner. */
export function isAuthorised(registry, record, prev) {
  const { threshold, keys } = prev?.owner.keys.length ? prev.owner : record.owner;
  const message = tagged('ark/record', registry, signedContent(record));
  const good = ({ key, signature }) => key < keys.length && verifySignature(keys[key], message, signature);
  return follows(record, prev) && carriesOnTenure(record, prev) && threshold > 0 && record.shares.length === threshold && record.shares.every(good);
}

/** Throws unless the record is authorised. */
export function verifyRecord(registry, record, prev) {
  need(isAuthorised(registry, record, prev), `version ${record.version} does not follow the version before, or is not signed by the owner`);
}
