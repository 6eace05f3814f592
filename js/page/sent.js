// The edits and transfers that have left this browser and have no known outcome. Any server that has one can have it saved until another
// record takes its version, so the owner must hear of it in every tab, and after a restart.

import { requestID } from '../owner/sign.js';
import { hex } from '../src/codec.js';
import { button, h, verdict } from './dom.js';
import { versionsBefore } from './history.js';
import { showChanges, showOwner } from './record.js';
import { keysHeld } from './standing.js';
import { Notes } from './storage.js';

/** How far back a name's history is read for the outcome of a change. */
const MOST_VERSIONS = 1000;

/** @typedef {import('./history.js').Version} Version */
/** @typedef {{threshold: number, keys: string[]}} Owner */
/** @typedef {{name: string, version: number, prev: string, from: Owner, owner: Owner, text: string, request?: string, isDraft?: boolean}} Sent `from` is the owner that has signed it */

/** @type {(record: {data: Uint8Array}) => string} */
export const textOf = ({ data }) => new TextDecoder().decode(data);

/** @type {(a: Owner, b: Owner) => boolean} */
export const sameOwner = (a, b) => a.threshold === b.threshold && a.keys.join() === b.keys.join();

/** @type {(sent: Sent) => string} */
const kindOf = ({ from, owner }) => (sameOwner(from, owner) ? 'change' : 'transfer');

/** @type {(sent: Sent, prev: string | null, owner: Owner, text: string) => boolean} */
const isChange = (sent, prev, owner, text) => sent.prev === prev && sameOwner(sent.owner, owner) && sent.text === text;

/** @type {(sent: Sent, record: Version) => boolean} */
const isSavedAs = (sent, record) =>
  sent.request ? requestID(sent.request) === record.request : isChange(sent, record.prev, record.owner, textOf(record));

/** @type {(draft: import('../owner/draft.js').Draft) => Sent} */
export function changeIn({ previous, next }) {
  return { name: next.name, version: next.version, prev: previous.digest, from: previous.owner, owner: next.owner, text: textOf(next), isDraft: true };
}

export class SentChanges {
  #notes;

  /** @param {string} registryID */
  constructor(registryID) {
    this.#notes = new Notes(`ark/sent/${registryID}`);
  }

  /**
   * Notes what is about to be sent as the version after `base`. The tries of one change are one request, if the registry's records have ids.
   * @type {(base: Version, owner: Owner, text: string, hasID: boolean) => Sent}
   */
  add(base, owner, text, hasID) {
    const earlier = this.#notes.all().find((/** @type {Sent} */ sent) => sent.request && isChange(sent, base.digest, owner, text));
    const request = hasID ? (earlier?.request ?? hex(crypto.getRandomValues(new Uint8Array(16)))) : undefined;
    // Each try has a note of its own, since the refusal of one says nothing of the others.
    const sent = { name: base.name, version: base.version + 1, prev: base.digest, from: base.owner, owner, text, request, at: Date.now() };
    this.#notes.add(sent);
    return sent;
  }

  /** @param {import('../owner/draft.js').Draft} draft that is about to be sent */
  addDraft(draft) {
    const sent = { ...changeIn(draft), at: Date.now() };
    this.#notes.add(sent);
    return sent;
  }

  /** @type {(name: string, keys: {publicKey: string}[]) => Sent[]} */
  of(name, keys) {
    return this.#notes.all().filter((sent) => sent.name === name && keysHeld({ owner: sent.from }, keys) > 0);
  }

  /** @param {Sent[]} settled */
  forget(settled) {
    for (const sent of settled) this.#notes.delete(sent);
  }
}

/**
 * Finds out what became of changes whose versions are decided, from the history of the verified record `newest`. It throws if that cannot
 * be read. `saved` is the record of one that was saved.
 * @type {(registry: import('./history.js').Registry, newest: Version, changes: Sent[]) => Promise<{saved?: Version, words: string}>}
 */
export async function outcomeOf(registry, newest, changes) {
  const oldest = Math.min(...changes.map(({ version }) => version));
  if (newest.version - oldest > MOST_VERSIONS) return { words: `The name’s history shows whether your earlier change became version ${oldest}.` };
  for (let page = [newest]; ; page = await versionsBefore(registry, page[page.length - 1], Infinity)) {
    for (const saved of page) {
      const sent = changes.find((change) => isSavedAs(change, saved));
      if (sent) return { saved, words: `Your earlier ${kindOf(sent)} was saved as version ${saved.version}.` };
    }
    if (page[page.length - 1].version <= oldest) return { words: `Your earlier ${kindOf(changes[0])} was not saved.` };
  }
}

/**
 * Shows the changes that may yet follow a record. sendAgain is given if the keys that are open can change the name.
 * @type {(record: Version, changes: Sent[], sendAgain?: (sent: Sent) => void) => HTMLElement}
 */
export function showUndecided(record, changes, sendAgain) {
  const distinct = new Map(changes.map((sent) => [JSON.stringify([sent.owner, sent.text]), sent]));
  /** @param {Sent} sent */
  function showChange(sent) {
    if (sent.owner.keys.length === 0) return [h('p', 'A release of the name.')];
    return kindOf(sent) === 'transfer' ? [h('p', 'A transfer to:'), showOwner(sent)] : [showChanges(textOf(record), sent.text)];
  }
  /** @param {Sent} sent */
  function showRetry(sent) {
    if (sent.isDraft) return h('p', 'To send it again, choose its draft again.');
    if (!sendAgain) return h('p', 'To send it again, open the keys that signed it.');
    return h('p.actions', button('button.resend', 'Send it again', () => sendAgain(sent)));
  }
  const details = [...distinct.values()].flatMap((sent) => [...showChange(sent), showRetry(sent)]);
  const words = `The name is still at version ${record.version}, but this was sent from here and may yet be saved. To take it back, save the records as they are.`;
  return h('div', verdict('warn', 'A change is not confirmed', words), h('div.details', details));
}
