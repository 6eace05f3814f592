// Claiming, editing and transferring. The rules are the library's; this shows what is about to happen, and how it went.

import { base64 } from '@scure/base';

import { LostError, parsePublicKey, soleOwner, UnknownError } from '../owner/index.js';
import { canonical } from '../src/index.js';
import { $, button, download, h, mark, verdict } from './dom.js';
import { editedText, startEditing } from './editor.js';
import { Holdings } from './holdings.js';
import { keyring, keys } from './keyring.js';
import { showData, showOwner } from './record.js';
import { post } from './registry.js';
import { count, diff, lookalike, unicode, visible } from './text.js';

const MAX_DATA = 4096;

// How a write travels is the library's business. These are the steps that mean something to an owner.
const SEND = ['Send it, and verify the certificate', 'A quorum of the operators must sign.'];
const SEAL = ['Seal it, send it, and verify the certificate', 'Nobody can read the name until its place is fixed.'];
const CONFIRM = ['Check who holds the name now', 'A certificate alone could be an old one.'];

let client;
let holdings;
let base = null; // the verified record that the next edit or transfer follows
const undecided = new Set(); // the digests of the records after which a write has been sent, with no known outcome

const textOf = ({ data }) => new TextDecoder().decode(data);
const keysHeld = ({ owner }) => keys.filter((key) => owner.keys.includes(key.publicKey)).length;
const canChange = (record) => record.owner.threshold > 0 && keysHeld(record) >= record.owner.threshold;
const isEdited = () => diff(textOf(base), editedText()).some(([sign]) => sign !== ' ');

function say(...children) {
  $('outcome').replaceChildren(...children.filter(Boolean));
  $('outcome').scrollIntoView({ block: 'nearest' });
}

export function startOwning(registry) {
  client = registry;
  holdings = new Holdings(registry.verifier.id);
  const actions = { 'edit-form': edit, 'transfer-form': transfer };
  for (const [id, action] of Object.entries(actions)) {
    $(id).onsubmit = (event) => {
      event.preventDefault();
      alone(action);
    };
  }
  // The name's field is in no form. Enter must neither claim the name nor look it up, since neither can be taken back.
  $('wanted').onkeydown = ({ key }) => {
    if (key !== 'Enter') return;
    $('choose').hidden = false;
    $('open-name').scrollIntoView({ block: 'nearest' });
  };
  $('claim').onclick = () => alone(() => claim(wantedName(), soleOwner(keys[0].publicKey)));
  $('open-name').onclick = () => alone(() => openName(wantedName()));
  $('wanted').oninput = () => ($('wanted-note').textContent = lookalike(canonical($('wanted').value.trim()) ?? ''));
  $('recipient').oninput = () => ($('threshold-row').hidden = recipientLines().length < 2);
  keyring.addEventListener('change', () => {
    $('naming').disabled = false;
    showNames();
  });
  $('owner').disabled = false;
}

function showNames() {
  const items = holdings.of(keys).map((held) => {
    const { name, version, owner } = held;
    const state = version === 0 ? 'claim not confirmed' : canChange(held) ? `version ${version}` : `needs ${owner.threshold} keys`;
    const choose = button('button.choose', [h('bdi', unicode(name)), h('small', state)], () => alone(() => openName(name)));
    choose.ariaCurrent = String(name === base?.name);
    const forget = button('button.forget', 'Forget', () => alone(() => holdings.forget(name)));
    forget.title = 'Take it off this list. The name itself is not affected.';
    return h('li', choose, forget);
  });
  $('names').replaceChildren(...items);
  $('listed').hidden = items.length === 0;
  $('none-listed').hidden = items.length > 0 || keys.length === 0;
}

/** Runs one of the owner's actions, with the controls of all the others turned off. */
async function alone(action) {
  $('owner').disabled = true;
  $('choose').hidden = true;
  $('outcome').replaceChildren();
  try {
    await action();
  } catch (error) {
    if (error instanceof UnknownError) say(verdict('warn', 'Not known', `Nothing proves that it is saved: ${error.message}. It is safe to try again.`));
    else say(verdict('bad', 'Nothing was written', `${error.message.replace(/^./, (c) => c.toUpperCase())}.`));
  }
  showNames();
  $('owner').disabled = false;
  // The editor is under the outcome, where on a phone nobody would find it unless the outcome goes to the top.
  if (base && $('outcome').hasChildNodes()) $('outcome').scrollIntoView();
}

/** Makes a verified record the one that is worked on, or puts the forms away if these keys cannot change it. */
function open(record, text) {
  if (record && keysHeld(record) > 0) holdings.remember(record);
  else if (record) holdings.forget(record.name);
  base = record && canChange(record) ? record : null;
  $('mine').hidden = !base;
  if (!base) return;
  $('mine-title').replaceChildren(h('bdi', unicode(base.name)), h('small', `version ${base.version}`));
  $('mine-owner').replaceChildren(showOwner(base));
  startEditing(base.name, text ?? textOf(base));
}

/** Puts the open name away, and returns true, unless its owner wants to keep changes that are not saved. */
async function close() {
  if (base && isEdited() && !(await askToDrop())) return false;
  open(null);
  return true;
}

function askToDrop() {
  const unknown = 'Your last change may be saved, or may be yet. This drops what you have typed, but does not take that change back.';
  return ask(`Drop your changes to ${unicode(base.name)}?`, [h('p', undecided.has(base.digest) ? unknown : 'They have not been saved.')], 'Drop them', 'warn');
}

function wantedName() {
  const name = canonical($('wanted').value.trim());
  if (!name) throw new Error('a name is one label of letters, digits and inner hyphens, such as example.ark');
  return name;
}

/** Calls send with a function that shows its progress through the steps, and returns the name's newest known record once the write is saved. */
async function write(steps, send) {
  let forged = 0;
  function show(current) {
    const items = steps.map((step, i) => {
      const tone = i < steps.indexOf(current) ? 'good' : 'idle';
      return h(`li.${tone}${step === current ? '.current' : ''}`, mark(tone), h('div', h('b', step[0]), h('small', step[1])));
    });
    say(h('ol.steps', items));
  }
  function progress({ stage }) {
    if (stage === 'forged') forged++;
    if (stage === 'confirm') show(CONFIRM);
  }
  show(steps[0]);
  const { record, certificate, newest = record } = await send(progress);
  const { quorum, seats } = client.verifier;
  const proof = `${unicode(record.name)} version ${record.version} is certified by ${quorum} of ${seats} operators. Your browser checked their signatures`;
  const save = certificate && download('Save the certificate', `${record.name}.${record.version}.cert`, certificate);
  const forgeries = forged > 0 ? `, and threw away ${count(forged, 'forged certificate')}` : '';
  const overtaken = newest.version > record.version ? ` The name has moved on to version ${newest.version} since${canChange(newest) ? '' : ', and your key no longer holds it'}.` : '';
  say(verdict('good', 'Saved', `${proof}${forgeries}.${overtaken}`, save));
  return newest;
}

async function claim(name, owner) {
  if (!(await close())) return;
  const holding = () => holdings.of(keys).find((held) => held.name === name);
  const listed = holding();
  const earlier = listed?.claims?.map(base64.decode);
  // The page may be closed before the outcome. Without this note a lookup could give the name away, and another claim could undo a release.
  function beforeSend(bytes) {
    holdings.remember({ name, version: 0, owner, claims: [...(holding()?.claims ?? []), base64.encode(bytes)] });
  }
  try {
    open(await write([SEAL, CONFIRM], (progress) => client.claim(name, owner, new Uint8Array(), keys, { progress, beforeSend, earlier })));
    $('wanted').value = $('wanted-note').textContent = '';
  } catch (error) {
    if (error instanceof UnknownError) throw error;
    if (listed) holdings.remember(listed);
    else holdings.forget(name);
    if (error instanceof LostError) showHolder(name, error.record);
    else throw error;
  }
}

/** Reports whether a name is known to have been claimed, in which case a lookup gives away nothing that is worth taking. */
const isKnown = (name) => holdings.of(keys).some((held) => held.name === name && held.version > 0);

/** A claim that has no outcome may still be on its way, and a lookup would give its name away. Sending it again gives the answer too. */
async function claimAgain({ name, owner }) {
  const why = [h('p', 'Its outcome is not known. Sending it again is safe, and tells you who holds the name. Looking it up could give it away.')];
  if (await ask(`Send the claim of ${unicode(name)} again?`, why, 'Send it again', 'good')) await claim(name, owner);
}

async function openName(name) {
  const unconfirmed = holdings.of(keys).find((held) => held.name === name && held.version === 0);
  if (unconfirmed) return claimAgain(unconfirmed);
  const warning = [
    h('p.warn', 'A lookup shows the name to the mirror and the operators. If it is free, one of them could take it before you do.'),
    h('p', 'If it is yours already, that does no harm. If you want it, cancel and claim it: the claim tells you if it is taken.'),
  ];
  if (!isKnown(name) && !(await ask(`Look up ${unicode(name)}?`, warning, 'Look it up', 'warn'))) return;
  if (!(await close())) return;
  say(verdict('idle', 'Asking', `Waiting for the operators’ word on ${name}.`));
  showHolder(name, await client.lookup(name));
}

function showHolder(name, record) {
  open(record);
  // Anyone can name anyone's key in an owner.
  if (base && base.owner.keys.length - keysHeld(base) >= base.owner.threshold) {
    return say(verdict('warn', 'Not yours alone', [`Your key can change ${unicode(name)}, but so can keys that are not open here, and they can take it without you.`, showOwner(base)]));
  }
  if (base) return say(verdict('good', 'Yours', `The operators vouch that your key holds ${unicode(name)}, at version ${record.version}.`));
  if (!record?.owner.keys.length) return say(verdict('warn', 'No owner', `Nobody holds ${unicode(name)}. The mirror and the operators now know that you asked, so claim it soon if you want it.`));
  const why = record.owner.threshold > 1 ? `needs ${record.owner.threshold} of its keys, and too few are open here` : 'is held by another key';
  say(verdict('bad', 'Not yours', [`${unicode(name)} ${why}.`, showOwner(record)]));
}

/** Shows what will happen, and returns whether the owner agrees. Enter and Escape both decline. */
function ask(title, contents, yes, tone) {
  const dialog = $('review');
  const agree = button(`button.primary.${tone}`, yes, () => dialog.close('yes'));
  const decline = Object.assign(button('button.cancel', 'Cancel', () => dialog.close()), { autofocus: true });
  dialog.replaceChildren(h('h2', title), ...contents.filter(Boolean), h('p.actions', agree, decline));
  dialog.returnValue = '';
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === 'yes')));
}

/** Writes the version after base. If somebody else has, it moves on to the newest version, and keeps the text given. */
async function change(send, text) {
  try {
    open(await write([SEND], send));
  } catch (error) {
    if (error instanceof UnknownError) undecided.add(base.digest);
    if (!(error instanceof LostError)) throw error;
    const newest = await client.lookup(base.name).catch(() => error.record);
    open(newest, text);
    const next = base ? 'What you typed is kept. Review it again, against that version.' : 'Your key no longer holds it.';
    say(verdict('warn', 'Nothing was written', `The name has moved on to version ${newest.version} since you opened it. ${next}`));
  }
}

async function edit() {
  const text = editedText();
  // Decoding drops a byte order mark and replaces what is not UTF-8, and the field for zone text drops carriage returns.
  const isKept = new TextEncoder().encode(textOf(base)).join() === base.data.join() && text.includes('\r') === textOf(base).includes('\r');
  if (!isKept) throw new Error('these records hold bytes that this page cannot keep as they are; change them with “ark edit”');
  const data = new TextEncoder().encode(text);
  if (data.length > MAX_DATA) throw new Error(`a name holds ${count(MAX_DATA, 'byte')}, and this is ${data.length}`);
  // The old records are a change too, if another may have replaced them. Signing them takes that one's place, or shows that it is saved.
  if (!isEdited() && !undecided.has(base.digest)) throw new Error('the records are as they were');
  const undoes = !isEdited() && h('p', 'Your last change may be saved, or may be yet. This saves the records as they were before it.');
  const advice = await post('advice', { name: base.name, data: text }).catch(() => ({ warnings: ['it could not check these records'] }));
  const warnings = [advice?.error, advice?.warnings].flat().filter(Boolean).map((warning) => h('p.warn', `The mirror warns: ${visible(String(warning))}`));
  const changes = h('pre', diff(textOf(base), text).map(([sign, line]) => h({ '+': 'div.good', '-': 'div.bad', ' ': 'div' }[sign], `${sign} ${visible(line)}`)));
  const agreed = await ask(`Change ${unicode(base.name)}?`, [undoes, changes, ...warnings], warnings.length > 0 ? 'Sign anyway' : `Sign and save as version ${base.version + 1}`, warnings.length > 0 ? 'warn' : 'good');
  if (agreed) await change((progress) => client.set(base, data, keys, { progress }), text);
}

const recipientLines = () => $('recipient').value.split('\n').filter((line) => line.trim());

async function transfer() {
  const recipients = recipientLines().map(parsePublicKey);
  const owner = { threshold: recipients.length > 1 ? $('threshold').valueAsNumber : 1, keys: recipients };
  if (!Number.isInteger(owner.threshold) || owner.threshold < 1 || owner.threshold > recipients.length) throw new Error(`from 1 to ${recipients.length} of the keys can be asked to sign`);
  const contents = [
    [h('h3', 'From'), showOwner(base)],
    [h('h3', 'To'), showOwner({ owner })],
    [h('h3', `With the records of version ${base.version}`), showData(base)],
    h('p.bad', 'Only the new owner will be able to change it, or give it back. Nobody can undo this.'),
    !canChange({ owner }) && h('p', 'Compare the key with its holder by another channel. Its checksum shows that it is not mistyped, but not whose it is.'),
  ];
  const agreed = await ask(`Transfer ${unicode(base.name)}?`, contents.flat(), 'Transfer it', 'bad');
  if (agreed) await change((progress) => client.transfer(base, owner, keys, { progress }));
}
