// One lookup. Of the mirror's reply only the proof is read; everything shown comes out of the verifier.

import { getWithChanges } from '../owner/chain.js';
import { canonical, newAsk } from '../src/index.js';
import { $, h, mark, seat, verdict } from './dom.js';
import { showData, showHistory, showOwner } from './record.js';
import { get, unbase64 } from './registry.js';
import { count, country, lookalike, short, unicode } from './text.js';

const STEPS = {
  roster: [
    'The roster follows from genesis',
    (r, { verifier: { rescues } }) => `version ${r.version}, with ${count(r.operators.length, 'operator')}${rescues.length ? `, after ${count(rescues.length, 'rescue')}` : ''}`,
  ],
  checkpoint: [
    'The checkpoint is certified',
    (k) => (k.certificate ? `number ${k.number}, endorsed by ${k.certificate.members.length} operators` : `number ${k.number}, fixed by ${k.number ? 'a rescue' : 'the genesis file'}`),
  ],
  statements: ['The statements answer your nonce', (list, { ask }) => `${count(list.length, 'signature')} over ${short(ask.nonce)}`],
  path: [
    'The path leads to the checkpoint',
    ({ leaf, depth }, { found }) => `${leaf ? 'present' : 'absent'}, at depth ${depth} among ${count(found.checkpoint.names, 'name')}`,
  ],
  record: [
    'The answer is the certified one',
    ({ record, certificate }) => (record ? `digest ${short(record.digest)}${certificate ? ', by its own certificate' : ''}` : 'there is no record'),
  ],
  fresh: ['Nothing newer has been saved', (seats, { verifier }) => `${seats.length} vouch for that; at most ${verifier.liars} may lie`],
};

let latest = 0; // a slow reply must not replace that of a later lookup

export async function lookUp(registry, typed) {
  const turn = ++latest;
  const name = canonical(typed);
  if (!name) return showProblem('Not a name', 'Use one label of letters, digits and inner hyphens, such as example.ark.');
  $('result').replaceChildren(verdict('idle', 'Asking', `Waiting for the operators’ word on ${name}.`));
  const ask = newAsk(name);
  const getAnswer = (query) => getWithChanges(registry.verifier, `names/${name}?${query}`, get);
  try {
    const reply = await getAnswer(`nonce=${ask.nonce}`).catch(() => getAnswer('stale=true'));
    if (turn === latest) show(check(registry, name, ask, reply));
  } catch (error) {
    if (turn === latest) showProblem('No answer', `Try again, or try another mirror: ${error.message}.`);
  }
}

function showProblem(title, detail) {
  $('result').replaceChildren(verdict('warn', title, detail));
}

function check(registry, name, ask, reply) {
  const lookup = { registry, verifier: registry.verifier, name, ask, reply, found: {}, tone: 'good' };
  const began = performance.now();
  try {
    registry.follow(reply.roster_changes);
    lookup.found.roster = lookup.verifier.roster;
    lookup.verifier.answer(ask.bytes, unbase64(reply.answer), (step, findings) => (lookup.found[step] = findings));
  } catch (error) {
    Object.assign(lookup, { error, tone: ['not-fresh', 'retired', 'rescued'].includes(error.verdict) ? 'warn' : 'bad' });
  }
  return { ...lookup, ms: Math.ceil(performance.now() - began) };
}

function show(lookup) {
  $('result').replaceChildren(summary(lookup), h('div.columns', facts(lookup), proof(lookup)));
}

function summary(lookup) {
  const { tone, error, found, verifier, ms, tampered } = lookup;
  if (error?.verdict === 'rescued') return verdict(tone, 'Out of date', 'The proof is from before the registry was rescued. Try again in a moment.');
  if (error?.verdict === 'retired') return verdict(tone, 'Out of date', 'The proof relies on an operator that has been replaced. Try again in a moment.');
  if (error?.verdict === 'forked') return verdict(tone, 'Two chains of rosters', `Nothing can be proven: ${error.message}, and pin both files.`);
  if (tone === 'warn') return verdict(tone, 'Not proven fresh', 'This was true once, but too few operators vouch that it still is.');
  if (tone === 'bad') {
    return verdict(tone, 'Forged', `${tampered ? 'With one bit changed, the' : 'The mirror’s'} answer does not verify: ${error.message}.`);
  }
  const forge = Object.assign(h('button', 'Try forging it'), { id: 'forge', onclick: () => show(tamper(lookup)) });
  return verdict(tone, 'Verified', `${found.fresh.length} of ${verifier.seats} operators vouched for this answer just now. Checked in your browser in ${ms} ms.`, forge);
}

/** Checks the same answer again with one bit changed: in the record if there is one, or else in the checkpoint. */
function tamper({ registry, name, ask, reply, found }) {
  const { raw } = found.record.record ?? found.checkpoint; // a view into the whole answer
  const bytes = unbase64(reply.answer);
  bytes[raw.byteOffset + raw.length - 2] ^= 1;
  const answer = btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(''));
  return { ...check(registry, name, ask, { ...reply, answer }), tampered: true };
}

function facts({ verifier, name, tone, found }) {
  const warning = lookalike(name);
  const title = [h('h2', h('bdi', unicode(name))), unicode(name) !== name && h('code', name), warning && h('p.lookalike.warn', warning)];
  if (tone === 'bad' || !found.record) return h('div.facts', title, h('p', 'Nothing in this answer is shown, since none of it can be believed.'));
  const { record } = found.record;
  if (!record) return h('div.facts', title, h('p', tone === 'good' ? 'Nobody has ever claimed this name. The mirror and the operators now know that you asked, so claim it soon if you want it.' : `Nobody had claimed this name by checkpoint ${found.checkpoint.number}.`));
  const history = Object.assign(h('div'), { id: 'history' });
  showHistory(history, verifier, record);
  const contents = record.owner.keys.length > 0
    ? [h('h3', 'Owner'), showOwner(record), h('h3', `Records, version ${record.version}`), showData(record)]
    : h('p', `Its owner released this name in version ${record.version}.`);
  return h('div.facts', title, contents, h('h3', 'History'), history);
}

function proof(lookup) {
  const { verifier, found, error, tone } = lookup;
  const failed = Object.keys(STEPS).find((step) => !(step in found));
  const steps = Object.entries(STEPS).map(([step, [title, describe]]) => {
    const [stepTone, detail] = step in found ? ['good', describe(found[step], lookup)] : step === failed ? [tone, error.message] : ['idle', 'not reached'];
    return h(`li.${stepTone}`, mark(stepTone), h('div', h('b', title), h('small', detail)));
  });
  const vouchers = found.fresh ?? [];
  const { operators } = verifier.roster;
  const seats = operators.map((operator, i) => {
    const element = seat(operator, vouchers.includes(i) ? 'good' : 'idle');
    element.style.setProperty('--turn', `${i / operators.length}turn`);
    return element;
  });
  const countries = new Intl.ListFormat('en').format(new Set(operators.filter((_, i) => vouchers.includes(i)).map(country)));
  return h(
    'div.proof',
    h('h3', 'The proof, step by step'),
    h('ol.steps', steps),
    h(`div.ring.${tone}`, seats, h('b', `${vouchers.length}/${operators.length}`), h('small', `vouch; ${verifier.quorum} needed`)),
    countries && h('p.note', `Operators in ${countries} vouched. A mirror need not wait for the rest.`),
  );
}
