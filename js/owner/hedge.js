// Asking several servers of which some may lie, without asking all of them. See section 9 of docs/protocol.md.

const FIRST_PAUSE_MS = 250; // before the second server of a try is asked; each further pause is twice the last
const FAILURES = 2; // end a try of a read, so that a crowd that is refused does not go on to every server at once
const TRY_MS = 8000;
const TRIES = 8; // enough to go round 16 servers, two at a time
const LONGEST_REST_MS = 4000;
export const LIMIT_MS = 60_000;

// A write goes to five seats in turn, as a new Go client's does: see client/internal/limits. A page cannot time a round
// trip, so it gives each the longest pause.
export const writeSchedule = () => 120;

/** No server gave a result. `failures` has {route, error} for each that replied. */
export class NoResult extends Error {
  constructor(failures) {
    super([...new Set(failures.map(({ error }) => error.message))].slice(0, 3).join('; ') || 'no reply in time');
    this.failures = failures;
  }
}

/**
 * Returns the first result of the async function ask(route, signal, others), where the others are the routes that have yet to reply, or throws a NoResult.
 * A try asks up to `width` routes, one after another, and the
 * next try starts at the route after the last one asked. A request stays open when its try ends, or two quick liars could keep the
 * honest from ever being heard.
 *
 * routes() returns the routes in order, each with an `id`, and is called again after refresh() has run between two tries. The first
 * route has patienceMS to itself. A write gives its schedule(asked) in place of that, and its first try ends only when
 * `width` routes have failed. hopeless(failures) ends it all early, and limitMS at the latest. A failure for which passesOn(error) holds
 * counts for nothing until every route has had a turn. If `wide` is set, it begins by having one more than `width` hold the request.
 * Once `signal` aborts, the open requests are dropped and no more are made.
 */
export async function hedge({ routes, refresh, width, patienceMS = FIRST_PAUSE_MS, schedule, hopeless = () => false, limitMS = LIMIT_MS, passesOn = () => false, wide = false, signal }, ask) {
  const open = new Map(); // for each route that has been asked and has not replied, a promise of its reply
  const unanswered = new Set(); // those routes
  const failures = [];
  const stop = new AbortController();
  const limit = setTimeout(() => stop.abort(), limitMS);
  const ended = new Promise((end) => stop.signal.addEventListener('abort', end));
  signal?.addEventListener('abort', () => stop.abort(), { signal: stop.signal });
  if (signal?.aborted) stop.abort();
  let outcome = null;
  let next = 0;

  /** Waits for a time, or until one of the events or the end. */
  async function wait(ms, ...events) {
    let timer;
    await Promise.race([ended, ...events, new Promise((wake) => (timer = setTimeout(wake, ms)))]);
    clearTimeout(timer);
  }

  /** Returns whether the request has failed in a way that counts for nothing. */
  async function request(route) {
    let passed = false;
    const others = [...unanswered];
    unanswered.add(route);
    try {
      const result = await ask(route, stop.signal, others);
      outcome ??= { result };
    } catch (error) {
      if (!stop.signal.aborted) failures.push({ route, error });
      passed = passesOn(error);
    }
    open.delete(route.id);
    unanswered.delete(route);
    if (outcome || hopeless(failures)) stop.abort();
    return passed;
  }

  /** Returns the next route that has no request open, if there is one. */
  function take(among) {
    for (let left = among.length; left > 0; left--) {
      const route = among[next++ % among.length];
      if (!open.has(route.id)) return route;
    }
  }

  async function tryOnce(among, isFirst) {
    const firstPauseMS = isFirst ? patienceMS : FIRST_PAUSE_MS;
    const [working, began, most] = [new Set(), Date.now(), Math.min(width, among.length)];
    const pause = schedule ?? ((count) => (count === 1 ? firstPauseMS : FIRST_PAUSE_MS << (count - 1)));
    let asked = 0;
    while (!stop.signal.aborted && asked - working.size < (schedule && isFirst ? most : FAILURES)) {
      const route = asked < most && take(among);
      if (route) {
        const reply = request(route).then((passed) => {
          working.delete(reply);
          if (passed && next < among.length) asked--;
        });
        open.set(route.id, reply);
        working.add(reply);
        asked++;
      }
      if (route && asked < most) {
        await wait(pause(asked), ...working);
      } else {
        const left = began + TRY_MS - Date.now();
        if (left <= 0 || open.size === 0) return;
        await wait(left, ...working);
      }
    }
  }

  /** The first route may lead to the same seat as another, which is why it takes one more. */
  async function spread(among) {
    while (!stop.signal.aborted && next < among.length) {
      const route = take(among);
      const reply = request(route);
      open.set(route.id, reply);
      await wait(FIRST_PAUSE_MS, reply.then((passed) => passed || ended));
      if (open.size > width) await wait(limitMS, ...open.values());
    }
  }

  if (wide) await spread(routes());
  for (let tries = 0; tries < TRIES && !stop.signal.aborted; tries++) {
    // The random part keeps a crowd that was refused together from coming back together.
    if (tries > 0) await wait(Math.min(FIRST_PAUSE_MS << (tries - 1), LONGEST_REST_MS) * (1 + Math.random() / 2));
    if (tries > 0 && !stop.signal.aborted) await wait(TRY_MS, refresh());
    await tryOnce(routes(), tries === 0);
  }
  await wait(limitMS, Promise.all(open.values()));
  clearTimeout(limit);
  stop.abort();
  if (!outcome) throw new NoResult(failures);
  return outcome.result;
}
