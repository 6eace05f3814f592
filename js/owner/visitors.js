// Which keys a visitor of a host accepts, as far as one name decides that. This follows internal/gateway/zone/keys.go, and shares its
// test cases.

import { cutOf, leadsOn, sourceOf, within } from './include.js';

/** @typedef {import('./include.js').DNSRecord} DNSRecord */
/** @typedef {import('./include.js').Merged} Merged */
/**
 * The reply to one question, with no alias followed. `party` is who decides it, in words. `unread` says that nothing else is known, since
 * the answer is in another name or on the owner's servers.
 * @typedef {{set: DNSRecord[], target: string, party: string, unread?: boolean, byWildcard?: boolean}} Answer
 */
/**
 * `party` has chosen the keys, and is '' if a visitor accepts none. `pins` is empty too if they are in another name or on the owner's
 * servers. `hosts` are the host and the aliases' targets.
 * @typedef {{pins: DNSRecord[], party: string, hosts: string[]}} Keys
 */

const MAX_ALIASES = 8;

/** @type {(domain: string, managed?: boolean) => string} */
export const partyOf = (domain, managed) => `the ${managed ? 'manager' : 'owner'} of ${domain}`;

/** @type {(host: string) => boolean} */
const isUnderApex = (host) => host.endsWith('.ark.');

/** @type {(answer: Answer) => boolean} */
export const exists = ({ set, unread }) => set.length > 0 || Boolean(unread);

/** @type {(host: string, port: number) => string} */
export const pinHost = (host, port) => (host.startsWith('*.') ? host : `_${port}._tcp.${host}`);

/**
 * Returns the host for one of whose TCP ports a record gives the keys, or leads to them. It may be ''.
 * @type {(record: DNSRecord) => string}
 */
export function pinnedHost(record) {
  const [, host = ''] = record.host.match(/^(?:(?:_\d+|\*)\.)?_tcp\.(.*)$/) ?? [];
  return record.type === 'TLSA' || leadsOn(record) ? host : '';
}

/** @type {(pin: DNSRecord) => boolean} */
export const isUsable = ({ value }) => /^(0*[23] 0*[01] 0*[012] |\\# \d+ 0 ?[23] ?0 ?[01] ?0 ?[012])/.test(value);

/** @type {(merged: Merged, host: string, type: string) => Answer} */
export function ask({ domain, served, managed }, host, type) {
  if (!within(host, `${domain}.`)) return { set: [], target: '', party: partyOf(host.split('.').slice(-3, -1).join('.')), unread: true };
  const cut = cutOf(served, host);
  if (cut) return { set: [], target: '', party: `the name servers of ${cut}`, unread: true };
  const dname = served.find((record) => record.type === 'DNAME' && record.host !== host && within(host, record.host));
  if (dname) return { set: [], target: host.slice(0, -dname.host.length) + dname.target, party: partyOf(domain, managed.includes(dname)) };
  const source = sourceOf(served, host, `${domain}.`);
  const found = served.filter((record) => record.host === source && [type, 'CNAME'].includes(record.type));
  const party = partyOf(domain, managed.includes(found[0]));
  return { set: found.filter((record) => record.type === type), target: found[0]?.target ?? '', party, byWildcard: source !== host && !source.startsWith('*._tcp.') };
}

/**
 * Returns what the name of a host's pins leads to, or null if the host may have the keys of its target.
 * @type {(merged: Merged, host: string, port: number) => Answer | null}
 */
function pinsOf(merged, host, port) {
  const first = ask(merged, pinHost(host, port), 'TLSA');
  if (!first.target) return exists(first) ? first : null;
  let pins = first;
  for (let left = MAX_ALIASES; isUnderApex(pins.target); left--) {
    if (left === 1) return pins;
    pins = ask(merged, pins.target, 'TLSA');
  }
  const { target } = ask(merged, host, 'A');
  // The wildcard or DNAME that makes the host an alias has answered for its port too.
  if (target && [target, pinHost(target, port)].includes(first.target)) return exists(pins) ? pins : null;
  // A wildcard for other hosts must not take this one's key away, or let another party choose it.
  return first.byWildcard && (pins.party !== first.party || !(exists(pins) || pins.target)) ? null : pins;
}

/**
 * Returns the keys for a port of a host, which is absolute. An alias has its target's only if it has none of its own. Cookies know no
 * ports, so one with pins for any port takes none from another party.
 * @type {(merged: Merged, host: string, port: number) => Keys}
 */
export function keysOf(merged, host, port) {
  const hosts = [host];
  let found = pinsOf(merged, host, port);
  while (!found && hosts.length < MAX_ALIASES) {
    const { target } = ask(merged, hosts[hosts.length - 1], 'A');
    if (!isUnderApex(target)) break;
    hosts.push(target);
    found = pinsOf(merged, target, port);
  }
  const { set = [], party = '', unread = false } = found ?? {};
  const isOverruled = hosts.slice(0, -1).some((alias) => ![ask(merged, alias, 'A').party, partyOf(merged.domain)].includes(party)
    && merged.served.some((record) => pinnedHost(record) === alias));
  const pins = isOverruled ? [] : set.filter(isUsable);
  return { pins, party: pins.length > 0 || (unread && !isOverruled) ? party : '', hosts };
}
