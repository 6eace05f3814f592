// Showing a draft to somebody who is asked to sign it.

import { exactText, listedPin, references } from '../owner/references.js';
import { hex } from '../src/codec.js';
import { ask } from './dialog.js';
import { download, h, verdict } from './dom.js';
import { showDoubts, showEffect, showGivenAway } from './effects.js';
import { showChanges, showOwner } from './record.js';
import { sameOwner } from './sent.js';
import { count, unicode } from './text.js';
import { risk } from './threshold.js';

/** @typedef {import('../owner/draft.js').Draft} Draft */
/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */

/**
 * Returns warnings of what a draft changes besides the owner and the text, since a comparison of those would not show it.
 * @type {(draft: Draft) => string[]}
 */
function hiddenChanges({ previous, next }) {
  const [before, after] = [previous, next].map((record) => references(record.name, exactText(record)));
  const kept = after.filter(({ text }) => before.some((old) => old.text === text));
  const repinned = new Set(kept.map(({ target }) => target).filter((target) => listedPin(previous, target) !== listedPin(next, target)));
  const warnings = [...repinned].map((target) => `It ties the records that lead to ${unicode(target)} to another holder of that name.`);
  if (next.memo.length > 0 && hex(next.memo) !== hex(previous.memo)) warnings.push('It also changes the note that programs keep in the name.');
  if (hex(new TextEncoder().encode(exactText(next))) !== hex(next.data)) warnings.push('Its records have bytes that are not text, and that this page cannot show.');
  return warnings;
}

/**
 * Returns what the signers would give away. That comes last in the review, so that no amount of records can push it out of sight.
 * @type {(draft: Draft) => (HTMLElement | false)[]}
 */
function showHandover({ previous, next }) {
  if (sameOwner(previous.owner, next.owner)) return [];
  const { threshold, keys } = next.owner;
  if (keys.length === 0) return [h('p.bad', 'This draft releases the name. Its records will be removed, and anyone will be able to claim it.')];
  const { tone, words } = risk(threshold, keys.length);
  const warning = h('p.bad', 'This draft changes the owner. Only the new owner will be able to change the name, or give it back.');
  return [h('h3', 'From'), showOwner(previous), h('h3', 'To'), showOwner(next), keys.length > 1 && h(`p.${tone}`, words), warning];
}

/**
 * Shows what a draft would do, and returns whether to go on. `signers` is the number of open keys that would sign.
 * @type {(draft: Draft, signers: number, role: import('./dedicated.js').Role, forecast: import('./effects.js').Forecast) => Promise<boolean>}
 */
export function askToSign(draft, signers, role, { futile, warnings }) {
  const { previous, next } = draft;
  const handover = showHandover(draft);
  const effects = [...[...futile, ...warnings].map(showEffect), ...(handover.length > 0 ? showGivenAway(role, next.owner.keys.length === 0) : showDoubts(role))];
  const contents = [
    h('p', `It would be version ${next.version}. Compare this fingerprint with the other signers by another channel:`),
    h('p', h('code', draft.fingerprint)),
    showChanges(exactText(previous), exactText(next)),
    ...hiddenChanges(draft).map((words) => h('p.warn', words)),
    ...effects,
    ...handover,
  ];
  const yes = signers === 0 ? 'Save it' : signers >= draft.lacks ? 'Sign and save it' : 'Sign it';
  return ask(`A draft for ${unicode(next.name)}`, contents, yes, handover.length > 0 ? 'bad' : effects.length > 0 ? 'warn' : 'good');
}

/** @type {(draft: Draft) => HTMLElement} */
export function showSignedDraft(draft) {
  const { name, version } = draft.next;
  const words = `Nothing is saved yet, since it needs ${count(draft.lacks, 'more signature')}. Send the signed draft to the next signer. It holds no secret.`;
  return verdict('info', 'Signed', words, download('Save the signed draft', `${name}.${version}.signed.json`, draft.text()));
}
