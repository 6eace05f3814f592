import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { bundle, outfile } from '../build.js';
import { diff, lookalike, visible } from '../page/text.js';
import { canonical } from '../src/index.js';

test('the committed bundle is what the sources build', () => {
  assert.ok(bundle(false).outputFiles[0].text === readFileSync(outfile, 'utf8'), 'run npm run build');
});

test('look-alike names', () => {
  assert.match(lookalike(canonical('p\u0430ypal')), /mixes Latin and Cyrillic.*looks like paypal\.ark/);
  assert.match(lookalike(canonical('\u0430\u0440\u0440\u04cf\u0435')), /^This name looks like apple\.ark/);
  assert.match(lookalike(canonical('a\u0f40')), /mixes/);
  for (const name of ['paypal', 'bücher', 'москва', '東京タワーtv', 'ελλάδα', 'བོད']) assert.equal(lookalike(canonical(name)), '', name);
});

test('data cannot hide or reorder text', () => {
  assert.equal(visible('a\u202eb\r\n\tc'), 'a\\u{202e}b\\u{d}\n\tc');
});

test('a diff', () => {
  const shown = (before, after) => diff(before, after).map((line) => line.join('')).join();
  assert.equal(shown('a\nb\nc\n', 'a\nx\nc\nd'), ' a,-b,+x, c,+d');
  assert.equal(shown('', 'a\n'), '+a');
  assert.equal(shown('a', ''), '-a');
});
