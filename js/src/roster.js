// Section 3 of docs/protocol.md: the roster and the genesis file.

import { concat, decode, encodeBytes, encodeInt, encodeList, need, ProofError, unhex, utf8 } from './codec.js';
import { parseRecord, ROSTER, soundKeys } from './record.js';

export const liarsAmong = (seats) => Math.floor((seats - 1) / 3);

export const quorumOf = (seats) => seats - liarsAmong(seats);

const operator = (r) => ({ name: r.text(64), country: r.text(8), key: r.key(), addrs: r.list(64, () => r.text(255)) });

export function parseRoster(record) {
  const { label, operators } = decode(record.data, (r) => ({ label: r.text(255), operators: r.list(16, operator) }));
  const seats = operators.length;
  need(record.name === ROSTER && seats >= 4, 'a roster needs at least 4 operators');
  need(record.owner.keys.length === seats && record.owner.threshold === quorumOf(seats), 'a quorum of offline keys must own the roster');
  need(soundKeys(operators.map((o) => o.key)), "an operator's key is repeated or of small order");
  const shards = operators[0].addrs.length;
  need(shards > 0 && operators.every((o) => o.addrs.length === shards), 'each operator needs one address for each shard');
  return { version: record.version, label, operators, shards, record };
}

/** Reads the roster in record, and checks that its contents may follow current's. */
export function successor(current, record) {
  const next = parseRoster(record);
  const fixed = next.label === current.label && next.shards === current.shards && next.operators.length === current.operators.length;
  need(fixed, 'the label, seats and shards are fixed at genesis');
  const changed = next.operators.filter((o, seat) => o.key !== current.operators[seat].key || record.owner.keys[seat] !== current.record.owner.keys[seat]);
  need(changed.length <= 1, 'seats change hands one at a time');
  return next;
}

function firstRecord({ label, operators }) {
  const text = (s) => encodeBytes(utf8(s));
  const key = (digits) => concat(encodeInt(1), unhex(digits));
  const data = concat(text(label), encodeList(operators, (o) => concat(text(o.name), text(o.country), key(o.key), encodeList(o.addrs, text))));
  const owner = concat(encodeInt(quorumOf(operators.length)), encodeList(operators, (o) => key(o.offline_key)));
  return parseRecord(concat(encodeInt(1), text(ROSTER), encodeInt(1), owner, encodeBytes(data), encodeInt(0)));
}

/** Reads a genesis file, already parsed as JSON, and checks it against its own id. */
export function parseGenesis(file) {
  let record;
  try {
    record = firstRecord(file);
  } catch {
    throw new ProofError('malformed', 'this is not a genesis file');
  }
  need(record.digest === file.id, 'the genesis file does not match its id; it has been edited');
  const roster = parseRoster(record);
  const imported = file.imported ?? [];
  need(Array.isArray(imported) && [0, roster.shards].includes(imported.length), 'the genesis file must list one imported checkpoint for each shard');
  return { id: record.digest, roster, imported };
}
