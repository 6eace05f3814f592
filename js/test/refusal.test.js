// "Refused is refused": a RefusedError makes the page say "Nothing was written", so an honest seat must have found fault with the record.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { base64 } from '@scure/base';

import { Client, newKeyFile, readKeyFile, soleOwner, UnknownError } from '../owner/index.js';
import { signRecord } from '../owner/sign.js';
import { concat, encodeBytes, encodeInt, tagged, unhex, utf8, ZERO } from '../src/codec.js';

const [owner, buyer, ...operators] = await Promise.all(Array.from({ length: 15 }, async () => readKeyFile((await newKeyFile()).text)));

const warrants = operators.map((operator, seat) => {
  const key = concat(encodeInt(1), unhex(operator.publicKey));
  const fields = concat(key, key, encodeInt(2 ** 40), encodeBytes(utf8('')), encodeBytes(utf8(`https://seat${seat}`)));
  return { warrant: base64.encode(concat(fields, operator.sign(tagged('ark/warrant', ZERO, fields)))) };
});

test('an honest mirror that could not read the request has not found fault with the record', async (t) => {
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  t.mock.method(Math, 'random', () => 0); // seat 0 is asked first
  t.mock.method(globalThis, 'fetch', async (url) => {
    const [, host, path] = url.match(/https:..(\w+).v1.(\w+)/);
    if (path === 'mirrors') return Response.json({ mirrors: warrants });
    // Four liars call the record bad, and keep it. They can have it certified whenever they like.
    if (/^seat[0-3]$/.test(host)) return Response.json({ detail: 'bad signature' }, { status: 422 });
    // The network holds back the body of each request to an honest mirror. This is what a mirror replies after its ten seconds.
    await new Promise((wake) => setTimeout(wake, 10_000));
    return Response.json({ detail: 'the body is not the JSON that /v1/openapi.yaml describes: i/o timeout' }, { status: 400 });
  });
  const verifier = { id: ZERO, seats: 13, liars: 4, quorum: 9, shards: 1, roster: { version: 1, operators: operators.map(({ publicKey }, seat) => ({ key: publicKey, addrs: [`seat${seat}:1`], relays: [] })) } };
  const mine = await signRecord(ZERO, { name: 'shop.ark', owner: soleOwner(owner.publicKey), data: utf8('') }, null, [owner]);

  let ended;
  new Client({ verifier, gateway: 'https://gateway', memory: false }).transfer(mine, soleOwner(buyer.publicKey), [owner]).catch((error) => (ended = error));
  for (; !ended; await new Promise(setImmediate)) t.mock.timers.tick(10);
  assert.ok(ended instanceof UnknownError, `the transfer ended in ${ended.constructor.name}: ${ended.message}`);
});
