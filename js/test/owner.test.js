// The rules that need a clock or a server that misbehaves on cue. internal/gateway/web tests the rest against real operators.

import assert from 'node:assert/strict';
import { createPublicKey, verify } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { x25519 } from '@noble/curves/ed25519.js';
import { base64 } from '@scure/base';

import { ClaimedBeforeError, Client, LostError, newKeyFile, NoAllowanceError, NotOpenError, readKeyFile, RefusedError, ReleasedError, soleOwner, UnknownError } from '../owner/index.js';
import { seatMirrors } from '../owner/seats.js';
import { requestID, signRecord } from '../owner/sign.js';
import { concat, decode, encodeBytes, encodeInt, hex, tagged, unhex, utf8, ZERO } from '../src/codec.js';
import { parseRecord } from '../src/index.js';
import * as layout from '../src/layout.js';
import { encodeContent } from '../src/record.js';

const newKey = async () => readKeyFile((await newKeyFile()).text);
const [owner, ...operators] = await Promise.all(Array.from({ length: 14 }, newKey));
const me = soleOwner(owner.publicKey);
const seated = operators.map((key, seat) => ({ key: key.publicKey, sealingKey: hex(x25519.keygen().publicKey), addrs: ['abc'[seat] ?? 'd'], relays: [`seat${seat}:443`] }));

/** Returns a verifier of 13 seats to which any record's bytes are its own certificate and answer, and any change is the next roster. */
const newVerifier = () => ({
  id: ZERO,
  seats: 13,
  liars: 4,
  quorum: 9,
  shards: 1,
  roster: { version: 1, shards: 1, operators: seated },
  certified: parseRecord,
  answer: (_, bytes) => ({ record: parseRecord(bytes) }),
  checkpoint: (bytes) => JSON.parse(Buffer.from(bytes)),
  follow() {
    this.roster = { ...this.roster, version: this.roster.version + 1 };
    return true;
  },
});

function warrant(operator, url, expires = 2 ** 40) {
  const key = concat(encodeInt(1), unhex(operator.publicKey));
  const fields = concat(key, key, encodeInt(expires), encodeBytes(utf8('')), encodeBytes(utf8(url)));
  return { warrant: base64.encode(concat(fields, operator.sign(tagged('ark/warrant', ZERO, fields)))) };
}

test('a mirror counts only if a seat has signed for it, lately, and with TLS', () => {
  const listed = [warrant(operators[0], 'https://a'), warrant(operators[1], 'http://b'), warrant(operators[2], 'https://c', 1), warrant(owner, 'https://d'), {}, null];
  assert.deepEqual(seatMirrors(newVerifier(), listed).map(({ url }) => url), ['https://a']);
});

const sign = (name, holder, prev = null, key = owner) => signRecord(ZERO, { name, owner: holder, data: utf8('') }, prev, [key]);
const mine = await sign('coveted.ark', me);
const release = await sign('coveted.ark', { threshold: 0, keys: [] }, mine);
const mineAgain = await sign('coveted.ark', me, release);
const theirs = await sign('coveted.ark', soleOwner(operators[0].publicKey), null, operators[0]);

const proof = (record, more) => Response.json({ certified: base64.encode(record.bytes), answer: base64.encode(record.bytes), ...more });
const refusal = (status, more) => Response.json({ detail: 'no', ...more }, { status });
const pageOf = (record) => (record ? Response.json({ records: [{ encoded: base64.encode(record.bytes) }] }) : refusal(503));
const silence = () => new Promise(() => {});
const after = (ms, reply) => new Promise((wake) => setTimeout(wake, ms, reply));

/**
 * Returns a Client on a simulated clock, of which serve(call, calls) answers every request but those for mirrors, and the lookups of
 * other names than coveted.ark, which prove(url) answers, and those for history, which show the first of `history` that has the digest.
 * Requests for a checkpoint are answered by greet(). A call is {at, host, path, body}. The gateway shows the mirrors of the first `shown` seats, and those show the first `known`.
 */
function simulate(t, serve, { shown = 0, known = shown, prove = () => proof(mine), greet = () => refusal(404), history = [] } = {}) {
  const calls = [];
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  t.mock.method(globalThis, 'fetch', async (url, { body = '{}', signal }) => {
    const [, host, path] = url.match(/https:..(\w+).v1.(\w+)/);
    if (path === 'mirrors') return Response.json({ mirrors: warrants.slice(0, host === 'gateway' ? shown : known) });
    if (path === 'checkpoints') return Promise.race([greet(), new Promise((_, fail) => signal.addEventListener('abort', () => fail(signal.reason)))]);
    if (path === 'names' && !url.includes('coveted')) return prove(url);
    if (url.includes('/history/')) return pageOf(history.find(({ digest }) => url.endsWith(digest)));
    calls.push({ at: Date.now(), host, path, body: JSON.parse(body) });
    return Promise.race([serve(calls.at(-1), calls), new Promise((_, fail) => signal.addEventListener('abort', () => fail(signal.reason)))]);
  });
  /** Runs the clock until a promise has settled, and returns its value or its error. */
  async function finish(promise) {
    let ended;
    promise.then((value) => (ended = value), (error) => (ended = error));
    for (; !ended; await new Promise(setImmediate)) t.mock.timers.tick(10);
    return ended;
  }
  const client = new Client({ verifier: newVerifier(), gateway: 'https://gateway', memory: false });
  const claim = (key = owner) => finish(client.claim('coveted', me, utf8(''), [key]));
  const reclaim = (key = owner, options = {}) => finish(client.reclaim('coveted', release.version, me, utf8(''), [key], { reveal: true, ...options }));
  return { client, calls, finish, claim, reclaim };
}

const warrants = operators.map((key, seat) => warrant(key, `https://seat${seat}`));
const to = (path, calls) => calls.filter((call) => call.path === path);
const pauses = (calls) => calls.slice(1).map(({ at }, i) => at - calls[i].at);
const near = (found, wanted) => assert.ok(found.length === wanted.length && found.every((ms, i) => Math.abs(ms - wanted[i]) <= 50), `${found} is not ${wanted}`);

test('one gateway is enough for a claim, which it cannot read', async (t) => {
  const { claim, calls } = simulate(t, () => proof(mine));
  assert.equal((await claim()).record.digest, mine.digest);
  assert.deepEqual(calls.map(({ path }) => path), ['claims', 'names']);
  assert.deepEqual(Object.keys(calls[0].body), ['envelope', 'shard', 'holders', 'patient']);
  assert.ok(!Buffer.from(calls[0].body.envelope, 'base64').includes('coveted'));
});

test('a late claim goes to a second seat after 120 ms, to five at most in one try, and is never looked up', async (t) => {
  const { claim, calls } = simulate(t, silence);
  assert.ok((await claim()) instanceof UnknownError);
  near(pauses(calls.slice(0, 5)), [120, 120, 120, 120]);
  assert.ok(calls[5].at - calls[0].at > 8000);
  assert.equal(to('claims', calls).length, calls.length);
  assert.equal(new Set(calls.map(({ body }) => body.envelope)).size, 1);
});

test('each seat is told that the claim may wait, and which others have it and have not refused it', async (t) => {
  let asked = 0;
  const { claim, calls } = simulate(t, () => (++asked === 3 ? refusal(503) : silence()));
  await claim();
  const bodies = calls.slice(0, 5).map(({ body }) => body);
  const [, second, , fourth] = bodies.map(({ seat }) => seat); // The gateway chooses the first.
  assert.deepEqual(bodies.map(({ holders }) => holders), [[], [], [second], [second], [second, fourth]]);
  assert.ok(bodies.every(({ patient }) => patient));
});

test('one refusal brings in the next seat at once, the fifth ends the first try, and the next try goes on from there', async (t) => {
  const { claim, calls } = simulate(t, () => refusal(503));
  assert.ok((await claim()) instanceof UnknownError);
  assert.deepEqual(pauses(calls.slice(0, 8)).map((ms) => ms >= 250), [false, false, false, false, true, false, true]);
  assert.equal(new Set(calls.slice(1, 14).map(({ body }) => body.seat)).size, 13);
});

test('a slow seat is still heard after quick liars have ended every try', async (t) => {
  t.mock.method(Math, 'random', () => 0); // the shortest rests, with which the last try ends after 16 s
  const { claim } = simulate(t, ({ path }, calls) => (path === 'names' ? proof(mine) : calls.length === 1 ? after(19_000, proof(mine)) : refusal(503)));
  assert.equal((await claim()).record.digest, mine.digest);
});

test('a certificate of another name is no outcome', async (t) => {
  const decoy = await sign('decoy.ark', me);
  const { claim, calls } = simulate(t, () => proof(decoy));
  assert.ok((await claim()) instanceof UnknownError);
  assert.deepEqual(to('names', calls), []);
});

test('a seat that has served earns no more time for the next claim', async (t) => {
  const serve = ({ path }, calls) => (path === 'names' || calls.length === 1 ? proof(mine, { bundled: true }) : silence());
  const { claim, calls } = simulate(t, serve, { shown: 13 });
  await claim();
  await claim();
  near(pauses(to('claims', calls).slice(1, 6)), [120, 120, 120, 120]);
});

test('an envelope for an older roster is sealed again', async (t) => {
  const rosterOf = ({ body }) => Buffer.from(body.envelope, 'base64').readUint8(7);
  const { claim, calls } = simulate(t, (call) => (call.path === 'claims' && rosterOf(call) === 1 ? refusal(412, { roster_changes: ['AA=='] }) : proof(mine)));
  assert.equal((await claim()).record.digest, mine.digest);
  assert.deepEqual(to('claims', calls).map(rosterOf), [1, 2]);
});

test('no envelope leaves until a fresh answer has shown that its roster is the newest', async (t) => {
  const { claim, calls } = simulate(t, () => proof(mine), { prove: () => refusal(503) });
  assert.ok((await claim()) instanceof UnknownError);
  assert.deepEqual(calls, []);
});

test('a claim is sealed for the roster that a fresh answer brings, and never for the one that the gateway left it at', async (t) => {
  const { claim, calls } = simulate(t, () => proof(mine), { prove: () => proof(mine, { roster_changes: ['AA=='] }) });
  await claim();
  assert.deepEqual(to('claims', calls).map(({ body }) => Buffer.from(body.envelope, 'base64').readUint8(7)), [2]);
});

test('an envelope goes to no further seat on a proof that is more than 6 s old', async (t) => {
  const { claim, calls } = simulate(t, silence, { prove: () => (Date.now() < 1000 ? proof(mine) : refusal(503)) });
  assert.ok((await claim()) instanceof UnknownError);
  assert.ok(calls.length > 0 && calls.every(({ at }) => at <= 6100));
});

test('the mirror of a key that has left the roster has no say in a refusal', async (t) => {
  t.mock.method(Math, 'random', () => 0); // seat 0 is asked first
  const serve = ({ host }) => {
    // Seat 0 has had its say when the news comes that it has a new key.
    if (host === 'seat1') client.verifier.roster = { ...client.verifier.roster, operators: seated.with(0, { ...seated[0], key: owner.publicKey }) };
    return refusal(/^seat[0-4]$/.test(host) ? 422 : 503);
  };
  const { client, finish } = simulate(t, serve, { shown: 13 });
  assert.ok((await finish(client.set(mine, utf8('new'), [owner]))) instanceof UnknownError);
});

test('a released name is claimed again in an envelope, and never as an update', async (t) => {
  const { client, claim, reclaim, calls, finish } = simulate(t, (_, { length }) => proof(length < 4 ? release : mineAgain));
  assert.equal((await claim()).record.digest, release.digest);
  assert.equal((await reclaim()).record.digest, mineAgain.digest);
  assert.ok((await finish(client.transfer(release, me, [owner]))) instanceof RefusedError);
  assert.deepEqual(calls.map(({ path }) => path), ['claims', 'names', 'names', 'claims']);
});

const releasedAgain = await sign('coveted.ark', release.owner, mineAgain);
const releasedThrice = await sign('coveted.ark', release.owner, await sign('coveted.ark', me, releasedAgain));

test('a claim that is called again after a release signs only version 1', async (t) => {
  const { client, finish } = simulate(t, () => proof(release));
  const versions = [];
  const beforeSend = (bytes) => versions.push(parseRecord(bytes).version);
  for (const key of [owner, { publicKey: owner.publicKey, sign: owner.sign }]) {
    assert.ok((await finish(client.claim('coveted', me, utf8(''), [key], { beforeSend }))) instanceof ReleasedError);
  }
  assert.deepEqual(versions, [1, 1]);
});

test('a reclaim that is called again does not undo a later release', async (t) => {
  const { reclaim, calls } = simulate(t, () => proof(releasedAgain));
  const ended = await reclaim();
  assert.ok(ended instanceof ReleasedError && ended instanceof LostError);
  assert.equal(ended.record.digest, releasedAgain.digest);
  assert.deepEqual(to('claims', calls), []);
});

test('a reclaim that names no release is refused', async (t) => {
  const { client, finish, calls } = simulate(t, () => proof(release));
  assert.match((await finish(client.reclaim('coveted', me, utf8(''), [owner]))).message, /version in which the name was released/);
  assert.deepEqual(calls, []);
});

test('a claim of a released name does not undo the release that has followed it', async (t) => {
  const { reclaim, calls } = simulate(t, (_, { length }) => (length < 4 ? proof(length < 2 ? release : releasedAgain) : silence()), { history: [mineAgain] });
  assert.equal((await reclaim()).record?.digest, mineAgain.digest);
  assert.equal(to('claims', calls).length, 1);
});

test('a claim of a released name is not made again if it may have been saved', async (t) => {
  const { reclaim, calls } = simulate(t, (_, { length }) => (length < 4 ? proof(length < 2 ? release : releasedThrice) : silence()));
  assert.ok((await reclaim()) instanceof UnknownError);
  assert.equal(to('claims', calls).length, 1);
});

const nobody = release.owner;

/** Makes a claim whose record is saved, and is followed by a version for each of the owners before the call hears anything. */
async function claimSlowly(t, key, owners, { lie = (versions) => versions } = {}) {
  const [versions, history] = [[], []];
  const spying = (method) => async (message) => {
    const signature = await key[method](message);
    if (versions.length > 0) return signature;
    versions.push(await sign('coveted.ark', me, null, { publicKey: key.publicKey, sign: () => signature }));
    for (const next of owners) versions.push(await sign('coveted.ark', next, versions.at(-1)));
    history.push(...lie(versions));
    return signature;
  };
  const { claim, calls } = simulate(t, (_, { length }) => (length < 3 ? proof(versions.at(-1)) : silence()), { history });
  const ended = await claim({ publicKey: key.publicKey, sign: spying('sign'), signUniquely: key.signUniquely && spying('signUniquely') });
  assert.equal(to('claims', calls).length, 1);
  return { ended, saved: versions[0] };
}

for (const [what, owners] of Object.entries({ released: [nobody], transferred: [theirs.owner], 'edited twice and released': [me, me, nobody] })) {
  test(`a slow claim of a name that is ${what} meanwhile is saved, and is not made again`, async (t) => {
    const { ended, saved } = await claimSlowly(t, owner, owners);
    assert.ok(!(ended instanceof Error), ended);
    assert.equal(ended.record.digest, saved.digest);
  });
}

test('a forged history does not make a slow claim look like an old one', async (t) => {
  const { ended } = await claimSlowly(t, owner, [me, nobody], { lie: (versions) => [{ ...release, digest: versions[1].digest }] });
  assert.ok(ended instanceof UnknownError);
});

const token = { publicKey: owner.publicKey, sign: owner.sign };

test('a slow claim with a key that always signs alike says that it cannot tell', async (t) => {
  assert.ok((await claimSlowly(t, token, [theirs.owner])).ended instanceof ClaimedBeforeError);
});

test('a slow claim with such a key, of a name that is released meanwhile, says that it is released', async (t) => {
  assert.ok((await claimSlowly(t, token, [nobody])).ended instanceof ReleasedError);
});

test('such a key takes a released name back with reclaim, which sends no version 1', async (t) => {
  const { client, calls, finish } = simulate(t, ({ path }) => proof(path === 'names' ? release : mineAgain));
  assert.equal((await finish(client.reclaim('coveted', release.version, me, utf8(''), [token], { reveal: true }))).record.digest, mineAgain.digest);
  assert.deepEqual(calls.map(({ path }) => path), ['names', 'claims']);
});

const givenAway = await sign('coveted.ark', theirs.owner, mineAgain);

for (const [what, newest] of Object.entries({ release: releasedAgain, transfer: givenAway })) {
  for (const [who, key] of Object.entries({ 'is saved': owner, 'cannot tell, with a key that always signs alike,': token })) {
    test(`a reclaim that is repeated after a ${what} ${who} and sends nothing`, async (t) => {
      const { client, calls, finish } = simulate(t, ({ path }) => (path === 'names' ? proof(newest) : silence()));
      const ended = await finish(client.reclaim('coveted', release.version, me, utf8(''), [key], { reveal: true, earlier: [mineAgain.bytes] }));
      if (key === token) assert.ok(ended instanceof (newest === givenAway ? ClaimedBeforeError : ReleasedError), ended);
      else assert.deepEqual([ended.record?.digest, ended.newest?.digest], [mineAgain.digest, newest.digest]);
      assert.equal(to('claims', calls).length, 0);
    });
  }
}

test('reclaim is the way on from an old version 1, even if that is among the earlier records', async (t) => {
  const { client, finish } = simulate(t, ({ path }) => proof(path === 'names' ? release : mineAgain));
  assert.equal((await finish(client.reclaim('coveted', release.version, me, utf8(''), [token], { reveal: true, earlier: [mine.bytes] }))).record?.digest, mineAgain.digest);
});

test('unique signatures differ, and another library accepts them', () => {
  const message = utf8('message');
  const signatures = [owner.sign(message), owner.signUniquely(message), owner.signUniquely(message)];
  assert.equal(new Set(signatures.map(hex)).size, 3);
  const key = createPublicKey({ format: 'jwk', key: { kty: 'OKP', crv: 'Ed25519', x: Buffer.from(owner.publicKey, 'hex').toString('base64url') } });
  assert.ok(signatures.every((signature) => verify(null, message, key, signature)));
});

test('an old certificate of one’s own claim does not hide that the name has gone', async (t) => {
  const { claim } = simulate(t, ({ path }) => proof(path === 'claims' ? mine : theirs));
  assert.ok((await claim()) instanceof LostError);
});

test('a claim is not called saved on a certificate from before the change of roster that its lookup has brought', async (t) => {
  const { client, claim } = simulate(t, ({ path }, { length }) => proof(mine, path === 'names' && length === 2 && { roster_changes: ['AA=='] }));
  const verifiedUnder = [];
  client.verifier.certified = (bytes) => {
    verifiedUnder.push(client.verifier.roster.version);
    return parseRecord(bytes);
  };
  assert.equal((await claim()).record.digest, mine.digest);
  assert.deepEqual(verifiedUnder, [1, 2]);
});

test('a claim that has left is not called refused because its key then fails to sign again', async (t) => {
  const { client, finish } = simulate(t, ({ path }) => proof(mine, path === 'names' && { roster_changes: ['AA=='] }));
  const sign = t.mock.fn(() => assert.fail('the token is unplugged'));
  sign.mock.mockImplementationOnce((message) => owner.sign(message));
  assert.ok((await finish(client.claim('coveted', me, utf8(''), [{ publicKey: owner.publicKey, sign }]))) instanceof UnknownError);
});

test('a release that retired keys showed does not make an old claim of one’s own a new one', async (t) => {
  const replies = [proof(release), proof(mineAgain, { roster_changes: ['AA=='] }), proof(givenAway)];
  const { reclaim } = simulate(t, (_, { length }) => replies[length - 1], { history: [release, mineAgain] });
  assert.ok((await reclaim()) instanceof LostError);
});

test('a release that retired keys showed is forgotten with them', async (t) => {
  const replies = [proof(release), proof(await sign('coveted.ark', me, mineAgain)), proof(mine, { roster_changes: ['AA=='] })];
  const { reclaim, calls } = simulate(t, (_, { length }) => replies[length - 1] ?? proof(mine));
  assert.equal((await reclaim()).record.digest, mine.digest);
  assert.equal(calls.length, 5);
});

test('a change of roster in the middle of a reclaim does not let it follow a later release', async (t) => {
  const replies = [proof(release), proof(mineAgain, { roster_changes: ['AA=='] })];
  const { reclaim, calls } = simulate(t, (_, { length }) => replies[length - 1] ?? proof(releasedAgain), { history: [release] });
  assert.ok((await reclaim()) instanceof ReleasedError);
  assert.equal(to('claims', calls).length, 1);
});

test('a read turns to a seat’s mirror when the gateway hangs, and the next begins there', async (t) => {
  const { client, calls, finish } = simulate(t, ({ host }) => (host === 'gateway' ? silence() : Response.json({ host })));
  client.learnMirrors(warrants);
  const read = () => finish(client.read('status', (reply) => reply.host, { limitMS: 10_000 }));
  const [first, second] = [await read(), await read()];
  assert.deepEqual(calls.map(({ host }) => host), ['gateway', first, second]);
  near(pauses(calls), [2000, 0]);
  t.mock.timers.tick(30_000);
  await read();
  assert.equal(calls[3].host, 'gateway');
});

test('a claim does not wait again for a gateway that a lookup has found to hang', async (t) => {
  const { client, claim, calls, finish } = simulate(t, ({ host }) => (host === 'gateway' ? silence() : proof(mine)));
  client.learnMirrors(warrants);
  await finish(client.lookup('coveted', { reveal: true }));
  await claim();
  assert.deepEqual(calls.map(({ host }) => host === 'gateway'), [true, false, false, false]);
});

test('a read outlasts a busy server, and ends when its only server has failed, or at its limit', async (t) => {
  const replies = [refusal(503), Response.json({}), refusal(404)];
  const { client, calls, finish } = simulate(t, (_, { length }) => replies[length - 1] ?? silence());
  const read = () => finish(client.read('status', (reply) => reply, { limitMS: 10_000 }));
  assert.equal((await read()).status, 200);
  assert.equal((await read()).failures[0].error.status, 404);
  assert.match((await read()).message, /no reply in time/);
  near([calls[3].at - calls[2].at, Date.now() - calls[3].at], [0, 10_000]);
});

test('the lookup after a claim outlasts a registry that is busy for a while', async (t) => {
  const { claim } = simulate(t, ({ path, at }) => (path === 'names' && at < 10_000 ? refusal(503) : proof(mine)));
  assert.equal((await claim()).record.digest, mine.digest);
});

for (const [who, shown, expected] of [['the gateway, for every seat,', 0, UnknownError], ['as many seats as can lie', 4, UnknownError], ['one more seat’s mirror than can lie', 5, UnknownError], ['every seat’s mirror', 13, UnknownError]]) {
  test(`a record that is called bad by ${who} ends in ${expected.name}`, async (t) => {
    const { claim } = simulate(t, () => refusal(422), { shown });
    assert.ok((await claim()) instanceof expected);
  });
}

test('a gateway cannot keep an update to the few mirrors that it shows', async (t) => {
  const { client, calls, finish } = simulate(t, () => refusal(503), { shown: 3, known: 13 });
  await finish(client.set(mine, utf8('new'), [owner]));
  assert.ok(new Set(calls.map(({ host }) => host)).size > 9);
  assert.ok(calls.every(({ host, body }) => host === (body.seat === undefined ? 'gateway' : `seat${body.seat}`)));
});

const dotted = await signRecord(ZERO, { name: 'coveted.ark', owner: me, data: utf8('.') }, null, [owner]);
const echo = ({ body }) => proof({ bytes: base64.decode(body.record) });
const spellings = { 'a key in upper case': (key) => soleOwner(key.toUpperCase()), 'a threshold as text': (key) => ({ threshold: '1', keys: [key] }) };

for (const [how, spell] of Object.entries(spellings)) {
  test(`a transfer that is saved is not called lost for ${how}`, async (t) => {
    const { client, finish } = simulate(t, echo);
    assert.ifError((await finish(client.transfer(mine, spell(operators[0].publicKey), [owner]))).message);
  });

  for (const method of ['claim', 'reclaim']) {
    test(`a ${method} that is saved is not called lost for ${how}`, async (t) => {
      const { client, finish } = simulate(t, () => proof(mine));
      assert.ifError((await finish(client[method]('coveted', ...(method === 'reclaim' ? [release.version] : []), spell(owner.publicKey), utf8(''), [owner], { reveal: true }))).message);
    });
  }
}

test('a write that is saved is not called lost because its caller has used the buffer again', async (t) => {
  const { client, finish } = simulate(t, (call) => (call.path === 'records' ? echo(call) : proof(dotted)));
  for (const write of [(data) => client.set(mine, data, [owner]), (data) => client.claim('coveted', me, data, [owner])]) {
    const data = Buffer.from('.');
    const writing = write(data);
    data.fill(0);
    assert.ifError((await finish(writing)).message);
  }
});

test('a threshold that is no whole number is refused, and not rounded', async (t) => {
  const { client, calls, finish } = simulate(t, echo);
  for (const threshold of [1.5, -255]) assert.ok((await finish(client.transfer(mine, { ...me, threshold }, [owner]))) instanceof RefusedError);
  assert.equal(calls.length, 0);
});

test('two keys of three sign, and one does not', async () => {
  const [a, b, c] = operators;
  const content = { name: 'a.ark', owner: { threshold: 2, keys: [a, b, c].map((key) => key.publicKey) }, data: utf8('') };
  const first = await signRecord(ZERO, content, null, [c, owner, a]);
  assert.deepEqual(first.shares.map((share) => share.key), [0, 2]);
  await assert.rejects(signRecord(ZERO, content, first, [b]), /2 of the owner’s keys must sign/);
});

test('a lookup asks for the canonical name, however it is spelt', async (t) => {
  const asked = [];
  t.mock.method(globalThis, 'fetch', async (url) => {
    if (url.includes('/mirrors')) return Response.json({ mirrors: [] });
    asked.push(url.match(/names.([^?]*)/)[1]);
    return proof(mine);
  });
  const client = new Client({ verifier: newVerifier(), gateway: 'https://gateway/', memory: false });
  for (const typed of ['coveted', 'Coveted.ark', 'coveted.ark.']) await client.lookup(typed, { reveal: true });
  await assert.rejects(client.lookup('not a name'), /not a canonical name/);
  assert.deepEqual(asked, Array(3).fill('coveted.ark'));
});

const greeting = (age, { shard = 0, roster = 1 } = {}) => {
  const checkpoint = { shard, time: Date.now() - age, certificate: { members: [{ header: { roster } }] } };
  return Response.json({ checkpoint: base64.encode(utf8(JSON.stringify(checkpoint))) });
};

for (const [what, greet, lookups] of [
  ['29 s old', () => greeting(29_000), 0],
  ['29 s ahead', () => greeting(-29_000), 0],
  ['31 s old', () => greeting(31_000), 1],
  ['31 s ahead', () => greeting(-31_000), 1],
  ['of another shard', () => greeting(0, { shard: 1 }), 1],
  ['of another roster', () => greeting(0, { roster: 2 }), 1],
  ['not to be verified', () => Response.json({ checkpoint: 'AA==' }), 1],
  ['never sent', silence, 1],
]) {
  test(`a claim needs ${lookups} lookups if the gateway's checkpoint is ${what}`, async (t) => {
    const prove = t.mock.fn(() => proof(mine));
    const { claim, calls } = simulate(t, () => proof(mine), { greet, prove });
    assert.equal((await claim()).record.digest, mine.digest);
    assert.deepEqual([prove.mock.callCount(), to('claims', calls).length], [lookups, 1]);
  });
}

test('an envelope goes to no further seat once its checkpoint is not recent', async (t) => {
  const { claim, calls } = simulate(t, silence, { greet: () => greeting(29_000 + Date.now()), prove: () => refusal(503) });
  assert.ok((await claim()) instanceof UnknownError);
  assert.ok(calls.length > 1 && calls.every(({ at }) => at <= 1000), calls.map(({ at }) => at).join());
});

test('no lookup follows the certificate of the very record that the call has signed', async (t) => {
  let bytes;
  const { client, finish, calls } = simulate(t, () => proof({ bytes }));
  const outcome = await finish(client.claim('coveted', me, utf8(''), [owner], { beforeSend: (signed) => (bytes = signed) }));
  assert.equal(outcome.record.digest, parseRecord(bytes).digest);
  assert.deepEqual(calls.map(({ path }) => path), ['claims']);
});

const DRAWS = { opensAt: 0, drawUntil: 2 ** 32, drawCheckpoints: 12, claimsPerDay: 1, claimsBurst: 1 };

test('in a draw a claim reaches five seats within 2 s, and then waits out the window', async (t) => {
  const { client, claim, calls } = simulate(t, ({ path }, calls) => (path === 'names' ? proof(mine) : calls.length === 6 ? after(30_000, proof(mine)) : silence()));
  client.verifier.roster.rules = DRAWS;
  assert.equal((await claim()).record.digest, mine.digest);
  near(pauses(to('claims', calls)), [250, 250, 250, 250, 250]);
});

/** Has a private lookup show that the name is free. One that reveals the name is still made, and is among the calls. */
function proveFree(t, client) {
  const lookup = client.lookup.bind(client);
  t.mock.method(client, 'lookup', async (name, options) => (options?.reveal ? lookup(name, options) : null));
}

for (const [when, rules] of Object.entries({ 'in a draw': DRAWS, 'after the draws': { ...DRAWS, drawUntil: 0, drawCheckpoints: 0 } })) {
  test(`${when} a claim tries every seat at once for an allowance`, async (t) => {
    const { client, claim, calls } = simulate(t, () => refusal(402));
    client.verifier.roster.rules = rules;
    proveFree(t, client);
    assert.ok((await claim()) instanceof NoAllowanceError);
    assert.equal(new Set(calls.slice(1).map(({ body }) => body.seat)).size, 13);
    assert.ok(calls.length === 14 && Date.now() < 1000);
  });
}

test('a claim stays at home until the operators’ time is the opening’s, whatever this machine’s is', async (t) => {
  const AHEAD_MS = 86_400_000;
  const greet = () => Response.json({ checkpoint: base64.encode(utf8(JSON.stringify({ shard: 0, time: Date.now() + AHEAD_MS }))) });
  const { client, claim, calls, finish } = simulate(t, () => proof(mine), { greet });
  client.verifier.roster.rules = { ...DRAWS, opensAt: AHEAD_MS / 1000 + 30 };
  proveFree(t, client);
  const early = await claim();
  assert.ok(early instanceof NotOpenError && early.opensAt.getTime() === AHEAD_MS + 30_000);
  await finish(client.awaitOpening('coveted').then(() => true));
  assert.ok(calls.length === 0 && Date.now() >= 30_000 && Date.now() < 32_000);
  assert.equal((await claim()).record.digest, mine.digest);
});

test('a client that has only read turns to a seat’s mirror when its gateway dies', async (t) => {
  const { client, finish } = simulate(t, () => proof(mine), { shown: 13 });
  await finish(client.lookup('coveted', { reveal: true }));
  const served = globalThis.fetch;
  globalThis.fetch = (url, options) => (url.includes('gateway') ? Promise.reject(new TypeError('fetch failed')) : served(url, options));
  assert.equal((await finish(client.lookup('coveted', { reveal: true }))).digest, mine.digest);
});

for (const [what, write] of Object.entries({
  claim: (client, signal) => client.claim('coveted', me, utf8(''), [owner], { signal }),
  transfer: (client, signal) => client.transfer(mine, theirs.owner, [owner], { signal }),
})) {
  test(`a ${what} that is called off is not sent again`, async (t) => {
    const { client, calls, finish } = simulate(t, () => refusal(503));
    const stop = new AbortController();
    setTimeout(() => stop.abort(), 3000);
    assert.ok((await finish(write(client, stop.signal))) instanceof UnknownError);
    assert.ok(calls.length > 0 && calls.every(({ at }) => at <= 3000));
  });
}

test('a proxy’s page, and a reply with millions of entries, are failures in plain words', async (t) => {
  const replies = [new Response('<html>', { status: 502 }), Response.json({ roster_changes: Array(1e6).fill('') })];
  const { client, finish } = simulate(t, () => replies.shift());
  for (const words of [/status 502, and not as a mirror does/, /too long/]) assert.match((await finish(client.read('status', (reply) => reply, { limitMS: 10_000 }))).message, words);
});

test('a first owner of a moment ago does not hide that the name has been released', async (t) => {
  const { vectors } = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url)));
  const timeOf = (bytes) => decode(bytes, layout.certified).checkpoint?.time;
  const bytes = vectors.filter(({ type, verdict }) => type === 'certified' && verdict === 'ok').map((vector) => unhex(vector.bytes)).find(timeOf);
  const theirRelease = await sign('coveted.ark', nobody, theirs, operators[0]);
  const { client, claim } = simulate(t, ({ path }) => proof(path === 'claims' ? { bytes } : theirRelease), { greet: () => greeting(0) });
  t.mock.timers.setTime(timeOf(bytes)); // The published proof, whose checkpoint is then new, stands in for that of their claim.
  client.verifier.certified = () => theirs;
  assert.ok((await claim()) instanceof ReleasedError);
});

for (const holds of [true, false]) {
  test(`a loser looks the name up unless the proof of its loss holds: ${holds}`, async (t) => {
    const { client, claim } = simulate(t, () => proof(theirs, { loss: 'AA==' }));
    client.verifier.loss = () => assert.ok(holds);
    const lookup = t.mock.method(client, 'lookup');
    assert.ok((await claim()) instanceof LostError);
    assert.equal(lookup.mock.calls.filter((call) => call.arguments[0] === 'coveted.ark').length, holds ? 0 : 1);
  });
}

test('an update learns its outcome from the history, if the name is too far on for a mirror to tell', async (t) => {
  const second = await signRecord(ZERO, { ...mine, data: utf8('; saved') }, mine, [owner]);
  const third = await sign('coveted.ark', me, second);
  const tooOld = () => refusal(504, { detail: 'outcome unknown: the name is at version 3; its history shows which record has version 2' });
  const { client, finish } = simulate(t, ({ path }) => (path === 'names' ? proof(third) : tooOld()), { history: [second] });
  assert.equal((await finish(client.set(mine, utf8('; saved'), [owner]))).record?.digest, second.digest);
  assert.ok((await finish(client.set(mine, utf8('; rival'), [owner]))) instanceof LostError);
});

test('the same call finds a saved claim, although the seats turn it away', async (t) => {
  const { client, claim } = simulate(t, ({ path }) => (path === 'names' ? proof(mine) : refusal(402)));
  t.mock.method(client, 'lookup', async () => mine);
  assert.equal((await claim()).record?.digest, mine.digest);
});

/** Is simulate for a registry of revision 3 at checkpoint 9. `serve` is also given the records that the client has signed so far. */
function simulateDated(t, serve, history = []) {
  const signed = [];
  const { client, calls, finish } = simulate(t, (call) => serve(call, signed), { history });
  client.verifier.roster.rules = { revision: 3 };
  client.verifier.answer = (_, bytes) => ({ record: parseRecord(bytes), checkpoint: 9 });
  const beforeSend = (bytes) => signed.push({ ...parseRecord(bytes), bytes });
  return { calls, signed, claim: (options) => finish(client.claim('coveted', me, utf8(''), [owner], { beforeSend, ...options })) };
}

const withBytes = (bytes) => ({ ...parseRecord(bytes), bytes });
const dated = (record, checkpoint) => withBytes(concat(record.bytes, encodeInt(checkpoint)));

/** Does to a claim what the fold does. */
function placed(claim, { version, digest, releasedIn }) {
  const content = encodeContent({ ...claim, version: version + 1, prev: digest, freed: releasedIn });
  return withBytes(concat(content, claim.bytes.subarray(claim.raw.length)));
}

test('a claim takes a released name with one envelope, and reads nothing', async (t) => {
  const { claim, calls, signed } = simulateDated(t, (_, [own]) => proof(placed(own, dated(release, 9))));
  assert.equal((await claim()).record.version, 3);
  assert.deepEqual([calls.map(({ path }) => path), signed[0].since], [['claims'], 10]);
});

for (const kind of ['claim', 'release']) test(`a gateway’s right guess at a released name, with an old ${kind}, looks like a wrong one`, async (t) => {
  const other = await sign('other.ark', me);
  const releases = [release, await sign('other.ark', release.owner, other)].map((record) => dated(record, 9));
  const seen = [];
  for (const [i, guess] of (kind === 'claim' ? [mine, other] : releases).entries()) {
    const { claim } = simulateDated(t, ({ path }) => proof(path === 'claims' ? guess : releases[i]));
    const [serve, requests] = [globalThis.fetch, []];
    t.mock.method(Math, 'random', () => 0);
    t.mock.method(globalThis, 'fetch', (url, options) => {
      const [, path, name] = url.match(/v1.(\w+).?([\w.]*)/);
      if (path === 'claims' || [release.name, other.name].includes(name)) requests.push(path === 'claims' ? 'envelope' : name.replace(guess.name, 'the guess'));
      return serve(url, options);
    });
    assert.ok((await claim()) instanceof UnknownError);
    seen.push(requests);
    t.mock.timers.reset();
  }
  assert.deepEqual(seen[0], seen[1]);
});

test('a new claim follows a release that is later than its checkpoint, and one with a request does not', async (t) => {
  const late = dated(release, 10);
  const { claim, signed } = simulateDated(t, (_, own) => proof(own.at(-1).version === 3 ? own.at(-1) : late), [release, mine]);
  assert.equal((await claim()).record.digest, signed[1].digest);
  const repeated = await claim({ request: 'word' });
  assert.ok(repeated instanceof ReleasedError, repeated);
  assert.deepEqual(signed.map(({ since }) => since), [10, 11, 0]);
});

test('a claim that is called again after an unknown outcome finds its moved record, and does not undo the release of that', async (t) => {
  const history = [];
  let newest = null;
  const { claim, signed } = simulateDated(t, () => (newest ? proof(newest) : silence()), history);
  assert.ok((await claim()) instanceof UnknownError);
  history.push(placed(signed[0], dated(release, 9)));
  newest = dated(await sign('coveted.ark', release.owner, history[0]), 10);
  const retried = await claim();
  assert.ok(retried instanceof ReleasedError, retried);
  assert.equal(retried.record.digest, newest.digest);
  assert.equal((await claim({ earlier: [signed[0].bytes] })).record.digest, history[0].digest);
  assert.deepEqual(signed.map(({ version }) => version), [1, 1, 1]);
});

for (const [how, optionsOf, isSaved] of [
  ['bare', () => ({}), false],
  ['with the earlier record', (signed) => ({ earlier: signed.map(({ bytes }) => bytes) }), true],
  ['with a request', () => ({ request: 'word' }), true],
]) {
  test(`a retry, ${how}, of a claim whose name has since gone to a stranger ${isSaved ? 'hears that it was saved' : 'has lost'}`, async (t) => {
    let newest = null;
    const history = [];
    const { claim, signed } = simulateDated(t, () => (newest ? proof(newest) : silence()), history);
    assert.ok((await claim(optionsOf(signed))) instanceof UnknownError);
    history.push(signed[0]);
    newest = await sign('coveted.ark', theirs.owner, signed[0]);
    const ended = await claim(optionsOf(signed));
    assert.equal(ended instanceof LostError, !isSaved, ended);
    assert.deepEqual([ended.record.digest, ended.newest?.digest], isSaved ? [signed[0].digest, newest.digest] : [newest.digest, undefined]);
  });
}

test('a write whose word is in the history is not made again, whichever of the owner’s keys signs', async (t) => {
  const [other, buyer] = operators;
  const [ours, sold] = [{ threshold: 1, keys: [owner.publicKey, other.publicKey] }, soleOwner(buyer.publicKey)];
  const history = [];
  async function write(holder, key, word, text = '') {
    const wanted = { name: 'coveted.ark', format: 2, owner: holder, data: utf8(text), request: word && requestID(word) };
    history.push(await signRecord(ZERO, wanted, history.at(-1) ?? null, [key]));
    return history.at(-1);
  }
  const claimed = await write(ours, owner, 'claim', '; first');
  const [edit, sale] = [await write(ours, owner, 'edit', '; a'), await write(sold, owner, 'sale')];
  await write(sold, buyer, 'buyer’s');
  const back = await write(ours, buyer);
  const { client, calls, finish } = simulate(t, ({ body }) => proof({ bytes: base64.decode(body.record) }), { history });
  client.verifier.roster.rules = { revision: 3 };
  for (const key of [owner, other]) {
    const outcomes = [await finish(client.set(back, utf8('; a'), [key], { request: 'edit' })), await finish(client.transfer(back, sold, [key], { request: 'sale' }))];
    assert.deepEqual(outcomes.map(({ record, earlier }) => [record.digest, earlier]), [[edit.digest, true], [sale.digest, true]]);
  }
  for (const request of ['edit', 'buyer’s']) assert.ok((await finish(client.set(back, utf8('; b'), [owner], { request }))) instanceof LostError);
  // A program may claim a name if it is free, and set it otherwise.
  assert.equal((await finish(client.set(back, utf8('; first'), [owner], { request: 'claim' }))).record.digest, claimed.digest);
  // The edit has not given the name to its owner, so it does not pass for a transfer back to that one.
  assert.ok((await finish(client.transfer({ ...back, owner: me }, ours, [owner], { request: 'edit' }))) instanceof LostError);
  // An edit is known though the name has another owner by now, and a call that changes nothing does not pass for it.
  const handedOn = { ...back, owner: sold, data: utf8('; a') };
  assert.equal((await finish(client.set(handedOn, utf8('; a'), [owner], { request: 'edit' }))).record.digest, edit.digest);
  assert.ok((await finish(client.set(back, back.data, [owner], { request: 'edit' }))) instanceof LostError);
  assert.equal(calls.length, 0);
  assert.equal((await finish(client.set(back, utf8('; b'), [owner], { request: 'new' }))).record.version, back.version + 1);
  history.length = 1;
  assert.ok((await finish(client.set(back, utf8('; b'), [owner], { request: 'unread' }))) instanceof UnknownError);
});

const stranger = await newKey();
const forged = await signRecord(ZERO, { name: 'coveted.ark', owner: me, data: utf8('; forged') }, { ...mine, owner: soleOwner(stranger.publicKey) }, [stranger]);
for (const [what, record, expected] of [['has a stranger’s signature', forged, RefusedError], ['is sound', release, UnknownError]]) {
  test(`an update that every server calls bad, and that ${what}, ends in ${expected.name}`, async (t) => {
    const { client, finish } = simulate(t, ({ path }) => (path === 'records' ? refusal(422) : proof(mine)), { shown: 13 });
    t.mock.method(client, 'lookup', async () => mine);
    const ended = await finish(client.submit(record));
    assert.ok(ended instanceof expected, ended);
  });
}
