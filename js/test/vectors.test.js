import assert from 'node:assert/strict';
import { test } from 'node:test';

import * as codec from '../src/codec.js';
import * as index from '../src/index.js';
import { newJudge, vectors } from './judge.js';

const { canonical } = index;
const judge = newJudge({ ...codec, ...index });

for (const vector of vectors) {
  test(`${vector.type}: ${JSON.stringify(vector.name)}`, () => {
    assert.deepEqual(judge(vector), { verdict: vector.verdict, value: vector.value ?? 0 });
  });
}

for (const name of ['signed by 2 of 3', 'the second of 3 winners', 'an old version, by its hash links', 'an exception that is met', 'two digests, in entries of the kind early endorsement']) {
  test(`every byte matters: ${name}`, () => {
    const vector = vectors.find((v) => v.name === name);
    for (let at = 0; at < vector.bytes.length / 2; at++) {
      const bytes = codec.unhex(vector.bytes);
      bytes[at] ^= 1 << at % 8;
      assert.notEqual(judge({ ...vector, bytes: codec.hex(bytes) }).verdict, 'ok', `byte ${at}`);
    }
  });
}

test('what people type', () => {
  const names = { example: 'example.ark', 'Example.ARK.': 'example.ark', ark: 'ark.ark', 123: '123.ark', Bücher: 'xn--bcher-kva.ark', faß: 'xn--fa-hia.ark' };
  for (const [typed, name] of Object.entries(names)) assert.equal(canonical(typed), name);
  for (const typed of ['', '.ark', 'a.b', 'a。b', 'a b', '-a', 'a_b', 'ab--c', 'a@b', 'a.ark/b', '%61', 'STRAẞE', 'a'.repeat(64)]) assert.equal(canonical(typed), null, typed);
});
