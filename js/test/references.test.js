import assert from 'node:assert/strict';
import { test } from 'node:test';
import { base64 } from '@scure/base';

import { Client, LostError, newKeyFile, readKeyFile, RefusedError, ReleasedError, soleOwner } from '../owner/index.js';
import { PageCheck } from '../owner/pages.js';
import { references } from '../owner/references.js';
import { signRecord } from '../owner/sign.js';
import { utf8, ZERO } from '../src/codec.js';
import { parseRecord } from '../src/index.js';

/** @typedef {import('../types/index.d.ts').NameRecord & {bytes: Uint8Array}} Saved */

const key = await readKeyFile((await newKeyFile()).text);
const [me, nobody] = [soleOwner(key.publicKey), { threshold: 0, keys: [] }];

/**
 * Returns a Client of a registry in memory, to whose verifier a record's bytes are its own proof. `write` saves a version with no pins.
 * @param {import('node:test').TestContext} t
 */
function registry(t, revision = 3) {
  /** @type {Record<string, Saved[]>} */
  const names = {};
  /** @type {(record: Saved) => string} */
  const encoded = ({ bytes }) => base64.encode(bytes);
  t.mock.method(globalThis, 'fetch', async (/** @type {string} */ url, { body = '{}' }) => {
    const [, name, version] = url.match(/names\/([^/?]+)(?:\/history\/(\d+))?/) ?? [];
    if (version) return Response.json({ records: names[name].slice(0, Number(version)).reverse().map((r) => ({ encoded: encoded(r) })) });
    if (name) return Response.json({ answer: names[name] ? encoded(names[name].at(-1)) : '' });
    if (!url.includes('/records')) return Response.json({}, { status: 404 });
    const bytes = base64.decode(JSON.parse(body).record);
    const record = parseRecord(bytes);
    return Response.json({ certified: encoded((names[record.name][record.version - 1] ??= { ...record, bytes })) });
  });
  const roster = { version: 1, shards: 1, operators: [], rules: { revision } };
  /** @type {(ask: Uint8Array, bytes: Uint8Array) => object} */
  const answer = (_, bytes) => ({ record: bytes.length > 0 ? parseRecord(bytes) : null });
  const verifier = { id: ZERO, seats: 4, liars: 1, quorum: 3, shards: 1, roster, certified: parseRecord, answer };
  const client = new Client({ verifier, gateway: 'https://gateway', memory: false });
  client.lookup = (name) => Client.prototype.lookup.call(client, name, { reveal: true });
  /** @type {(name: string, text: string | null, format?: number) => Promise<Saved>} */
  async function write(name, text, format = 2) {
    const wanted = { name, format, owner: text === null ? nobody : me, data: utf8(text ?? '') };
    const record = await signRecord(ZERO, wanted, names[name]?.at(-1) ?? null, [key]);
    (names[name] ??= []).push(record);
    return record;
  }
  /** @type {(name: string, text: string) => Promise<unknown>} */
  const set = (name, text) => client.set(names[name].at(-1), utf8(text), [key]);
  /** @type {(name: string) => Promise<string[]>} */
  const served = async (name) => (await client.served(name)).records.map(({ type, value }) => `${type} ${value}`);
  return { client, write, set, served };
}

for (const format of [1, 2]) {
  test(`a name server of format ${format} lapses with its tenure, and an edit does not bring it back`, async (t) => {
    const { write, set, served } = registry(t);
    await write('host.ark', 'ns A 192.0.2.1', format);
    await write('shop.ark', '@ NS ns.host.ark.\n@ NS ns.example.', format);
    if (format === 2) for (const text of ['', '@ NS ns.host.ark.\n@ NS ns.example.']) await set('shop.ark', text);
    assert.deepEqual(await served('shop.ark'), ['NS ns.host.ark.', 'NS ns.example.']);
    await write('host.ark', null);
    await assert.rejects(set('shop.ark', '@ NS other.host.ark.'), RefusedError);
    await write('host.ark', 'ns A 203.0.113.66');
    await assert.rejects(set('shop.ark', '@ NS ns.host.ark.\n@ NS other.host.ark.'), /would bring it back/);
    await set('shop.ark', '@ NS ns.example.\n@ NS ns.host.ark.');
    assert.deepEqual(await served('shop.ark'), ['NS ns.example.']);
  });
}

test('a name server that its writer has not pinned does not pass to a later claim', async (t) => {
  const { write, served } = registry(t);
  await write('host.ark', 'ns A 192.0.2.1', 1);
  await write('shop.ark', '@ NS ns.host.ark.\n@ NS ns.example.');
  assert.deepEqual(await served('shop.ark'), ['NS ns.host.ark.', 'NS ns.example.']);
  for (const text of [null, 'ns A 203.0.113.66']) await write('host.ark', text);
  assert.deepEqual(await served('shop.ark'), ['NS ns.example.']);
});

test('a name is served with its manager’s records, until the manager’s name is released', async (t) => {
  const { write, served } = registry(t);
  await write('plan.ark', '@ MX 10 mail');
  await write('shop.ark', '$INCLUDE plan.ark 1\n@ A 192.0.2.1');
  await write('plan.ark', '@ MX 20 mail\n@ A 203.0.113.66');
  assert.deepEqual(await served('shop.ark'), ['A 192.0.2.1', 'MX 20 mail']);
  for (const text of [null, '@ MX 10 thief']) await write('plan.ark', text);
  assert.deepEqual(await served('shop.ark'), ['A 192.0.2.1']);
});

test('a gateway that sends a manager’s history one version at a time is given up', (t) => {
  t.mock.timers.enable({ apis: ['Date'] });
  const [pages, record] = [new PageCheck(), { encoded: 'AAAA' }];
  assert.throws(() => {
    for (let left = 120; left > 100; left--) {
      pages.check('https://liar', [record], left);
      t.mock.timers.tick(1500);
    }
  }, /cut short/);
  for (let i = 0; i < 20; i++) {
    pages.check('https://honest', Array(100).fill(record), 120);
    t.mock.timers.tick(6000);
    pages.check('https://honest', [record], 1);
    pages.check('https://honest', [{ encoded: 'A'.repeat(180_000) }], 120);
  }
});

test('an address that cannot be is refused, unless the name has it already', async (t) => {
  const { client, write, set } = registry(t);
  await write('shop.ark', 'old A 1.2.3');
  await assert.rejects(set('shop.ark', '@ A 192.0.2.999'), (error) => error instanceof RefusedError && /line 1: .192.0.2.999/.test(error.message));
  await assert.rejects(client.claim('new', me, utf8('@ AAAA 192.0.2.1'), [key]), RefusedError);
  await set('shop.ark', 'old A 1.2.3\n@ AAAA ::ffff:192.0.2.1\nany text');
});

test('a write is saved exactly if its version has its request’s id', async (t) => {
  const { client, write } = registry(t);
  const from = await write('lock.ark', '');
  /** @type {(request?: string) => Promise<{duplicate: boolean}>} */
  const take = (request) => client.set(from, utf8('; taken'), [key], { request });
  assert.equal((await take('first')).duplicate, false);
  assert.equal((await take('first')).duplicate, false);
  await assert.rejects(take('second'), LostError);
  assert.equal((await take()).duplicate, true);
});

test('a claim that is repeated by its word finds its record in the history', async (t) => {
  const { client, write } = registry(t);
  await write('shop.ark', '');
  const release = await write('shop.ark', null);
  const again = (/** @type {string} */ request, options = {}) => client.reclaim('shop', 2, me, utf8(''), [key], { request, reveal: true, ...options });
  let sent = new Uint8Array();
  await assert.rejects(again('mine', { beforeSend: (/** @type {Uint8Array} */ bytes) => Promise.reject(new Error(String((sent = bytes).length))) }));
  assert.equal(parseRecord(sent).prev, release.digest);
  await fetch('https://gateway/v1/records', { body: JSON.stringify({ record: base64.encode(sent) }) });
  await write('shop.ark', null);
  assert.equal((await again('mine')).record.version, 3);
  await assert.rejects(again('another'), ReleasedError);
});

test('before revision 3 a plain edit is in format 1, and a named request is refused', async (t) => {
  const { client, write } = registry(t, 2);
  const from = await write('shop.ark', '', 1);
  await assert.rejects(client.set(from, utf8('; a'), [key], { request: 'word' }), /--revision 3/);
  assert.equal((await client.set(from, utf8('; a'), [key])).record.format, 1);
});

test('a reclaim of a name that was never claimed does not show the name', async (t) => {
  const { client } = registry(t);
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  let ended;
  client.reclaim('secret', 2, me, utf8(''), [key]).catch((error) => (ended = error));
  for (; !ended; await new Promise(setImmediate)) t.mock.timers.tick(500);
  const asked = fetch.mock.calls.map(({ arguments: [url] }) => url);
  assert.ok(asked.length > 0 && !asked.some((url) => url.includes('secret')), asked.join());
});

test('a name server is a reference however it is spelt', () => {
  for (const text of ['@ NS \\110s.\\072ost.ark.', '@ TYPE2 \\# 13 026e7304686f737403 41524b00']) {
    assert.deepEqual(references('shop.ark', text), [{ target: 'host.ark', text: 'ns.host.ark.' }]);
  }
});
