// Section 10 of docs/protocol.md: what a verifier makes of a vector.

import { readFileSync } from 'node:fs';

const published = JSON.parse(readFileSync(new URL('../../docs/vectors.json', import.meta.url)));

const FOR_OPERATORS = ['claim', 'batch', 'signed', 'quorum'];

export const vectors = published.vectors.filter((vector) => !FOR_OPERATORS.includes(vector.type));

/** Returns a function that judges vectors with the given exports of src/. Any error but a ProofError escapes: no input may crash it. */
export function newJudge({ decode, encodeFile, need, parseRecord, ProofError, unhex, Verifier, verifyRecord, verifySignature }) {
  function following({ genesis = published.genesis, follow = 0 }) {
    const verifier = new Verifier(JSON.stringify(genesis));
    verifier.follow(...published.changes.slice(0, follow).map(unhex));
    return verifier;
  }

  const handedOver = ({ follow = 0 }) => new Verifier(JSON.stringify(published.genesis), encodeFile({ changes: published.changes.slice(0, follow).map(unhex) }));

  // Vectors that cannot move a verifier on to another roster share one, to spare the checks of signatures.
  const verifiers = [];
  const shared = (vector) => (vector.genesis ? following(vector) : (verifiers[vector.follow ?? 0] ??= following(vector)));

  const checks = {
    integer: (bytes) => decode(bytes, (r) => r.int()),
    signature: (bytes, { key, message }) => need(verifySignature(key, unhex(message), bytes)),
    record(bytes, { previous }) {
      const record = parseRecord(bytes);
      verifyRecord(published.genesis.id, record, previous ? parseRecord(unhex(previous)) : null);
      return record.version;
    },
    genesis: (_, { text }) => new Verifier(text).seats,
    certified: (bytes, vector) => shared(vector).certified(bytes).version,
    loss: (bytes, vector) => shared(vector).loss(bytes, unhex(vector.message), parseRecord(unhex(vector.previous))),
    checkpoint: (bytes, vector) => shared(vector).checkpoint(bytes).number,
    roster(bytes, vector) {
      const verifier = following(vector);
      verifier.follow(bytes);
      return verifier.roster.version;
    },
    hearsay(bytes, vector) {
      const { lists, then } = decode(bytes, (r) => ({ lists: r.list(16, () => r.list(4096, () => r.bytes(2 ** 20))), then: r.bytes(2 ** 20) }));
      const verifier = handedOver(vector);
      for (const changes of lists) {
        try {
          verifier.follow(...changes);
        } catch (error) {
          if (!(error instanceof ProofError)) throw error;
        }
      }
      verifier.certified(then);
      return verifier.roster.version;
    },
    answer: (bytes, vector) => shared(vector).answer(unhex(vector.ask), bytes).record?.version,
    history(bytes, vector) {
      const records = decode(bytes, (r) => r.list(2 ** 20, () => parseRecord(r.bytes(65536))));
      shared(vector).history(records);
      return records.length;
    },
    evidence: (bytes, vector) => shared(vector).evidence(bytes).seat,
    file(_, vector) {
      const { records, lookups, lies } = following(vector).file(vector.text);
      return records.length + lookups.length + lies.length;
    },
  };

  return (vector) => {
    try {
      return { verdict: 'ok', value: checks[vector.type](unhex(vector.bytes ?? ''), vector) ?? 0 };
    } catch (error) {
      if (!(error instanceof ProofError)) throw error;
      return { verdict: error.verdict, value: 0 };
    }
  };
}
