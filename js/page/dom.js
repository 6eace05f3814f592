// The only way in which the page makes elements. Strings become text, never markup.

export const $ = (id) => document.getElementById(id);

/** h('li.card.good', 'text', element, [more]) makes an element. Children that are false or empty are left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean));
  return element;
}

/** Replaces an element's children unless they would look the same, so that polling does not disturb a selection. */
export function update(element, children) {
  const unchanged = children.length === element.children.length && children.every((child, i) => child.isEqualNode(element.children[i]));
  if (!unchanged) element.replaceChildren(...children);
}

/** A tone is good, info, warn, bad or idle. */
export const mark = (tone) => h('span.mark', { good: '✓', info: 'i', warn: '!', bad: '✕' }[tone]);

export const seat = (operator, tone) => Object.assign(h(`span.seat.${tone}`, operator.country), { title: operator.name });

export const verdict = (tone, title, detail, action) => h(`div.verdict.${tone}`, mark(tone), h('b', title), h('p', detail), action);

export const button = (selector, label, onclick) => Object.assign(h(selector, label), { type: 'button', onclick });

/** Returns a link that saves text as a file. */
export const download = (label, name, text) =>
  Object.assign(h('a.button', label), { href: `data:application/octet-stream,${encodeURIComponent(text)}`, download: name });
