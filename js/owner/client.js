// Reading and writing over HTTP, by the rules of the Go client. Nothing that a server says is believed without its proof.

import { base64 } from '@scure/base';

import { concat, hex, ProofError } from '../src/codec.js';
import { canonical, encodeFile, newAsk } from '../src/index.js';
import { shardOf } from '../src/record.js';
import { canSign } from './keys.js';
import { gather, seatMirrors } from './seats.js';
import { noticeOf, signRecord } from './sign.js';

const ATTEMPTS = 3;
const PAUSE_MS = 1000; // between two attempts, and at random up to as much again
const HEDGE_MS = 1500; // how late the first mirrors may be before all the others are asked
const WRITE_MS = 20_000; // longer than a mirror works on a write
const READ_MS = 8000;
// How long a notice is relied on once it is ripe. With the longest wait that leaves 2.5 s of its life for the claim to spread.
const STANDS_MS = 5000;
const MAX_REPLY_BYTES = 4 << 20;

/** Another record has the place. It is `record`, which is verified. */
export class LostError extends Error {
  constructor(record) {
    super(`another record is version ${record.version} of ${record.name}`);
    this.record = record;
  }
}

/** Nothing was written. */
export class RefusedError extends Error {}

/** Too few seats' mirrors are known to protect a claim. The name has not left this program. */
export class TooFewSeats extends RefusedError {}

/** The record has left, and may yet be saved. It is safe to make the same call again. */
export class UnknownError extends Error {}

const holds = (record, { owner, data }) =>
  record.owner.threshold === owner.threshold && record.owner.keys.join() === owner.keys.join() && hex(record.data) === hex(data);

const reasons = (errors) => [...new Set(errors.map((error) => error.message))].slice(0, 3).join('; ') || 'no reply in time';

/**
 * A Client asks one gateway, which may lie, and the seats' mirrors that it finds through that.
 *
 * Each write returns {record, certificate}, with the text of a file for `ark verify`, or throws one of the errors above. Its
 * options are `progress`, which is called with {stage: 'seats' | 'notice' | 'sent' | 'forged' | 'confirm', have, need}, and
 * `ownGateway`, which hands a claim to the gateway alone. That lets the gateway take the name for itself.
 */
export class Client {
  /** The changes to the roster that have been followed, in base64. Keep them, and give them to the next Client's follow. */
  changes = [];
  #seats = [];

  constructor({ verifier, gateway, onChanges = () => {} }) {
    Object.assign(this, { verifier, gateway, onChanges });
  }

  follow(changes) {
    const before = this.changes.length;
    for (const change of changes ?? []) if (this.verifier.follow(base64.decode(change))) this.changes.push(change);
    if (this.changes.length === before) return;
    this.#seats = this.#seats.filter(({ seat, operator }) => this.verifier.roster.operators[seat].key === operator);
    this.onChanges(this.changes);
  }

  /** Returns the newest record of a canonical name, proven fresh, or null if it was never claimed. This shows the name. */
  async lookup(name) {
    const { nonce, bytes } = newAsk(name);
    const mirrors = [{ url: this.gateway }, ...this.#seats];
    const { results, errors } = await gather(mirrors, { need: 1, width: 1, hedgeMS: HEDGE_MS, limitMS: READ_MS }, async ({ url }, signal) => {
      const reply = await this.#call(url, `names/${name}?nonce=${nonce}`, signal);
      return this.verifier.answer(bytes, base64.decode(reply.answer)).record;
    });
    if (results.length === 0) throw new Error(`no fresh answer: ${reasons(errors)}`);
    return results[0];
  }

  /**
   * Registers a name, without looking it up first. It succeeds if the name had this owner and data at some moment during the
   * call. The certificate is null if that was so before, at a later version than 1.
   */
  async claim(typed, owner, data, keys, options = {}) {
    const wanted = { name: canonical(typed), owner, data };
    if (!wanted.name) throw new RefusedError(`${typed} is not a name`);
    const first = await this.#decide(await this.#sign(wanted, null, keys), options);

    // The certificate may be old, even if it is of this very record. Only a lookup says who has the name now.
    options.progress?.({ stage: 'confirm' });
    const now = await this.lookup(wanted.name).catch(() => null);
    if (!now) throw new UnknownError('version 1 is decided, but the name’s newest version could not be read');
    if (holds(now, wanted)) return now.version === 1 ? first : { record: now, certificate: null };
    if (now.owner.keys.length > 0) throw new LostError(now);
    return this.#save(wanted, now, keys, options);
  }

  /** Replaces the data that a name has in the record `from`. If another record follows that one, this throws a LostError. */
  set(from, data, keys, options = {}) {
    return this.#save({ ...from, data }, from, keys, options);
  }

  /** Hands a name, with the data that it has in `from`, to a new owner. See set. */
  transfer(from, owner, keys, options = {}) {
    return this.#save({ ...from, owner }, from, keys, options);
  }

  async #sign(wanted, from, keys) {
    try {
      const { owner } = wanted;
      if (owner !== from?.owner && (owner.keys.length === 0 || !owner.keys.every(canSign))) throw new Error('nobody could sign for the new owner');
      return await signRecord(this.verifier.id, wanted, from, keys);
    } catch (cause) {
      throw new RefusedError(cause.message, { cause });
    }
  }

  async #save(wanted, from, keys, options) {
    const outcome = await this.#decide(await this.#sign(wanted, from, keys), options);
    if (outcome.record.prev !== from.digest || !holds(outcome.record, wanted)) throw new LostError(outcome.record);
    return outcome;
  }

  /** Sends a record, and returns the verified outcome of its slot, whoever has won that. */
  async #decide(record, { progress = () => {}, ownGateway = false }) {
    let [failure, hasLeft] = [null, false];
    for (let attempt = 0; attempt < ATTEMPTS; attempt++) {
      if (attempt > 0) await new Promise((wake) => setTimeout(wake, PAUSE_MS * (1 + Math.random())));
      progress({ stage: 'seats' });
      if (attempt > 0 || this.#seats.length <= this.verifier.liars) await this.#findSeats();
      let audience;
      try {
        audience = await this.#audience(record, ownGateway, progress);
      } catch (error) {
        failure = error;
        continue;
      }
      const { results, errors } = await this.#reveal(record, audience, progress);
      if (results.length > 0) return results[0];
      // A record is bad if more seats say so than can lie.
      const refusals = errors.filter(({ status, path }) => path === 'seat/records' && (status === 400 || status === 422));
      if (refusals.length > this.verifier.liars) throw new RefusedError(reasons(refusals));
      [failure, hasLeft] = [new Error(reasons(errors)), true];
    }
    throw hasLeft ? new UnknownError(failure.message) : failure;
  }

  /**
   * A gateway could show the liars and one honest seat, on which all would then hang. So if it shows less than a quorum, the
   * seats that it shows are asked for the rest. That can go on while a claim waits.
   */
  async #findSeats() {
    await this.#learnFrom(this.gateway);
    if (this.#seats.length >= this.verifier.quorum) return;
    const asked = Promise.all(this.#seats.map(({ url }) => this.#learnFrom(url)));
    if (this.#seats.length <= this.verifier.liars) await asked;
  }

  async #learnFrom(url) {
    const reply = await this.#call(url, 'mirrors', AbortSignal.timeout(READ_MS)).catch(() => null);
    const found = Array.isArray(reply?.mirrors) ? seatMirrors(this.verifier, reply.mirrors) : [];
    this.#seats = [...found, ...this.#seats.filter(({ seat }) => !found.some((mirror) => mirror.seat === seat))];
  }

  /** Returns the mirrors that a record may be shown to, in order. For a claim, that takes a notice and a wait. */
  async #audience(record, ownGateway, progress) {
    const gateway = { url: this.gateway };
    if (record.version > 1) return [...this.#seats, gateway]; // only the owner can sign a rival, unless the name was released
    if (ownGateway) return [gateway];

    const need = this.verifier.liars + 1;
    if (this.#seats.length < need) throw new TooFewSeats(`a claim needs the mirrors of ${need} seats, and the gateway has shown ${this.#seats.length}`);
    const waitMS = this.verifier.roster.rules.noticeMS / 2;
    const limitMS = waitMS + STANDS_MS;
    const body = { notice: noticeOf(record), shard: shardOf(record.nameHash, this.verifier.shards) };
    const began = { clock: Date.now(), ticks: performance.now() };
    let have = 0;
    progress({ stage: 'notice', have, need });
    // An honest mirror replies only once the notice is ripe, and of `need` seats one is honest.
    const { results: holders, errors } = await gather(this.#seats, { need, width: need, hedgeMS: waitMS + HEDGE_MS, limitMS }, async (mirror, signal) => {
      await this.#call(mirror.url, 'seat/notices', signal, body);
      progress({ stage: 'notice', have: ++have, need });
      return mirror;
    });
    if (holders.length < need) throw new RefusedError(`${holders.length} of the ${need} seats needed took the notice: ${reasons(errors)}`);
    // No timer runs while a device sleeps, and the notice may have lapsed meanwhile.
    if (Math.max(Date.now() - began.clock, performance.now() - began.ticks) > limitMS) throw new RefusedError('the notice has lapsed');
    return [...holders, ...this.#seats.filter(({ seat }) => !holders.some((holder) => holder.seat === seat))];
  }

  #reveal(record, audience, progress) {
    progress({ stage: 'sent' });
    return gather(audience, { need: 1, width: this.verifier.liars + 1, hedgeMS: HEDGE_MS, limitMS: WRITE_MS }, async (mirror, signal) => {
      const body = { record: base64.encode(record.bytes) };
      const reply = await ('seat' in mirror
        ? this.#call(mirror.url, 'seat/records', signal, { ...body, first: mirror === audience[0] })
        : this.#call(mirror.url, 'records', signal, body));
      try {
        const bytes = base64.decode(reply.certified);
        const won = this.verifier.certified(bytes);
        if (won.name !== record.name || won.version !== record.version) throw new ProofError('invalid', 'it is for another name or version');
        return { record: won, certificate: encodeFile({ changes: this.changes.map((change) => base64.decode(change)), certificates: [bytes] }) };
      } catch (error) {
        if (!['retired', 'rescued'].includes(error.verdict)) progress({ stage: 'forged' }); // those are only out of date
        throw new Error(`a certificate did not verify (${error.message})`);
      }
    });
  }

  /** Returns the JSON of a reply. A body goes as plain text, since a preflight would make a claim late at the honest seat. */
  async #call(url, path, signal, body) {
    const request = { signal, cache: 'no-store', redirect: 'error', ...(body && { method: 'POST', body: JSON.stringify(body) }) };
    const response = await fetch(`${url.replace(/\/$/, '')}/v1/${path}`, request);
    const reply = JSON.parse(await boundedText(response));
    if (!response.ok && !reply.certified) throw Object.assign(new Error(String(reply.detail).slice(0, 200)), { status: response.status, path });
    this.follow(reply.roster_changes);
    return reply;
  }
}

async function boundedText(response) {
  const [reader, chunks] = [response.body.getReader(), []];
  for (let size = 0; size <= MAX_REPLY_BYTES; ) {
    const { value, done } = await reader.read();
    if (done) return new TextDecoder().decode(concat(...chunks));
    chunks.push(value);
    size += value.length;
  }
  await reader.cancel();
  throw new Error('a reply is too long');
}
