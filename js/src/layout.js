// The structures of sections 4 to 7 of docs/protocol.md. Decoding checks form and bounds; it verifies nothing.

import { hash, hex, tag, wellFormed } from './codec.js';
import { parseRecord, share } from './record.js';

const digests = (r) => r.list(32, () => r.digest());

const record = (r) => parseRecord(r.bytes(65536));

const slotAndDigest = (r) => ({ nameHash: r.digest(), version: r.int(), digest: r.digest() });

const entry = (r) => r.keeping(() => ({ kind: r.int(2), round: r.int(2 ** 20), ...slotAndDigest(r) }));

const withSignature = (r, fields) => ({ ...r.keeping(fields), signature: r.fixed(64) });

const origin = (r) => ({ shard: r.int(63), roster: r.int(), seat: r.int(15) });

function header(r) {
  const h = withSignature(r, () => ({
    ...origin(r),
    number: r.int(),
    incarnations: r.list(16, () => r.int()),
    count: r.int(16384),
    root: r.digest(),
  }));
  wellFormed(h.seat < h.incarnations.length, 'a header has no incarnation for its own seat');
  return h;
}

const place = (r) => r.keeping(() => ({ count: r.int(256), index: r.int(255), path: digests(r) }));

function selection(r, count) {
  const bytes = r.fixed(Math.ceil(count / 8));
  wellFormed(bytes[count >> 3] >> (count & 7) === 0, 'a selection goes beyond its bundle');
  return bytes;
}

const PLAIN = 0;
const NEW_PLACE = 1;

/** Reads a member. One that is by a run has a place, which it need not spell if that is `last`, the latest in its quorum. */
function member(r, last) {
  const m = { header: header(r), index: r.int(16383), path: digests(r) };
  const form = r.int(2);
  if (form === PLAIN) return m;
  m.place = form === NEW_PLACE ? place(r) : last;
  wellFormed(m.place, 'a member has the place before, and there is none');
  wellFormed(m.place === last || !last || hex(m.place.raw) !== hex(last.raw), 'a member repeats the place before');
  return { ...m, selected: selection(r, m.place.count) };
}

function quorum(r) {
  let last;
  function next() {
    const m = member(r, last);
    last = m.place ?? last;
    return m;
  }
  return { entry: entry(r), members: r.list(16, next) };
}

function bareCheckpoint(r) {
  const k = r.keeping(() => ({
    shard: r.int(63),
    number: r.int(),
    prev: r.digest(),
    listed: r.digest(),
    names: r.int(),
    root: r.digest(),
    pages: r.int(),
    logRoot: r.digest(),
  }));
  return { ...k, digest: hash(tag('ark/checkpoint'), k.raw) };
}

export const checkpoint = (r) => ({ ...bareCheckpoint(r), certificate: r.option(quorum) });

const restart = (r) => ({ from: r.int(), kept: r.int(), checkpoint: bareCheckpoint(r) });

const rescue = (r) => ({ ...r.keeping(() => ({ restarts: r.list(64, restart) })), shares: r.list(16, share) });

const path = (r) => ({ siblings: r.bytes(8192), end: r.option(() => r.keeping(slotAndDigest)) });

export function certified(r) {
  const c = { record: record(r), later: r.list(2 ** 20, record), certificate: null };
  const proofs = [() => ({ checkpoint: checkpoint(r), path: path(r) }), () => ({ certificate: quorum(r) }), () => ({ rescue: rescue(r) })];
  return { ...c, ...proofs[r.int(2)]() };
}

export const ask = (r) => r.keeping(() => ({ nonce: r.fixed(16), names: r.list(4096, () => r.digest()) }));

const statement = (r) =>
  withSignature(r, () => ({
    ...origin(r),
    asks: r.int(4096),
    question: r.digest(),
    checkpoint: r.int(),
    exceptions: r.list(4096, () => ({ ask: r.int(4095), position: r.int(4095), version: r.int() })),
  }));

const item = (r) => ({ position: r.int(4095), path: path(r), record: r.option(record), certificate: r.option(quorum) });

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
