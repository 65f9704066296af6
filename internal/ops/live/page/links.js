// What is wrong with the links between regions, as the relays at their ends see them.

import { html } from "./dom.js";
/** @import {Region} from "./types.js" */

/**
 * A View is how all regions look from one. A Fault's ways are the directions that it is known to have, each from one region to another.
 * @typedef {{from: string, regions: Region[]}} View
 * @typedef {{ends: string[], ways: string[][], label: string, tone: string, words: string}} Fault
 */

/** As long as `tollgate status` waits before it calls a region unreachable. */
const PATIENCE_MS = 1000;

/** @type {(region: Region) => boolean} */
export const isLost = (region) => (region.staleness_ms === null || region.staleness_ms > PATIENCE_MS) && 2 * region.voters_up <= region.voters;

/** @type {(a: string, b: string) => string} */
export const pair = (a, b) => JSON.stringify([a, b].sort());

/**
 * Two regions can be in step through a third while their own link is dead. Only then can its direction be told.
 * @type {(from: string, region: Region) => ?Fault}
 */
function faultOf(from, region) {
  const to = region.name;
  const [ends, back] = [[from, to], [to, from]];
  if (from === to) return null;
  if (isLost(region)) return { ends, ways: [], label: "Out of reach", tone: "bad", words: "" };
  if (region.detoured) return { ends, ways: [ends], label: "Cut", tone: "bad", words: "" };
  if (region.loss) return { ends, ways: [back], label: "Lossy", tone: "warn", words: "" };
  if (!region.slow) return null;
  const ways = { out: [ends], back: [back], both: [ends, back], unknown: [] }[region.slow.way ?? "unknown"];
  return { ends, ways, label: "Slow", tone: "warn", words: region.slow.detail };
}

/** @type {(views: View[]) => [string, Fault][]} */
export const faultsIn = (views) =>
  views.flatMap(({ from, regions }) => regions.flatMap((region) => faultOf(from, region) ?? []))
    .map((fault) => [JSON.stringify([fault.label, ...fault.ends]), fault]);

/**
 * Keeps the gravest kind of fault of each link. A detour makes a link seem slow too.
 * @type {(faults: Fault[]) => Map<string, Fault[]>}
 */
export function byLink(faults) {
  /** @type {Map<string, Fault[]>} */
  const links = new Map();
  for (const label of ["Out of reach", "Cut", "Lossy", "Slow"]) {
    for (const fault of faults.filter((fault) => fault.label === label)) {
      const key = pair(fault.ends[0], fault.ends[1]);
      const known = links.get(key) ?? [];
      if (known.every((other) => other.label === label)) links.set(key, [...known, fault]);
    }
  }
  return links;
}

/** Both ends of a one-way cut lose their replies, and take about 5 s to find which of them needs the detour. */
const SETTLE_MS = 8000;
/** When each cut link began to look as it does now. @type {Map<string, number>} */
let cutSince = new Map();

/**
 * Leaves out the direction of each cut that has lately changed.
 * @type {(links: Map<string, Fault[]>) => Map<string, Fault[]>}
 */
export function settled(links) {
  const [now, before] = [performance.now(), cutSince];
  cutSince = new Map();
  return new Map([...links].map(([link, faults]) => {
    if (faults[0].label !== "Cut") return [link, faults];
    const look = JSON.stringify(faults.map((fault) => fault.ends));
    const since = before.get(look) ?? now;
    cutSince.set(look, since);
    return [link, now - since < SETTLE_MS ? [{ ...faults[0], ways: [] }] : faults];
  }));
}

const list = new Intl.ListFormat("en-GB");

/** @type {(links: Map<string, Fault[]>) => Element[]} */
export function inWords(links) {
  /** @type {(fault: Fault, words: string) => Element} */
  const line = (fault, words) => html("li", { class: fault.tone }, html("strong", {}, fault.label), ` ${words}.`);
  const lost = [...links.values()].flat().filter((fault) => fault.label === "Out of reach");
  /** @type {(to: string) => string} */
  const askers = (to) => list.format(lost.filter((fault) => fault.ends[1] === to).map((fault) => fault.ends[0]).sort());
  const silent = [...new Set(lost.map((fault) => fault.ends[1]))].sort();
  const lines = [...new Set(silent.map(askers))].map((from) =>
    line(lost[0], `no answer from ${list.format(silent.filter((to) => askers(to) === from))} comes to ${from}`));
  const lossy = [...links.values()].flat().filter((fault) => fault.label === "Lossy");
  const lossyLinks = new Set(lossy.map((fault) => `between ${list.format(fault.ends.toSorted())}`));
  if (lossy.length > 0) lines.push(line(lossy[0], `too many packets are lost ${list.format([...lossyLinks].sort())}`));
  for (const [fault, fromOtherEnd] of links.values()) {
    const [from, to] = fault.ends;
    if (fault.label === "Slow") lines.push(line(fault, fault.words));
    if (fault.label !== "Cut") continue;
    const cause = fromOtherEnd ? `no packets pass either way between ${from} and ${to}` : `packets from ${from} do not arrive in ${to}`;
    const unsure = `messages between ${list.format(fault.ends.toSorted())} take a longer way. Which way is cut is not known yet`;
    lines.push(line(fault, fault.ways.length > 0 ? `${cause}, so messages take a longer way` : unsure));
  }
  return lines;
}
