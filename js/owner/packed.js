// Packed answers, as in section 6 of docs/protocol.md. Unpacking verifies nothing: the answer that it gives is judged like any other.

import { climb, concat, decode, encodeBytes, encodeInt, encodeList, hash, hex, need, parent, unhex, ZERO } from '../src/codec.js';
import * as layout from '../src/layout.js';
import { encodeShortAsk } from '../src/verifier.js';

const MAX_SIBLINGS = 4096 * 256;
const MISFIT = 'a packed answer does not fit its ask';

/** @typedef {{position: number, name: Uint8Array, siblings: string[], end: Uint8Array | null, shown: Uint8Array}} Item */

/** @type {(hash: Uint8Array, depth: number) => number} */
const bitAt = (hash, depth) => (hash[depth >> 3] >> (7 - (depth & 7))) & 1;

/**
 * Returns the encoded Answer that a Packed stands for, if its ask knew no level of the tree.
 * @param {Uint8Array} askBytes
 * @param {Uint8Array} checkpoint an encoded CertifiedCheckpoint
 * @param {Uint8Array} packed
 * @returns {Uint8Array}
 */
export function unpack(askBytes, checkpoint, packed) {
  const ask = decode(askBytes, layout.ask);
  const { shard } = decode(checkpoint, layout.checkpoint);
  return decode(packed, (/** @type {any} */ r) => {
    const [index, path, roster, asks] = [r.int(4095), r.list(32, () => r.digest()), r.int(), r.int(4096)];
    const question = climb(encodeShortAsk(ask), index, asks, path);
    let demands = Uint8Array.of(0, 0);
    const statements = r.list(16, () => {
      const head = r.int(31);
      if (head % 2 === 0) demands = r.keeping(() => [r.int(), r.list(4096, () => [r.int(4095), r.int(4095), r.int()])]).raw;
      need(question, MISFIT);
      return concat(...[shard, roster, head >> 1, asks].map(encodeInt), unhex(question ?? ''), demands, r.fixed(64));
    });
    const items = r.list(4096, () => readItem(r, ask.names));
    const siblings = readSiblings(r).reverse();
    need(items.length <= ask.names.length, MISFIT);
    if (items.length > 0) walk(items, 0, siblings);
    need(siblings.length === 0, MISFIT);
    return concat(encodeInt(index), encodeList(path, unhex), encodeInt(statements.length), ...statements, checkpoint, encodeList(items, encodeItem));
  });
}

/** @type {(r: any, names: string[]) => Item} */
function readItem(r, names) {
  const [position, depth] = [r.int(4095), r.int(256)];
  const { record, certificate, raw } = r.keeping(layout.shown);
  const end = record && !certificate ? concat(unhex(record.nameHash), encodeInt(record.version), unhex(record.digest)) : r.option(() => layout.leaf(r).raw);
  need(position < names.length, MISFIT);
  return { position, name: unhex(names[position]), siblings: Array(depth), end, shown: raw };
}

/** @type {(item: Item) => Uint8Array} */
const encodeItem = ({ position, siblings, end, shown }) =>
  concat(encodeInt(position), encodeBytes(unhex(siblings.join(''))), ...(end ? [encodeInt(1), end] : [encodeInt(0)]), shown);

/**
 * Returns the siblings in the order of the walk, with the zeros put back.
 * @type {(r: any) => string[]}
 */
function readSiblings(r) {
  const sent = r.bytes(32 * MAX_SIBLINGS);
  /** @type {string[]} */
  const siblings = [];
  let at = 0;
  const copy = (/** @type {number} */ bytes) => {
    need(bytes % 32 === 0 && at + bytes <= sent.length, MISFIT);
    for (const end = at + bytes; at < end; at += 32) siblings.push(hex(sent.subarray(at, at + 32)));
  };
  for (const gap of r.list(MAX_SIBLINGS, () => r.int(MAX_SIBLINGS))) {
    copy(32 * gap);
    siblings.push(ZERO);
  }
  copy(sent.length - at);
  return siblings;
}

/**
 * Fills in the siblings of the items whose paths pass through a node, and returns the node's hash. The next sibling is the last of `left`.
 * @type {(items: Item[], depth: number, left: string[]) => string}
 */
function walk(items, depth, left) {
  const ending = items.filter(({ siblings }) => siblings.length === depth);
  if (ending.length > 0) {
    need(ending.length === items.length, MISFIT);
    return items[0].end ? hash(Uint8Array.of(2), items[0].end) : ZERO;
  }
  const children = [0, 1].map((bit) => {
    const side = items.filter(({ name }) => bitAt(name, depth) === bit);
    need(side.length > 0 || left.length > 0, MISFIT);
    return side.length > 0 ? walk(side, depth + 1, left) : String(left.pop());
  });
  for (const { name, siblings } of items) siblings[depth] = children[1 - bitAt(name, depth)];
  return parent(children[0], children[1]);
}
