// The proof that a name has never been claimed, for a reader who tells nobody the name. See "Lookups that name nothing" in docs/protocol.md.

import { base64 } from '@scure/base';

import { concat, decode, encodeInt, hash, hex, need, parent, unhex, ZERO } from '../src/codec.js';
import * as layout from '../src/layout.js';
import { hashName, shardOf } from '../src/record.js';

/** @typedef {import('../src/index.js').Verifier & {quorum: number, shards: number}} Verifier */
/** @typedef {(path: string, body?: object) => Promise<any>} Get fetches a path of the HTTP API, or posts to it, always from the same server */
/** @typedef {{bits: string, raw: Uint8Array}} Leaf */

const MAX_BRANCHES = 64; // in one request
const CROWD_BITS = 8; // A branch has 128 to 256 names on average.

// Hashes and branches are strings of 0 and 1 here, so that a branch holds the hashes that start with it.

const BYTE_BITS = Array.from({ length: 256 }, (_, byte) => byte.toString(2).padStart(8, '0'));

/** @type {(digest: string) => string} */
export const bitsOf = (digest) => unhex(digest).reduce((bits, byte) => bits + BYTE_BITS[byte], '');

/** @type {(branch: string) => Uint8Array} */
const encodeBranch = (branch) => concat(encodeInt(branch.length), Uint8Array.from(branch.match(/.{1,8}/g) ?? [], (bits) => parseInt(bits.padEnd(8, '0'), 2)));

/** @type {(leaves: Leaf[], depth: number) => string} */
function rootOf(leaves, depth) {
  if (leaves.length < 2) return leaves.length === 0 ? ZERO : hash(Uint8Array.of(2), leaves[0].raw);
  const [left, right] = ['0', '1'].map((bit) => rootOf(leaves.filter(({ bits }) => bits[depth] === bit), depth + 1));
  return parent(left, right);
}

/**
 * Checks an encoded Subtree that was sent for a branch. Returns the node that it is about, and the hashes of all the names below that.
 * @type {(root: string, branch: string, bytes: Uint8Array) => {node: string, names: string[]}}
 */
export function checkSubtree(root, branch, bytes) {
  const subtree = decode(bytes, (/** @type {any} */ r) => ({ siblings: r.bytes(8192), leaves: r.list(4096, layout.leaf) }));
  /** @type {Leaf[]} */
  const leaves = subtree.leaves.map((/** @type {any} */ { nameHash, raw }) => ({ bits: bitsOf(nameHash), raw }));
  need(subtree.siblings.length % 32 === 0, 'a path holds part of a sibling');
  const node = branch.padEnd(256, '0').slice(0, subtree.siblings.length / 32);
  need(leaves.every(({ bits }, i) => bits.startsWith(node) && (i === 0 || leaves[i - 1].bits < bits)), 'a leaf is out of its place');
  let digest = rootOf(leaves, node.length);
  for (let depth = node.length - 1; depth >= 0; depth--) {
    const sibling = hex(subtree.siblings.subarray(32 * depth, 32 * depth + 32));
    digest = node[depth] === '1' ? parent(sibling, digest) : parent(digest, sibling);
  }
  need(digest === root, "the leaves do not lead to the checkpoint's root");
  return { node, names: leaves.map(({ bits }) => bits) };
}

/**
 * Is Verifier.answer for an ask of the horizon. It returns a checkpoint that has every name which was claimed before the nonce was drawn.
 * @type {(verifier: Verifier, askBytes: Uint8Array, bytes: Uint8Array, passed?: (step: string, findings: any) => void) => any}
 */
export function checkHorizon(verifier, askBytes, bytes, passed = () => {}) {
  let isAuthentic = false;
  /** @type {(...what: any[]) => void} */
  const note = (step, findings) => {
    isAuthentic ||= step === 'record';
    if (step !== 'fresh') passed(step, findings);
  };
  try {
    verifier.answer(askBytes, bytes, note);
  } catch (error) {
    if (!isAuthentic) throw error; // Only the last step differs for the horizon.
  }
  /** @type {{index: number, checkpoint: any, statements: {seat: number, roster: number, checkpoint: number, exceptions: any[]}[]}} */
  const { index, checkpoint, statements } = decode(bytes, layout.answer);
  const vouching = statements.filter(
    (s) => s.roster === verifier.roster?.version && s.checkpoint <= checkpoint.number && !s.exceptions.some((e) => e.ask === index && e.version > checkpoint.number),
  );
  const seats = [...new Set(vouching.map(({ seat }) => seat))];
  need(seats.length >= verifier.quorum, `${seats.length} of the ${verifier.quorum} operators needed vouch for it`, 'not-fresh');
  passed('fresh', seats);
  return checkpoint;
}

/**
 * Returns the depth of the branches to ask for, in the shard of a checkpoint.
 * @type {(checkpoint: {names: number}) => number}
 */
export const crowdDepth = ({ names }) => Math.max(0, names.toString(2).length - CROWD_BITS);

/**
 * Reads the whole of some branches, as of checkpoints from `floor` on. It is not told which names are sought. A server could otherwise
 * tell, by holding parts back, in which of them a name is.
 * @type {(verifier: Verifier, shard: number, branches: string[], floor: number, get: Get) => Promise<{names: Set<string>, oldest: number, roster: unknown}>}
 */
export async function readBranches(verifier, shard, branches, floor, get) {
  const read = { names: new Set(), oldest: Infinity, roster: verifier.roster };
  for (const open = [...branches]; open.length > 0; ) {
    const asked = open.slice(0, MAX_BRANCHES).map((branch) => `branch=${hex(encodeBranch(branch))}`);
    const reply = await get(`leaves/${shard}?${asked.join('&')}&from=${floor}`);
    const checkpoint = verifier.checkpoint(base64.decode(reply.checkpoint));
    need(checkpoint.shard === shard, 'the name is in another shard');
    need(checkpoint.number >= floor, 'the checkpoint may lack a saved claim', 'not-fresh');
    need(Array.isArray(reply.subtrees) && reply.subtrees.length > 0, 'a reply has no subtree');
    for (const [i, branch] of open.splice(0, reply.subtrees.length).entries()) {
      const { node, names } = checkSubtree(checkpoint.root, branch, base64.decode(reply.subtrees[i]));
      for (let depth = node.length; depth > branch.length; depth--) open.push(`${node.slice(0, depth - 1)}1`);
      for (const name of names) read.names.add(name);
    }
    read.oldest = Math.min(read.oldest, checkpoint.number);
  }
  return read;
}

/**
 * Looks up a shard's horizon. Its checkpoint has every name which was claimed before the call.
 * @type {(verifier: Verifier, shard: number, get: Get) => Promise<{ask: {nonce: string, bytes: Uint8Array}, reply: {answer: string}, horizon: {number: number, names: number}}>}
 */
export async function readHorizon(verifier, shard, get) {
  const nonce = crypto.getRandomValues(new Uint8Array(16));
  const ask = { nonce: hex(nonce), bytes: concat(nonce, encodeInt(1), new Uint8Array(31), Uint8Array.of(shard)) };
  const reply = await get(`horizons/${shard}?nonce=${ask.nonce}`);
  return { ask, reply, horizon: checkHorizon(verifier, ask.bytes, base64.decode(reply.answer)) };
}

/**
 * Returns the path to ask for first. Its reply says how large the name's shard is.
 * @type {(verifier: Verifier, name: string) => string}
 */
export const leavesPath = (verifier, name) => `leaves/${shardOf(hashName(name), verifier.shards)}`;

/**
 * Returns null if a canonical name has ever been claimed. Otherwise it returns the ask of the horizon, the reply to that, and the number
 * of names among which this one was sought.
 * @param {Verifier} verifier
 * @param {string} name
 * @param {{checkpoint: string}} first the reply for leavesPath
 * @param {Get} get
 * @returns {Promise<{ask: {nonce: string, bytes: Uint8Array}, reply: {answer: string}, crowd: number} | null>}
 */
export async function proveAbsent(verifier, name, first, get) {
  const [sought, shard] = [bitsOf(hashName(name)), shardOf(hashName(name), verifier.shards)];

  const readBranch = (/** @type {{names: number}} */ size, /** @type {number} */ floor) => readBranches(verifier, shard, [sought.slice(0, crowdDepth(size))], floor, get);

  // Any checkpoint can show that the name has been claimed, so most lookups need not wait for the horizon.
  let read = await readBranch(verifier.checkpoint(base64.decode(first.checkpoint)), 0);
  if (read.names.has(sought)) return null;
  const { ask, reply, horizon } = await readHorizon(verifier, shard, get);
  // Keys that have turned out to be retired could have forged what was read before that was known.
  const { roster } = verifier;
  if (read.oldest < horizon.number || read.roster !== roster) read = await readBranch(horizon, horizon.number);
  need(verifier.roster === roster, 'the roster has changed meanwhile', 'not-fresh');
  return read.names.has(sought) ? null : { ask, reply, crowd: read.names.size };
}
