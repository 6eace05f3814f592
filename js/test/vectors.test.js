import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { decode, need, unhex, verifySignature } from '../src/codec.js';
import { canonical, parseRecord, ProofError, Verifier, verifyRecord } from '../src/index.js';

const { genesis, changes, vectors } = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url)));

function following(count) {
  const verifier = new Verifier(JSON.stringify(genesis));
  for (const change of changes.slice(0, count)) verifier.follow(unhex(change));
  return verifier;
}

const verifiers = Array.from({ length: changes.length + 1 }, (_, count) => following(count));

const checks = {
  integer: (bytes) => decode(bytes, (r) => r.int()),
  signature: (bytes, { key, message }) => need(verifySignature(key, unhex(message), bytes)),
  record(bytes, { previous }) {
    const record = parseRecord(bytes);
    verifyRecord(genesis.id, record, previous ? parseRecord(unhex(previous)) : null);
    return record.version;
  },
  certified: (bytes, _, verifier) => verifier.certified(bytes).version,
  roster(bytes, { follow = 0 }) {
    const verifier = following(follow);
    verifier.follow(bytes);
    return verifier.roster.version;
  },
  answer: (bytes, { ask }, verifier) => verifier.answer(unhex(ask), bytes).record?.version,
  evidence: (bytes, _, verifier) => verifier.evidence(bytes).seat,
};

// Any error but a ProofError fails the test: no input may crash the verifier.
function judge(vector, bytes) {
  try {
    return { verdict: 'ok', value: checks[vector.type](bytes, vector, verifiers[vector.follow ?? 0]) ?? 0 };
  } catch (error) {
    if (!(error instanceof ProofError)) throw error;
    return { verdict: error.verdict, value: 0 };
  }
}

for (const vector of vectors) {
  test(`${vector.type}: ${JSON.stringify(vector.name)}`, () => {
    assert.deepEqual(judge(vector, unhex(vector.bytes)), { verdict: vector.verdict, value: vector.value ?? 0 });
  });
}

for (const name of ['signed by 2 of 3', 'an old version, by its hash links', 'an exception that is met', 'two endorsements in one round']) {
  test(`every byte matters: ${name}`, () => {
    const vector = vectors.find((v) => v.name === name);
    for (let at = 0; at < vector.bytes.length / 2; at++) {
      const bytes = unhex(vector.bytes);
      bytes[at] ^= 1 << at % 8;
      assert.notEqual(judge(vector, bytes).verdict, 'ok', `byte ${at}`);
    }
  });
}

test('an edited genesis file is refused', () => {
  for (const edit of [{ label: 'other' }, { operators: genesis.operators.toReversed() }, { operators: null }, { imported: [genesis.id] }]) {
    assert.throws(() => new Verifier(JSON.stringify({ ...genesis, ...edit })), ProofError);
  }
});

test('what people type', () => {
  const names = { example: 'example.ark', 'Example.ARK.': 'example.ark', ark: 'ark.ark', 123: '123.ark', Bücher: 'xn--bcher-kva.ark', faß: 'xn--fa-hia.ark' };
  for (const [typed, name] of Object.entries(names)) assert.equal(canonical(typed), name);
  for (const typed of ['', '.ark', 'a.b', 'a。b', 'a b', '-a', 'a_b', 'ab--c', 'a@b', 'a.ark/b', '%61', 'a'.repeat(64)]) assert.equal(canonical(typed), null, typed);
});
