// The charts of the best bid.

import { ether, html, note, slotLink, shortHash, svg } from "./dom.js";
/** @import {Climb, Scene} from "./types.js" */

/** @typedef {{width: number, height: number, left: number, top: number, bottom: number}} Frame */
/** @typedef {{x: (time: number) => number, y: (value: number) => number, start: number, from: number, to: number, low: number, high: number}} Scale */

/**
 * The large chart is drawn to the pixel, so that its labels keep their size on any screen.
 * @type {(width: number) => Frame}
 */
const large = (width) => ({ width, height: Math.max(200, width / 3), left: 50, top: TOP, bottom: 22 });
const TOP = 20;
/** @type {Frame} */
const SMALL = { width: 190, height: 48, left: 0, top: 5, bottom: 1 };
const PAST_SLOTS = 4;

/** @type {(climb: Climb) => number} */
const best = (climb) => climb.steps.at(-1)?.[1] ?? 0;

/** @type {(scene: Scene, slot: number) => Climb[]} */
const climbsOf = (scene, slot) => scene.climbs.filter((climb) => climb.slot === slot);

/** @type {(climbs: Climb[]) => Climb | undefined} */
const standing = (climbs) => climbs.findLast((climb) => !climb.abandoned);

/** @type {(climb: Climb, climbs: Climb[]) => string} */
const toneOf = (climb, climbs) => (climb.abandoned ? "bad" : climb === standing(climbs) ? "good" : "other");

/**
 * A slot's chart runs from a slot before its start until its auction is over.
 * Bids climb by small steps, so its values start just under the lowest.
 * @type {(scene: Scene, slot: number, frame: Frame) => Scale}
 */
function scaleOf(scene, slot, frame) {
  const start = scene.genesis + slot * scene.slot_ms;
  const from = start - scene.slot_ms;
  const to = start + scene.slot_ms / 3;
  const values = climbsOf(scene, slot).flatMap((climb) => climb.steps.map(([, value]) => value));
  const [low, high] = values.length ? [Math.min(...values) * 0.95, Math.max(...values) * 1.03] : [0, 0.1];
  const floor = frame.height - frame.bottom;
  return {
    start, from, to, low, high,
    x: (time) => frame.left + (Math.min(Math.max(time, from), to) - from) / (to - from) * (frame.width - frame.left - 5),
    y: (value) => floor - (value - low) / (high - low) * (floor - frame.top),
  };
}

/** @type {(climb: Climb, tone: string, scale: Scale, now: number) => Element} */
function line(climb, tone, { x, y, low }, now) {
  if (climb.steps.length === 0) return svg("g");
  const end = x(climb.abandoned ?? now);
  const path = `M${x(climb.steps[0][0])},${y(low)}${climb.steps.map(([time, value]) => `H${x(time)}V${y(value)}`).join("")}H${end}`;
  return svg("g", { class: tone },
    svg("path", { class: "area", d: `${path}V${y(low)}Z` }),
    svg("path", { class: "climb", d: path }),
    svg("circle", { class: "tip", cx: end, cy: y(best(climb)), r: 3.5 }));
}

/** @type {(time: number, label: string, tone: string, scale: Scale, top: number) => Element} */
const marker = (time, label, tone, { x, y, low }, top) =>
  svg("g", { class: tone },
    svg("line", { class: "marker", x1: x(time), x2: x(time), y1: top - 4, y2: y(low) }),
    svg("text", { class: "toned", x: x(time), y: top - 9 }, label));

/** @type {(scale: Scale, climbs: Climb[]) => Element[]} */
function axes(scale, climbs) {
  const { x, y, start, from, to, low, high } = scale;
  const marks = [marker(start, "slot starts", "", scale, TOP)];
  for (const value of [0, 1, 2, 3, 4].map((quarter) => low + quarter * (high - low) / 4)) {
    marks.push(
      svg("line", { class: "grid", x1: x(from), x2: x(to), y1: y(value), y2: y(value) }),
      svg("text", { class: "value", x: x(from) - 8, y: y(value) + 4 }, value ? value.toPrecision(3) : "0"));
  }
  for (let time = from; time < to; time += (start - from) / 4) {
    marks.push(svg("text", { x: x(time), y: y(low) + 17 }, `${(time - start) / 1000} s`));
  }
  for (const { abandoned } of climbs) if (abandoned) marks.push(marker(abandoned, "reorg", "bad", scale, 2 * TOP));
  return marks;
}

/** @type {(scene: Scene, slot: number, frame: Frame) => Element} */
function chart(scene, slot, frame) {
  const climbs = climbsOf(scene, slot);
  const scale = scaleOf(scene, slot, frame);
  return svg("svg", { viewBox: `0 0 ${frame.width} ${frame.height}`, role: "img", "aria-label": `The best bid through slot ${slot}` },
    ...(frame === SMALL ? [] : axes(scale, climbs)),
    ...climbs.map((climb) => line(climb, toneOf(climb, climbs), scale, scene.now)));
}

/** @type {(scene: Scene, room: number) => Element[]} */
export function currentAuction(scene, room) {
  const slot = scene.closed + 1;
  const climbs = climbsOf(scene, slot);
  const leader = standing(climbs);
  const hasBid = leader !== undefined && leader.steps.length > 0;
  const parents = climbs.map((climb) => html("span", { class: `dot ${toneOf(climb, climbs)}` }, shortHash(climb.parent)));
  return [
    html("div", { class: "headline" },
      html("strong", {}, hasBid ? ether(best(leader)) : "No bid yet"),
      note(`slot ${slot}${hasBid ? `, from ${leader.builder}` : ""}`),
      html("p", { class: "legend" }, ...parents)),
    chart(scene, slot, large(room)),
  ];
}

/** @type {(scene: Scene) => Element[]} */
export function pastAuctions(scene) {
  const slots = new Set(scene.climbs.map((climb) => climb.slot).filter((slot) => slot <= scene.closed));
  return [...slots].slice(-PAST_SLOTS).map((slot) => {
    const climbs = climbsOf(scene, slot);
    // A parent can be abandoned after its auction has closed.
    const withBids = climbs.filter((climb) => climb.steps.length > 0);
    const leader = standing(withBids) ?? withBids.at(-1);
    const reorg = climbs.some((climb) => climb.abandoned) ? html("span", { class: "bad" }, "reorg") : "";
    // The last leader may have come after the sale, and a relay that was down or cut off saw no bids.
    const sale = scene.winners?.find((winner) => winner.slot === slot);
    const value = sale?.outcome === "missed" ? html("span", { class: "bad" }, "missed") : sale ? ether(sale.ether) + (sale.value_inferred ? "?" : "") : leader ? `best ${ether(best(leader))}` : "no bid seen";
    return html("figure", {},
      html("figcaption", {}, slotLink(slot, `slot ${slot}`), reorg, value),
      chart(scene, slot, SMALL));
  });
}
