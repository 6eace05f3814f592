// What a Client asks a server for of the chain of rosters, and that this is enough to find a forged branch out.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { base64 } from '@scure/base';

import { Client } from '../owner/index.js';
import { decode, unhex } from '../src/codec.js';
import { encodeFile, Verifier } from '../src/index.js';

const published = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url)));
const genesis = JSON.stringify(published.genesis);
const chain = published.changes.slice(0, 6).map(unhex);

/** Makes a lookup at an honest gateway that has some changes, and returns how many of them each reply held. The answer is taken on trust. */
async function lookUp(t, verifier, changes, padding = '') {
  const sent = [];
  t.mock.method(verifier, 'answer', () => ({ record: null }));
  t.mock.method(globalThis, 'fetch', async (url) => {
    const known = Number(new URL(url).searchParams.get('roster'));
    const news = known > changes.length ? [] : changes.slice(Math.max(known - 2, 0));
    if (news.length > 0 || !url.includes('/mirrors')) sent.push(news.length);
    return Response.json({ answer: '', roster_changes: news.map((change) => base64.encode(change)), padding });
  });
  await new Client({ verifier, gateway: 'https://gateway', memory: false }).lookup('a.ark', { reveal: true }).catch((error) => assert.ok(verifier.forked, error.message));
  return sent;
}

function having(heard, handed = []) {
  const verifier = new Verifier(genesis, encodeFile({ changes: handed }));
  verifier.follow(...heard);
  return verifier;
}

test('a client is not sent the changes that it was handed', async (t) => {
  assert.deepEqual(await lookUp(t, having([], chain), chain), [0]);
});

test('a client is sent only the last two of the changes that it has heard', async (t) => {
  assert.deepEqual(await lookUp(t, having(chain), chain), [2]);
});

test('a client that is behind catches up in one request', async (t) => {
  const verifier = having(chain.slice(0, 4), chain.slice(0, 1));
  assert.deepEqual(await lookUp(t, verifier, chain), [4]);
  assert.equal(verifier.roster.version, 7);
});

test('a new client takes a reply as long as one with 4,096 changes', async (t) => {
  const verifier = having([]);
  await lookUp(t, verifier, chain, ' '.repeat(4096 * 4600));
  assert.equal(verifier.roster.version, 7);
});

/** Returns the lists of changes that the servers send in one of the vectors. */
const listsOf = ({ bytes }) => decode(unhex(bytes), (r) => [r.list(16, () => r.list(4096, () => r.bytes(2 ** 20))), r.bytes(2 ** 20)])[0];

for (const vector of published.vectors.filter(({ type, verdict }) => type === 'hearsay' && verdict === 'forked')) {
  const [heard, served] = listsOf(vector);
  if (!served) continue;
  test(`a lookup finds a fork out: ${vector.name}`, async (t) => {
    const verifier = having(heard);
    await lookUp(t, verifier, served);
    assert.ok(verifier.forked);
  });
}

test('a lookup finds a fork out that lies before the last two changes', async (t) => {
  const [otherBranch] = listsOf(published.vectors.find(({ name }) => name === 'a forged branch, and then the true changes'));
  const verifier = having(chain);
  await lookUp(t, verifier, otherBranch);
  assert.ok(verifier.forked);
});

test('a client that has only heard of a rescue is sent all that it was not handed', async (t) => {
  const rescued = published.changes.map(unhex);
  const verifier = having(rescued);
  assert.ok(verifier.rescues.length > 0);
  assert.deepEqual(await lookUp(t, verifier, rescued), [rescued.length]);
});
