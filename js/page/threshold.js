// How many of an owner's keys must sign. The more that must, the more thefts a name survives, and the fewer losses.

/**
 * Returns a majority of some keys, but never all of several: somebody who adds a spare key would then lose the name with either.
 * @type {(keys: number) => number}
 */
export const usualThreshold = (keys) => Math.max(1, Math.min(keys - 1, Math.floor(keys / 2) + 1));

/**
 * Says what the loss or the theft of one key does to a name with such an owner.
 * @type {(threshold: number, keys: number) => {tone: string, words: string}}
 */
export function risk(threshold, keys) {
  if (threshold === keys) return { tone: 'bad', words: 'Every key is needed. If any one is lost, the name is lost for good.' };
  if (threshold > 1) return { tone: 'good', words: 'The name survives the loss or the theft of any one key, if they are kept in different places.' };
  return { tone: 'warn', words: 'The name survives the loss of a key, but whoever has any one of them can take it alone. Two keys of three guard against both.' };
}
