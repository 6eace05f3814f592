import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { seal } from '../owner/seal.js';
import { hex, unhex } from '../src/codec.js';
import { parseRecord, Verifier } from '../src/index.js';

const registries = JSON.parse(readFileSync(new URL('../../docs/seal-vectors.json', import.meta.url)));

const claimOf = ({ record }) => ({ ...parseRecord(unhex(record)), bytes: unhex(record) });

for (const { genesis, vectors } of registries) {
  const { id, roster, seats } = new Verifier(JSON.stringify(genesis));
  const sealable = vectors.filter((vector) => vector.random);

  for (const vector of sealable) {
    test(`${seats} seats: ${vector.name}`, () => {
      const drawn = { secret: unhex(vector.random.slice(0, 64)), shares: vector.random.slice(64).match(/.{32}/g).map(unhex) };
      assert.equal(hex(seal(id, roster, claimOf(vector), drawn)), vector.envelope);
    });
  }

  test(`${seats} seats: two envelopes of one claim have nothing in common but their roster and length`, () => {
    const [a, b] = [0, 1].map(() => hex(seal(id, roster, claimOf(sealable[0]))));
    assert.equal(a.length, sealable[0].envelope.length);
    for (const piece of a.slice(16).match(/.{16}/g)) assert.ok(!b.includes(piece));
  });
}
