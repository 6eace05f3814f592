// The one question that the page asks at a time.

import { button, h } from './dom.js';

/**
 * Shows what will happen, and returns whether the owner agrees. Enter and Escape both decline.
 * @param {string} title
 * @param {(Node | false)[]} contents
 * @param {string} yes the label of the button that agrees
 * @param {'good' | 'warn' | 'bad'} tone
 * @returns {Promise<boolean>}
 */
export function ask(title, contents, yes, tone) {
  const dialog = /** @type {HTMLDialogElement} */ (document.getElementById('review'));
  const agree = button(`button.primary.${tone}`, yes, () => dialog.close('yes'));
  const decline = Object.assign(button('button.cancel', 'Cancel', () => dialog.close()), { autofocus: true });
  dialog.replaceChildren(h('h2', title), ...contents.filter((content) => content !== false), h('p.actions', agree, decline));
  dialog.returnValue = '';
  dialog.showModal();
  dialog.scrollTop = 0;
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === 'yes')));
}
