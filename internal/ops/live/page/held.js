// In an outage, trouble comes and goes many times a second. The page shows it at once, and takes it back only once it has stayed away.

const HOLD_MS = 4000;

/**
 * Returns a function that is given what is wrong now, by key. That returns the latest
 * version of all that has lately been wrong, in the order in which it first appeared.
 * @template T
 * @returns {(wrong: [key: string, item: T][]) => T[]}
 */
export function holder() {
  /** @type {Map<string, {item: T, missed?: number}>} */
  const held = new Map();
  return (wrong) => {
    const now = performance.now();
    for (const entry of held.values()) entry.missed ??= now;
    for (const [key, item] of wrong) held.set(key, { item });
    for (const [key, { missed = now }] of held) if (now - missed > HOLD_MS) held.delete(key);
    return [...held.values()].map(({ item }) => item);
  };
}
