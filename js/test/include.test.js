import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { includeOf, mergeRecords, withoutInclude } from '../owner/include.js';

/** @type {{lines: {data: string, include: object | null, without: string}[], merges: {why: string, own: string, included: string, lapsed?: string[], served: string[]}[]}} */
const cases = JSON.parse(readFileSync(new URL('../../internal/gateway/zone/testdata/include.json', import.meta.url), 'utf8'));

test('the page finds and removes the $INCLUDE line as the gateways do', () => {
  for (const { data, include, without } of cases.lines) {
    assert.deepEqual(includeOf('a.ark', data), include, data);
    assert.equal(withoutInclude(data), without);
  }
});

test('the page merges records as the gateways do', () => {
  for (const { why, own, included, lapsed, served } of cases.merges) {
    const merged = mergeRecords('a.ark', { text: own }, { text: included }, lapsed);
    assert.deepEqual(merged.served.map(({ host, type }) => `${host.replace(/\.?a\.ark\.$/, '') || '@'} ${type}`), served, why);
  }
});
