// Taking a lost key's power away. The key that made a protected name's everyday edits holds its manager, so replacing it in the name is not enough.
// This follows losesManager in internal/cli/own/manager.go.

import { includeOf, withoutInclude } from '../owner/include.js';
import { exactText } from '../owner/references.js';
import { isText, withManagersRecords } from './copy.js';
import { h } from './dom.js';
import { serviceOf } from './effects.js';
import { versionsBack } from './history.js';
import { showChanges } from './record.js';
import { unicode, visible } from './text.js';

/** A registrar's plan, which an owner keeps on purpose when the registrar's key leaves the name. */
const PLAN = /^plan-[a-z2-7]{16}[0-9a-f]{40}\.ark$/;

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('./history.js').Registry} Registry */

/** @type {(keys: string[], others: string[]) => string[]} */
export const besides = (keys, others) => keys.filter((key) => !others.includes(key));

/**
 * Reports whether one of some keys has held a name's manager at any time since it was appointed. Who holds it now shows nothing, since a
 * thief can write its records and then give it to any key.
 * @type {(registry: Registry, record: Version, manager: Version, gone: string[]) => Promise<boolean>}
 */
async function isHeldByAny(registry, record, manager, gone) {
  /** @param {Version} version */
  const hasGone = (version) => version.owner.keys.some((key) => gone.includes(key));
  if (gone.length === 0 || PLAN.test(manager.name)) return false;
  if (hasGone(manager)) return true;
  const since = includeOf(record.name, exactText(record))?.since;
  return (await versionsBack(registry, manager, ({ version }) => version === since)).some(hasGone);
}

/**
 * Reports whether a manager has been held by a key that has shared the name since its claim, and is not among those that are kept.
 * Such a key may be lost or stolen. One that owned the name alone signed it away itself, and may be meant to go on managing it.
 * @type {(registry: Registry, record: Version, manager: Version, kept: string[]) => Promise<boolean>}
 */
export async function isLostWithAKey(registry, record, manager, kept) {
  const history = await versionsBack(registry, record, ({ owner }) => owner.keys.length === 0);
  return isHeldByAny(registry, record, manager, besides(history.flatMap(({ owner }) => (owner.keys.length > 1 ? owner.keys : [])), kept));
}

/**
 * Returns a name's text without its $INCLUDE line. It throws if writing that text would change other bytes too.
 * @type {(record: Version) => string}
 */
export function ownText(record) {
  if (!isText(record)) throw new Error('these records hold bytes that this page cannot keep as they are; use the “ark” command for this');
  return withoutInclude(exactText(record));
}

/** @type {(manager: Version) => HTMLElement} */
export const showSuspicion = ({ name }) => h('p.warn', 'A key that is no longer to own this name has held ', h('bdi', unicode(name)), '. If that key was stolen, the thief may have changed these records, so check each.');

/** @type {(skipped: string[]) => HTMLElement[]} */
export const showSkipped = (skipped) =>
  (skipped.length > 0 ? [h('p.warn', 'This page cannot check these records, so it does not copy them. Add those that you need afterwards:'), h('pre', visible(skipped.join('\n')))] : []);

/**
 * Returns the text that a name must have before it goes to other keys, if its manager has to go too, and what its owner should know.
 * @type {(registry: Registry, record: Version, kept: string[]) => Promise<{text: string | null, notes: HTMLElement[]}>}
 */
export async function planHandover(registry, record, kept) {
  const gone = besides(record.owner.keys, kept);
  const service = gone.length > 0 && includeOf(record.name, exactText(record)) && (await serviceOf(registry, record));
  if (!service || !service.manager) return { text: null, notes: [] };
  const { manager, merged } = service;
  const other = h('bdi', unicode(manager.name));
  if (await isLostWithAKey(registry, record, manager, kept)) {
    const { text, skipped } = withManagersRecords(merged, ownText(record), manager);
    const plan = h('p', 'It dismisses the manager ', other, ' and keeps its records, so the site stays up. If this is interrupted, open the name and transfer it again.');
    return { text, notes: [h('h3', 'First'), plan, showChanges(exactText(record), text), ...showSkipped(skipped), showSuspicion(manager)] };
  }
  const keepsPower = besides(manager.owner.keys, kept).length > 0 && (await isHeldByAny(registry, record, manager, gone));
  return { text: null, notes: keepsPower ? [h('p.bad', 'The old key can still change this name’s records, through its manager ', other, '. Transfer that name too, or dismiss it first.')] : [] };
}
