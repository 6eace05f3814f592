import assert from 'node:assert/strict';
import { test } from 'node:test';

import { merged } from '../page/merge.js';

const DKIM = 'k TXT ( "a" ; (\n  "b" )\n';

// Each case is the base, our text, their text, and the result.
const CASES = {
  'both add at the end': ['@ A 1\n', '@ A 1\nwww CNAME @\n', '@ A 1\n@ MX 10 m\n', '@ A 1\n@ MX 10 m\nwww CNAME @\n'],
  'both add to nothing': ['', 'a A 1', 'b A 2', 'b A 2\na A 1\n'],
  'both add the same record': ['', 'a  A  1\nb A 2\n', 'a A 1\n', 'a A 1\nb A 2\n'],
  'each removes another': ['a A 1\nb A 2\nc A 3\n', 'b A 2\nc A 3\n', 'a A 1\nb A 2\n', 'b A 2\n'],
  'a changed record keeps its place': ['a A 1\nb A 2\nc A 3\n', 'a A 1\nb A 9\nc A 3\n', 'a A 1\nb A 2\nc A 3\nd A 4\n', 'a A 1\nb A 9\nc A 3\nd A 4\n'],
  'they lay out anew a record that we remove': ['a A 1\nb A 2\n', 'b A 2\n', 'b\tA\t2\na\tA\t1\n', 'b\tA\t2\n'],
  'spaces within quotes are a change': ['a TXT "x y"\n', 'a TXT "x  y"\n', 'b A 1\na TXT "x y"\n', 'b A 1\na TXT "x  y"\n'],
  'our record inherits a host across theirs': ['a A 1\n', 'a A 1\n  TXT x\n', 'a A 1\nb A 2\n', 'a A 1\nb A 2\na  TXT x\n'],
  'their record inherits from one that we remove': ['a A 1\nb A 2\n', 'a A 1\n', 'a A 1\nb A 2\n TXT x\n', 'a A 1\nb TXT x\n'],
  'a record of several lines stays whole': [DKIM, `${DKIM}a A 1\n`, DKIM.replace('"b"', '"b"\n  "c"'), `${DKIM.replace('"b"', '"b"\n  "c"')}a A 1\n`],
  'our record stays out of their new origin': ['a A 1\n', 'a A 1\nb A 2\n', 'a A 1\n$ORIGIN sub\nc A 3\n', 'a A 1\nb A 2\n$ORIGIN sub\nc A 3\n'],
  'their record stays out of our new origin': ['a A 1\n', 'a A 1\n$ORIGIN sub\nc A 3\n', 'a A 1\nb A 2\n', 'a A 1\nb A 2\n$ORIGIN sub\nc A 3\n'],
  'we have changed nothing': ['a A 1\n', 'a A 1\n', 'b A 2', 'b A 2'],
};

for (const [name, [base, mine, theirs, text]] of Object.entries(CASES)) {
  test(`a merge in which ${name}`, () => assert.deepEqual(merged(base, mine, theirs), { text, contested: [] }));
}

test('a record that both have changed is reported, and neither change is lost', () => {
  assert.deepEqual(merged('a A 1\n', 'a A 2\n', 'a A 3\n'), { text: 'a A 3\na A 2\n', contested: ['a A 1'] });
});

test('there is no merge if a record would come under another origin', () => {
  assert.equal(merged('$ORIGIN sub\na A 1\n', '$ORIGIN sub\na A 1\nb A 2\n', 'a.sub A 1\n'), null);
});
