// What a mirror says of a name's records. The page has no parser of zone files, so this is only the mirror's word, and never stops a write.

import { h } from './dom.js';
import { rowProblem } from './fields.js';
import { visible } from './text.js';
import { toRows } from './zone.js';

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
 * @returns {Promise<{unserved: Unserved[], warnings: string[]} | null>}
 */
export function advise(registry, name, text) {
  /** @param {{error?: unknown, warnings?: unknown}} reply */
  const accept = ({ error, warnings }) => ({
    unserved: error ? String(error).split('\n').map((complaint) => explained(complaint, text)) : [],
    warnings: [warnings].flat().filter(Boolean).map((warning) => visible(String(warning))),
  });
  return registry.read('advice', accept, { body: { name, data: text }, limitMS: LIMIT_MS }).catch(() => null);
}

/**
 * Ties one of the mirror's complaints to its line, and puts it in the form's words where the form has some.
 * @type {(complaint: string, text: string) => Unserved}
 */
function explained(complaint, text) {
  const [, number = 0, reason = complaint] = complaint.match(/^line (\d+): (.*)/) ?? [];
  const line = Number(number) - 1;
  const row = /** @type {{name: string, type?: string, value: string} | undefined} */ (toRows(text)?.[line]);
  const words = (row?.type && rowProblem({ ...row, type: row.type })?.words) || reason.replace(/\.?$/, '.');
  return { line, record: visible(text.split('\n')[line] ?? '').trim(), words: visible(words) };
}

/** @type {(unserved: Unserved) => HTMLElement} */
export const showUnserved = ({ record, words }) => h('p.unserved.warn', h('b', 'Not served by DNS: '), record && [h('code', record), ' — '], words);
