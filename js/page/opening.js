// Waiting for the registry to open, and showing a draw that has been lost.

import { ask } from './dialog.js';
import { button, h, verdict } from './dom.js';

/**
 * Asks whether to wait for the opening, and if so waits. It returns whether the registry has opened.
 * @param {import('../owner/index.js').Client} registry
 * @param {string} name
 * @param {Date} opensAt
 * @param {(notice: HTMLElement) => void} say
 * @returns {Promise<boolean>}
 */
export async function waitForBell(registry, name, opensAt, say) {
  const when = opensAt.toLocaleString(undefined, { dateStyle: 'long', timeStyle: 'long' });
  const offer = `It takes no claim before ${when}. This page can wait, and then enter your claim in the first draw. Until then it shows the name to nobody.`;
  if (!(await ask('The registry has not opened', [h('p', offer)], 'Wait for the opening', 'good'))) return false;
  const bar = /** @type {HTMLElement} */ (document.getElementById('waiting'));
  const stop = new AbortController();
  addEventListener('beforeunload', (event) => event.preventDefault(), { signal: stop.signal });
  // Browsers let the timers of a hidden tab run only once a minute.
  say(verdict('idle', 'Waiting', `The claim will be sent at ${when}. Keep this tab in front, and the machine awake.`));
  bar.replaceChildren(h('p', 'Waiting for the opening.'), button('button', 'Stop waiting', () => stop.abort()));
  stop.signal.onabort = () => bar.replaceChildren();
  return registry.awaitOpening(name, { signal: stop.signal }).then(() => true, () => false).finally(() => stop.abort());
}

/** @type {(draw: import('../owner/opening.js').Draw) => HTMLElement} */
export function showDraw({ lot, winnerRank, loserRank, outranked }) {
  const ranks = [' the winner has the rank ', h('code', winnerRank.slice(0, 16)), ', and your claim ', h('code', loserRank.slice(0, 16)), '. '];
  const meaning = outranked ? 'The lowest rank wins, so your claim could not have won that draw.' : 'Your claim was not in that draw, or it would have won: it came later, or was kept out.';
  return h('div.details', h('p', 'Under the lot ', h('code', lot), ranks, meaning), h('p.note', 'The operators have signed that lot with that winner. Nothing shows which claims were in the draw.'));
}
