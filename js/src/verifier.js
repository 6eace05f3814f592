// The checks of sections 3 to 7 of docs/protocol.md.

import { concat, decode, encodeInt, hash, hex, inList, need, parent, tagged, unhex, verifySignature, ZERO } from './codec.js';
import { parseGenesis } from './genesis.js';
import * as layout from './layout.js';
import { follows, hashName, shardOf, verifyRecord } from './record.js';
import { liarsAmong, quorumOf, successor } from './roster.js';

const KINDS = ['vote', 'endorsement', 'proposal'];
const CHECKPOINT = hashName('@checkpoint');
const REMEMBERED_SIGNATURES = 4096;

/** Makes the ask for one canonical name, with a new nonce. Send `nonce` to the mirror, and keep `bytes` for Verifier.answer. */
export function newAsk(name) {
  const nonce = crypto.getRandomValues(new Uint8Array(16));
  return { nonce: hex(nonce), bytes: concat(nonce, encodeInt(1), unhex(hashName(name))) };
}

const same = (a, b) => a.nameHash === b.nameHash && a.version === b.version && a.digest === b.digest;

const holds = ({ header, index, path }, entry) => inList(header.root, entry.raw, index, header.count, path);

/** Returns the name's leaf under root, or null if the name is proven absent. */
function leafOf({ siblings, end }, root, nameHash) {
  need(siblings.length % 32 === 0, 'a path holds part of a sibling');
  const name = unhex(nameHash);
  let digest = end ? hash(Uint8Array.of(2), end.raw) : ZERO;
  for (let depth = siblings.length / 32 - 1; depth >= 0; depth--) {
    const sibling = hex(siblings.subarray(32 * depth, 32 * depth + 32));
    digest = name[depth >> 3] & (128 >> (depth & 7)) ? parent(sibling, digest) : parent(digest, sibling);
  }
  need(digest === root, "the path does not lead to the checkpoint's root");
  return end?.nameHash === nameHash ? end : null;
}

/** Checks what the operators of one registry sign. Each method takes bytes, and returns what they prove or throws a ProofError. */
export class Verifier {
  #rosters;
  #good = new Set();

  /** genesisText is the text of the genesis file. It is all that is taken on trust. */
  constructor(genesisText) {
    const { id, roster, imported } = parseGenesis(genesisText);
    const seats = roster.operators.length;
    Object.assign(this, { id, imported, seats, shards: roster.shards, quorum: quorumOf(seats), liars: liarsAmong(seats) });
    this.#rosters = [roster];
  }

  /** The newest roster known. */
  get roster() {
    return this.#rosters.at(-1);
  }

  /** Moves on through a change to the roster, and reports whether it was new. */
  follow(bytes) {
    const { record } = decode(bytes, layout.certified);
    if (record.version <= this.roster.version) return false;
    verifyRecord(this.id, record, this.roster.record);
    const next = successor(this.roster, record);
    this.certified(bytes);
    this.#rosters.push(next);
    return true;
  }

  /** Returns the record, which is the one record of its slot but need not be the newest. */
  certified(bytes) {
    const { record, later, certificate, checkpoint, path } = decode(bytes, layout.certified);
    const newest = later.reduce((prev, next) => {
      need(follows(next, prev), 'a later version does not follow the one before');
      return next;
    }, record);
    const shard = shardOf(newest.nameHash, this.shards);
    if (certificate) {
      this.#certificate(certificate, shard, newest);
      return record;
    }
    need(checkpoint.shard === shard, 'the name is in another shard');
    const leaf = leafOf(path, checkpoint.root, newest.nameHash);
    need(leaf && same(leaf, newest), 'the checkpoint does not hold this record');
    this.#checkpoint(checkpoint);
    return record;
  }

  /** Returns the checkpoint. */
  checkpoint(bytes) {
    return this.#checkpoint(decode(bytes, layout.checkpoint));
  }

  /**
   * Applies the reader's rule to an answer with one item, and returns {record, vouchers}; the record is null if the name
   * has never been claimed. passed(step, findings) is called after each of checkpoint, statements, path, record and fresh.
   * An answer that is only authentic passes the first four, and then throws with the verdict not-fresh.
   */
  answer(askBytes, bytes, passed = () => {}) {
    const ask = decode(askBytes, layout.ask);
    const answer = decode(bytes, layout.answer);
    const { checkpoint, statements, items: [item] } = answer;
    need(answer.items.length === 1 && item.position < ask.names.length, 'the answer is not for one name that was asked');
    const { record, certificate } = item;
    const nameHash = ask.names[item.position];

    need(shardOf(nameHash, this.shards) === checkpoint.shard, 'the name is in another shard');
    passed('checkpoint', this.#checkpoint(checkpoint));

    for (const statement of statements) this.#statement(statement, ask, answer);
    passed('statements', statements);

    const leaf = leafOf(item.path, checkpoint.root, nameHash);
    passed('path', { leaf, depth: item.path.siblings.length / 32 });

    if (certificate) {
      need(record?.nameHash === nameHash && record.version > (leaf?.version ?? 0), "the record is not a later one than the checkpoint's");
      this.#certificate(certificate, checkpoint.shard, record);
    } else {
      need(record && leaf ? same(record, leaf) : record === leaf, 'the record is not the one in the checkpoint');
    }
    passed('record', item);

    const vouchers = this.#vouchers(answer, item);
    passed('fresh', vouchers);
    return { record, vouchers };
  }

  /** Returns who lied, and how. */
  evidence(bytes) {
    const sides = decode(bytes, layout.evidence);
    for (const side of sides) {
      need(!side.entry || holds(side, side.entry), 'the entry is not in the batch');
      this.#header(side.header);
    }
    const [{ header: a, entry: x }, { header: b, entry: y }] = sides;
    const oneVoice = a.seat === b.seat && this.#signer(a).key === this.#signer(b).key && a.shard === b.shard && a.incarnations[a.seat] === b.incarnations[b.seat];
    const clash = x
      ? x.kind === y.kind && x.nameHash === y.nameHash && x.version === y.version && x.round === y.round && x.digest !== y.digest
      : a.number === b.number && a.number > 0 && hex(a.raw) !== hex(b.raw);
    need(oneVoice && clash, 'an honest operator could have signed both');
    return {
      seat: a.seat,
      operator: this.#signer(a),
      lie: x ? `signed two ${KINDS[x.kind]}s for one slot in round ${x.round}` : `signed two batches numbered ${a.number}`,
      digests: x ? [x.digest, y.digest] : [a.root, b.root],
    };
  }

  #signer({ roster, seat }) {
    need(roster <= this.#rosters.length, `signed under roster ${roster}, which is not known`, 'unknown-roster');
    need(roster >= 1 && seat < this.seats, `roster ${roster} has no seat ${seat}`);
    return this.#rosters[roster - 1].operators[seat];
  }

  #signature(purpose, signed) {
    const { key } = this.#signer(signed);
    const message = tagged(purpose, this.id, signed.raw);
    const id = hash(message, signed.signature);
    need(this.#good.has(id) || verifySignature(key, message, signed.signature), `bad signature of operator ${signed.seat}`);
    if (this.#good.size >= REMEMBERED_SIGNATURES) this.#good.clear();
    this.#good.add(id);
  }

  #header(header) {
    need(header.incarnations.length === this.seats, `a header must list ${this.seats} incarnations`);
    this.#signature('ark/batch', header);
  }

  #certificate(quorum, shard, subject) {
    need(quorum && KINDS[quorum.entry.kind] === 'endorsement' && same(quorum.entry, subject), 'the certificate is for something else');
    need(quorum.members.length === this.quorum, `a certificate needs ${this.quorum} operators, and this has ${quorum.members.length}`);
    const headers = quorum.members.map((member) => {
      need(member.header.shard === shard && holds(member, quorum.entry), `operator ${member.header.seat} did not say that, in this shard`);
      this.#header(member.header);
      return member.header;
    });
    headers.forEach((a, i) => {
      need(i === 0 || headers[i - 1].seat < a.seat, 'seats are repeated or out of order');
      need(a.roster === headers[0].roster, 'a certificate mixes rosters');
      need(headers.every((b) => b.incarnations[a.seat] <= a.incarnations[a.seat]), `operator ${a.seat} has since lost its memory`);
    });
    const seated = (h) => this.#signer(h).key === this.roster.operators[h.seat].key;
    need(headers.every(seated), 'signed by a key that has left the roster', 'retired');
  }

  #checkpoint(k) {
    need(k.shard < this.shards, `there is no shard ${k.shard}`);
    if (k.number > 0) {
      this.#certificate(k.certificate, k.shard, { nameHash: CHECKPOINT, version: k.number, digest: k.digest });
    } else {
      const expected = this.imported.length > 0 ? k.digest === this.imported[k.shard] : k.raw.subarray(1).every((byte) => byte === 0);
      need(expected && !k.certificate, 'checkpoint 0 is not the one in the genesis file');
    }
    return k;
  }

  #statement(s, ask, answer) {
    const relevant = s.shard === answer.checkpoint.shard && s.roster === answer.statements[0].roster;
    need(relevant && inList(s.question, ask.raw, answer.index, s.asks, answer.path), `operator ${s.seat}'s statement answers another question`);
    const places = s.exceptions.map((e) => e.ask * 4096 + e.position);
    need(places.every((place, i) => i === 0 || places[i - 1] < place), 'exceptions are out of order');
    this.#signature('ark/statement', s);
  }

  #vouchers({ index, statements, checkpoint }, { position, record }) {
    const fresh = (condition, message) => need(condition, message, 'not-fresh');
    fresh(statements.every((s) => s.roster === this.roster.version), 'the statements are of a roster that has been replaced');
    const unmet = (e) => e.ask === index && e.position === position && e.version > (record?.version ?? 0);
    const vouchers = new Set(statements.filter((s) => s.checkpoint <= checkpoint.number && !s.exceptions.some(unmet)).map((s) => s.seat));
    fresh(vouchers.size >= this.quorum, `${vouchers.size} of the ${this.quorum} operators needed vouch for it`);
    return [...vouchers];
  }
}
