// Lookups of many names. A batch shares one set of signatures, which is nearly all the cost of a single lookup.

import { base64 } from '@scure/base';

import { hex, need } from '../src/codec.js';
import { hashName, shardOf } from '../src/record.js';
import { encodeAsk } from '../src/verifier.js';
import { unpack } from './packed.js';
import { bitsOf, crowdDepth, readBranches, readHorizon } from './private.js';

/** @typedef {import('./private.js').Verifier} Verifier */
/** @typedef {import('./private.js').Get} Get */
/** @typedef {import('../types/index.js').NameRecord} NameRecord */
/** @typedef {<T>(job: (get: Get) => Promise<T>) => Promise<T>} FromAnyServer */

const BATCH_NAMES = 1000; // the most that a mirror takes
const BATCH_BRANCHES = 16; // about 200 kB
const JOBS_AT_ONCE = 4; // The next replies cross the network while one is verified.

/** @type {<T>(list: T[], size: number) => T[][]} */
const chunks = (list, size) => Array.from({ length: Math.ceil(list.length / size) }, (_, i) => list.slice(i * size, (i + 1) * size));

/**
 * Returns the different names of a list, by shard and then by hash. Neighbours in the tree share most of their paths.
 * @type {(verifier: Verifier, names: string[]) => {name: string, hash: string, shard: number}[]}
 */
function inTreeOrder(verifier, names) {
  const placed = Array.from(new Set(names), (name) => {
    const hash = hashName(name);
    return { name, hash, shard: shardOf(hash, verifier.shards) };
  });
  return placed.sort((a, b) => a.shard - b.shard || (a.hash < b.hash ? -1 : 1));
}

/**
 * Returns the result of run for each job. One that fails is run again if another has succeeded meanwhile, so a list that is more than a
 * server allows at once is only slower.
 * @type {<J, T>(jobs: J[], run: (job: J) => Promise<T>) => Promise<T[]>}
 */
async function runAll(jobs, run) {
  const results = Array(jobs.length);
  let [next, done, failed] = [0, 0, false];
  async function work() {
    for (let mine = next++; mine < jobs.length && !failed; ) {
      const before = done;
      try {
        results[mine] = await run(jobs[mine]);
        [mine, done] = [next++, done + 1];
      } catch (error) {
        failed ||= done === before;
        if (failed) throw error;
      }
    }
  }
  await Promise.all(Array.from({ length: JOBS_AT_ONCE }, work));
  return results;
}

/**
 * Repeats a reading until no change of roster is heard during it. Keys that turn out to be retired could have forged its earlier parts.
 * @type {<T>(verifier: Verifier, read: () => Promise<T>) => Promise<T>}
 */
async function underOneRoster(verifier, read) {
  for (;;) {
    const { roster } = verifier;
    const result = await read();
    if (verifier.roster === roster) return result;
  }
}

/**
 * Returns a fresh record, or null, for each of some different names.
 * @type {(verifier: Verifier, names: string[], get: Get) => Promise<Map<string, NameRecord | null>>}
 */
export async function readBatch(verifier, names, get) {
  const nonce = crypto.getRandomValues(new Uint8Array(16));
  /** @type {{answers: {asked: number[], checkpoint: string, packed: string}[]}} */
  const reply = await get(`lookups?nonce=${hex(nonce)}&packed=true`, { names });
  const found = new Map();
  for (const { asked, checkpoint, packed } of reply.answers) {
    // The mirror says how it has divided the names among asks. The nonce and the names themselves are never taken from it.
    need(asked.length <= names.length && asked.every((place) => Number.isInteger(place) && place in names), 'an answer is for a name that was not asked');
    const [ask, before] = [encodeAsk(nonce, ...asked.map((place) => names[place])), found.size];
    const items = verifier.answers(ask, unpack(ask, base64.decode(checkpoint), base64.decode(packed)));
    for (const { position, record } of items) found.set(names[asked[position]], record);
    need(items.length > 0 && found.size === before + items.length, 'an answer is empty, or repeats a name');
  }
  need(found.size === names.length, 'a name has been left out');
  return found;
}

/**
 * Returns the fresh record of each canonical name, or null if it was never claimed. This shows the names.
 * @type {(verifier: Verifier, names: string[], fromAnyServer: FromAnyServer) => Promise<(NameRecord | null)[]>}
 */
export async function lookupAll(verifier, names, fromAnyServer) {
  const found = new Map();
  const batches = chunks(inTreeOrder(verifier, names).map(({ name }) => name), BATCH_NAMES);
  const readUnder = new Map();
  // A batch is read again if a change of roster is heard after it, since retired keys could have forged it.
  for (let open = batches; open.length > 0; open = batches.filter((batch) => readUnder.get(batch) !== verifier.roster)) {
    const read = await runAll(open, (batch) => fromAnyServer(async (get) => ({ batch, records: await readBatch(verifier, batch, get), roster: verifier.roster })));
    for (const { batch, records, roster } of read) {
      readUnder.set(batch, roster);
      for (const [name, record] of records) found.set(name, record);
    }
  }
  return names.map((name) => found.get(name));
}

/**
 * Returns those of some canonical names that have ever been claimed, and shows none of them.
 * @type {(verifier: Verifier, names: string[], fromAnyServer: FromAnyServer) => Promise<string[]>}
 */
async function everClaimed(verifier, names, fromAnyServer) {
  const sought = inTreeOrder(verifier, names).map(({ name, hash, shard }) => ({ name, shard, bits: bitsOf(hash) }));
  const jobs = await runAll([...new Set(sought.map(({ shard }) => shard))], async (shard) => {
    const { horizon } = await fromAnyServer((get) => readHorizon(verifier, shard, get));
    /** @type {Map<string, typeof sought>} */
    const branches = new Map();
    for (const one of sought.filter((each) => each.shard === shard)) {
      const branch = one.bits.slice(0, crowdDepth(horizon));
      if (!branches.has(branch)) branches.set(branch, []);
      branches.get(branch)?.push(one);
    }
    return chunks([...branches], BATCH_BRANCHES).map((some) => ({ shard, floor: horizon.number, branches: new Map(some) }));
  });
  const claimed = await runAll(jobs.flat(), async ({ shard, floor, branches }) => {
    const read = await fromAnyServer((get) => readBranches(verifier, shard, [...branches.keys()], floor, get));
    return [...branches.values()].flat().filter(({ bits }) => read.names.has(bits));
  });
  return claimed.flat().map(({ name }) => name);
}

/**
 * Is lookupAll, but shows only the names that have been claimed.
 * @type {typeof lookupAll}
 */
export const lookupAllPrivately = (verifier, names, fromAnyServer) =>
  underOneRoster(verifier, async () => {
    const claimed = await everClaimed(verifier, names, fromAnyServer);
    const records = new Map((await lookupAll(verifier, claimed, fromAnyServer)).map((record, i) => [claimed[i], record]));
    return names.map((name) => records.get(name) ?? null);
  });
