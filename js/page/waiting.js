// Telling a person why the page is still waiting, and letting them stop.

import { button, h } from './dom.js';

/** @typedef {import('../owner/index.js').Client & {verifier: import('../src/index.js').Verifier & {seats: number, quorum: number, shards: number}}} Registry */

/** How long the page waits before it says so. It is longer than the client waits before it turns to a second mirror. */
export const SLOW_MS = 3000;
const STATUS_MS = 6000;
const POLL_MS = 2000;

/**
 * Returns a sentence about why an answer is late, by the account of the first mirror that gives one.
 * @param {Registry} registry
 * @returns {Promise<string>}
 */
function diagnose(registry) {
  const { seats, quorum, shards } = registry.verifier;
  /** @param {{operators: {shard: number, state: string}[]}} status */
  function accept({ operators }) {
    const up = Math.min(...Array.from({ length: shards }, (_, i) => operators.filter(({ shard, state }) => shard === i && state === 'live').length));
    return up < quorum ? `A mirror says that only ${up} of the ${seats} operators are up, and ${quorum} are needed.` : `A mirror says that ${up} of the ${seats} operators are up.`;
  }
  return registry.read('status', accept, { body: undefined, limitMS: STATUS_MS }).catch(() => 'No mirror that this page knows of is answering.');
}

/**
 * Returns an element that says why an answer is late, and that keeps itself up to date for as long as it is on the page.
 * @param {Registry} registry
 * @returns {HTMLElement}
 */
export function diagnosis(registry) {
  const words = h('span');
  async function renew() {
    const latest = document.hidden ? words.textContent : await diagnose(registry);
    if (words.textContent !== latest) words.textContent = latest; // A screen reader would say it again.
    setTimeout(() => words.isConnected && renew(), POLL_MS);
  }
  renew();
  return words;
}

/**
 * Returns what a promise gives. If that is slow to come, it shows why, with a button that ends the wait by throwing `stopped`. The work
 * itself goes on, since a write that has left cannot be called back.
 * @template T
 * @param {Registry} registry
 * @param {Promise<T>} work
 * @param {Error} stopped
 * @returns {Promise<T>}
 */
export function patiently(registry, work, stopped) {
  const bar = /** @type {HTMLElement} */ (document.getElementById('waiting'));
  /** @type {ReturnType<typeof setTimeout>} */
  let timer;
  const impatience = new Promise((_, fail) => {
    timer = setTimeout(() => bar.replaceChildren(h('p', 'Still trying. ', diagnosis(registry)), button('button', 'Stop waiting', () => fail(stopped))), SLOW_MS);
  });
  return Promise.race([work, impatience]).finally(() => {
    clearTimeout(timer);
    bar.replaceChildren();
  });
}
