import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { compare } from '../owner/compare.js';
import { mergeRecords } from '../owner/include.js';
import { keysOf } from '../owner/visitors.js';

const cases = JSON.parse(readFileSync(new URL('../../internal/gateway/zone/testdata/visitors.json', import.meta.url), 'utf8'));

test('a visitor accepts the keys that the proxy does', () => {
  for (const { why, own, included, host, port, party, pins } of cases.keys) {
    const keys = keysOf(mergeRecords('a.ark', { text: own }, { text: included }), host, port);
    assert.deepEqual([keys.party, keys.pins.map(({ value }) => value)], [party, pins], why);
  }
});

test('a write is judged as the commands judge it', () => {
  for (const { why, own, included, after, byManager = false, lapsed, renews, futile = [], harms = [], replaced = [] } of cases.writes) {
    const [ownAfter, includedAfter] = byManager ? [own, after] : [after, after.includes('$INCLUDE') ? included : ''];
    const before = mergeRecords('a.ark', { text: own }, { text: included }, lapsed);
    const effect = compare(before, mergeRecords('a.ark', { text: ownAfter }, { text: includedAfter }, renews ? [] : lapsed), byManager);
    for (const [lines, parts] of [[effect.futile, futile], [effect.harms, harms], [effect.replaced, replaced]]) {
      assert.ok(lines.length === parts.length && [...parts.keys()].every((i) => lines[i].includes(parts[i])), `${why}: ${lines}`);
    }
  }
});
