// What a Client does when it is given no options: it remembers the changes of roster, and keeps a name to itself.

import assert from 'node:assert/strict';
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { afterEach, beforeEach, test } from 'node:test';

import { Client } from '../owner/index.js';
import { decode, unhex } from '../src/codec.js';
import { encodeFile, Verifier } from '../src/index.js';

const published = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url), 'utf8'));
/** @type {string[]} */
const changes = published.changes.map((/** @type {string} */ change) => Buffer.from(change, 'hex').toString('base64'));

/** @type {(options?: {memory?: string | false}) => Client} */
const start = (options) => new Client({ verifier: new Verifier(JSON.stringify(published.genesis)), gateway: 'http://127.0.0.1', ...options });

let home = '';
beforeEach(() => (process.env.ARK_HOME = home = mkdtempSync(join(tmpdir(), 'ark-'))));
afterEach(() => rmSync(home, { recursive: true }));

test('a restart forgets no change, though a program that has heard less stores its own later', () => {
  const [behind, ahead] = [start(), start()];
  assert.deepEqual(readdirSync(home), []);
  ahead.follow(changes.slice(0, 6));
  behind.follow(changes.slice(0, 1));
  assert.deepEqual([start(), start({ memory: home }), start({ memory: false })].map(({ verifier }) => verifier.roster.version), [7, 7, 1]);
});

test('a restart after each list of changes alters no verdict', () => {
  const vectors = published.vectors.filter((/** @type {any} */ { type, follow, genesis }) => type === 'hearsay' && !follow && !genesis);
  assert.ok(vectors.some((/** @type {any} */ { verdict }) => verdict === 'forked'));
  for (const [number, { name, bytes }] of vectors.entries()) {
    const read = (/** @type {any} */ r) => [r.list(16, () => r.list(4096, () => Buffer.from(r.bytes(2 ** 20)).toString('base64'))), r.bytes(2 ** 20)];
    const [steady, memory] = [start({ memory: false }), join(home, String(number))];
    for (const list of decode(unhex(bytes), read)[0]) {
      for (const client of [steady, start({ memory })]) {
        try {
          client.follow(list);
        } catch {
          // Some of the lists are forged.
        }
      }
    }
    const [found, wanted] = [start({ memory }), steady].map(({ verifier }) => verifier.forked || verifier.roster.version);
    assert.equal(found, wanted, name);
  }
});

test('a longer chain replaces a shorter, and damage is reported', () => {
  for (const length of [1, 2]) start().follow(changes.slice(0, length));
  const directory = join(home, readdirSync(home)[0]);
  assert.equal(readdirSync(directory).length, 1);
  writeFileSync(join(directory, readdirSync(directory)[0]), '');
  assert.throws(start, /is damaged/);
});

test('a home that cannot be used is no reason to refuse a change', (t) => {
  const warning = t.mock.method(process, 'emitWarning', () => {});
  writeFileSync((process.env.ARK_HOME = join(home, 'file')), '');
  const client = start();
  client.follow(changes.slice(0, 1));
  assert.deepEqual([client.verifier.roster.version, warning.mock.callCount()], [2, 1]);
  assert.throws(() => start({ memory: process.env.ARK_HOME }), { code: 'ENOTDIR' });
});

test('no lookup shows a name that has never been claimed', async (t) => {
  const { bytes } = published.vectors.find((/** @type {any} */ { type, verdict, follow }) => type === 'answer' && verdict === 'ok' && !follow);
  const client = start();
  // The gateway has an empty tree, and the published answer stands in for its horizon.
  t.mock.method(client.verifier, 'checkpoint', () => ({ number: Infinity, shard: 0, names: 0, root: '0'.repeat(64) }));
  t.mock.method(client.verifier, 'answer', () => ({ record: null }));
  Object.defineProperty(client.verifier, 'shards', { value: 1 });
  const fetch = t.mock.method(globalThis, 'fetch', async () => Response.json({ checkpoint: '', subtrees: ['AAA='], answer: Buffer.from(bytes, 'hex').toString('base64') }));
  const isShown = () => fetch.mock.calls.some((call) => JSON.stringify(call.arguments).includes('coveted'));
  assert.deepEqual([await client.lookup('coveted'), isShown()], [null, false]);
  assert.deepEqual([await client.lookupAll(['coveted']), await client.available(['coveted']), isShown()], [[null], [true], false]);
  assert.deepEqual([await client.lookup('coveted', { reveal: true }), isShown()], [null, true]);
});

test('a change of roster that comes in a file is remembered too', () => {
  start().verifier.file(encodeFile({ changes: [unhex(published.changes[0])] }));
  assert.equal(start().verifier.roster.version, 2);
});

test('a change that could not be stored is stored by a later call', (t) => {
  t.mock.timers.enable({ apis: ['Date'] });
  const warn = t.mock.method(process, 'emitWarning', () => {});
  const client = start();
  const obstacle = join(home, `javascript-${client.verifier.id}`);
  writeFileSync(obstacle, '');
  for (const list of [changes.slice(0, 1), []]) {
    client.follow(list);
    t.mock.timers.tick(1000);
  }
  rmSync(obstacle);
  client.follow([]);
  assert.deepEqual([start().verifier.roster.version, warn.mock.callCount()], [2, 1]);
});
