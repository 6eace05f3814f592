// A page of history can take longer to cross a slow link than a server may be silent.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { base64 } from '@scure/base';

import { Client, LostError, newKeyFile, readKeyFile, soleOwner, UnknownError } from '../owner/index.js';
import { signRecord } from '../owner/sign.js';
import { utf8, ZERO } from '../src/codec.js';
import { parseRecord } from '../src/index.js';

const [owner, stranger] = await Promise.all(Array.from({ length: 2 }, async () => readKeyFile((await newKeyFile()).text)));
const sign = (key, data, prev) => signRecord(ZERO, { name: 'shop.ark', owner: soleOwner(key.publicKey), data: utf8(data) }, prev, [key]);
const first = await sign(owner, 'first', null);
const second = await sign(owner, 'second', first);
const third = await sign(owner, 'third', second);
const fourth = await sign(owner, 'fourth', third);
const newest = await sign(owner, 'newest', fourth);
const earlier = await sign(stranger, '', await signRecord(ZERO, { name: 'shop.ark', owner: { threshold: 0, keys: [] }, data: utf8('') }, first, [owner]));

/** Returns a reply whose body comes in so many parts, one a second. */
function slowly(value, parts, signal) {
  const body = utf8(JSON.stringify(value).padStart(1000));
  let sent = 0;
  return new Response(new ReadableStream({
    async pull(stream) {
      await new Promise((wake) => setTimeout(wake, 1000));
      signal.throwIfAborted();
      stream.enqueue(body.slice((sent * body.length) / parts, (++sent * body.length) / parts));
      if (sent === parts) stream.close();
    },
  }));
}

/** Returns the error of a claim that has to read the history, whose page takes so many seconds to come. */
async function claimWithAPageOf(t, seconds) {
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  t.mock.method(globalThis, 'fetch', async (url, { signal }) => {
    if (url.includes('/history/')) return slowly({ records: [{ encoded: base64.encode(fourth.bytes) }] }, seconds, signal);
    return Response.json({ mirrors: [], answer: base64.encode(newest.bytes) });
  });
  const verifier = { id: ZERO, seats: 13, liars: 4, quorum: 9, shards: 1, roster: { version: 1, operators: [] }, answer: (_, bytes) => ({ record: parseRecord(bytes) }) };
  const client = new Client({ verifier, gateway: 'https://gateway', memory: false });
  let ended;
  client.reclaim('shop.ark', 2, earlier.owner, earlier.data, [stranger], { reveal: true, earlier: [earlier.bytes] }).catch((error) => (ended = error));
  for (; !ended; await new Promise(setImmediate)) t.mock.timers.tick(10);
  return ended;
}

test('a page of history that is still arriving is not thrown away', async (t) => {
  const error = await claimWithAPageOf(t, 20);
  assert.ok(error instanceof LostError, error.message);
});

test('a page that trickles for ever does not keep a claim waiting for ever', async (t) => {
  const error = await claimWithAPageOf(t, 1000);
  assert.ok(error instanceof UnknownError, error.message);
  assert.ok(Date.now() < 65_000, `the claim ended after ${Date.now()} ms`);
});
