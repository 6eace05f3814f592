// Carrying an owner's unsaved changes over to a version that somebody else has saved meanwhile.
//
// A merge of lines will not do for zone text. Two records that are each added at the end are no conflict. And a line may take its host from
// the line before, or its origin from a directive, so that moving it would change what it means. So this merges records, each known by its meaning.

import { masked } from './zone.js';

/**
 * A record, a directive, a comment or a blank line.
 * @typedef {object} Entry
 * @property {string} text as written, which may be several lines
 * @property {string} host as written in this record, or in the one that it inherits from
 * @property {'record' | 'heir' | 'directive' | 'remark'} kind an heir is a record that has no host of its own
 * @property {string} meaning the same for two entries that differ only in layout
 */

/** @type {(text: string) => string[]} */
function entryTexts(text) {
  const texts = [];
  let depth = 0;
  for (const line of text ? text.replace(/\n$/, '').split('\n') : []) {
    if (depth > 0) texts[texts.length - 1] += `\n${line}`;
    else texts.push(line);
    const [bare] = masked(line).split(';');
    depth = Math.max(depth + bare.split('(').length - bare.split(')').length, 0);
  }
  return texts;
}

/** @type {(text: string) => Entry[]} */
function entriesOf(zone) {
  let [origin, host, hostOrigin] = ['', '@', ''];
  return entryTexts(zone).map((text) => {
    const words = [...masked(text).matchAll(/\S+/g)].map(({ 0: word, index }) => text.slice(index, index + word.length));
    if (/^\s*(;|$)/.test(text)) return { text, host, kind: 'remark', meaning: words.join(' ') };
    if (/^\$ORIGIN\s/i.test(text)) origin = words[1]?.endsWith('.') ? words[1] : `${words[1]}.${origin}`;
    if (text.startsWith('$')) return { text, host, kind: 'directive', meaning: words.join(' ') };
    const inherits = /^\s/.test(text);
    if (!inherits) [host, hostOrigin] = [words.shift() ?? '', origin];
    return { text, host, kind: inherits ? 'heir' : 'record', meaning: JSON.stringify([host, hostOrigin, origin, words]) };
  });
}

/**
 * Pairs each of some entries with a different one of the others that means the same, where there is one.
 * @type {(entries: Entry[], others: Entry[]) => Map<Entry, Entry>}
 */
function paired(entries, others) {
  const [pairs, left] = [new Map(), [...others]];
  for (const entry of entries) {
    const at = left.findIndex(({ meaning }) => meaning === entry.meaning);
    if (at >= 0) pairs.set(entry, left.splice(at, 1)[0]);
  }
  return pairs;
}

/** @type {(entries: Entry[]) => string} */
function written(entries) {
  let last = '@';
  return entries.map(({ text, host, kind }) => {
    const line = kind === 'heir' && host !== last ? host + text : text;
    if (kind === 'record' || kind === 'heir') last = host;
    return `${line}\n`;
  }).join('');
}

/**
 * Makes in `theirs` the changes that lead from `base` to `mine`. `contested` lists the records that both sides have changed or removed: the text
 * has what each side has put in their place. The result is null if a record would come under another $ORIGIN than it was written for.
 * @param {string} base
 * @param {string} mine
 * @param {string} theirs
 * @returns {{text: string, contested: string[]} | null}
 */
export function merged(base, mine, theirs) {
  if (mine === base || mine === theirs) return { text: theirs, contested: [] };
  if (theirs === base) return { text: mine, contested: [] };
  const [old, ours, others] = [base, mine, theirs].map(entriesOf);
  const [oldOf, theirsOf] = [paired(ours, old), paired(old, others)];
  const [keptByUs, keptByThem] = [new Set(oldOf.values()), new Set(theirsOf.values())];
  const removed = old.filter((entry) => !keptByUs.has(entry));
  const addedByThem = others.filter((entry) => !keptByThem.has(entry));
  const addedByBoth = paired(ours.filter((entry) => !oldOf.has(entry)), addedByThem);

  const result = others.filter((entry) => !removed.some((gone) => theirsOf.get(gone) === entry));
  let place = 0; // after the last of our entries that is in the result
  for (const entry of ours) {
    const before = oldOf.get(entry);
    const there = before ? theirsOf.get(before) : addedByBoth.get(entry);
    if (there) place = result.indexOf(there) + 1;
    if (there || before) continue;
    while (addedByThem.includes(result[place]) && result[place].kind !== 'directive') place++;
    result.splice(place++, 0, entry);
  }

  const text = written(result);
  if (entriesOf(text).some(({ meaning }, i) => meaning !== result[i]?.meaning)) return null;
  return { text, contested: removed.filter((entry) => !theirsOf.has(entry) && entry.kind !== 'remark').map((entry) => entry.text.trim()) };
}
