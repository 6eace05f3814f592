// Section 3 of docs/protocol.md: the genesis file.

import { base64 } from '@scure/base';

import { concat, encodeBytes, encodeInt, encodeList, hash, need, orInvalid, ProofError, tag, unhex, utf8 } from './codec.js';
import { OPENING_MEMBERS } from './opening.js';
import { parseRecord, ROSTER } from './record.js';
import { parseRoster, quorumOf } from './roster.js';

const FORMAT = 'ark/genesis/2';

const isText = (value) => typeof value === 'string' && value.isWellFormed();
const isHex = (value) => isText(value) && /^[0-9a-f]{64}$/.test(value);
const isCount = (value) => Number.isInteger(value) && value >= 0;
const isListOf = (isItem) => (value) => Array.isArray(value) && value.every(isItem);

const isObjectOf = (members) => (value) =>
  Object.keys(value ?? {}).length === Object.keys(members).length && Object.entries(members).every(([name, is]) => is(value[name]));

const SEAT = { name: isText, country: isText, key: isHex, sealing_key: isHex, offline_key: isHex, addrs: isListOf(isText) };
const isTexts = (value) => isListOf(isText)(value) && value.length > 0;
const isOperator = (value) => isObjectOf(SEAT)(value) || isObjectOf({ ...SEAT, relays: isTexts })(value);

const RULES = { claim_bytes_per_s: isCount, update_bytes_per_s: isCount, rejoin_checkpoints: isCount, unicode: isText };
const statedOpening = (rules) => OPENING_MEMBERS.filter((name) => rules?.[name]); // a rule that is 0 must be left out
const statedNumbers = (rules) => [...statedOpening(rules), ...(rules?.revision ? ['revision'] : [])];
const isRules = (value) => isObjectOf({ ...RULES, ...Object.fromEntries(statedNumbers(value).map((name) => [name, isCount])) })(value);

const isExtensions = (value) => isListOf(isObjectOf({ tag: isCount, value: isText }))(value) && value.length > 0;

const FILE = {
  format: isText,
  id: isHex,
  label: isText,
  rules: isRules,
  operators: isListOf(isOperator),
  imported: isListOf(isHex),
  mirrors: isListOf(isText),
};
const isGenesis = (value) =>
  isObjectOf({ ...FILE, ...(value?.changes && { changes: isTexts }), ...(value?.extensions ? { extensions: isExtensions } : {}) })(value);

const withoutStrings = (json) => json.replace(/"(?:[^"\\]|\\.)*"/g, '');

// Outside its strings, JSON has one colon for each member.
const countMembers = (json) => withoutStrings(json).split(':').length - 1;

function parseJSON(text) {
  try {
    return JSON.parse(text);
  } catch {
    throw new ProofError('invalid', 'this is not a genesis file');
  }
}

const encodeText = (text) => encodeBytes(utf8(text));

const encodeKey = (digits) => concat(encodeInt(1), unhex(digits));

function firstRecord({ label, rules, operators, extensions }) {
  const operator = (o) => concat(encodeText(o.name), encodeText(o.country), encodeKey(o.key), unhex(o.sealing_key), encodeList(o.addrs, encodeText));
  const numbers = [rules.claim_bytes_per_s, rules.update_bytes_per_s, rules.rejoin_checkpoints];
  const extension = ({ tag, value }) => concat(encodeInt(tag), encodeBytes(decodeBase64(value)));
  const revision = rules.revision || extensions ? [encodeInt(rules.revision ?? 0), encodeList(extensions ?? [], extension)] : [];
  const opening = statedOpening(rules).length + revision.length > 0 ? OPENING_MEMBERS.map((name) => encodeInt(rules[name] ?? 0)) : [];
  const relays = opening.length > 0 || operators.some((o) => o.relays) ? operators.map((o) => encodeList(o.relays ?? [], encodeText)) : [];
  const data = concat(encodeText(label), ...numbers.map(encodeInt), encodeText(rules.unicode), encodeList(operators, operator), ...relays, ...opening, ...revision);
  const owner = concat(encodeInt(quorumOf(operators.length)), encodeList(operators, (o) => encodeKey(o.offline_key)));
  return parseRecord(concat(encodeInt(1), encodeText(ROSTER), encodeInt(1), owner, encodeBytes(data), encodeInt(0)));
}

function decodeBase64(text) {
  try {
    return base64.decode(text);
  } catch {
    throw new ProofError('invalid', 'a change of roster or an extension in the genesis file is not base64');
  }
}

/** Reads the text of a genesis file, and checks it against its own id. That does not cover its `changes` of roster, which the caller must follow. */
export function parseGenesis(text) {
  const file = parseJSON(text);
  const format = isText(file?.format) ? file.format : FORMAT; // if it has none, that is reported next
  need(format === FORMAT, `the genesis file's format, ${format}, is not known to this version of the software`, 'unsupported');
  need(isGenesis(file), 'a member of the genesis file is unknown, missing or of the wrong kind');
  // JSON.parse keeps the last of two members with one name, where another parser might keep the first.
  need(countMembers(text) === countMembers(JSON.stringify(file)), 'a member of the genesis file is repeated');
  need(!/[.eE]/.test(withoutStrings(text)), 'a number in the genesis file has a fraction or an exponent');

  const roster = parseRoster(orInvalid(() => firstRecord(file)));
  const idWith = (imported) => hash(tag(FORMAT), unhex(roster.record.digest), encodeList(imported, unhex), encodeList(file.mirrors, encodeText));
  const { id, imported } = file;
  need(imported.length === 0 || imported.length === roster.shards, 'the genesis file must list one imported checkpoint for each shard, or none');
  need(id === idWith(imported), 'the genesis file does not match its id; it has been edited');
  return { id, enrolmentID: idWith([]), roster, imported, changes: (file.changes ?? []).map(decodeBase64) };
}
