// Section 3 of docs/protocol.md: the roster.

import { decode, need, orInvalid } from './codec.js';
import { ROSTER, soundKeys } from './record.js';

export const liarsAmong = (seats) => Math.floor((seats - 1) / 3);

export const quorumOf = (seats) => seats - liarsAmong(seats);

const operator = (r) => ({ name: r.text(64), country: r.text(8), key: r.key(), addrs: r.list(64, () => r.text(255)) });

const rules = (r) => ({ noticeMS: r.int(5000), claimBytes: r.int(2 ** 31 - 1), updateBytes: r.int(2 ** 31 - 1), burstSeconds: r.int(2 ** 31 - 1) });

const data = (r) => ({ label: r.text(255), rules: rules(r), operators: r.list(16, operator) });

export function parseRoster(record) {
  const { label, rules, operators } = orInvalid(() => decode(record.data, data));
  need(rules.claimBytes >= 10000 && rules.updateBytes >= 10000 && rules.burstSeconds > 0, 'the rules leave a seat too little to spend');
  const seats = operators.length;
  need(record.name === ROSTER && seats >= 4, 'a roster needs at least 4 operators');
  need(record.owner.keys.length === seats && record.owner.threshold === quorumOf(seats), 'a quorum of offline keys must own the roster');
  need(soundKeys(operators.map((o) => o.key)), "an operator's key is repeated or of small order");
  const shards = operators[0].addrs.length;
  need(shards > 0 && operators.every((o) => o.addrs.length === shards), 'each operator needs one address for each shard');
  return { version: record.version, label, rules, operators, shards, record };
}

/** Reads the roster in record, and checks that its contents may follow current's. In a rescue, any seats may change hands. */
export function successor(current, record, inRescue) {
  const next = parseRoster(record);
  const fixed = next.label === current.label && next.shards === current.shards && next.operators.length === current.operators.length;
  need(fixed, 'the label, seats and shards are fixed at genesis');
  const changed = next.operators.filter((o, seat) => o.key !== current.operators[seat].key || record.owner.keys[seat] !== current.record.owner.keys[seat]);
  need(inRescue || changed.length <= 1, 'seats change hands one at a time');
  return next;
}
