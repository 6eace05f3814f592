// What a write does to visitors. A name's text does not show that, since a manager's records are merged with it and name servers lapse.

import { compare } from '../owner/compare.js';
import { includeOf } from '../owner/include.js';
import { exactText, lapsedServers } from '../owner/references.js';
import { h } from './dom.js';
import { NO_KEY } from './guards.js';
import { mergeTexts } from './lines.js';
import { managerOf } from './manager.js';
import { sentence, unicode, visible } from './text.js';

/** @typedef {import('./history.js').Version} Version */
/** @typedef {import('./history.js').Registry} Registry */
/** @typedef {import('./dedicated.js').Role} Role */
/** @typedef {{manager: Version | null, merged: import('../owner/include.js').Merged}} Service */
/** @typedef {{futile: string[], warnings: string[]}} Forecast `futile` has the reasons to refuse the write */

/**
 * Returns what a name serves, or would serve with another text.
 * @type {(registry: Registry, record: Version, text?: string) => Promise<Service>}
 */
export async function serviceOf(registry, record, text = exactText(record)) {
  const manager = await managerOf(registry, record, text);
  // A line that the write adds is tied to its server's present holder, so only the saved ones can have lapsed.
  const lapsed = await lapsedServers(record, manager, (name) => registry.lookup(name));
  return { manager, merged: mergeTexts(record.name, text, manager ? exactText(manager) : '', lapsed) };
}

/** @type {(registry: Registry, record: Version, text: string) => Promise<Forecast>} */
async function foreseeOwn(registry, record, text) {
  const [before, after] = await Promise.all([serviceOf(registry, record), serviceOf(registry, record, text)]);
  const { futile, harms, replaced } = compare(before.merged, after.merged, false);
  const warnings = [...harms, ...replaced.map((gone) => `${gone}, which is kept in ${unicode(before.manager?.name)}, would no longer be served`)];
  // A dismissal must not be refused for the manager's records that it copies, nor warned of for the guards that keep its keys out.
  const isDismissal = before.manager && !after.manager;
  return isDismissal ? { futile: [], warnings: [...futile.filter((line) => !line.includes(`TLSA ${NO_KEY}`)), ...warnings] } : { futile, warnings };
}

/** @type {(registry: Registry, includer: Version, manager: Version, text: string) => Promise<Forecast>} */
async function foreseeManaged(registry, includer, manager, text) {
  const lapsed = await lapsedServers(includer, manager, (name) => registry.lookup(name));
  const [before, after] = [exactText(manager), text].map((included) => mergeTexts(includer.name, exactText(includer), included, lapsed));
  const { futile, harms } = compare(before, after, true);
  const [had, has] = [exactText(manager), text].map((included) => includeOf(manager.name, included)?.name);
  if (has && has !== had) futile.push(`the records of ${has} would not be served for ${includer.name}, since a manager cannot have a manager`);
  const doubled = after.managed.filter(({ host }) => host.endsWith(`.ark.${includer.name}.`) && !before.managed.some((old) => old.host === host));
  return { futile, warnings: [...harms, ...doubled.map(({ host }) => `a host would be served as ${host.slice(0, -1)}. Write only the part before ${includer.name}`)] };
}

/**
 * Compares what is served before and after an edit. The records of a name that is there to manage another are judged as that other's.
 * Any further name that includes them may be meant to override some, so it only gives warnings.
 * @type {(registry: Registry, record: Version, role: Role, text: string) => Promise<Forecast>}
 */
export async function foresee(registry, record, { managed, includers }, text) {
  const [main, ...others] = await Promise.all([
    managed ? foreseeManaged(registry, managed, record, text) : foreseeOwn(registry, record, text),
    ...includers.filter((other) => other !== managed).map((other) => foreseeManaged(registry, other, record, text)),
  ]);
  return { futile: main.futile, warnings: [...main.warnings, ...others.flatMap(({ futile, warnings }) => [...futile, ...warnings])] };
}

/**
 * An owner's edit must not depend on the shard of another name, so one that cannot be judged needs only a yes.
 * @type {(error: Error) => Forecast}
 */
export const unforeseen = (error) => ({ futile: [], warnings: [`what else this would change for visitors is not known: ${error.message}`] });

/**
 * A line may begin with a host, whose case is kept.
 * @type {(line: string) => HTMLElement}
 */
export const showEffect = (line) => h('p.effect.warn', h('b', 'For visitors: '), `${visible(line)}.`);

/** @type {(role: Role) => HTMLElement[]} */
export const showDoubts = ({ doubts }) => doubts.map((doubt) => h('p.warn', doubt));

/**
 * Says what else the next owner of a name will decide.
 * @type {(role: Role, isRelease?: boolean) => HTMLElement[]}
 */
export function showGivenAway(role, isRelease) {
  const result = isRelease ? 'which will stop being served' : 'so its new owner will decide what that name serves, its site and mail included';
  return [...showDoubts(role), ...role.includers.map(({ name }) => h('p.bad', sentence(`this name holds the records of ${unicode(name)}, ${result}`)))];
}
