import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { unpack } from '../owner/packed.js';
import { bitsOf, checkSubtree } from '../owner/private.js';
import { hex, unhex } from '../src/codec.js';

const { packed, subtrees } = JSON.parse(readFileSync(new URL('../../docs/lookup-vectors.json', import.meta.url), 'utf8'));

test('each packed vector gives its answer, or none', () => {
  assert.ok(packed.length > 0);
  for (const vector of packed) {
    const run = () => hex(unpack(unhex(vector.ask), unhex(vector.checkpoint), unhex(vector.packed)));
    if (vector.answer) assert.equal(run(), vector.answer, vector.name);
    else assert.throws(run, { verdict: 'invalid' }, vector.name);
  }
});

test('a subtree checks only if it is whole', () => {
  assert.ok(subtrees.length > 0);
  for (const { name, root, branch, subtree, checks } of subtrees) {
    const run = () => checkSubtree(root, bitsOf(branch.slice(2)).slice(0, unhex(branch)[0]), unhex(subtree));
    if (checks) assert.doesNotThrow(run, name);
    else assert.throws(run, { verdict: 'invalid' }, name);
  }
});
