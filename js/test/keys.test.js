import assert from 'node:assert/strict';
import { createPrivateKey } from 'node:crypto';
import { test } from 'node:test';

import { armor, Encrypter } from 'age-encryption';

import { checksummed, newKeyFile, readKeyFile } from '../owner/index.js';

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

test('a file that is taken for a key is called what it is', async () => {
  const byOpenSSL = createPrivateKey(text).export({ format: 'pem', type: 'pkcs8', cipher: 'aes-256-cbc', passphrase: 'secret' });
  for (const [saved, complaint] of [
    [text.slice(0, IN_THE_SECRET), /cut off/],
    ['-----BEGIN AGE ENCRYPTED FILE-----\nYWdl', /cut off/],
    [`ark/key/1 ed25519 ${checksummed(publicKey)}\n`, /a public key/],
    ['-----BEGIN OPENSSH PRIVATE KEY-----\nb3Bl\n-----END OPENSSH PRIVATE KEY-----\n', /an SSH key/],
    [byOpenSSL, /openssl pkey/],
    ['a shopping list', /not a private key/],
  ]) await assert.rejects(readKeyFile(saved, 'secret'), complaint);
});

test('a passphrase opens its key however its accents are typed', async () => {
  const forms = ['caf\u00e9', 'cafe\u0301'];
  for (const chosen of forms) {
    const encrypter = new Encrypter();
    encrypter.setPassphrase(chosen);
    encrypter.setScryptWorkFactor(10);
    const locked = armor.encode(await encrypter.encrypt(text));
    for (const typed of forms) assert.equal((await readKeyFile(locked, typed)).publicKey, publicKey);
  }
});
