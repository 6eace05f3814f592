// A genesis file that holds changes of roster, as `ark roster show --out` writes it.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { unhex } from '../src/codec.js';
import { encodeFile, Verifier } from '../src/index.js';

const published = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url)));
const changes = published.changes.map((change) => Buffer.from(change, 'hex').toString('base64'));
const fileWith = (held) => JSON.stringify({ ...published.genesis, changes: held });

test('the changes in a genesis file count as handed out with it, and leave its id as it is', () => {
  const { id, roster, handed } = new Verifier(fileWith(changes.slice(0, 2)));
  assert.deepEqual([id, roster.version, handed], [published.genesis.id, 3, 3]);
  assert.equal(new Verifier(fileWith(changes.slice(0, 2)), encodeFile({ changes: published.changes.slice(0, 3).map(unhex) })).handed, 4);
});

test('a genesis file with a change that cannot be followed is invalid', () => {
  for (const held of [[], null, [1], ['not base64'], ['AAAA'], [changes[1]], [` ${changes[0]}`]]) {
    assert.throws(() => new Verifier(fileWith(held)), { verdict: 'invalid' }, JSON.stringify(held).slice(0, 20));
  }
});
