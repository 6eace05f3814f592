// Lists of names, against a mirror that misbehaves on cue. .ci/libraries runs them against real operators.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { base64 } from '@scure/base';

import { Client, RefusedError } from '../owner/index.js';
import { lookupAll, lookupAllPrivately, readBatch } from '../owner/many.js';
import { concat, decode, encodeInt, encodeList, hex, unhex, ZERO } from '../src/codec.js';
import { Verifier } from '../src/index.js';
import * as layout from '../src/layout.js';
import { hashName } from '../src/record.js';

const published = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url), 'utf8'));
const realVerifier = new Verifier(JSON.stringify(published.genesis));

test('every item of an answer is judged by the whole rule, wherever it stands', () => {
  const outcome = (check) => {
    try {
      return check().record?.digest;
    } catch (error) {
      return error.verdict ?? assert.fail(error);
    }
  };
  const cases = published.vectors.filter(({ type, verdict, follow, genesis }) => type === 'answer' && ['ok', 'invalid', 'not-fresh'].includes(verdict) && !follow && !genesis);
  const parted = cases.map(({ name, ask, bytes }) => {
    const [head, count, item] = decode(unhex(bytes), (r) => {
      const { checkpoint } = layout.answer(r);
      r.at = checkpoint.raw.byteOffset;
      layout.checkpoint(r);
      return [bytes.slice(0, 2 * r.at), r.int(), hex(r.fixed(r.input.length - r.at))];
    });
    return { name, ask, head, count, item, alone: outcome(() => realVerifier.answer(unhex(ask), unhex(bytes))) };
  }).filter(({ count }) => count === 1);
  const isGood = ({ alone }) => !['invalid', 'not-fresh'].includes(alone);
  let badAfterGood = 0;
  for (const second of parted) {
    const first = parted.find((other) => isGood(other) && other.head === second.head && other.ask === second.ask) ?? second;
    assert.equal(outcome(() => realVerifier.answers(unhex(second.ask), unhex(`${second.head}02${first.item}${second.item}`))[1]), second.alone, second.name);
    if (isGood(first) && !isGood(second)) badAfterGood++;
  }
  assert.ok(badAfterGood > 0);
});

/** Returns a verifier of an empty tree that believes every answer. A name's record is its hash, and the roster's version. */
const credulous = () => ({
  shards: 1,
  quorum: 0,
  roster: { version: 1 },
  answer() {},
  checkpoint: () => ({ shard: 0, number: 0, root: ZERO }),
  answers(ask, bytes) {
    const { names } = decode(ask, layout.ask);
    return decode(bytes, layout.answer).items.map(({ position }) => ({ position, record: [names[position], this.roster.version] }));
  },
});

const EMPTY_CHECKPOINT = new Uint8Array(165);

/** Returns a mirror's answer to an ask of some places in a batch, with an item for some positions in that ask. */
const answer = (asked, positions = [...asked.keys()]) => ({
  asked,
  checkpoint: base64.encode(EMPTY_CHECKPOINT),
  packed: base64.encode(concat(Uint8Array.of(0, 0, 1, 1, 0), encodeList(positions, (at) => concat(encodeInt(at), new Uint8Array(4))), new Uint8Array(2))),
});

test('a mirror may divide a batch, but cannot leave a name out or put another in', async () => {
  const read = (...answers) => readBatch(credulous(), ['a.ark', 'b.ark', 'c.ark'], async () => ({ answers }));
  const found = await read(answer([2, 0]), answer([0, 1], [1]));
  assert.deepEqual(found, new Map(['a.ark', 'b.ark', 'c.ark'].map((name) => [name, [hashName(name), 1]])));
  for (const lie of [[], [answer([0, 1])], [answer([0, 1, 1])], [answer([0, 1, 2], [0, 1, 1])], [answer([0, 1, 3])], [answer([0, 1, 'length'])], [answer([0], []), answer([0, 1, 2])]]) {
    await assert.rejects(read(...lie), { verdict: 'invalid' });
  }
});

const names = Array.from({ length: 4500 }, (_, i) => `name-${i % 4400}.ark`);

test('a list outlasts a refused batch, and keeps nothing from before a change of roster', async () => {
  const verifier = credulous();
  let requests = 0;
  const found = await lookupAll(verifier, names, (job) => job(async (_, body) => {
    await new Promise(setImmediate);
    if (++requests === 2) throw new Error('too many requests');
    if (requests === 4) verifier.roster = { version: 2 };
    return { answers: [answer([...body.names.keys()])] };
  }));
  assert.deepEqual(found, names.map((name) => [hashName(name), 2]));
});

test('a list fails in an outage, with no second try of any batch', async () => {
  let requests = 0;
  await assert.rejects(lookupAll(credulous(), names, () => Promise.reject(new Error(`outage ${++requests}`))), /outage 1/);
  assert.equal(requests, 4);
});

test('a private list shows only branches, and takes no leaves from before the horizon', async () => {
  const [sent, verifier] = [[], credulous()];
  const fromAnyServer = (job) => job(async (...request) => {
    sent.push(request.join().replace(/nonce=\w{32}/, 'nonce'));
    return { answer: base64.encode(new Uint8Array(EMPTY_CHECKPOINT.length + 4)), checkpoint: '', subtrees: ['AAA='] };
  });
  assert.deepEqual(await lookupAllPrivately(verifier, ['a.ark', 'b.ark'], fromAnyServer), [null, null]);
  assert.deepEqual(sent, ['horizons/0?nonce', 'leaves/0?branch=00&from=0']);
  verifier.checkpoint = () => ({ shard: 0, number: -1, root: ZERO });
  await assert.rejects(lookupAllPrivately(verifier, ['a.ark'], fromAnyServer), { verdict: 'not-fresh' });
});

test('a bad list is refused before anything is sent', async (t) => {
  const fetch = t.mock.method(globalThis, 'fetch', () => assert.fail('it was sent'));
  const client = new Client({ verifier: realVerifier, gateway: 'http://127.0.0.1', memory: false });
  for (const list of ['example', ['a', 'b c'], ['\u2603']]) await assert.rejects(client.available(list), RefusedError);
  assert.deepEqual([await client.lookupAll([]), await client.available([]), fetch.mock.callCount()], [[], [], 0]);
});

test('a list keeps nothing from between two changes of roster', async () => {
  const verifier = credulous();
  let requests = 0;
  const found = await lookupAll(verifier, names, (job) => job(async (_, body) => {
    await new Promise(setImmediate);
    if ([3, 6].includes(++requests)) verifier.roster = { version: verifier.roster.version + 1 }; // The sixth is a batch that is read again.
    return { answers: [answer([...body.names.keys()])] };
  }));
  assert.deepEqual(new Set(found.map(([, version]) => version)), new Set([3]));
});
