// Protecting a name, as `ark protect` does: any two of three keys own it, and one key still makes everyday edits through a second name.

import { checksummed, nameProblem } from '../owner/index.js';
import { includeOf } from '../owner/include.js';
import { exactText } from '../owner/references.js';
import { canonical } from '../src/index.js';
import { ask } from './dialog.js';
import { $, h } from './dom.js';
import { sameOwner } from './sent.js';
import { count, typedName, unicode } from './text.js';

const SPARES = 2;

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */
/** @typedef {{publicKey: string, label: string}} Key */

/**
 * @typedef {object} Protection
 * @property {import('../types/index.d.ts').Owner} owner
 * @property {Key[]} spares
 * @property {string | null} manager the name that is to be appointed
 * @property {NameRecord | null} held its record, if the owner's key has it already
 */

/** @type {(id: string) => HTMLInputElement} */
const input = (id) => /** @type {HTMLInputElement} */ ($(id));

/**
 * Offers to protect a name that has one key. Only an open key can be a spare, so each has been shown to be saved and able to sign.
 * @type {(record: NameRecord, keys: Key[]) => void}
 */
export function offerProtection(record, keys) {
  const others = keys.filter(({ publicKey }) => !record.owner.keys.includes(publicKey));
  /** @param {Key} key */
  function choice({ publicKey, label }) {
    const box = Object.assign(h('input'), { type: 'checkbox', value: publicKey, checked: others.length <= SPARES });
    return h('li', h('label.choice', box, h('span', h('b', label), ' ', h('code', checksummed(publicKey)))));
  }
  input('protect-form').hidden = record.owner.keys.length !== 1;
  input('spares').replaceChildren(...others.map(choice));
  input('spares-lacking').textContent = others.length < SPARES ? `Make or open ${count(SPARES - others.length, 'more key')}.` : '';
  input('everyday-row').hidden = Boolean(includeOf(record.name, exactText(record)));
  input('everyday-name').defaultValue = `${unicode(record.name).replace(/\.ark$/, '')}-records.ark`;
}

/**
 * Reads the form, and refuses before anything is written if a step could not be taken.
 * @type {(record: NameRecord, keys: Key[], lookUp: (name: string) => Promise<NameRecord | null>) => Promise<Protection>}
 */
export async function planProtection(record, keys, lookUp) {
  const chosen = [...input('spares').querySelectorAll('input')].filter(({ checked }) => checked).map(({ value }) => value);
  if (chosen.length !== SPARES) throw new Error('choose two spare keys. Make or open them first, under “Your key”');
  const plan = {
    owner: { threshold: 2, keys: [...record.owner.keys, ...chosen].sort() },
    spares: keys.filter(({ publicKey }) => chosen.includes(publicKey)),
    manager: null,
    held: null,
  };
  const typed = input('everyday-row').hidden ? '' : typedName(input('everyday-name').value);
  if (!typed) return plan;
  const problem = nameProblem(typed);
  if (problem) throw new Error(`choose another name for everyday edits: ${problem}`);
  const manager = /** @type {string} */ (canonical(typed));
  const held = await lookUp(manager);
  if (held) checkManager(held, record);
  return { ...plan, manager, held };
}

/**
 * Anybody can claim the usual name and give it to this key, with records of their choice. So one that has records is never taken.
 * @type {(held: NameRecord, record: NameRecord) => void}
 */
export function checkManager(held, record) {
  const isUsable = held.name !== record.name && sameOwner(held.owner, record.owner) && held.data.length === 0;
  if (!isUsable) throw new Error(`the name ${unicode(held.name)} has been claimed already. Choose another name for everyday edits`);
}

/** @type {(record: NameRecord, plan: Protection) => Promise<boolean>} */
export function askToProtect({ name }, { spares, manager, held }) {
  const steps = [
    manager && !held && h('li', 'Claim ', h('bdi', unicode(manager)), ', for your key alone.'),
    manager && h('li', 'Appoint ', h('bdi', unicode(manager)), ' as the manager, so that its records are served as this name’s.'),
    h('li', 'Give ', h('bdi', unicode(name)), ' to any two of your key and these spares:'),
  ];
  const contents = [
    h('ol.plan', steps),
    h('ul.keys', spares.map(({ publicKey, label }) => h('li', h('b', label), ' ', h('code', checksummed(publicKey))))),
    h('p.warn', 'Your key alone will no longer be able to change it. If this is interrupted, open the name and protect it again.'),
  ];
  return ask(`Protect ${unicode(name)}?`, contents, 'Protect it', 'warn');
}

/** @type {(record: NameRecord, plan: Protection) => string} */
export function nextSteps(record, { spares }) {
  const manager = includeOf(record.name, exactText(record));
  const edits = manager ? `Make everyday edits in ${unicode(manager.name)}. ` : '';
  const move = `Move the spare keys ${spares.map(({ label }) => label).join(' and ')} to two different places, away from this device. Until then, whoever has it has the name. `;
  return `It now needs two of three keys. ${edits}${move}`;
}
