// What a write does to a name's visitors, besides what its text shows. This follows internal/gateway/zone/compare.go, and shares its test
// cases.

import { cutOf, isHost, sourceOf, within } from './include.js';
import { ask, exists, isUsable, keysOf, partyOf, pinHost, pinnedHost } from './visitors.js';

/** @typedef {import('./include.js').DNSRecord} DNSRecord */
/** @typedef {import('./include.js').Merged} Merged */
/**
 * Each line is for a user to read.
 * @typedef {object} Effect
 * @property {string[]} futile the records that the write adds and that would not be served, and its pins that no visitor could use: refuse it
 * @property {string[]} harms whatever else would stop being served, or come under another party's key: show that, and ask
 * @property {string[]} replaced the manager's records that the write is plainly meant to end, by a dismissal or a record of the same kind
 */
/** @typedef {{before: Merged, after: Merged, byManager: boolean, writer: string, added: DNSRecord[], removed: DNSRecord[]}} Write */

const WEB_PORT = 443;
const MAX_PORTS_JUDGED = 16;

/** Matches the labels by which a record such as _443._tcp.www or _dmarc.www is about another host. */
const SERVICE_PART = /^(_[^.\\]*\.)+/;

/** @type {(record: DNSRecord) => string} */
const describe = ({ host, type, value, server, target }) => `${host} ${type} ${server ?? target ?? value}`;

/** @type {(records: DNSRecord[], others: DNSRecord[]) => DNSRecord[]} */
function lackedBy(records, others) {
  const known = new Set(others.map(describe));
  return records.filter((record) => !known.has(describe(record)));
}

/** @type {(records: DNSRecord[], host: string, type: string) => boolean} */
const hasSet = (records, host, type) => records.some((record) => record.host === host && record.type === type);

/**
 * Returns the answer that tells a visitor where a host is, if there is one.
 * @type {(merged: Merged, host: string) => import('./visitors.js').Answer | undefined}
 */
const addressOf = (merged, host) => ['A', 'AAAA'].map((type) => ask(merged, host, type)).find((answer) => exists(answer) || answer.target);

/** @type {(merged: Merged, record: DNSRecord) => string} */
function whyUnserved({ domain, lapsed, leftOut }, record) {
  if (record.server && lapsed.includes(record.server)) {
    return `the name server ${record.server} has lapsed, since its name has been released. To trust its present owner, remove its records, save, and add them again`;
  }
  const included = leftOut.find((other) => describe(other) === describe(record));
  return included ? `the records in ${domain} itself win, and it ${included.why}` : 'its host has no name server that is served';
}

/** @type {(write: Write, record: DNSRecord, effect: Effect) => void} */
function judgeAdded({ before, after, byManager, writer, removed }, record, { futile, harms }) {
  if (lackedBy([record], after.served).length > 0) {
    // The owner's DS record does its work even while the manager has no delegation, by keeping other records out.
    const awaitsDelegation = !byManager && after.include && record.type === 'DS' && !hasSet(after.owners, record.host, 'NS');
    if (!awaitsDelegation) futile.push(`${describe(record)} would not be served: ${whyUnserved(after, record)}`);
    return;
  }
  const host = record.host.replace(SERVICE_PART, '');
  const was = addressOf(before, host);
  if (was?.byWildcard && !addressOf(after, host)) {
    const source = sourceOf(before.served, host, `${before.domain}.`);
    if ((host !== record.host || was.party !== writer) && !removed.some((gone) => gone.host === source)) {
      harms.push(`${host} would lose its address, since the wildcard ${source} does not answer for a host with records`);
    }
  }
  const pinned = record.type === 'TLSA' && pinnedHost(record);
  if (pinned && !addressOf(after, pinned) && !after.served.some(({ type, target }) => type === 'CNAME' && target === record.host)) {
    futile.push(`no visitor could use ${describe(record)}, since ${pinned} would have no address`);
  } else if (pinned && !after.served.some((pin) => pin.host === record.host && pin.type === 'TLSA' && isUsable(pin))) {
    futile.push(`no visitor could use ${describe(record)}: it must begin with 2 or 3, then 0 or 1, then 0, 1 or 2`);
  }
}

/**
 * Says whether some records have an alias or a delegation for one of some hosts, or for its pins.
 * @type {(merged: Merged, among: DNSRecord[], hosts: string[], port: number) => boolean}
 */
function hasLink({ domain, served }, among, hosts, port) {
  return hosts.flatMap((host) => [host, pinHost(host, port)]).some((name) => within(name, `${domain}.`) && (
    hasSet(among, sourceOf(served, name, `${domain}.`), 'CNAME') || cutOf(among, name)
    || among.some(({ host, type }) => type === 'DNAME' && host !== name && within(name, host))));
}

/**
 * Says how a write would leave a port's keys to somebody else, or to nobody, without saying so. It returns '' if it would not.
 * @type {(write: Write, host: string, port: number) => string}
 */
function judgePort({ before, after, writer, added, removed }, host, port) {
  const [was, is] = [keysOf(before, host, port), keysOf(after, host, port)];
  if ([was.party, writer].includes(is.party) || hasLink(after, added, is.hosts, port)) return '';
  if (is.party) return `visitors of ${host} on port ${port} would accept a key that is chosen by ${is.party}`;
  const isMeant = was.pins.length === 0 || was.pins.some((pin) => removed.includes(pin)) || hasLink(before, removed, was.hosts, port);
  return isMeant ? '' : `visitors of ${host} on port ${port} would find no key`;
}

/** @type {(write: Write) => string[]} */
function judgeKeys(write) {
  const all = [...write.before.served, ...write.after.served];
  const hosts = new Set(all.filter((record) => isHost(record) && !SERVICE_PART.test(record.host)).map(({ host }) => host));
  const pinned = all.filter(pinnedHost).map(({ host }) => parseInt(host.slice('_'.length), 10)).filter((port) => port < 2 ** 16);
  const ports = [...new Set([WEB_PORT, ...pinned])].slice(0, MAX_PORTS_JUDGED);
  return [...hosts]
    .filter((host) => addressOf(write.before, host) && addressOf(write.after, host))
    .flatMap((host) => ports.map((port) => judgePort(write, host, port)).filter(Boolean).slice(0, 1));
}

/**
 * Judges a write by what a name serves before and after it, each from mergeRecords. The write changes the name's own text, or the included
 * one if `byManager` is set.
 * @type {(before: Merged, after: Merged, byManager: boolean) => Effect}
 */
export function compare(before, after, byManager) {
  const [had, has] = [before, after].map(({ owners, offered }) => (byManager ? offered : owners));
  const [added, removed] = [lackedBy(has, had), lackedBy(had, has)];
  const write = { before, after, byManager, writer: partyOf(after.domain, byManager), added, removed };
  /** @type {Effect} */
  const effect = { futile: [], harms: [], replaced: [] };
  for (const record of added) judgeAdded(write, record, effect);
  const keepsManager = before.include?.name === after.include?.name && before.include?.since === after.include?.since;
  const written = before.served.filter((record) => before.owners.includes(record) || before.managed.includes(record));
  for (const record of lackedBy(written, [...after.served, ...removed])) {
    const isManagers = before.managed.includes(record);
    if (isManagers && !byManager && (!keepsManager || hasSet(added, record.host, record.type))) effect.replaced.push(describe(record));
    else if (record.type === 'DS' && hasSet(removed, record.host, 'NS')) continue; // It goes with its delegation.
    else if (isManagers) effect.harms.push(`${describe(record)}, which the manager has set, would no longer be served`);
    else if (keepsManager) effect.harms.push(`${describe(record)} would no longer be served`);
  }
  // Where both texts have a name server, the owner's pin counts for both.
  const revived = lackedBy(after.served, added).filter(({ server }) => keepsManager && server && before.lapsed.includes(server));
  effect.harms.push(...revived.map((record) => `${describe(record)}, which has lapsed, would be served again, and lead to the present owner of that server’s name`));
  if (keepsManager) effect.harms.push(...judgeKeys(write));
  return { ...effect, harms: [...new Set(effect.harms)] };
}
