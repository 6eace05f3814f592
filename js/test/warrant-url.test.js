// A seat chooses the URL in its mirror's warrant, and the seat may lie.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { x25519 } from '@noble/curves/ed25519.js';
import { base64 } from '@scure/base';

import { Client, newKeyFile, readKeyFile, soleOwner } from '../owner/index.js';
import { seatMirrors } from '../owner/seats.js';
import { signRecord } from '../owner/sign.js';
import { concat, encodeBytes, encodeInt, hex, tagged, unhex, utf8, ZERO } from '../src/codec.js';
import { parseRecord } from '../src/index.js';

const [owner, ...operators] = await Promise.all(Array.from({ length: 14 }, async () => readKeyFile((await newKeyFile()).text)));
const seated = operators.map((key) => ({ key: key.publicKey, sealingKey: hex(x25519.keygen().publicKey), addrs: ['Seat.example:7000', '[2001:db8::1]:7001'], relays: ['relays.example:7300'] }));
const verifier = { id: ZERO, seats: 13, liars: 4, quorum: 9, shards: 1, roster: { version: 1, shards: 1, operators: seated }, certified: parseRecord };

function warrant(operator, url) {
  const key = concat(encodeInt(1), unhex(operator.publicKey));
  const fields = concat(key, key, encodeInt(2 ** 40), encodeBytes(utf8('')), encodeBytes(utf8(url)));
  return { warrant: base64.encode(concat(fields, operator.sign(tagged('ark/warrant', ZERO, fields)))) };
}

test('a seat cannot aim a visitor of a public gateway at its own machine, or at a path of the seat’s choosing', async (t) => {
  const mirrors = [warrant(operators[0], 'http://127.0.0.1:9200/_shutdown#'), warrant(operators[1], 'https://seat.example/search?q=')];
  const fetched = [];
  t.mock.method(globalThis, 'fetch', async (url, { body }) => {
    fetched.push(url);
    return Response.json(url.endsWith('/mirrors') ? { mirrors } : { certified: JSON.parse(body).record });
  });
  const first = await signRecord(ZERO, { name: 'a.ark', owner: soleOwner(owner.publicKey), data: utf8('') }, null, [owner]);
  await new Client({ verifier, gateway: 'https://gateway.example/', memory: false }).set(first, utf8('; new'), [owner]);
  assert.deepEqual(fetched.filter((url) => !url.startsWith('https://gateway.example/')), []);
});

test('a seat can name only the hosts that the roster gives for it, and those under them', () => {
  const asked = (url) => seatMirrors(verifier, [warrant(operators[0], url)]).length === 1;
  for (const url of ['https://seat.example', 'https://m1.relays.example:8443/ark/', 'https://[2001:db8::1]']) assert.ok(asked(url), url);
  const others = ['victim.example', 'xseat.example', 'seat.example.victim.example', 'seat.example@victim.example', '192.168.1.1', 'localhost', 'localhost.', '0.0.0.0', '[::ffff:127.0.0.1]'];
  for (const url of [...others.map((host) => `https://${host}`), 'http://127.0.0.1:9200', 'http://seat.example']) assert.ok(!asked(url), url);
  assert.ok(!asked('https:seat.example/../admin'), 'a browser takes that for a path on the page’s own server');
});
