// The structures of sections 4 to 7 of docs/protocol.md. Decoding checks form and bounds; it verifies nothing.

import { hash, tag, wellFormed } from './codec.js';
import { parseRecord, share } from './record.js';

const digests = (r) => r.list(32, () => r.digest());

const record = (r) => parseRecord(r.bytes(65536));

const slotAndDigest = (r) => ({ nameHash: r.digest(), version: r.int(), digest: r.digest() });

// The kinds of entry that a reader meets in a certificate. The others run the log, and reach a reader only in evidence.
export const [EARLY, WINNERS, CHECKPOINT] = [0, 1, 2];

const entry = (r) =>
  r.keeping(() => {
    const kind = r.int(7);
    return { kind, nameHash: kind === EARLY ? r.digest() : null, number: r.int(), round: r.int(), digest: r.digest() };
  });

const withSignature = (r, fields) => ({ ...r.keeping(fields), signature: r.fixed(64) });

const header = (r) =>
  withSignature(r, () => ({ shard: r.int(63), roster: r.int(), epoch: r.int(), seat: r.int(15), number: r.int(), count: r.int(4096), root: r.digest() }));

const member = (r) => ({ header: header(r), index: r.int(4095), path: digests(r) });

const place = (r) => ({ count: r.int(256), index: r.int(255), path: digests(r) });

function quorum(r) {
  const said = entry(r);
  return { entry: said, place: said.kind === WINNERS ? place(r) : null, members: r.list(16, member) };
}

export const loss = (r) => ({
  height: r.int(),
  list: r.int(2 ** 20 - 1),
  place: place(r),
  vouchers: r.list(16, () => ({ leftOut: r.int(2 ** 32 - 1), ...member(r) })),
});

const TIMED = 64; // is added to the shard's number in a checkpoint that ends with a time

function checkpointFields(r) {
  const head = r.int(2 * TIMED - 1);
  const k = {
    shard: head % TIMED,
    number: r.int(),
    prev: r.digest(),
    listed: r.digest(),
    names: r.int(),
    root: r.digest(),
    pages: r.int(),
    logRoot: r.digest(),
    fold: r.digest(),
    time: head >= TIMED ? r.int() : null,
  };
  wellFormed(k.time !== 0, 'a checkpoint states the time 0');
  return k;
}

function bareCheckpoint(r) {
  const k = r.keeping(() => checkpointFields(r));
  return { ...k, digest: hash(tag('ark/checkpoint'), k.raw) };
}

export const checkpoint = (r) => ({ ...bareCheckpoint(r), certificate: r.option(quorum) });

const restart = (r) => ({ from: r.int(), kept: r.int(), checkpoint: bareCheckpoint(r) });

const rescue = (r) => ({ ...r.keeping(() => ({ restarts: r.list(64, restart) })), shares: r.list(16, share) });

export const leaf = (r) => r.keeping(slotAndDigest);

const path = (r) => ({ siblings: r.bytes(8192), end: r.option(leaf) });

export function certified(r) {
  const c = { record: record(r), later: r.list(2 ** 20, record), certificate: null };
  const proofs = [() => ({ checkpoint: checkpoint(r), path: path(r) }), () => ({ certificate: quorum(r) }), () => ({ rescue: rescue(r) })];
  return { ...c, ...proofs[r.int(2)]() };
}

export const ask = (r) => ({ nonce: r.fixed(16), names: r.list(4096, () => r.digest()) });

const statement = (r) =>
  withSignature(r, () => ({
    shard: r.int(63),
    roster: r.int(),
    seat: r.int(15),
    asks: r.int(4096),
    question: r.digest(),
    checkpoint: r.int(),
    exceptions: r.list(4096, () => ({ ask: r.int(4095), position: r.int(4095), version: r.int() })),
  }));

export const shown = (r) => ({ record: r.option(record), certificate: r.option(quorum) });

const item = (r) => ({ position: r.int(4095), path: path(r), ...shown(r) });

export const answer = (r) => ({
  index: r.int(4095),
  path: digests(r),
  statements: r.list(16, statement),
  checkpoint: checkpoint(r),
  items: r.list(4096, item),
});

export const lookup = (r) => ({ name: r.text(255), nonce: r.fixed(16), answer: r.keeping(answer) });

export function evidence(r) {
  const side = r.int(1) ? () => ({ entry: entry(r), ...member(r) }) : () => ({ entry: null, header: header(r) });
  return [side(), side()];
}
