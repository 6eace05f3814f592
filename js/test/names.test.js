import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { nameProblem } from '../owner/index.js';
import { canonical } from '../src/index.js';

test('typed names are judged as the operators judge them', () => {
  const names = JSON.parse(readFileSync(new URL('../../record/testdata/typed-names.json', import.meta.url), 'utf8'));
  for (const [typed, name] of Object.entries(names)) assert.equal(nameProblem(typed, '15.0.0') ? '' : canonical(typed), name, typed);
});

test('a name of one Latin-1 letter is still a name once the code has been optimised', () => {
  for (let i = 0; i < 50_000; i++) canonical(`name${i}`);
  assert.equal(canonical('é'), 'xn--9ca.ark');
});
