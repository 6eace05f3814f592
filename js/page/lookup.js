// One lookup. Of the mirror's reply only the proof is read; everything shown comes out of the verifier.

import { nameProblem } from '../owner/index.js';
import { checkHorizon, leavesPath, proveAbsent } from '../owner/private.js';
import { exactText } from '../owner/references.js';
import { canonical, newAsk } from '../src/index.js';
import { advise, showUnchecked, showUnserved } from './advice.js';
import { $, button, h, mark, seat, verdict } from './dom.js';
import { showHistory } from './history.js';
import { keys } from './keyring.js';
import { roleOf, unverifiedRole } from './dedicated.js';
import { showLapsed, showManager } from './manager.js';
import { showData, showOwner } from './record.js';
import { gateway, signs, unbase64 } from './registry.js';
import { standing } from './standing.js';
import { clock, count, country, lookalike, sentence, short, unicode } from './text.js';
import { diagnosis, SLOW_MS } from './waiting.js';

const LIMIT_MS = 15_000;
export const OLD_MS = 30_000; // after which an answer is shown as history
const MOST_UNSERVED = 5; // data that is not zone text has a complaint for each line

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
    ({ leaf, depth }, { found, crowd }) =>
      `${crowd === undefined ? `${leaf ? 'present' : 'absent'}, at depth ${depth}` : `absent from a branch of ${crowd}`} among ${count(found.checkpoint.names, 'name')}`,
  ],
  record: [
    'The answer is the certified one',
    ({ record, certificate }) => (record ? `digest ${short(record.digest)}${certificate ? ', by its own certificate' : ''}` : 'there is no record'),
  ],
  fresh: ['Nothing newer has been saved', (seats, { verifier }) => `${seats.length} vouch for that; at most ${verifier.liars} may lie`],
};

let latest = 0; // a slow reply must not replace that of a later lookup
let ageing = null; // the lookup that is shown as verified, until it is old

/** Sends the event `own`, whose detail is a name, when the reader wants to claim or to edit that. */
export const nextStep = new EventTarget();

/** Takes the answer off the page, for a caller that is about to make it untrue, or may have. */
export function clearLookup() {
  latest++;
  showResult();
}

export async function lookUp(registry, typed) {
  const turn = ++latest;
  const problem = nameProblem(typed, registry.verifier.roster.rules.unicode);
  if (problem) return showResult(verdict('warn', 'Not a name', sentence(problem)));
  const name = canonical(typed);
  showResult(verdict('idle', 'Asking', `Waiting for the operators’ word on ${unicode(name)}.`));
  const [ask, askedAt] = [newAsk(name), Date.now()];
  const lookupOf = (reply, url) => ({ registry, verifier: registry.verifier, name, ask, askedAt, reply, url });

  /** Returns the first lookup that is good enough, or else the least bad one, or null if no mirror has answered. */
  function attempt(query, isEnough) {
    function accept(reply, url) {
      const lookup = check(lookupOf(reply, url));
      if (!isEnough(lookup)) throw Object.assign(new Error(lookup.error.message), { lookup });
      return lookup;
    }
    return registry.read(`names/${name}?${query}`, accept, { limitMS: LIMIT_MS }).catch(leastBad);
  }

  function leastBad({ failures }) {
    // A reply whose changes of roster are refused does not reach accept.
    const refused = failures.map(({ error }) => error.lookup ?? (error.verdict && { ...lookupOf(), found: {}, error, tone: toneOf(error) })).filter(Boolean);
    return refused.find(({ tone }) => tone === 'warn') ?? refused[0] ?? null;
  }

  // Whoever is shown a free name can claim it first. So no request has the name in it until a checkpoint has shown that it is claimed.
  const CLAIMED = {};
  async function acceptAbsence(first, url, get) {
    const absence = await proveAbsent(registry.verifier, name, first, get);
    return absence ? check({ ...lookupOf(absence.reply, url), ...absence }) : CLAIMED;
  }

  // If no fresh answer comes soon, the page says why, and shows what was last true while it goes on asking.
  let [isOver, isClaimed, isSlow, fallback, why] = [false, false, false, null, null];
  const isWanted = () => turn === latest && !isOver;
  function fallBack() {
    why ??= diagnosis(registry);
    if (!isClaimed) return null;
    return (fallback ??= attempt('stale=true', ({ error }) => error?.verdict === 'not-fresh'));
  }
  async function showWaiting() {
    isSlow = true;
    if (!isWanted()) return;
    const asking = fallBack();
    showResult(verdict('idle', 'Asking', [`No answer yet about ${unicode(name)}. `, why]));
    const old = await asking;
    if (old?.tone === 'warn' && isWanted()) show({ ...old, note: h('span', 'Still asking. ', why) });
  }
  const timer = setTimeout(showWaiting, SLOW_MS);

  let lookup = await registry.read(leavesPath(registry.verifier, name), acceptAbsence, { limitMS: LIMIT_MS }).catch(leastBad);
  isClaimed = lookup === CLAIMED;
  if (isClaimed && isSlow) showWaiting();
  if (isClaimed) lookup = await attempt(`nonce=${ask.nonce}`, ({ error }) => !error);
  lookup ??= await fallBack();
  clearTimeout(timer);
  isOver = true;
  if (turn !== latest) return;
  if (lookup) show({ ...lookup, note: why });
  else showResult(verdict('warn', 'No answer', [`Nothing could be learnt about ${unicode(name)}. `, why], again(lookupOf())));
}

const toneOf = (error) => (['not-fresh', 'retired', 'rescued'].includes(error.verdict) ? 'warn' : 'bad');

const again = ({ registry, name }) => button('button', 'Look up again', () => lookUp(registry, name));

function check(unchecked) {
  const lookup = { ...unchecked, found: {}, tone: 'good' };
  const began = performance.now();
  try {
    lookup.found.roster = lookup.verifier.roster;
    const evidence = [lookup.ask.bytes, unbase64(lookup.reply.answer), (step, findings) => (lookup.found[step] = findings)];
    if (lookup.crowd === undefined) lookup.verifier.answer(...evidence);
    else checkHorizon(lookup.verifier, ...evidence);
  } catch (error) {
    Object.assign(lookup, { error, tone: toneOf(error) });
  }
  return { ...lookup, ms: Math.ceil(performance.now() - began) };
}

function showResult(...children) {
  ageing = null;
  $('result').replaceChildren(...children);
}

function show(lookup) {
  showResult(summary(lookup), h('div.columns', facts(lookup), proof(lookup)));
  if (lookup.tone === 'good') ageing = lookup;
  age();
}

// A timer does not run while a device sleeps, so the age is read from the clock.
function age() {
  if (!ageing || Math.abs(Date.now() - ageing.askedAt) < OLD_MS) return;
  const when = new Date(ageing.askedAt).toLocaleString();
  $('result').firstChild.replaceWith(verdict('idle', 'An earlier answer', `This was verified on ${when}, and may have changed since.`, again(ageing)));
  $('result').querySelector('.columns').classList.add('old');
  ageing = null;
}
setInterval(age, 1000);
addEventListener('visibilitychange', age);

function summary(lookup) {
  const { tone, error, found, verifier, name, askedAt, tampered, note } = lookup;
  if (error?.verdict === 'rescued') return verdict(tone, 'Out of date', 'The proof is from before the registry was rescued. Try again in a moment.');
  if (error?.verdict === 'retired') return verdict(tone, 'Out of date', 'The proof relies on an operator that has been replaced. Try again in a moment.');
  if (error?.verdict === 'forked') return verdict(tone, 'Two chains of rosters', `Nothing can be proven: ${error.message}, and pin both files.`);
  if (tone === 'warn') return verdict(tone, 'Not proven fresh', ['This was true once, but too few operators vouch that it still is. ', note], again(lookup));
  if (tone === 'bad') {
    return verdict(tone, 'Forged', `${tampered ? 'With one bit changed, the' : 'The mirror’s'} answer does not verify: ${error.message}.`);
  }
  const { title, tone: standingTone, words } = standing(found.record.record, keys);
  const label = { Free: 'Claim it', Taken: signs && keys.length === 0 && 'Open it with your key', Shared: 'Open another key' }[title] ?? 'Edit or transfer it';
  const next = label && button(title === 'Taken' ? 'button.next' : 'button.next.primary', label, () => nextStep.dispatchEvent(new CustomEvent('own', { detail: { name, title } })));
  const proven = `Verified: ${found.fresh.length} of ${verifier.seats} operators vouched for this at ${clock(askedAt)}.`;
  return verdict(standingTone, title, [h('bdi', unicode(name)), ` ${words} ${proven}`], next);
}

/** Checks the same answer again with one bit changed: in the record if there is one, or else in the checkpoint. */
function tamper(lookup) {
  const { reply, found } = lookup;
  const { raw } = found.record.record ?? found.checkpoint; // a view into the whole answer
  const bytes = unbase64(reply.answer);
  bytes[raw.byteOffset + raw.length - 2] ^= 1;
  const answer = btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(''));
  return { ...check({ ...lookup, reply: { answer } }), tampered: true };
}

function facts({ registry, name, tone, found }) {
  const warning = lookalike(name);
  const title = [h('h2', h('bdi', unicode(name))), unicode(name) !== name && h('code', name), warning && h('p.lookalike.warn', warning)];
  if (tone === 'bad' || !found.record) return h('div.facts', title, h('p', 'Nothing in this answer is shown, since none of it can be believed.'));
  const { record } = found.record;
  if (!record) return h('div.facts', title, h('p', tone === 'good' ? 'Nobody has ever claimed this name. No server has been told which name you asked about.' : `Nobody had claimed this name by checkpoint ${found.checkpoint.number}.`));
  const history = Object.assign(h('div'), { id: 'history' });
  showHistory(history, registry, record);
  const unserved = h('div');
  const text = exactText(record);
  if (text) {
    roleOf(registry, record).catch(() => unverifiedRole(record)).then(async ({ domain, managed }) => {
      if (managed) unserved.append(h('p', 'These are served as the records of ', h('bdi', unicode(domain)), ', whose manager this name is.'));
      const advice = await advise(registry, domain, text);
      if (advice) unserved.append(...advice.unserved.slice(0, MOST_UNSERVED).map(showUnserved), showUnchecked(domain, text, advice.unserved) || '');
    });
  }
  const contents = record.owner.keys.length > 0
    ? [h('h3', 'Owner'), showOwner(record), h('h3', `Records, version ${record.version}`), showData(record), unserved, ...(tone === 'good' ? [showLapsed(registry, record), showManager(registry, record)] : [])]
    : h('p', `Its owner released this name in version ${record.version}.`);
  return h('div.facts', title, contents, h('h3', 'History'), history);
}

function proof(lookup) {
  const { verifier, found, error, tone, url, ms } = lookup;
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
  const source = url && url !== gateway.href ? `This answer came from ${new URL(url).host}, since ${gateway.host} had not given a good one. ` : '';
  const forge = Object.assign(button('button', 'Try forging it', () => show(tamper(lookup))), { id: 'forge' });
  return h(
    'div.proof',
    h('h3', 'The proof, step by step'),
    h('ol.steps', steps),
    h(`div.ring.${tone}`, seats, h('b', `${vouchers.length}/${operators.length}`), h('small', `vouch; ${verifier.quorum} needed`)),
    countries && h('p.note', `Operators in ${countries} vouched. A mirror need not wait for the rest.`),
    tone === 'good' && h('p.actions.note', h('span', `${source}Checked in your browser in ${ms} ms.`), forge),
  );
}
