// What a mirror says of a name's records. That is only its word, so it never stops a write, and never hides what served.js finds.

import { h } from './dom.js';
import { rowProblem } from './fields.js';
import { judge } from './served.js';
import { visible } from './text.js';
import { asciiHost, DOTLESS, toRows } from './zone.js';

const LIMIT_MS = 10_000;

/**
 * Something that a DNS gateway would leave out.
 * @typedef {object} Unserved
 * @property {number} line its index, or -1 if the mirror names no line
 * @property {string} record the text of that line
 * @property {string} words why
 */

/**
 * Returns what DNS would not serve of some zone text, and the likely slips in the rest. The result is null if no mirror says.
 * @param {import('../owner/index.js').Client} registry
 * @param {string} name
 * @param {string} text
 * @param {string} [before] the data that the text is to replace. With it, `mended` is what `ark set` would sign for the text.
 * @returns {Promise<{mended: string, unserved: Unserved[], warnings: string[]} | null>}
 */
export function advise(registry, name, text, before) {
  /** @param {{mended?: unknown, error?: unknown, warnings?: unknown}} reply */
  const accept = ({ mended, error, warnings }) => ({
    mended: typeof mended === 'string' && isRespelling(before ?? text, text, mended) ? mended : text,
    unserved: withOwnFindings(name, text, error ? String(error).split('\n').map((complaint) => explained(complaint, text)) : []),
    warnings: [warnings].flat().filter(Boolean).map((warning) => visible(withoutFlags(String(warning)))),
  });
  return registry.read('advice', accept, { body: { name, data: text, before }, limitMS: LIMIT_MS }).catch(() => null);
}

/**
 * Drops the remedy of a mirror's complaint that needs the flag --import, which the page does not have.
 * @type {(complaint: string) => string}
 */
export const withoutFlags = (complaint) => complaint.replace(/(?:, or|\.) [^.,]{1,60} --import\b[^.,]*/g, '');

/**
 * Returns the words of a line, without the quotes and invisible characters that mending adds or takes away, and with hosts in ASCII.
 * @type {(line: string) => string[]}
 */
const wordsOf = (line) => line.replace(/(?<!\\)" "/g, '').replace(/\\(?=["\\])|["'‘’“”\p{Cf}]/gu, '').trim().split(/\s+/).map(asciiHost);

/**
 * Returns the value of a line's record as it is written, if the line has a record.
 * @type {(line: string) => string | undefined}
 */
const valueOf = (line) => /** @type {{written?: string} | undefined} */ (toRows(line)?.[0]?.read)?.written;

/**
 * Reports whether mending only writes into a saved line the TTL that it has shared with the first line of its host and type.
 * @type {(before: string, typed: string, mended: string, line: number) => boolean}
 */
function keepsSharedTTL(before, typed, mended, line) {
  const [saved, ours, theirs] = [before, typed, mended].map((text) => /** @type {Record<string, unknown>[]} */ (toRows(text)?.map((row) => row.read) ?? []));
  /** @param {Record<string, unknown> | undefined} other */
  const isOurs = (other) => ['name', 'type', 'written', 'comment'].every((field) => other?.[field] === ours[line]?.[field]);
  const ttl = saved.find(isOurs)?.sharedTTL;
  return Boolean(ttl) && isOurs(theirs[line]) && !/\d/.test(String(ours[line].ttlAndClass)) && theirs[line].ttlAndClass === `${ttl} ${ours[line].ttlAndClass}`.trim();
}

/**
 * Reports whether a mirror's text only spells the owner's new lines differently. An owner could overlook one changed digit in the review, so
 * a mirror may add final dots and quotes, convert hosts, tidy spaces and keep a TTL, and nothing else. It may not respell a value or a target that is saved already.
 * @type {(before: string, typed: string, mended: string) => boolean}
 */
export function isRespelling(before, typed, mended) {
  const [stored, ours, theirs] = [before, typed, mended].map((text) => text.replace(/\n$/, '').split('\n'));
  const savedValues = new Set(stored.map(valueOf));
  const underTheName = new Set([...stored.flatMap(wordsOf), ...ours.map((line) => wordsOf(line)[0]).filter((host) => !/\.ark$/i.test(host))].map((word) => word.toLowerCase()));
  /** @type {(word: string, place: number, words: string[]) => boolean} */
  function mayGetDot(word, place, words) {
    const isHost = place === 0 ? /\.ark$/i.test(word) : !words.slice(0, place).some((type) => /^(TXT|SPF|CAA|URI)$/i.test(type));
    return isHost && DOTLESS.test(word) && !underTheName.has(word.toLowerCase());
  }
  return ours.length === theirs.length && ours.every((line, i) => {
    if (line === theirs[i] || keepsSharedTTL(before, typed, mended, i)) return true;
    const [words, respelt] = [line, theirs[i]].map(wordsOf);
    const keepsHost = /^\s/.test(line) || !/^\s/.test(theirs[i]);
    const keepsQuoted = (line.match(/"[^"]*"/g) ?? []).every((quoted) => theirs[i].replace(/(?<!\\)" "/g, '').includes(quoted) || theirs[i].includes(quoted));
    const keepsSaved = !stored.includes(line) && (!valueOf(line) || !savedValues.has(valueOf(line)) || valueOf(line) === valueOf(theirs[i]));
    const keepsWords = words.length === respelt.length && words.every((word, j) => respelt[j] === word || (respelt[j] === `${word}.` && mayGetDot(word, j, words)));
    return keepsSaved && keepsHost && keepsQuoted && keepsWords;
  });
}

/**
 * Ties one of the mirror's complaints to its line, and puts it in the form's words where the form has some.
 * @type {(complaint: string, text: string) => Unserved}
 */
function explained(complaint, text) {
  const [, number = 0, reason = complaint] = complaint.match(/^line (\d+): (.*)/) ?? [];
  const line = Number(number) - 1;
  const row = /** @type {{name: string, type?: string, value: string} | undefined} */ (toRows(text)?.[line]);
  const words = (row?.type && rowProblem({ ...row, type: row.type })?.words) || withoutFlags(reason).replace(/\.?$/, ', says the mirror.');
  return { line, record: visible(text.split('\n')[line] ?? '').trim(), words: visible(words) };
}

/** @type {(name: string, text: string, complaints: Unserved[]) => Unserved[]} */
function withOwnFindings(name, text, complaints) {
  const omitted = judge(name, text).unserved.filter(({ line }) => !complaints.some((complaint) => complaint.line === line));
  return [...omitted.map((found) => ({ ...found, record: visible(text.split('\n')[found.line]).trim() })), ...complaints];
}

/**
 * Names the lines that only a mirror's silence speaks for, or returns false if there are none.
 * @type {(name: string, text: string, unserved: Unserved[]) => HTMLElement | false}
 */
export function showUnchecked(name, text, unserved) {
  const lines = judge(name, text).unchecked.filter((line) => !unserved.some((complaint) => complaint.line === line));
  const records = lines.map((line) => visible(text.split('\n')[line])).join('\n');
  return lines.length > 0 && h('div', h('p.note', 'This page cannot check these lines. Only the mirror says that DNS serves them:'), h('pre', records));
}

/** @type {(unserved: Unserved) => HTMLElement} */
export const showUnserved = ({ record, words }) => h('p.unserved.warn', h('b', 'Not served by DNS: '), record && [h('code', record), ' — '], words);
