// Telling an owner how a name and its manager stand to each other.

import { includeOf } from '../owner/include.js';
import { exactText } from '../owner/references.js';
import { button, h } from './dom.js';
import { showDoubts } from './effects.js';
import { managerOf } from './manager.js';
import { canChange } from './standing.js';
import { unicode } from './text.js';

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('./history.js').Registry} Registry */

/** @type {(record: {name: string}) => HTMLElement} */
const named = ({ name }) => h('bdi', unicode(name));

/**
 * Says, above a name's records, for which other names they are served.
 * @type {(role: import('./dedicated.js').Role) => HTMLElement[]}
 */
export function showRole(role) {
  /** @param {Version} other */
  const line = (other) => (other === role.managed
    ? h('p', 'This is the manager of ', h('b', named(other)), '. These records are served as that name’s, so ', h('code', '@'), ' stands for ', named(other), '.')
    : h('p', 'These records are also served as those of ', h('b', named(other)), ', whose manager this name is.'));
  return [...role.includers.map(line), ...showDoubts(role)];
}

/** @type {(manager: Version) => HTMLElement} */
export const showLostManager = (manager) =>
  h('p.bad', 'A key that no longer owns this name has held its manager, ', named(manager), ', so a thief may have written these records, and may write more. To end that and keep the site up, protect the name again, or dismiss the manager and keep its records.');

/**
 * Returns an element that fills itself in with the way to edit a name whose keys are not all open, if one that is holds its manager.
 * @type {(registry: Registry, record: Version, keys: {publicKey: string}[], open: (name: string) => void) => HTMLElement}
 */
export function showWayToEdit(registry, record, keys, open) {
  const element = h('div');
  /** @param {Version} manager */
  const show = (manager) => element.append(h('div.details',
    h('p', 'Everyday edits need no other key. Make them in its manager, ', named(manager), '.'),
    h('p.actions', button('button.primary.to-manager', 'Edit the records', () => open(manager.name)))));
  if (includeOf(record.name, exactText(record))) managerOf(registry, record).then((manager) => manager && canChange(manager, keys) && show(manager), () => {});
  return element;
}
