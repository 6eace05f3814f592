// The other names that a name's data refers to, and the pins that tie each to its holder: "References" in docs/protocol.md.

import { concat, encodeBytes, hex, unhex, utf8 } from '../src/codec.js';
import { FORMAT_1_TENURE, heldUnder, isName } from '../src/record.js';
import { absolute, entries, serverOf, typeAndValues } from './include.js';

/** @typedef {import('../types/index.d.ts').NameRecord} NameRecord */
/** @typedef {{target: string, text: string}} Reference `text` is the name server, or the whole $INCLUDE line */
/** @typedef {(name: string) => Promise<NameRecord | null>} LookUp */

const PINS = 1; // the tag of their extension
const TENURE_BYTES = 16;

/**
 * A gateway takes a byte order mark for a part of the first line, so it is kept.
 * @type {(record: {data: Uint8Array}) => string}
 */
export const exactText = ({ data }) => new TextDecoder('utf-8', { ignoreBOM: true }).decode(data);

/** @type {(domain: string, text: string) => Reference[]} */
export function references(domain, text) {
  /** @type {Reference[]} */
  const found = [];
  let origin = `${domain}.`;
  for (const { words } of entries(text.toLowerCase())) {
    const { type, values } = typeAndValues(words);
    if (type === '$ORIGIN') origin = absolute(values.join(' '), origin);
    if (type === '$INCLUDE' && values.length === 2) found.push({ target: values[0], text: `$INCLUDE ${values.join(' ')}` });
    if (type !== 'NS' || (values.length !== 1 && values[0] !== '\\#')) continue;
    const host = serverOf(values, origin);
    found.push({ target: host.split('.').slice(-3, -1).join('.'), text: host });
  }
  return found.filter(({ target }) => target.endsWith('.ark') && isName(target) && target !== domain);
}

/**
 * Returns the tenure that a record lists for a name, or null.
 * @type {(record: NameRecord, target: string) => string | null}
 */
export function listedPin({ extensions }, target) {
  let rest = extensions.find(({ tag }) => tag === PINS)?.value ?? new Uint8Array();
  for (; rest[0] < 128 && rest.length > rest[0] + TENURE_BYTES; rest = rest.subarray(1 + rest[0] + TENURE_BYTES)) {
    const [name, tenure] = [rest.subarray(1, 1 + rest[0]), rest.subarray(1 + rest[0], 1 + rest[0] + TENURE_BYTES)];
    if (hex(name) === hex(utf8(target))) return tenure.some(Boolean) ? hex(tenure) : null;
  }
  return null;
}

/** @type {(reference: Reference) => boolean} */
const isInclude = ({ text }) => text.startsWith('$INCLUDE ');

/**
 * A server with no pin must not pass to a later claim, so it is tied to the tenure that all claims of format 1 share.
 * @type {(record: NameRecord, reference: Reference) => string | null}
 */
const pinOf = (record, reference) => listedPin(record, reference.target) ?? (isInclude(reference) ? null : FORMAT_1_TENURE);

/**
 * Returns the extensions of a record that is to have some data, and follows `from`. A reference that `from` has too keeps its pin, even
 * if that has lapsed, so an edit never hands a name to whoever has claimed its target since. It throws for a new one to a free name.
 * @type {(wanted: {name: string, data: Uint8Array}, from: NameRecord | null, lookUp: LookUp) => Promise<NameRecord['extensions']>}
 */
export async function pinned(wanted, from, lookUp) {
  const kept = from ? references(from.name, exactText(from)).map(({ text }) => text) : [];
  const all = references(wanted.name, exactText(wanted));
  const pins = [];
  for (const target of [...new Set(all.map((reference) => reference.target))].sort()) {
    const added = all.find((reference) => reference.target === target && !kept.includes(reference.text));
    const tenure = added ? heldUnder(await lookUp(target)) : from && listedPin(from, target);
    if (added && !tenure) throw new Error(`“${added.text}” leads to ${target}, which has no owner, and whoever claimed that could answer in its place`);
    const hasLapsed = (/** @type {Reference} */ old) => from && kept.includes(old.text) && (pinOf(from, old) ?? tenure) !== tenure;
    const lapsed = added && all.find((old) => old.target === target && hasLapsed(old));
    if (lapsed) throw new Error(`“${lapsed.text}” has lapsed, since ${target} has been released, and adding “${added.text}” would bring it back: remove it first`);
    if (tenure) pins.push(encodeBytes(utf8(target)), unhex(tenure));
  }
  const others = from?.extensions.filter(({ tag }) => tag !== PINS) ?? [];
  return pins.length > 0 ? [{ tag: PINS, value: concat(...pins) }, ...others] : others;
}

/**
 * Returns the name servers of a record, and of the one that it includes, whose names are no longer held under their pins.
 * @type {(own: NameRecord, manager: NameRecord | null, lookUp: LookUp) => Promise<string[]>}
 */
export async function lapsedServers(own, manager, lookUp) {
  /** @type {Map<string, {target: string, pin: string | null}>} by host */
  const ties = new Map();
  for (const record of manager ? [own, manager] : [own]) {
    for (const reference of references(own.name, exactText(record))) {
      const { target, text } = reference;
      if (!isInclude(reference) && target !== record.name && !ties.has(text)) ties.set(text, { target, pin: pinOf(record, reference) });
    }
  }
  const targets = [...new Set([...ties.values()].map(({ target }) => target))];
  const now = await Promise.all(targets.map(async (target) => heldUnder(await lookUp(target))));
  return [...ties].filter(([, { target, pin }]) => pin !== now[targets.indexOf(target)]).map(([host]) => host);
}

/**
 * Reports whether an $INCLUDE line counts, given the newest record of its name. `before` returns some verified versions before one.
 * @type {(line: {since: number, pin: string | null}, newest: NameRecord | null, before: (later: NameRecord) => Promise<NameRecord[]>) => Promise<boolean>}
 */
export async function isInForce({ since, pin }, newest, before) {
  if (!newest || newest.version < since || (pin && pin !== heldUnder(newest))) return false;
  for (let page = [newest]; ; page = await before(page[page.length - 1])) {
    if (page.some(({ version, owner }) => version >= since && owner.keys.length === 0)) return false;
    if (page[page.length - 1].version <= since) return true;
  }
}
