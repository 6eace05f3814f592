import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { heldLately } from '../owner/recent.js';
import { decode, unhex } from '../src/codec.js';
import { encodeFile } from '../src/file.js';
import * as layout from '../src/layout.js';

/** @type {{type: string, name: string, verdict: string, bytes: string}[]} */
const vectors = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url), 'utf8')).vectors;
const certified = vectors.filter(({ type, verdict }) => type === 'certified' && verdict === 'ok').map(({ bytes }) => ({
  ...decode(unhex(bytes), layout.certified),
  file: encodeFile({ certificates: [unhex(bytes)] }),
}));
const verifier = { roster: { version: 1 }, liars: 4 };

test('a path shows a recent holder only if its checkpoint is recent', (t) => {
  const { file, checkpoint } = certified.find((c) => c.checkpoint?.time);
  const untimed = certified.find((c) => c.checkpoint?.certificate && !c.checkpoint.time && c.later.length === 0);
  t.mock.timers.enable({ apis: ['Date'], now: checkpoint.time + 29_000 });
  const current = () => [{ ...checkpoint, time: Date.now() }];
  assert.ok(heldLately(file, current(), verifier));
  assert.ok(!heldLately(untimed.file, current(), verifier));
  t.mock.timers.tick(2000);
  assert.ok(!heldLately(file, current(), verifier));
});

test('a certificate shows a recent holder only if five have signed it since a recent checkpoint', () => {
  const { file, certificate } = certified.find((c) => c.certificate?.members[0].header.roster === 1 && c.later.length === 0);
  /** @type {(since: number, age?: number) => boolean} */
  const held = (since, age = 0) => {
    /** @type {import('../owner/recent.js').Quorum['members']} */
    const signers = certificate.members;
    const members = signers.map(({ header }, i) => ({ header: { ...header, number: header.number + (i < since ? 0 : 1) } }));
    return heldLately(file, [undefined, { time: Date.now() - age, certificate: { members } }], verifier);
  };
  assert.deepEqual([held(5), held(4), held(9, 31_000)], [true, false, false]);
});
