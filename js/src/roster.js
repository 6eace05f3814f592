// Section 3 of docs/protocol.md: the roster.

import { x25519 } from '@noble/curves/ed25519.js';

import { decode, hex, need, orInvalid, ProofError, unhex } from './codec.js';
import { opening } from './opening.js';
import { ROSTER, soundKeys } from './record.js';

export const liarsAmong = (seats) => Math.floor((seats - 1) / 3);

export const quorumOf = (seats) => seats - liarsAmong(seats);

const operator = (r) => ({ name: r.text(64), country: r.text(8), key: r.key(), sealingKey: r.digest(), addrs: r.list(64, () => r.text(255)) });

const rules = (r) => ({ claimBytes: r.int(2 ** 31 - 1), updateBytes: r.int(2 ** 31 - 1), rejoinCheckpoints: r.int(2 ** 31 - 1), unicode: r.text(16) });

function data(r) {
  const roster = { label: r.text(255), rules: rules(r), operators: r.list(16, operator) };
  const listsRelays = r.at < r.input.length;
  for (const o of roster.operators) o.relays = listsRelays ? r.list(8, () => r.text(255)) : [];
  return { ...roster, rules: { ...roster.rules, ...opening(r), ...revision(r, roster.rules.unicode) } };
}

/** Reads the end of a roster. Before revision 3 there was no such field, and "+2" after the version of Unicode stood for 2. */
function revision(r, unicode) {
  if (r.at === r.input.length) return /.\+2$/s.test(unicode) ? { revision: 2, unicode: unicode.slice(0, -2) } : { revision: 1 };
  const stated = r.int(2 ** 31 - 1);
  need(stated >= 3, 'a revision before the third has no field');
  r.extensions();
  return { revision: stated };
}

/** A sealing key has several spellings, so keys are compared by what each shares with one fixed secret. */
function fingerprint({ sealingKey }) {
  try {
    return hex(x25519.getSharedSecret(new Uint8Array(32), unhex(sealingKey)));
  } catch {
    throw new ProofError('invalid', "an operator's sealing key is of small order");
  }
}

export function parseRoster(record) {
  const { label, rules, operators } = orInvalid(() => decode(record.data, data));
  need(rules.claimBytes >= 10000 && rules.updateBytes >= 10000, 'the rules leave a lane too little to carry');
  need(rules.rejoinCheckpoints > 0 && rules.unicode !== '', 'the rules need a wait between rejoinings, and a version of Unicode');
  const seats = operators.length;
  need(record.name === ROSTER && seats >= 4, 'a roster needs at least 4 operators');
  need(record.owner.keys.length === seats && record.owner.threshold === quorumOf(seats), 'a quorum of offline keys must own the roster');
  need(soundKeys(operators.map((o) => o.key)), "an operator's key is repeated or of small order");
  need(new Set(operators.map(fingerprint)).size === seats, 'one secret opens the sealing keys of two operators');
  const shards = operators[0].addrs.length;
  need(shards > 0 && operators.every((o) => o.addrs.length === shards), 'each operator needs one address for each shard');
  return { version: record.version, label, rules, operators, shards, record };
}

/** Reads the roster in record, and checks that its contents may follow current's. In a rescue, any seats may change hands. */
export function successor(current, record, inRescue) {
  const next = parseRoster(record);
  const fixed = next.label === current.label && next.shards === current.shards && next.operators.length === current.operators.length;
  need(fixed, 'the label, seats and shards are fixed at genesis');
  const keysOf = ({ operators, record: { owner } }, seat) => [operators[seat].key, operators[seat].sealingKey, owner.keys[seat]].join();
  const changed = next.operators.filter((_, seat) => keysOf(next, seat) !== keysOf(current, seat));
  need(inRescue || changed.length <= 1, 'seats change hands one at a time');
  return next;
}
