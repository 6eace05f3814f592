// The manager of a name: the owner of another name, whose records it includes. That name and its history are verified like any other.

import { advise, showUnchecked, showUnserved } from './advice.js';
import { h } from './dom.js';
import { versionsBefore } from './history.js';
import { includeOf, mergeRecords } from './include.js';
import { showOwner } from './record.js';
import { unicode, visible } from './text.js';

const LIMIT_MS = 30_000;

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('./history.js').Registry} Registry */

/**
 * A gateway takes a byte order mark for a part of the first line, so it is kept.
 * @type {(record: Version) => string}
 */
export const exactText = ({ data }) => new TextDecoder('utf-8', { ignoreBOM: true }).decode(data);

/**
 * Reports whether a name has had an owner from one version up to its newest. Anybody can claim a name that has been released.
 * @type {(registry: Registry, newest: Version | null, since: number) => Promise<boolean>}
 */
async function isHeldSince(registry, newest, since) {
  if (!newest || newest.version < since) return false;
  const began = Date.now();
  for (let page = [newest]; ; page = await versionsBefore(registry, page[page.length - 1], Infinity)) {
    if (page.some(({ version, owner }) => version >= since && owner.keys.length === 0)) return false;
    if (page[page.length - 1].version <= since) return true;
    if (Date.now() - began > LIMIT_MS) throw new Error('its history is too long to read here');
  }
}

/**
 * Returns what shows who would manage a name that had some text, and what would be served.
 * @type {(registry: Registry, domain: string, text: string, include: import('./include.js').Include) => Promise<HTMLElement[]>}
 */
async function describe(registry, domain, text, include) {
  const newest = await registry.lookup(include.name);
  const other = h('bdi', unicode(include.name));
  if (!(await isHeldSince(registry, newest, include.since))) {
    const why = newest?.version >= include.since ? ' has been released, so the line has lapsed.' : ` has no version ${include.since}, and whoever writes that will be the manager.`;
    return [h('p.warn', 'No records are included: ', other, why)];
  }
  const texts = [text, exactText(newest)];
  const advice = await Promise.all(texts.map((text) => advise(registry, domain, text)));
  const [own, included] = texts.map((text, i) => ({ text, invalid: advice[i]?.unserved.map(({ line }) => line) }));
  const { served, leftOut } = mergeRecords(domain, own, included);
  /** @type {(record: import('./include.js').DNSRecord) => string} */
  const line = ({ host, type, value }) => visible(`${host} ${type} ${value}`);
  return [
    h('p', 'The owner of ', other, `, verified at version ${newest.version}, supplies records, and cannot transfer or release this name.`),
    showOwner(newest),
    h('h3', 'Served, with the manager’s records'),
    h('pre', served.map(line).join('\n') || '(none)'),
    ...leftOut.map((record) => h('p.unserved.warn', h('b', 'Not served by DNS: '), h('code', line(record)), ` ${record.why}.`)),
    ...(advice[1]?.unserved.map(showUnserved) ?? [h('p.warn', 'No mirror has checked the manager’s records.')]),
    ...[advice[1] && showUnchecked(domain, texts[1], advice[1].unserved)].filter((note) => note instanceof HTMLElement),
  ];
}

/**
 * Returns an element that fills itself in, or false if the text includes nothing. Nothing else on the page waits for a manager's name.
 * @type {(registry: Registry, domain: string, text: string) => HTMLElement | false}
 */
export function showManager(registry, domain, text) {
  const include = includeOf(domain, text);
  if (!include) return false;
  const contents = h('div', h('p.note', 'Looking the included name up.'));
  describe(registry, domain, text, include)
    .catch((error) => [h('p.warn', `The included name cannot be proven, so what is served is not known: ${error.message}.`)])
    .then((children) => contents.replaceChildren(...children));
  return h('div.manager', h('h3', 'Manager'), contents);
}
