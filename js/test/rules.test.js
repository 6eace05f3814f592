import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';

import { newJudge, vectors } from './judge.js';
import { buildMutants, live } from './mutate.js';

// The mutants that no vector can notice, and why. An entry covers every mutant whose name starts with it.
const EXCUSES = {
  'it is no part of checking what was received': ['record.js canonical:', 'roster.js revision: never /', 'verifier.js newAsk:', 'verifier.js answer: skip passed(', 'verifier.js item: skip passed(', 'verifier.js evidence: never x'],
  'it is about what a verifier keeps, and not about a verdict: see remember.test.js': [
    'verifier.js recall:',
    'verifier.js follow: drop !this.forked',
  ],
  'it is about the changes of roster in a genesis file, which no vector has: see genesis.test.js': [
    'genesis.js isGenesis: drop { changes',
    'verifier.js constructor: skip this.follow(',
  ],
  'it changes the work done, and never the verdict': [
    'verifier.js signature: drop this.#good.has(id)',
    'verifier.js signature: never this.#good.size',
    'verifier.js signature: always this.#good.size',
    'verifier.js signature: skip this.#good.',
  ],
  'another rule gives the same verdict, so it changes only the message': [
    'codec.js fixed: drop length <=', // a reader that has passed the end is not at the end
    'codec.js int: drop scale <=', // a longer integer is too large or not minimal
    'file.js parseFile: skip decode(', // each block is decoded again when it is verified
    'layout.js record: raise', // a record's form has tighter limits than its layout
    'codec.js extensions: raise this.bytes',
    'record.js content: raise',
    'record.js isMovable: drop owner.keys.length > 0', // a release that states no tenure is invalid
    'record.js parseRecord: raise',
    'roster.js data: raise r.list(16', // a roster has as many seats as its record has keys
    'roster.js parseRoster: drop record.name', // a change must follow the current roster's record
    'verifier.js consistent: skip decide(slotOf(record.name, record.version - 1)', // a record must follow its parent
  ],
  'it bounds memory, and a vector that is over the bound would take from 260 kB to hundreds of megabytes': [
    'layout.js certified: raise r.list(2 ** 20',
    'layout.js ask: raise',
  ],
};

test('the vectors catch the loss of any rule', async (t) => {
  const dir = mkdtempSync(join(tmpdir(), 'ark-mutants-'));
  t.after(() => rmSync(dir, { recursive: true }));
  const { mutants, exports } = await buildMutants(dir);

  function noticed(tried) {
    const judge = newJudge(exports);
    try {
      return tried.some((vector) => {
        live.steps = 0;
        const { verdict, value } = judge(vector);
        return verdict !== vector.verdict || value !== (vector.value ?? 0);
      });
    } catch {
      return true;
    }
  }

  // A mutant can only be noticed by a vector that reaches it. Malformed ones are tried first, since they are quick.
  const reaching = mutants.map(() => []);
  for (const vector of vectors) {
    live.reached.clear();
    assert.ok(!noticed([vector]), `${vector.type}: ${vector.name} fails with no rule taken out`);
    for (const mutant of live.reached) reaching[mutant][vector.verdict === 'malformed' ? 'unshift' : 'push'](vector);
  }
  const survivors = mutants.filter((_, number) => {
    live.active = number;
    return !noticed(reaching[number]);
  });
  live.active = -1;
  assert.ok(!noticed(vectors), 'a mutant has left damage behind, so the results mean nothing');

  t.diagnostic(`${vectors.length} vectors catch ${mutants.length - survivors.length} of ${mutants.length} mutants`);
  const excuses = Object.values(EXCUSES).flat();
  const unexcused = survivors.filter((name) => !excuses.some((excuse) => name.startsWith(excuse)));
  const needless = excuses.filter((excuse) => !survivors.some((name) => name.startsWith(excuse)));
  assert.equal(unexcused.length, 0, `no vector notices:\n${unexcused.join('\n')}`);
  assert.equal(needless.length, 0, `these excuses are no longer needed:\n${needless.join('\n')}`);
});
