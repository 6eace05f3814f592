// Keys, in the files and in the checksummed form that the command line uses. A public key is otherwise hexadecimal, as in src/.

import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToNumberLE } from '@noble/curves/utils.js';
import { sha512 } from '@noble/hashes/sha2.js';
import { base32nopad, base64 } from '@scure/base';
import { armor, Decrypter, Encrypter } from 'age-encryption';

import { concat, hash, hex, tag, unhex } from '../src/codec.js';

/** Returns the form of a public key that people pass to each other. */
export const checksummed = (key) => `ark1${base32nopad.encode(unhex(key + hash(tag('ark/key'), unhex(key)).slice(0, 16))).toLowerCase()}`;

/** Reads what checksummed wrote, or the line of a .pub file. It throws for a key that is mistyped, or that nobody could sign with. */
export function parsePublicKey(typed) {
  const text = typed.trim().replace('ark/key/1 ed25519 ', '').toLowerCase();
  if (!text.startsWith('ark1')) throw new Error('a public key starts with ark1');
  const key = /^ark1[a-z2-7]{64}$/.test(text) && hex(base32nopad.decode(text.slice(4).toUpperCase())).slice(0, 64);
  if (!key || checksummed(key) !== text) throw new Error('the key’s checksum fails, so a character is wrong, missing or extra');
  if (!canSign(key)) throw new Error('no private key belongs to that public key');
  return key;
}

/** Reports whether a key is a point of the curve's prime-order subgroup, and not one that anybody can sign for. */
export function canSign(key) {
  try {
    const point = ed25519.Point.fromHex(key);
    return point.isTorsionFree() && !point.isSmallOrder();
  } catch {
    return false;
  }
}

// In PKCS #8, an Ed25519 key is these bytes and then its seed (RFC 8410).
const PKCS8 = '302e020100300506032b657004220420';

const KEY_FILE = /-----BEGIN PRIVATE KEY-----(.*?)-----END[^-]*-*(?:\s*[Pp]ublic [Kk]ey:\s*(ark1\w*))?/s;

// The files that people take for their key, each with what to do instead.
const OTHER_FILES = [
  [KEY_FILE, 'that is damaged, or is not a private key such as this page or “ark keygen” makes'],
  [/-----(BEGIN|END) (PRIVATE KEY|AGE ENCRYPTED FILE)-----/, 'the key is cut off: its file must have a BEGIN line and an END line. Use another copy'],
  [/-----BEGIN OPENSSH PRIVATE KEY-----/, 'that is an SSH key, which only the “ark” command can use'],
  [/-----BEGIN ENCRYPTED PRIVATE KEY-----|Proc-Type: 4,ENCRYPTED/, 'that key is encrypted as OpenSSL does it. Decrypt it first, with “openssl pkey”'],
  [/^\s*(ark\/key\/1 |ark1|ssh-|-----BEGIN PUBLIC KEY-----)/, 'that is a public key, which cannot sign. Open the private key, whose file does not end in .pub'],
];

/** Reports whether readKeyFile would notice a changed character in a file. */
export const isCheckable = (text) => isEncrypted(text) || text.match(KEY_FILE)?.[2]?.length >= 12;

export const isEncrypted = (text) => text.includes('-----BEGIN AGE ENCRYPTED FILE-----');

/**
 * Makes a key, and returns {publicKey, text} with the text of its file. Only reading that file gives a key that can sign.
 *
 * A passphrase makes a stolen copy of the file useless. There is none by default, since only the owner can choose one, and forgetting it
 * loses the name. Give one for a file that others might read. No gain was measured; journal/owning-in-a-browser.md says what it adds to
 * the page's size.
 */
export async function newKeyFile(passphrase = '') {
  const { secretKey, publicKey } = ed25519.keygen();
  let text = `-----BEGIN PRIVATE KEY-----\n${base64.encode(concat(unhex(PKCS8), secretKey))}\n-----END PRIVATE KEY-----\nPublic key: ${checksummed(hex(publicKey))}\n`;
  if (passphrase) {
    const encrypter = new Encrypter();
    encrypter.setPassphrase(passphrase);
    text = armor.encode(await encrypter.encrypt(text));
  }
  return { publicKey: hex(publicKey), text };
}

/**
 * Returns {publicKey, sign, signUniquely} for the text of a key file. Any object with the first two will do for a key, and sign may be
 * async. Client.claim says what the third is for.
 */
export async function readKeyFile(text, passphrase = '') {
  const plain = isEncrypted(text) ? await decrypt(text, passphrase) : text;
  const [, wrapped = '', noted = ''] = plain.match(KEY_FILE) ?? [];
  const body = wrapped.replace(/\s/g, '');
  const der = /^[A-Za-z0-9+/]{64}$/.test(body) ? hex(base64.decode(body)) : '';
  if (!der.startsWith(PKCS8)) throw new Error(OTHER_FILES.find(([pattern]) => pattern.test(plain))?.[1] ?? 'that is not a private key such as this page or “ark keygen” makes');
  const seed = unhex(der.slice(PKCS8.length));
  const publicKey = hex(ed25519.getPublicKey(seed));
  // Any 32 bytes are a key, so only the line after the block can show a slip. Other programs write none, and mail may wrap it.
  if (!checksummed(publicKey).startsWith(noted)) throw new Error('the key is damaged: it does not match the public key that is written under it');
  return { publicKey, sign: (message) => ed25519.sign(message, seed), signUniquely: (message) => signUniquely(message, seed) };
}

/**
 * Signs as RFC 8032 does, but never makes the same signature twice. The random bytes go into the nonce beside the secret and the
 * message, so bad randomness cannot leak the key.
 */
function signUniquely(message, seed) {
  const { BASE, Fn } = ed25519.Point;
  const hashToScalar = (...parts) => Fn.create(bytesToNumberLE(sha512(concat(...parts))));
  const { prefix, scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(seed);
  const nonce = hashToScalar(crypto.getRandomValues(new Uint8Array(32)), prefix, message);
  const commitment = BASE.multiply(nonce).toBytes();
  return concat(commitment, Fn.toBytes(Fn.create(nonce + hashToScalar(commitment, pointBytes, message) * scalar)));
}

async function decrypt(text, passphrase) {
  const decrypter = new Decrypter();
  // One keyboard types an accented letter as one character, and another as two. The file has it as it was typed then.
  for (const form of new Set([passphrase, passphrase.normalize('NFC'), passphrase.normalize('NFD')])) decrypter.addPassphrase(form);
  const [block = ''] = text.match(/-----BEGIN AGE ENCRYPTED FILE-----.*?-----END AGE ENCRYPTED FILE-----/s) ?? []; // People add notes around it.
  if (!block) return text; // It is cut off, which no passphrase mends.
  try {
    return await decrypter.decrypt(armor.decode(block), 'text');
  } catch (cause) {
    throw new Error('the passphrase is wrong, or the file is damaged', { cause });
  }
}
