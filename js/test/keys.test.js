import assert from 'node:assert/strict';
import { createPrivateKey } from 'node:crypto';
import { test } from 'node:test';

import { armor, Encrypter } from 'age-encryption';

import { newKeyFile, readKeyFile } from '../owner/index.js';

const { publicKey, text } = await newKeyFile();
const IN_THE_SECRET = 70;

test('a key file with one wrong letter does not open as another key', async () => {
  const damaged = [...text].with(IN_THE_SECRET, text[IN_THE_SECRET] === 'a' ? 'b' : 'a').join('');
  await assert.rejects(readKeyFile(damaged), /is damaged/);
});

test('a key file opens as OpenSSL, Windows or a mail program leaves it', async () => {
  const byOpenSSL = createPrivateKey(text).export({ format: 'pem', type: 'pkcs8' });
  for (const saved of [text, byOpenSSL, `\ufeff${text.replaceAll('\n', '\r\n')}`, text.replace(/.{40}/g, '$&\n')]) {
    assert.equal((await readKeyFile(saved)).publicKey, publicKey);
  }
});

test('an encrypted key opens with a note around it', async () => {
  const encrypter = new Encrypter();
  encrypter.setPassphrase('secret');
  encrypter.setScryptWorkFactor(10);
  const noted = `The key of shop.ark\n\n${armor.encode(await encrypter.encrypt(text))}\nAsk Alice for the passphrase.\n`;
  for (const saved of [noted, `\ufeff${noted.replaceAll('\n', '\r\n')}`]) assert.equal((await readKeyFile(saved, 'secret')).publicKey, publicKey);
  await assert.rejects(readKeyFile(noted, 'other'), /passphrase is wrong/);
});
