// The live view of the operators, and of the evidence against them.

import { encodeFile } from '../src/index.js';
import { $, download, h, seat, update } from './dom.js';
import { unbase64 } from './registry.js';
import { count, country, short } from './text.js';

const POLL_MS = 2000;
const LIMIT_MS = 10_000;
// Operators are asked at slightly different moments, so a checkpoint or two between them means nothing.
const IN_STEP = 2;

export function watch(registry) {
  const convictions = new Map(); // by key, and kept: a mirror cannot take evidence back
  poll(registry, 'evidence', (evidence) => showEvidence(registry, evidence?.cases, convictions));
  poll(registry, 'status', (status) => showOperators(registry.verifier, status?.operators, convictions));
}

/** Keeps calling show with a path's reply, or with null if no mirror gives one. */
async function poll(registry, path, show) {
  for (; ; await new Promise((wake) => setTimeout(wake, POLL_MS))) {
    if (document.hidden || document.body.classList.contains('owning')) continue; // checking signatures must not hold an owner up
    show(await registry.read(path, (reply) => reply, { limitMS: LIMIT_MS }).catch(() => null));
  }
}

function attempt(check) {
  try {
    return check();
  } catch {
    return null;
  }
}

const listed = (value) => (Array.isArray(value) ? value.filter(Boolean) : []);

function say(id, tone, text) {
  Object.assign($(id), { className: tone, textContent: text });
}

function showEvidence({ verifier }, cases, convictions) {
  let unfounded = 0;
  for (const { evidence } of listed(cases)) {
    try {
      const found = verifier.evidence(unbase64(evidence));
      if (!convictions.has(found.operator.key)) convictions.set(found.operator.key, { ...found, evidence });
    } catch (error) {
      if (error.verdict !== 'retired') unfounded++;
    }
  }
  // A change of roster may show that retired keys could have made a case.
  for (const [key, { evidence }] of convictions) if (!attempt(() => verifier.evidence(unbase64(evidence)))) convictions.delete(key);
  const cards = [...convictions.values()].sort((a, b) => a.seat - b.seat).map(({ operator, lie, digests, evidence }) => {
    const file = encodeFile({ changes: verifier.changes, evidence: [unbase64(evidence)] });
    const save = Object.assign(download('Save', `${operator.key.slice(0, 8)}.evidence`, file), { title: 'For ark verify' });
    return h('li.card', seat(operator, 'bad'), h('div', h('b', operator.name), ` ${lie}`, h('code', digests.map(short).join(' ≠ '))), save);
  });
  update($('evidence'), cards);
  if (unfounded > 0) say('convictions', 'bad', `The mirror sent ${count(unfounded, 'accusation')} that did not verify.`);
  else if (cards.length > 0) say('convictions', '', `${count(cards.length, 'operator')} caught lying, by their own signatures. Names are safe with up to ${verifier.liars}.`);
  else say('convictions', '', cases ? 'The mirror knows of none.' : 'The mirror did not say.');
}

function showOperators(verifier, statuses, convictions) {
  const reports = listed(statuses).map((status) => ({ ...status, ...checked(verifier, status.checkpoint) }));
  const checkpoints = reports.map((report) => report.verified).filter(Boolean);
  const newest = Array.from({ length: verifier.shards }, (_, shard) =>
    checkpoints.filter((k) => k.shard === shard).reduce((a, b) => (b.number >= a.number ? b : a), { number: 0, names: 0 }));

  let agreeing = 0;
  const cards = verifier.roster.operators.map((operator, i) => {
    const states = newest.map((k, shard) => standing(reports.find((r) => r.seat === i && r.shard === shard), k));
    const trouble = states.find(([tone]) => tone !== 'good');
    if (!trouble) agreeing++;
    const [tone, state] = convictions.has(operator.key) ? ['bad', 'caught lying'] : (trouble ?? states[0]);
    return h(`li.card.${tone}`, seat(operator, tone), h('div', h('b', operator.name), h('small', country(operator)), h('small.state', state)));
  });
  update($('operators'), cards);

  const names = count(newest.reduce((sum, k) => sum + k.names, 0), 'name');
  if (checkpoints.some((a) => checkpoints.some((b) => a.shard === b.shard && a.number === b.number && a.digest !== b.digest))) {
    say('agreement', 'bad', `Two different checkpoints are certified under one number: more than ${verifier.liars} operators have lied.`);
  } else if (!statuses) {
    say('agreement', 'warn', 'No mirror is answering, so this page cannot tell which operators are up.');
  } else {
    const where = verifier.shards > 1 ? `in ${verifier.shards} shards` : `at checkpoint ${newest[0].number}`;
    say('agreement', agreeing < verifier.quorum ? 'warn' : '', `${agreeing} of ${verifier.seats} in step${checkpoints.length > 0 ? `, on ${names} ${where}` : ''}.${rescued(verifier)}`);
  }
}

function rescued({ rescues }) {
  if (rescues.length === 0) return '';
  const { version, restarts } = rescues.at(-1);
  return ` The registry was rescued at roster ${version}: writes after checkpoint ${restarts.map((r) => r.from).join(', ')} may have been given up.`;
}

function checked(verifier, checkpoint) {
  try {
    return { verified: checkpoint && verifier.checkpoint(unbase64(checkpoint.certified)), verdict: null };
  } catch (error) {
    return { verified: null, verdict: error.verdict ?? 'malformed' };
  }
}

/** Returns the tone and the words for one operator in one shard. */
function standing(report, newest) {
  if (['starting', 'recovering', 'retired'].includes(report?.state)) return ['warn', report.state];
  if (['retired', 'rescued'].includes(report?.verdict)) return ['warn', 'on an old roster'];
  if (report?.verdict || (report?.verified && report.verified.shard !== report.shard)) return ['bad', 'false checkpoint'];
  if (!report) return ['idle', 'not known'];
  if (report.state !== 'live') return ['idle', 'unreachable'];
  if (!report.verified) return ['warn', 'up · no checkpoint yet'];
  const { number, root } = report.verified;
  return newest.number - number > IN_STEP ? ['warn', `up · ${count(newest.number - number, 'checkpoint')} behind`] : ['good', `up · #${number} · ${root.slice(0, 6)}`];
}
