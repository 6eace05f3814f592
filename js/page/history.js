// The versions before a verified record. Each is proven by the hash link in the one after it, so any mirror may supply them.

import { parseRecord, verifyRecord } from '../src/index.js';
import { button, h } from './dom.js';
import { showData, showOwner } from './record.js';
import { unbase64 } from './registry.js';
import { count, short } from './text.js';

const AT_FIRST = 10; // versions
const DATES_MS = 5000;
const LIMIT_MS = 60_000; // a page may take long on a slow link
const WALK_MS = 30_000;

/** @typedef {import('../types/index.d.ts').NameRecord} Version */
/** @typedef {import('../owner/index.js').Client & {verifier: import('../src/index.js').Verifier & {id: string}}} Registry */

/** @type {(record: Version, prev?: Version) => string} */
function change(record, prev) {
  if (record.owner.keys.length === 0) return 'Released';
  if (record.version === 1 || prev?.owner.keys.length === 0) return 'Claimed';
  if (!prev) return 'Changed';
  return JSON.stringify(record.owner) === JSON.stringify(prev.owner) ? 'Updated' : 'Transferred';
}

/**
 * Returns some of the versions before one that is verified, newest first.
 * @type {(registry: Registry, later: Version, most: number) => Promise<Version[]>}
 */
export function versionsBefore(registry, later, most) {
  /** @param {{records: {encoded: string}[]}} page */
  async function accept({ records }) {
    const chain = [later];
    for (const { encoded } of records.slice(0, most)) {
      const prev = parseRecord(unbase64(encoded));
      verifyRecord(registry.verifier.id, chain.at(-1), prev);
      if (chain.push(prev) % 20 === 0) await new Promise((wake) => setTimeout(wake)); // keeps a long history from freezing the page
    }
    if (chain.length === 1) throw new Error('the page is empty');
    return chain.slice(1);
  }
  return registry.read(`names/${later.name}/history/${later.version - 1}/${later.prev}`, accept, { body: undefined, limitMS: LIMIT_MS });
}

/**
 * Returns a versionsBefore for one walk through a history, which throws once that has gone on for too long.
 * @type {(registry: Registry) => (later: Version) => Promise<Version[]>}
 */
export function pagesBefore(registry) {
  const began = Date.now();
  return (later) => {
    if (Date.now() - began > WALK_MS) throw new Error(`the history of ${later.name} is too long to read here`);
    return versionsBefore(registry, later, Infinity);
  };
}

/**
 * Returns the versions from a verified one back to the first that `isLast` accepts, or else to version 1.
 * @type {(registry: Registry, newest: Version, isLast: (version: Version) => boolean) => Promise<Version[]>}
 */
export async function versionsBack(registry, newest, isLast) {
  const [versions, before] = [[newest], pagesBefore(registry)];
  while (!versions.some(isLast) && versions[versions.length - 1].version > 1) versions.push(...(await before(versions[versions.length - 1])));
  return versions.slice(0, versions.findIndex(isLast) + 1 || undefined);
}

/**
 * Puts the dates of a version and of those before it into their elements. No proof covers them, and a history is of use without them.
 * @type {(registry: Registry, from: Version, stamps: Map<number, HTMLElement>) => Promise<void>}
 */
async function showDates(registry, from, stamps) {
  /** @type {Record<string, string> | undefined} */
  const dates = await registry.read(`names/${from.name}/dates/${from.version}`, (/** @type {any} */ reply) => reply.certified_at, { body: undefined, limitMS: DATES_MS }).catch(() => undefined);
  for (const [version, stamp] of stamps) {
    const at = new Date(String(dates?.[version]));
    if (at.getTime()) stamp.textContent = `Certified on ${at.toLocaleString(undefined, { dateStyle: 'medium', timeStyle: 'long' })}, by the mirror’s word.`;
  }
}

/**
 * Fills an element with the newest few versions of a name, and a button that fetches more.
 * @param {HTMLElement} into
 * @param {Registry} registry
 * @param {Version} newest
 */
export async function showHistory(into, registry, newest) {
  const chain = [newest];
  /** @type {Map<number, HTMLElement>} */
  const stamps = new Map();
  const oldest = () => chain[chain.length - 1];

  /** @param {number} most */
  async function extend(most) {
    let note = h('p.note', 'Every hash link and owner’s signature checked.');
    try {
      if (oldest().version > 1) chain.push(...(await versionsBefore(registry, oldest(), most)));
      if (oldest().version === 1) registry.verifier.history([oldest()]); // it may have been imported
    } catch (/** @type {any} */ error) {
      const forgery = [error, ...(error.failures ?? []).map((/** @type {any} */ failure) => failure.error)].find(({ verdict }) => verdict);
      note = forgery ? h('p.bad', `The mirror’s history is forged: ${forgery.message}.`) : h('p.note.warn', `No mirror supplied the earlier versions: ${error.message}.`);
    }
    const added = chain.slice(stamps.size);
    for (const { version } of added) stamps.set(version, h('p.dated'));
    if (added.length > 0) showDates(registry, added[0], stamps);
    const versions = chain.map((record, i) => {
      const summary = h('summary', h('b', `v${record.version}`), change(record, chain[i + 1]), h('code', short(record.digest)));
      return h('li', h('details', summary, stamps.get(record.version), showOwner(record), showData(record)));
    });
    const more = button('button', `Show more of the ${count(oldest().version - 1, 'earlier version')}`, async () => {
      const first = chain.length;
      more.disabled = true;
      await extend(Infinity);
      (into.querySelectorAll('summary')[first] ?? into.querySelector('button'))?.focus();
    });
    into.replaceChildren(h('ol', versions), note, ...(oldest().version > 1 ? [more] : []));
  }
  await extend(AT_FIRST - 1);
}
