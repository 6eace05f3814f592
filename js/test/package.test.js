// npm installs a git URL only from the top of the repository, so that has a package.json too. The types are written by hand.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

const read = (path) => readFileSync(new URL(`../${path}`, import.meta.url), 'utf8');
const [inner, outer] = ['package.json', '../package.json'].map((path) => JSON.parse(read(path)));

test('a git URL installs the same package as this directory does', () => {
  for (const field of ['name', 'version', 'engines', 'dependencies']) assert.deepEqual(outer[field], inner[field], field);
  assert.equal(JSON.stringify(outer.exports).replaceAll('./js/', './'), JSON.stringify(inner.exports));
  assert.deepEqual(outer.files, ['README.md', 'package.json', ...inner.files].map((file) => `js/${file}`));
});

test('the types declare every export and public method, and no other export', async () => {
  for (const entry of Object.values(inner.exports)) {
    const [types, exported] = [read(entry.types), await import(`../${entry.default}`)];
    assert.deepEqual(types.match(/(?<=^export (?:class|function|const) )\w+/gm).sort(), Object.keys(exported), entry.types);
    for (const method of Object.values(exported).flatMap(({ prototype = {} }) => Object.getOwnPropertyNames(prototype))) {
      assert.ok(new RegExp(`^  (readonly )?${method}\\b`, 'm').test(types), `${entry.types} lacks ${method}`);
    }
  }
});
