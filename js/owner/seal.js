// Hiding a claim until its place is fixed: "Sealing" in section 2 of docs/protocol.md.

import { ctr } from '@noble/ciphers/aes.js';
import { x25519 } from '@noble/curves/ed25519.js';
import { randomBytes } from '@noble/hashes/utils.js';

import { concat, hash, tag, unhex } from '../src/codec.js';
import { shardOf } from '../src/record.js';
import { liarsAmong } from '../src/roster.js';

const WHOLE = 1;
const COMMITMENTS_AT = 40;
const SHARE_BYTES = 16;
const LONGEST_NAME = 67;
const BYTES_PER_SIGNATURE = 1000;

const digest = (purpose, ...parts) => unhex(hash(tag(purpose), ...parts));

/**
 * Returns the envelope of a signed claim, which any f+1 of a roster's operators can open together, and no f can. Each envelope has
 * a point of its own, so nothing in two of them shows that they have one sender. Only tests give `drawn`.
 */
export function seal(registry, roster, claim, drawn = draw(roster)) {
  const version = new Uint8Array(8);
  new DataView(version.buffer).setBigUint64(0, BigInt(roster.version));
  version.set([WHOLE, roster.operators.length]);
  const point = x25519.getPublicKey(drawn.secret);
  const shares = roster.operators.map((_, seat) => extend(drawn.shares, seat));
  const commitments = shares.map((share, seat) => digest('ark/envelope-share', point, Uint8Array.of(seat), share));
  const head = concat(version, point, ...commitments);

  const plain = pad(claim, head.length + shares.length * SHARE_BYTES);
  const body = ctr(digest('ark/envelope-key', ...drawn.shares), new Uint8Array(16)).encrypt(plain);

  const identity = identityFrom(head, body);
  const id = digest('ark/envelope-id', unhex(registry), Uint8Array.of(shardOf(claim.nameHash, roster.shards)), identity);
  const wrapped = roster.operators.map(({ sealingKey }, seat) => {
    const mask = digest('ark/envelope-wrap', x25519.getSharedSecret(drawn.secret, unhex(sealingKey)), id, Uint8Array.of(seat));
    return shares[seat].map((byte, i) => byte ^ mask[i]);
  });
  return concat(head, ...wrapped, body);
}

/** Returns the identity of an envelope that `seal` has made, by which operators name it. */
export function identityOf(envelope) {
  const seats = envelope[1];
  const headEnd = COMMITMENTS_AT + 32 * seats;
  return identityFrom(envelope.subarray(0, headEnd), envelope.subarray(headEnd + SHARE_BYTES * seats));
}

function identityFrom(head, body) {
  const commitments = Array.from({ length: head[1] }, (_, seat) => head.subarray(COMMITMENTS_AT + 32 * seat, COMMITMENTS_AT + 32 * (seat + 1)));
  return digest('ark/envelope-identity', head.subarray(1, COMMITMENTS_AT), rootOf(commitments), body);
}

/** Returns the root of the tree over some hashes, in which neighbours pair up and an odd one out moves up unchanged. */
function rootOf(level) {
  if (level.length === 1) return level[0];
  const left = level.filter((_, i) => i % 2 === 0);
  return rootOf(left.map((node, i) => (level[2 * i + 1] ? unhex(hash(Uint8Array.of(1), node, level[2 * i + 1])) : node)));
}

function draw({ operators }) {
  return { secret: randomBytes(32), shares: Array.from({ length: liarsAmong(operators.length) + 1 }, () => randomBytes(SHARE_BYTES)) };
}

/** Returns the plain body, which is as long as if the name were the longest, and makes the envelope pay for its signatures. */
function pad({ bytes, name, shares: signatures }, bytesBeforeBody) {
  const hidingName = 32 * Math.ceil((2 + bytes.length - name.length + LONGEST_NAME) / 32);
  const paying = signatures.length > 1 ? signatures.length * BYTES_PER_SIGNATURE - bytesBeforeBody : 0;
  const plain = new Uint8Array(Math.max(hidingName, paying));
  new DataView(plain.buffer).setUint16(0, bytes.length);
  plain.set(bytes, 2);
  return plain;
}

/** Returns a seat's share of the Reed-Solomon codeword that begins with the first seats' shares, by Lagrange's formula. */
function extend(first, seat) {
  const weights = first.map((_, i) => first.reduce((weight, _, m) => (m === i ? weight : times(weight, times(seat ^ m, inverse(i ^ m)))), 1));
  return first[0].map((_, at) => first.reduce((sum, share, i) => sum ^ times(share[at], weights[i]), 0));
}

/** Multiplies in GF(256). It uses masks and no branches or tables, since the shares are secret. */
function times(a, b) {
  let product = 0;
  for (let bit = 0; bit < 8; bit++) {
    product ^= a & -((b >> bit) & 1);
    a = (a << 1) ^ (0x11d & -(a >> 7));
  }
  return product;
}

function inverse(a) {
  let power = 1;
  for (let i = 0; i < 254; i++) power = times(power, a);
  return power;
}
