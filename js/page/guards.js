// Once a manager's records are copied into a name, its pins pass for the owner's, so a host could take some that it has refused so far.
// This follows Served.Absorbed in internal/gateway/zone/ports.go.

import { cutOf, isHost, within } from '../owner/include.js';
import { keysOf, partyOf, pinnedHost } from '../owner/visitors.js';

const WEB_PORT = 443;
const UNPINNED_PORT = 0;

/** The value of a pin that matches no key. */
export const NO_KEY = '255 0 0 00';

/** @typedef {import('../owner/include.js').Merged} Merged */
/** @typedef {import('../owner/include.js').DNSRecord} DNSRecord */

/** @type {(merged: Merged, host: string, port: number) => string} */
function keysAt(merged, host, port) {
  const { pins, party } = keysOf(merged, host, port);
  return JSON.stringify([pins.map(({ value }) => value).sort(), party.replace(partyOf(merged.domain, true), partyOf(merged.domain))]);
}

/**
 * Returns the owner's hosts whose visitors would accept other keys after a copy.
 * @type {(before: Merged, after: Merged) => string[]}
 */
export function hostsWithOtherKeys(before, after) {
  const pinned = before.served.filter(pinnedHost).map(({ host }) => parseInt(host.slice('_'.length), 10)).filter((port) => port < 2 ** 16);
  const ports = [...new Set([WEB_PORT, UNPINNED_PORT, ...pinned])];
  const hosts = new Set(before.owners.filter((record) => isHost(record) && !record.host.startsWith('_')).map(({ host }) => host));
  return [...hosts].filter((host) => ports.some((port) => keysAt(before, host, port) !== keysAt(after, host, port)));
}

/**
 * Keeps a wildcard alias from answering for the ports of a host.
 * @type {(merged: Merged, host: string) => DNSRecord[]}
 */
function guardFromWildcard({ served }, host) {
  const isSettled = served.some((record) => within(record.host, `_tcp.${host}`) || (record.type === 'DNAME' && within(host, record.host)));
  return isSettled ? [] : [{ host: `_tcp.${host}`, type: 'TXT', value: '""' }];
}

/**
 * Gives an alias that has pins one which matches no key, at each name that could answer for its other ports.
 * @type {(merged: Merged, host: string) => DNSRecord[]}
 */
function closeOtherPorts(merged, host) {
  const { served } = merged;
  if (!served.some((record) => pinnedHost(record) === host)) return [];
  const below = served.filter((record) => record.host.endsWith(`._tcp.${host}`)).map((record) => record.host.slice(0, -`._tcp.${host}`.length).split('.').at(-1) ?? '');
  const names = [...new Set(['*', ...below.filter((label) => /^_\d+$/.test(label))])].map((label) => `${label}._tcp.${host}`);
  /** @param {string} name */
  const isOpen = (name) => !cutOf(served, name) && !served.some((record) => record.host === name && ['TLSA', 'CNAME'].includes(record.type));
  return names.filter(isOpen).map((name) => ({ host: name, type: 'TLSA', value: NO_KEY }));
}

/** The ways to keep a host's keys as they were, the mildest first. Each returns the records to add. */
export const MENDS = [guardFromWildcard, closeOtherPorts];
