// Protecting a name, as `ark protect` does: any two of three keys own it, and one key still makes everyday edits through a second name.
// The same steps replace a key that is lost. They are worked out from what the registry has, so a run that is interrupted is finished by the next.

import { checksummed, nameProblem, soleOwner } from '../owner/index.js';
import { includeOf } from '../owner/include.js';
import { exactText } from '../owner/references.js';
import { canonical } from '../src/index.js';
import { advise } from './advice.js';
import { dedication, textForFirstManager, textForSuccessor, withManagersRecords } from './copy.js';
import { roleOf } from './dedicated.js';
import { ask } from './dialog.js';
import { $, h } from './dom.js';
import { serviceOf } from './effects.js';
import { showChanges, showOwner } from './record.js';
import { besides, isLostWithAKey, ownText, showSkipped, showSuspicion } from './recovery.js';
import { sameOwner } from './sent.js';
import { canChange } from './standing.js';
import { count, typedName, unicode, visible } from './text.js';

const KEYS = 3;
const THRESHOLD = 2;
const MANAGERS_TRIED = 9;

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */
/** @typedef {import('../types/index.d.ts').Owner} Owner */
/** @typedef {import('./history.js').Registry} Registry */
/** @typedef {{publicKey: string, label: string}} Key */

/**
 * @typedef {object} Appointment
 * @property {string} name
 * @property {string} text that it is to have
 * @property {NameRecord | null} held its record, if the everyday key has it already
 */

/**
 * @typedef {object} Protection
 * @property {Owner} owner
 * @property {Key[]} keys the three
 * @property {Key} everyday the one of them that holds the manager
 * @property {Appointment | null} appointed the new manager
 * @property {NameRecord | null} kept the manager that stays
 * @property {NameRecord | null} dismissed the manager that a lost key holds
 * @property {string | null} rest the name's new text, beside any $INCLUDE line, or null if that is not written
 * @property {string[]} [skipped] the dismissed manager's records that are not copied
 * @property {boolean} leavesRecords whether the name keeps records of its own, which win over a manager's
 */

/** @type {(id: string) => HTMLInputElement} */
const input = (id) => /** @type {HTMLInputElement} */ ($(id));

/** @type {(record: NameRecord) => boolean} */
const isSole = ({ owner }) => owner.keys.length === 1;

/** @type {(name: string, number?: number) => string} */
const usualManager = (name, number = 1) => `${unicode(name).replace(/\.ark$/, '')}-records${number > 1 ? `-${number}` : ''}.ark`;

/** @type {(key: Key) => (HTMLElement | string)[]} */
const showKey = ({ publicKey, label }) => [h('b', label), ' ', h('code', checksummed(publicKey))];

/**
 * Offers to protect a name that has one key, or to replace a key or the manager of one that is protected. Only open keys can be chosen,
 * so each has been shown to be saved and able to sign.
 * @type {(record: NameRecord, keys: Key[], known: {isManager: boolean, needsManager: boolean}) => void}
 */
export function offerProtection(record, keys, { isManager, needsManager }) {
  const sole = isSole(record);
  const [choices, wanted] = sole ? [keys.filter(({ publicKey }) => !record.owner.keys.includes(publicKey)), KEYS - 1] : [keys, KEYS];
  const hasLine = Boolean(includeOf(record.name, exactText(record)));
  const isProtected = record.owner.threshold === THRESHOLD && record.owner.keys.length === KEYS;
  const hasSameKeys = keys.length === KEYS && keys.every(({ publicKey }) => record.owner.keys.includes(publicKey));
  const form = input('protect-form');
  form.hidden = isManager || !(sole || (isProtected && (!hasSameKeys || !hasLine || needsManager)));
  form.classList.toggle('again', !sole);
  input('everyday-row').hidden = hasLine;
  input('everyday-name').defaultValue = sole || hasSameKeys ? usualManager(record.name) : ''; // A name may have no manager on purpose.
  input('spares-lacking').textContent = choices.length < wanted ? `Make or open ${count(wanted - choices.length, 'more key')}.` : '';
  const offered = [...input('spares').querySelectorAll('input')].map(({ value }) => value);
  if (offered.join() === choices.map(({ publicKey }) => publicKey).join()) return; // What the owner has ticked stays.
  input('spares').replaceChildren(...choices.map((key) => {
    const box = Object.assign(h('input'), { type: 'checkbox', value: key.publicKey, defaultChecked: choices.length <= wanted });
    return h('li', h('label.choice', box, h('span', showKey(key))));
  }));
}

/** @type {(record: NameRecord, open: Key[], preferred: Key) => Pick<Protection, 'owner' | 'keys' | 'everyday'>} */
function chosenKeys(record, open, preferred) {
  const ticked = [...input('spares').querySelectorAll('input')].filter(({ checked }) => checked).map(({ value }) => value);
  const all = [...(isSole(record) ? record.owner.keys : []), ...ticked].sort();
  if (all.length !== KEYS) throw new Error(`choose ${isSole(record) ? 'two spare keys' : 'the three keys that are to own it'}. Make or open them first, under “Your key”`);
  const keys = open.filter(({ publicKey }) => all.includes(publicKey));
  const candidates = isSole(record) ? record.owner.keys : [...besides(all, record.owner.keys), preferred.publicKey];
  const everyday = candidates.flatMap((candidate) => keys.filter(({ publicKey }) => publicKey === candidate))[0] ?? keys[0];
  return { owner: { threshold: THRESHOLD, keys: all }, keys, everyday };
}

/** @type {(name: string) => Error} */
const claimedAlready = (name) => new Error(`the name ${unicode(name)} has been claimed already. Choose another name for everyday edits`);

/**
 * Anybody can claim the usual name and give it to this key, with records of their choice, and an owner may have records of their own there.
 * So a name is taken only if it has nothing but what an interrupted run has put there. Nobody else can have signed its version 1.
 * @type {(held: NameRecord, domain: string, text: string) => boolean}
 */
const isBlank = (held, domain, text) => ['', text].includes(exactText(held)) || (held.version === 1 && exactText(held).startsWith(dedication(domain)));

/**
 * Throws unless a name is ready to be appointed. A stranger may have been first to claim it since the plan was made.
 * @type {(manager: NameRecord, plan: Protection) => void}
 */
export function checkManager(manager, { everyday, appointed }) {
  if (!sameOwner(manager.owner, soleOwner(everyday.publicKey)) || exactText(manager) !== appointed?.text) throw claimedAlready(manager.name);
}

/**
 * Finds the name that was typed or, if that is the usual one, the first of its kind that is free. A lost key may hold the earlier ones.
 * @type {(registry: Registry, record: NameRecord, typed: string, key: Key, text: string) => Promise<Appointment>}
 */
async function chooseManager(registry, record, typed, key, text) {
  const isUsual = canonical(typed) === canonical(usualManager(record.name));
  const canChoose = !input('everyday-row').hidden;
  for (let number = 1; number <= MANAGERS_TRIED; number++) {
    const tried = isUsual ? usualManager(record.name, number) : typed;
    const problem = nameProblem(tried);
    if (problem) throw new Error(`${canChoose ? 'choose another name for everyday edits' : 'dismiss the manager first, and keep its records, since the usual name for a new one will not do'}: ${problem}`);
    const name = /** @type {string} */ (canonical(tried));
    const held = await registry.lookup(name);
    const isOwn = held && name !== record.name && sameOwner(held.owner, soleOwner(key.publicKey));
    if (!held || (isOwn && isBlank(held, record.name, text))) return { name, text, held };
    if (!isUsual || (isOwn && canChoose && !exactText(held).startsWith(dedication(record.name)))) throw claimedAlready(name);
  }
  throw canChoose ? claimedAlready(typed) : new Error('the usual names for a new manager have all been claimed. Dismiss the manager first, and keep its records');
}

/**
 * A name's own records would win over its manager's, so that no everyday edit could change them. They move, unless some line is not
 * served: a program may keep what it likes in a name, and look for it there.
 * @type {(registry: Registry, merged: import('../owner/include.js').Merged, own: string) => Promise<string | null>}
 */
async function movedText(registry, merged, own) {
  const advice = own ? await advise(registry, merged.domain, own) : null;
  return advice?.unserved.length ? null : textForFirstManager(merged, own);
}

/**
 * Reads the form, and refuses before anything is written if a step could not be taken.
 * @type {(registry: Registry, record: NameRecord, open: Key[], preferred: Key) => Promise<Protection>}
 */
export async function planProtection(registry, record, open, preferred) {
  const chosen = chosenKeys(record, open, preferred);
  const typed = input('everyday-row').hidden ? usualManager(record.name) : typedName(input('everyday-name').value);
  const [{ managed, includers }, { manager, merged }] = await Promise.all([roleOf(registry, record), serviceOf(registry, record)]);
  if (managed) throw new Error(`this name holds the records of ${unicode(managed.name)}. Protect that name, and not its manager`);
  const plan = { ...chosen, appointed: null, kept: null, dismissed: null, rest: null, leavesRecords: merged.owners.length > 0 };
  if (manager && !(await isLostWithAKey(registry, record, manager, chosen.owner.keys))) return { ...plan, kept: manager };
  if (!manager && !typed) return plan;
  if (!manager && includers.length > 0) {
    throw new Error(`the name ${unicode(includers[0].name)} includes this name, and would not serve the records of a manager’s manager. Leave the field for the second name empty`);
  }
  const own = ownText(record);
  if (manager && nameProblem(usualManager(record.name, 2))) {
    const { text, skipped } = withManagersRecords(merged, own, manager);
    return { ...plan, dismissed: manager, rest: text, skipped };
  }
  const moved = manager ? textForSuccessor(merged, own, manager) : await movedText(registry, merged, own);
  const appointed = await chooseManager(registry, record, typed, chosen.everyday, moved ?? dedication(record.name));
  return manager || !moved ? { ...plan, appointed, dismissed: manager, rest: own } : { ...plan, appointed, rest: '', leavesRecords: false };
}

/** @type {(name: string) => string} */
const ownRecordsWin = (name) => `The records in ${unicode(name)} itself win over the manager’s, and need two keys to change.`;

/** @type {(record: NameRecord, plan: Protection) => (HTMLElement | false)[]} */
function stepsOf(record, { owner, everyday, appointed, dismissed, rest }) {
  const [name, manager] = [record.name, appointed?.name].map((each) => () => h('bdi', unicode(each)));
  const moved = appointed?.text.replace(dedication(record.name), '').trimEnd();
  return [
    Boolean(appointed && !appointed.held) && h('li', 'Claim ', manager(), ', for ', h('b', everyday.label), ' alone.'),
    Boolean(moved) && h('li', 'Move these records to ', manager(), ', where everyday edits can change them. Visitors are served the same.', h('pre', visible(moved))),
    dismissed !== null && h('li', 'Dismiss ', h('bdi', unicode(dismissed.name)), ', so that it can publish nothing more.', !appointed && showChanges(exactText(record), rest)),
    appointed !== null && h('li', 'Appoint ', manager(), ' as the manager, so that its records are served as this name’s.'),
    !sameOwner(owner, record.owner) && h('li', 'Give ', name(), ' to any two of these keys:'),
  ];
}

/** @type {(record: NameRecord, plan: Protection) => Promise<boolean>} */
export function askToProtect(record, plan) {
  const { owner, keys, appointed, kept, dismissed, rest, leavesRecords } = plan;
  const steps = stepsOf(record, plan).filter(Boolean);
  if (steps.length === 0) throw new Error('those keys protect it already');
  const gone = besides(record.owner.keys, owner.keys);
  const lapsed = !kept && !dismissed && includeOf(record.name, exactText(record));
  const isForeign = kept && besides(kept.owner.keys, owner.keys).length > 0;
  const contents = [
    h('ol.plan', steps),
    !sameOwner(owner, record.owner) && h('ul.keys', keys.map((key) => h('li', showKey(key)))),
    ...gone.map((key) => h('p', 'This key will no longer own it: ', h('code', checksummed(key)))),
    rest === '' && !dismissed && record.data.length > 0 && h('p.note', 'If another name includes this one, it will lose the records that move. In that case cancel, and leave the field for the second name empty.'),
    Boolean(lapsed) && h('p.warn', 'The line that includes ', h('bdi', unicode(lapsed && lapsed.name)), ' is not in force, so none of that name’s records are served or moved. Its history shows what they were.'),
    ...showSkipped(plan.skipped ?? []),
    dismissed !== null && showSuspicion(dismissed),
    ...(isForeign ? [h('p.warn', h('bdi', unicode(kept.name)), ' stays the manager. It belongs to another key, which can go on publishing records here. If you do not want that, dismiss it first.'), showOwner(kept)] : []),
    Boolean(leavesRecords && (appointed || kept)) && h('p.warn', ownRecordsWin(record.name)),
    h('p.warn', 'No key alone will be able to change it. If this is interrupted, open the name and protect it again.'),
  ];
  return ask(`Protect ${unicode(record.name)}?`, contents, 'Protect it', 'warn');
}

/** @type {(record: NameRecord, plan: Protection) => string} */
export function nextSteps({ name }, { keys, everyday, appointed, kept, dismissed, leavesRecords }) {
  const holder = kept ? keys.find((key) => canChange(kept, [key])) : everyday;
  const manager = (appointed ?? kept)?.name;
  const spares = keys.filter((key) => key !== (holder ?? everyday)).map(({ label }) => label);
  return [
    'It now needs two of three keys.',
    dismissed && `${unicode(dismissed.name)} no longer supplies its records.`,
    manager && (holder ? `Make everyday edits in ${unicode(manager)}, with ${holder.label}.` : `The owner of ${unicode(manager)} still supplies records.`),
    manager && leavesRecords && ownRecordsWin(name),
    `Move the spare keys ${spares.join(' and ')} to two different places, away from this device. Until then, whoever has it has the name. `,
  ].filter(Boolean).join(' ');
}
