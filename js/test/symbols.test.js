// Only five seats' own mirrors can prove that the operators refuse a name. Where there are fewer, a claim that they refuse never has an outcome.

import assert from 'node:assert/strict';
import { mock, test } from 'node:test';

import { Client, newKeyFile, readKeyFile, RefusedError, soleOwner } from '../owner/index.js';
import { ZERO } from '../src/codec.js';

const key = await readKeyFile((await newKeyFile()).text);
const aboutToSend = new Error('the claim was about to be sent');

mock.method(globalThis, 'fetch', async () => Response.json({ answer: '' })); // the proof of the roster

function claim(name) {
  const verifier = { id: ZERO, seats: 4, liars: 1, shards: 1, roster: { version: 1, operators: [] }, answer: () => ({ record: null }) };
  const client = new Client({ verifier, gateway: 'https://gateway', memory: false });
  return client.claim(name, soleOwner(key.publicKey), new Uint8Array(), [key], { beforeSend: () => Promise.reject(aboutToSend) });
}

test('a claim of a name with an emoji, a symbol or punctuation is refused before it is sent', async () => {
  for (const name of ['😀', 'xn--e28h.ark', 'i♥you', '5€', 'l’eau', 'a·b', 'a・b', 'بـب', '\u0301a', '٠']) await assert.rejects(claim(name), RefusedError, name);
});

test('the few signs that IDNA2008 allows are left to the operators', async () => {
  for (const name of ['a-b', 'bücher', 'col·legi', 'ア・イ', 'α͵α', 'א׳', 'א״ב', 'ا۽', 'ا۾', 'ཀ་ཁ']) await assert.rejects(claim(name), aboutToSend, name);
});
