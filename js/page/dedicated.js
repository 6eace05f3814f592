// The names whose records a name supplies, as their manager. Nothing in the registry lists them. But a name that is there to manage a single
// other shows that in its text, its memo or its spelling, as in internal/gateway/zone/dedicated.go, and the page has seen its owner's other names.

import { includeOf } from '../owner/include.js';
import { exactText, listedPin } from '../owner/references.js';
import { canonical } from '../src/index.js';
import { heldUnder, isName } from '../src/record.js';
import { versionsBack } from './history.js';
import { managerOf } from './manager.js';
import { unicode } from './text.js';

/** Bounds the history that a stranger can have a manager read. */
const MOST_VERSIONS = 1024;

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('./history.js').Registry} Registry */
/**
 * @typedef {object} Role
 * @property {string} domain the name under which the hosts of its text lie
 * @property {Version | null} managed the name that it is there for, if that includes it
 * @property {Version[]} includers all the names that are known to include it
 * @property {string[]} doubts why an edit may not reach the name that it seems to be for
 */

/**
 * The newest verified record that this tab has seen of each of its owner's names.
 * @type {Map<string, {record: Version, includes?: string}>}
 */
const seen = new Map();

/** @param {Version} record */
export const noteVerified = (record) => seen.set(record.name, { record, includes: includeOf(record.name, exactText(record))?.name });

/** @type {(name: string) => string[]} */
function includersSeen(name) {
  const manager = seen.get(name)?.record;
  /** @param {Version} record */
  const hasLapsed = (record) => manager && (listedPin(record, name) ?? heldUnder(manager)) !== heldUnder(manager);
  return [...seen.values()].filter(({ record, includes }) => includes === name && !hasLapsed(record)).map(({ record }) => record.name);
}

/**
 * Returns a name's state as a list shows it, with the names that it manages.
 * @type {(name: string, state: string) => string}
 */
export function withRole(name, state) {
  const [first, ...rest] = includersSeen(name);
  return first ? `manager of ${unicode(first)}${rest.length > 0 ? ` and ${rest.length} more` : ''} · ${state}` : state;
}

/**
 * Returns the name that `ark protect` has put in a manager's memo.
 * @type {(record: Version) => string | undefined}
 */
function namedInMemo({ memo }) {
  try {
    const name = JSON.parse(new TextDecoder().decode(memo)).records_of;
    return typeof name === 'string' ? name : undefined;
  } catch {
    return undefined; // A program may keep what it likes there.
  }
}

/**
 * Returns the name that a record seems to manage. Its spelling is not its owner's word for that.
 * @type {(record: Version) => {name: string, isSaid: boolean} | null}
 */
export function dedicatedTo(record) {
  const [, said = namedInMemo(record)] = exactText(record).match(/^; (?:records of|dynamic updates for) (\S+)\r?$/m) ?? [];
  const [, stem] = unicode(record.name).match(/^(.+)-records(?:-\d+)?\.ark$/) ?? [];
  const name = said ?? (stem && canonical(stem)) ?? '';
  return name.endsWith('.ark') && isName(name) && name !== record.name ? { name, isSaid: Boolean(said) } : null;
}

/**
 * Reports whether a manager looks as if it were there for one name. Anybody can arrange that for a name of their own.
 * @type {(manager: Version, to: Version) => boolean}
 */
export function seemsDedicated(manager, to) {
  const seeming = dedicatedTo(manager);
  return seeming?.name === to.name && (seeming.isSaid || manager.owner.keys.some((key) => to.owner.keys.includes(key)));
}

/**
 * Reports whether a key of the manager's has signed a version of a name that has included the manager ever since. To be listed among its
 * keys is not enough: a stranger could claim the name, list any public key, and have the manager's edits refused.
 * @type {(registry: Registry, manager: Version, to: Version) => Promise<boolean>}
 */
async function hasAppointed(registry, manager, to) {
  /** @param {Version} version */
  const lacksLine = (version) => includeOf(to.name, exactText(version))?.name !== manager.name;
  const versions = to.version > MOST_VERSIONS ? [] : await versionsBack(registry, to, lacksLine);
  return versions.some((version, i) => {
    const { keys } = versions[i + 1]?.owner.keys.length ? versions[i + 1].owner : version.owner;
    const { shares } = /** @type {Version & {shares: {key: number}[]}} */ (version);
    return !lacksLine(version) && shares.some(({ key }) => manager.owner.keys.includes(keys[key]));
  });
}

/**
 * Returns the role that a record gives itself, for as long as no other name has been read.
 * @type {(record: Version, error?: Error) => Role}
 */
export function unverifiedRole(record, error) {
  const seeming = dedicatedTo(record);
  const others = [...new Set([seeming?.name ?? [], includersSeen(record.name)].flat())].map(unicode).join(', ');
  const doubts = error ? [`This name may hold the records of ${others}, which cannot be read: ${error.message}.`] : [];
  return { domain: seeming?.isSaid ? seeming.name : record.name, managed: null, includers: [], doubts };
}

/** @type {(registry: Registry, name: string, manager: Version) => Promise<{record: Version | null, includes: boolean}>} */
async function readIncluder(registry, name, manager) {
  const record = await registry.lookup(name);
  const hasLine = record && includeOf(name, exactText(record))?.name === manager.name;
  return { record, includes: Boolean(hasLine && (await managerOf(registry, record))) };
}

/**
 * A name's $INCLUDE line counts for that name alone, so a manager's manager supplies nothing to the first name.
 * @type {(registry: Registry, managed: Version) => Promise<string[]>}
 */
async function doubtsOf(registry, managed) {
  const above = dedicatedTo(managed);
  if (!above || !(await readIncluder(registry, above.name, managed)).includes) return [];
  return [`These records do not reach ${unicode(above.name)}, which serves only those that stand in its manager ${unicode(managed.name)} itself. Make its edits there.`];
}

/**
 * Verifies which names a record manages. It throws if one of them cannot be read.
 * @type {(registry: Registry, record: Version) => Promise<Role>}
 */
export async function roleOf(registry, record) {
  const seeming = dedicatedTo(record);
  const names = [...new Set([seeming?.name ?? [], includersSeen(record.name)].flat())];
  const read = await Promise.all(names.map((name) => readIncluder(registry, name, record)));
  const all = read.flatMap((other) => (other.record && other.includes ? [other.record] : []));
  const likely = all.find((other) => seemsDedicated(record, other));
  const managed = likely && (await hasAppointed(registry, record, likely)) ? likely : null;
  const unconfirmed = seeming?.isSaid && likely; // It may be a stranger's, so it gives grounds for a question, but for no refusal.
  const includers = all.filter((other) => other === managed || other === unconfirmed || includersSeen(record.name).includes(other.name));
  if (managed) return { domain: managed.name, managed, includers, doubts: await doubtsOf(registry, managed) };
  const isDismissed = seeming && read[0].record && !read[0].includes && seemsDedicated(record, read[0].record);
  const doubts = isDismissed ? [`This name is not the manager of ${unicode(seeming.name)} now, so its records are not served there.`] : [];
  return { domain: record.name, managed, includers, doubts };
}
