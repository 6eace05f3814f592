import assert from 'node:assert/strict';
import { test } from 'node:test';

import { typedName } from '../page/text.js';
import { usualThreshold } from '../page/threshold.js';

test('the address of a site stands for its name', () => {
  for (const typed of [' alice.ark ', 'https://alice.ark/', 'HTTP://alice.ark:8080/a?b#c', 'alice.ark/about']) assert.equal(typedName(typed), 'alice.ark');
});

test('no other text is taken for a name that it only mentions', () => {
  for (const typed of ['https://alice.ark@bob.ark/', 'https://alice.ark.example/', 'https://example.net/alice.ark', 'a/b']) assert.equal(typedName(typed), typed);
});

test('by default the loss of one key of several never loses a name', () => {
  assert.deepEqual([1, 2, 3, 4, 5, 8].map(usualThreshold), [1, 1, 2, 3, 3, 5]);
});
