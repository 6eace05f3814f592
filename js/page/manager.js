// The manager of a name: the owner of another name, whose records it includes. That name and its history are verified like any other.

import { includeOf, mergeRecords } from '../owner/include.js';
import { exactText, isInForce, lapsedServers, listedPin } from '../owner/references.js';
import { advise, showUnchecked, showUnserved } from './advice.js';
import { h } from './dom.js';
import { pagesBefore } from './history.js';
import { showOwner } from './record.js';
import { unicode, visible } from './text.js';

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('./history.js').Registry} Registry */

/**
 * For each $INCLUDE line, the newest version of its name that is known to follow no release. A manager may have thousands, and each
 * review would otherwise read them all again.
 * @type {Map<string, number>}
 */
const unreleasedUpTo = new Map();

/**
 * The walks that are under way. Several parts of the page ask about one line at once.
 * @type {Map<string, Promise<boolean>>}
 */
const walks = new Map();

/**
 * Follows the $INCLUDE line of a saved record's text, or of an edit of that text. A line that is new has no pin yet.
 * @type {(registry: Registry, saved: Version, include: import('../owner/include.js').Include) => Promise<{newest: Version | null, pin: string | null, inForce: boolean}>}
 */
async function follow(registry, saved, include) {
  const line = JSON.stringify(include);
  const pin = line === JSON.stringify(includeOf(saved.name, exactText(saved))) ? listedPin(saved, include.name) : null;
  const newest = await registry.lookup(include.name);
  const known = unreleasedUpTo.get(line) ?? Infinity;
  const [since, question] = [newest && known <= newest.version ? known : include.since, `${line} ${pin} ${newest?.digest}`];
  const walk = walks.get(question) ?? isInForce({ since, pin }, newest, pagesBefore(registry)).finally(() => walks.delete(question));
  walks.set(question, walk);
  const inForce = await walk;
  if (newest && inForce) unreleasedUpTo.set(line, newest.version);
  return { newest, pin, inForce };
}

/**
 * Returns the newest record of a name's manager, or null if it has none in force. The text is that of the saved record, or an edit of it.
 * @type {(registry: Registry, saved: Version, text?: string) => Promise<Version | null>}
 */
export async function managerOf(registry, saved, text = exactText(saved)) {
  const include = includeOf(saved.name, text);
  const found = include && (await follow(registry, saved, include));
  return found?.inForce ? found.newest : null;
}

/**
 * Returns what shows who would manage a name that had some text, and what would be served.
 * @type {(registry: Registry, saved: Version, text: string, include: import('../owner/include.js').Include) => Promise<HTMLElement[]>}
 */
async function describe(registry, saved, text, include) {
  const { newest, pin, inForce } = await follow(registry, saved, include);
  const [domain, other] = [saved.name, h('bdi', unicode(include.name))];
  if (!newest || !inForce) {
    const why = pin || (newest && newest.version >= include.since) ? ' has been released, so the line has lapsed.' : ` has no version ${include.since}, and whoever writes that will be the manager.`;
    return [h('p.warn', 'No records are included: ', other, why)];
  }
  const lapsed = await lapsedServers(saved, newest, (name) => registry.lookup(name));
  const texts = [text, exactText(newest)];
  const advice = await Promise.all(texts.map((text) => advise(registry, domain, text)));
  const [own, included] = texts.map((text, i) => ({ text, invalid: advice[i]?.unserved.map(({ line }) => line) }));
  const { served, leftOut } = mergeRecords(domain, own, included, lapsed);
  /** @type {(record: import('../owner/include.js').DNSRecord) => string} */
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
 * The text is that of the saved record, or an edit of it.
 * @type {(registry: Registry, saved: Version, text?: string) => HTMLElement | false}
 */
export function showManager(registry, saved, text = exactText(saved)) {
  const include = includeOf(saved.name, text);
  if (!include) return false;
  const contents = h('div', h('p.note', 'Looking the included name up.'));
  describe(registry, saved, text, include)
    .catch((error) => [h('p.warn', `The included name cannot be proven, so what is served is not known: ${error.message}.`)])
    .then((children) => contents.replaceChildren(...children));
  return h('div.manager', h('h3', 'Manager'), contents);
}

/**
 * Returns an element that fills itself in with the name servers of a record that have lapsed.
 * @type {(registry: Registry, record: Version) => HTMLElement}
 */
export function showLapsed(registry, record) {
  const contents = h('div');
  /** @param {string} host */
  const warning = (host) => h('p.unserved.warn', h('b', 'Not served by DNS: '), h('code', visible(host)), ' has lapsed, since the name that it lies in has been released.');
  lapsedServers(record, null, (name) => registry.lookup(name))
    .then((hosts) => hosts.map(warning), (error) => [h('p.warn', `Whether the name servers have lapsed is not known: ${error.message}.`)])
    .then((children) => (children.length > 0 ? contents.replaceChildren(...children) : contents.remove()));
  return contents;
}
