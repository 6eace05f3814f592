// The rules that need a clock or a server that misbehaves on cue. internal/gateway/web tests the rest against real operators.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { base64 } from '@scure/base';

import { Client, newKeyFile, readKeyFile, RefusedError, soleOwner, UnknownError } from '../owner/index.js';
import { seatMirrors } from '../owner/seats.js';
import { signRecord } from '../owner/sign.js';
import { concat, encodeBytes, encodeInt, tagged, unhex, utf8, ZERO } from '../src/codec.js';

const newKey = async () => readKeyFile((await newKeyFile()).text);
const [owner, ...operators] = await Promise.all(Array.from({ length: 8 }, newKey));
const verifier = { id: ZERO, liars: 2, quorum: 5, shards: 1, roster: { rules: { noticeMS: 1300 }, operators: operators.map((key) => ({ key: key.publicKey })) } };

function warrant(operator, url, expires = 2 ** 40) {
  const key = concat(encodeInt(1), unhex(operator.publicKey));
  const fields = concat(key, key, encodeInt(expires), encodeBytes(utf8('')), encodeBytes(utf8(url)));
  return { warrant: base64.encode(concat(fields, operator.sign(tagged('ark/warrant', ZERO, fields)))) };
}

test('a mirror counts only if a seat has signed for it, lately, and with TLS', () => {
  const listed = [warrant(operators[0], 'https://a'), warrant(operators[1], 'http://b'), warrant(operators[2], 'https://c', 1), warrant(owner, 'https://d'), {}, null];
  assert.deepEqual(seatMirrors(verifier, listed).map(({ url }) => url), ['https://a']);
});

/** Claims a name, with serve(path, calls) standing for every seat. It returns the error, and the paths that were posted to. */
async function claimAmong(t, serve, shownByGateway = 7) {
  const calls = [];
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  t.mock.method(performance, 'now', () => 0);
  t.mock.method(globalThis, 'fetch', async (url) => {
    const path = url.split('/v1/')[1];
    const shown = url.includes('gateway') ? operators.slice(0, shownByGateway) : operators;
    if (path === 'mirrors') return Response.json({ mirrors: shown.map((key, seat) => warrant(key, `https://seat${seat}`)) });
    calls.push(path);
    return serve(path, calls);
  });
  let error;
  new Client({ verifier, gateway: 'https://gateway' }).claim('a', soleOwner(owner.publicKey), utf8(''), [owner]).catch((thrown) => (error = thrown));
  for (; !error; await new Promise(setImmediate)) t.mock.timers.tick(10);
  return { error, notices: calls.filter((path) => path === 'seat/notices').length, reveals: calls.filter((path) => path === 'seat/records').length };
}

const taken = () => Response.json({});
const refusal = (status) => Response.json({ detail: 'no' }, { status });
const silence = () => new Promise(() => {});

test('a claim stays secret while only as many seats as can lie take its notice', async (t) => {
  const { error, notices, reveals } = await claimAmong(t, (_, calls) => ([1, 2].includes(calls.length % 7) ? taken() : silence()));
  assert.ok(error instanceof RefusedError, error);
  assert.deepEqual({ notices, reveals }, { notices: 3 * 7, reveals: 0 });
});

test('a claim stays secret if its notice lapsed while the device slept', async (t) => {
  const { error, reveals } = await claimAmong(t, () => {
    const woken = Date.now() + 60_000;
    Date.now = () => woken; // on the mock, which goes when the test ends
    return taken();
  });
  assert.match(error.message, /lapsed/);
  assert.equal(reveals, 0);
});

test('other seats make up for one that refuses a notice and one that is silent, and enough refusals of the record are final', async (t) => {
  const { error, reveals } = await claimAmong(t, (path, calls) => (path === 'seat/records' ? refusal(422) : ([() => refusal(503), silence][calls.length - 1] ?? taken)()));
  assert.ok(error instanceof RefusedError, error);
  assert.equal(reveals, 7);
});

test('a refusal by only as many seats as can lie leaves the outcome unknown', async (t) => {
  let reveals = 0;
  const { error } = await claimAmong(t, (path) => (path === 'seat/records' ? refusal(reveals++ % 7 < 2 ? 422 : 504) : taken()));
  assert.ok(error instanceof UnknownError, error);
});

test('a gateway cannot keep a claim to the few seats that it shows', async (t) => {
  const { reveals } = await claimAmong(t, (path) => (path === 'seat/records' ? refusal(422) : taken()), 3);
  assert.equal(reveals, 7);
});

test('two keys of three sign, and one does not', async () => {
  const [a, b, c] = operators;
  const content = { name: 'a.ark', owner: { threshold: 2, keys: [a, b, c].map((key) => key.publicKey) }, data: utf8('') };
  const first = await signRecord(ZERO, content, null, [c, owner, a]);
  assert.deepEqual(first.shares.map((share) => share.key), [0, 2]);
  await assert.rejects(signRecord(ZERO, content, first, [b]), /2 of the owner’s keys must sign/);
});
