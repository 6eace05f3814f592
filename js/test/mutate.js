// Finds the rules in src/, and builds a copy of it with a switch that takes each out. It does for JavaScript what
// internal/mutate does for Go. A rule is any of these:
//
//   - an operand of && or ||, which is dropped;
//   - any other condition of need, wellFormed, fresh, if or ?:, or a comparison that is returned, which is forced each way;
//   - a statement that only calls a check, which is skipped;
//   - a limit given to the Reader, which is raised by one.

import { readdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { pathToFileURL } from 'node:url';
import { parse } from 'acorn';

const SOURCES = new URL('../src/', import.meta.url);
const REQUIRES = ['need', 'wellFormed', 'fresh'];
const LIMITED = ['int', 'bytes', 'text', 'list'];

/** `active` is the number of the one mutant that is on. `reached` collects those that could have changed what happened. */
export const live = {
  active: -1,
  reached: new Set(),
  steps: 0, // since the last vector began
  force(mutant, forced, value) {
    if (++this.steps > 2_000_000) throw new Error('the mutant loops for ever');
    if (Boolean(value) !== forced) this.reached.add(mutant);
    return mutant === this.active ? forced : value;
  },
  raise(mutant, limit) {
    return this.force(mutant, true, false) ? limit + 1 : limit;
  },
};

const isLogical = (node) => node.type === 'LogicalExpression' && node.operator !== '??';
const isComparison = (node) => node.type === 'BinaryExpression' && /^[=!]==|[<>]=?$/.test(node.operator) && !/<<|>>/.test(node.operator);

function* walk(node, parent, scope) {
  const name = node.type === 'MethodDefinition' ? node.key.name : parent?.type.match(/^(Program|Export)/) && (node.id ?? node.declarations?.[0].id)?.name;
  yield [node, parent, name || scope];
  for (const child of Object.values(node).flat()) if (child?.type) yield* walk(child, node, name || scope);
}

/** Yields [what, opening, closing] for each way to take out the rule at node. The opening has a # for the mutant's number. */
function* waysOut(node, parent) {
  const force = (what, forced) => [what, `live.force(#, ${forced}, `, ')'];
  const isFirstArgument = parent.type === 'CallExpression' && parent.arguments[0] === node;
  const isResult = parent.type === 'ReturnStatement' || (parent.type === 'ArrowFunctionExpression' && parent.body === node);
  if (isLogical(parent)) {
    if (node.operator !== parent.operator) yield force('drop', parent.operator === '&&');
  } else if (isFirstArgument && REQUIRES.includes(parent.callee.name)) {
    if (!isLogical(node)) yield force('drop', true);
  } else if ((parent.test === node && parent.type !== 'ForStatement') || (isResult && isComparison(node))) {
    if (!isLogical(node)) yield* [force('never', false), force('always', true)];
  } else if (isFirstArgument && LIMITED.includes(parent.callee.property?.name) && node.type !== 'Identifier') {
    yield ['raise', 'live.raise(#, ', ')'];
  } else if (parent.type === 'ExpressionStatement' && node.type === 'CallExpression' && !REQUIRES.includes(node.callee.name)) {
    yield ['skip', 'live.force(#, false, true) && ', ''];
  }
}

function rewrite(file, source, mutants) {
  const insertions = [];
  const text = (node) => source.slice(node.start, node.end).replace(/\s+/g, ' ');
  for (const [node, parent, scope] of walk(parse(source, { ecmaVersion: 'latest', sourceType: 'module' }), null, '')) {
    for (const [what, opening, closing] of parent ? waysOut(node, parent) : []) {
      insertions.push([node.start, opening.replace('#', mutants.length)], [node.end, closing]);
      mutants.push(`${file} ${scope}: ${what} ${text(what === 'raise' ? parent : node)}`);
    }
  }
  insertions.sort(([a], [b]) => a - b);
  const pieces = insertions.map(([at, inserted], i) => source.slice(insertions[i - 1]?.[0] ?? 0, at) + inserted);
  return `import { live } from '${import.meta.url}';${pieces.join('')}${source.slice(insertions.at(-1)?.[0] ?? 0)}`;
}

// Every mutant meets the same few signatures and sealing keys, and checking one takes milliseconds.
const REMEMBERING = `
import * as real from '${import.meta.resolve('@noble/curves/ed25519.js')}';
function remembering(compute) {
  const seen = new Map();
  return (...args) => {
    const id = args.map((arg) => (arg instanceof Uint8Array ? Buffer.from(arg).toString('hex') : JSON.stringify(arg))).join();
    if (!seen.has(id)) seen.set(id, compute(...args));
    return seen.get(id);
  };
}
export const ed25519 = { verify: remembering(real.ed25519.verify) };
export const x25519 = { getSharedSecret: remembering(real.x25519.getSharedSecret) };`;

/** Writes the copy into dir, and returns its exports and the names of the mutants, by number. */
export async function buildMutants(dir) {
  const mutants = [];
  const locate = (name) => (name.endsWith('/ed25519.js') ? './remembering.js' : import.meta.resolve(name));
  writeFileSync(join(dir, 'package.json'), '{"type": "module"}');
  writeFileSync(join(dir, 'remembering.js'), REMEMBERING);
  for (const file of readdirSync(SOURCES).sort()) {
    const source = rewrite(file, readFileSync(new URL(file, SOURCES), 'utf8'), mutants);
    writeFileSync(join(dir, file), source.replace(/from '(@[^']+)'/g, (_, name) => `from '${locate(name)}'`));
  }
  const load = (file) => import(pathToFileURL(join(dir, file)));
  return { mutants, exports: { ...(await load('codec.js')), ...(await load('index.js')) } };
}
