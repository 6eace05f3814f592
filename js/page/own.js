// Claiming, editing and transferring. The rules are the library's; this shows what is about to happen, and how it went.

import { isLoopback, LostError, parsePublicKey, soleOwner, TooFewSeats, UnknownError } from '../owner/index.js';
import { canonical } from '../src/index.js';
import { $, button, download, h, mark, verdict } from './dom.js';
import { keys } from './keyring.js';
import { showData, showOwner } from './record.js';
import { gateway, post } from './registry.js';
import { count, diff, lookalike, unicode, visible } from './text.js';

const MAX_DATA = 4096;

const STAGES = {
  seats: ['Find the operators', 'Their mirrors’ addresses are checked against their signatures.'],
  notice: ['Give notice, and wait', 'The notice hides the name, and proves later that you came first.'],
  sent: ['Send, and verify the certificate', 'A quorum of the operators must sign.'],
  confirm: ['Check who holds the name now', 'A certificate alone could be an old one.'],
};

let client;
let base = null; // the verified record that the next edit or transfer follows

const textOf = ({ data }) => new TextDecoder().decode(data);
const canChange = ({ owner }) => owner.threshold > 0 && keys.filter((key) => owner.keys.includes(key.publicKey)).length >= owner.threshold;

function say(...children) {
  $('outcome').replaceChildren(...children.filter(Boolean));
  $('outcome').scrollIntoView({ block: 'nearest' });
}

export function startOwning(registry) {
  client = registry;
  const actions = { 'claim-form': () => claim(false), 'edit-form': edit, 'transfer-form': transfer };
  for (const [id, action] of Object.entries(actions)) {
    $(id).onsubmit = (event) => {
      event.preventDefault();
      alone(action);
    };
  }
  $('open-name').onclick = () => alone(openName);
  $('wanted').oninput = () => ($('wanted-note').textContent = lookalike(canonical($('wanted').value.trim()) ?? ''));
  $('recipient').oninput = () => ($('threshold-row').hidden = recipientLines().length < 2);
  $('owner').disabled = false;
}

/** Runs one of the owner's actions, with the controls of all the others turned off. */
async function alone(action) {
  $('owner').disabled = true;
  $('outcome').replaceChildren();
  try {
    await action();
  } catch (error) {
    if (error instanceof UnknownError) say(verdict('warn', 'Not known', `It was sent, but nothing proves that it is saved: ${error.message}. It is safe to try again.`));
    else say(verdict('bad', 'Nothing was written', `${error.message.replace(/^./, (c) => c.toUpperCase())}.`));
  }
  $('owner').disabled = false;
}

/** Makes a record the one that is worked on, or puts the forms away if these keys cannot change it. */
function open(record, text) {
  base = record && canChange(record) ? record : null;
  $('mine').hidden = !base;
  if (!base) return;
  $('mine-title').replaceChildren(h('bdi', unicode(base.name)), h('small', `version ${base.version}`));
  $('mine-owner').replaceChildren(showOwner(base));
  $('data').value = text ?? textOf(base);
}

function wantedName() {
  const name = canonical($('wanted').value.trim());
  if (!name) throw new Error('a name is one label of letters, digits and inner hyphens, such as example.ark');
  return name;
}

/** Calls send with a function that shows its progress through the stages, and returns the record once it is saved. */
async function write(stages, send) {
  let forged = 0;
  function progress({ stage, have, need }) {
    if (stage === 'forged') forged++;
    const at = stages.indexOf(stage);
    if (at < 0) return;
    const steps = stages.map((key, i) => {
      const [title, detail] = STAGES[key];
      const tone = i < at ? 'good' : 'idle';
      return h(`li.${tone}${i === at ? '.current' : ''}`, mark(tone), h('div', h('b', i === at && need ? `${title}: ${have} of ${need}` : title), h('small', detail)));
    });
    say(h('ol.steps', steps));
  }
  const { record, certificate } = await send(progress);
  const { quorum, seats } = client.verifier;
  const proof = `${unicode(record.name)} version ${record.version} is certified by ${quorum} of ${seats} operators. Your browser checked their signatures`;
  const save = certificate && download('Save the certificate', `${record.name}.${record.version}.cert`, certificate);
  say(verdict('good', 'Saved', `${proof}${forged > 0 ? `, and threw away ${count(forged, 'forged certificate')}` : ''}.`, save));
  return record;
}

async function claim(ownGateway) {
  const name = wantedName();
  const stages = ownGateway ? ['sent', 'confirm'] : Object.keys(STAGES);
  open(null);
  try {
    open(await write(stages, (progress) => client.claim(name, soleOwner(keys[0].publicKey), new Uint8Array(), keys, { progress, ownGateway })));
  } catch (error) {
    if (error instanceof LostError) showHolder(name, error.record);
    else if (error instanceof TooFewSeats) showUnprotected(error);
    else throw error;
  }
}

// A lying gateway can hide the seats' mirrors in the hope of being trusted with the name. So only one on this machine ever is.
function showUnprotected(error) {
  const anyway = isLoopback(gateway) && button('button.anyway', 'I run this gateway: claim through it', () => alone(() => claim(true)));
  say(verdict('warn', 'Not sent', `The name is still secret: ${error.message}. Try another mirror, or use ark claim.`, anyway));
}

async function openName() {
  const name = wantedName();
  open(null);
  say(verdict('idle', 'Asking', `Waiting for the operators’ word on ${name}.`));
  showHolder(name, await client.lookup(name));
}

function showHolder(name, record) {
  open(record);
  if (base) return say(verdict('good', 'Yours', `The operators vouch that your key holds ${unicode(name)}, at version ${record.version}.`));
  if (!record?.owner.keys.length) return say(verdict('warn', 'No owner', `Nobody holds ${unicode(name)}. The mirror now knows that you asked, so claim it soon if you want it.`));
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
    open(await write(['seats', 'sent'], send));
  } catch (error) {
    if (!(error instanceof LostError)) throw error;
    const newest = await client.lookup(base.name).catch(() => error.record);
    open(newest, text);
    const next = base ? 'What you typed is kept. Review it again, against that version.' : 'Your key no longer holds it.';
    say(verdict('warn', 'Nothing was written', `The name has moved on to version ${newest.version} since you opened it. ${next}`));
  }
}

async function edit() {
  const text = $('data').value;
  const data = new TextEncoder().encode(text);
  if (data.length > MAX_DATA) throw new Error(`a name holds ${count(MAX_DATA, 'byte')}, and this is ${data.length}`);
  const lines = diff(textOf(base), text);
  if (lines.every(([sign]) => sign === ' ')) throw new Error('the records are as they were');
  const advice = await post('advice', { name: base.name, data: text }).catch(() => ({ warnings: ['it could not check these records'] }));
  const warnings = [advice?.error, advice?.warnings].flat().filter(Boolean).map((warning) => h('p.warn', `The mirror warns: ${visible(String(warning))}`));
  const changes = h('pre', lines.map(([sign, line]) => h({ '+': 'div.good', '-': 'div.bad', ' ': 'div' }[sign], `${sign} ${visible(line)}`)));
  const agreed = await ask(`Change ${unicode(base.name)}?`, [changes, ...warnings], warnings.length > 0 ? 'Save anyway' : `Save as version ${base.version + 1}`, warnings.length > 0 ? 'warn' : 'good');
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
