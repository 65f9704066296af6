// The map of regions and the links between them.

import { html, span, svg, table } from "./dom.js";
import { holder } from "./held.js";
import { byLink, faultsIn, inWords, isLost, pair, settled } from "./links.js";
/** @import {Fault, View} from "./links.js" */
/** @import {Look, Region, Status} from "./types.js" */

const MAX_WIDTH = 440;
// A few regions with short names have their figures on the map. Otherwise each has a number there, and a row in a table.
const FEW = 5;
const SHORT_NAME_PX = 70;
const [NAMED_RADIUS, NUMBERED_RADIUS] = [42, 16];

/** @typedef {{region: Region, tone: string, own: boolean, x: number, y: number, r: number}} Spot */

/** @type {(all: [string, View][]) => View[]} */
const holdViews = holder();
/** @type {(all: [string, Fault][]) => Fault[]} */
const holdFaults = holder();
/** @type {(all: [string, string][]) => string[]} */
const holdTones = holder();

const ruler = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));
ruler.font = `600 13px ${getComputedStyle(document.body).fontFamily}`;

/** @type {(status: Status, width: number, r: number) => Spot[]} */
function onRing({ regions, region: here }, width, r) {
  // A region that is only out of step may be well, as when this relay loses packets.
  const tones = holdTones(regions
    .map((region) => `${isLost(region) ? "bad" : !region.fresh || region.voters_up < region.voters ? "warn" : "good"} ${region.name}`)
    .map((tone) => [tone, tone]));
  return regions.map((region, i) => {
    const angle = 2 * Math.PI * i / regions.length;
    const ring = width / 2 - r - 2;
    const tone = ["bad", "warn"].find((tone) => tones.includes(`${tone} ${region.name}`)) ?? "good";
    return { region, tone, own: region.name === here, x: width / 2 + ring * Math.sin(angle), y: width / 2 - ring * Math.cos(angle), r };
  });
}

/** @type {(from: Spot, to: Spot, tone: string) => Element} */
function arrow(from, to, tone) {
  const degrees = Math.atan2(to.y - from.y, to.x - from.x) * 180 / Math.PI;
  return svg("path", { class: `tip ${tone}`, d: `M${-to.r - 2} 0l-13 -6v12z`, transform: `translate(${to.x} ${to.y}) rotate(${degrees})` });
}

/** @type {(a: Spot, b: Spot, views: View[], faults: Fault[], along: number) => {faulty: boolean, drawing: Element[], label: Element}} */
function link(a, b, views, faults, along) {
  const ends = [[a, b], [b, a]].flatMap(([from, to]) =>
    views.find((view) => view.from === from.region.name)?.regions.find((region) => region.name === to.region.name) ?? []);
  const tone = faults.at(0)?.tone ?? (ends.length > 0 ? "good" : "");
  const trip = tone !== "bad" && ends.length > 0 ? Math.max(...ends.map((end) => (end.slow ?? end).round_trip_ms)).toFixed(0) : "";
  const [x, y] = [a.x + along * (b.x - a.x), a.y + along * (b.y - a.y)];
  return {
    faulty: faults.length > 0,
    drawing: [
      svg("line", { class: `link ${tone}`, x1: a.x, y1: a.y, x2: b.x, y2: b.y }),
      ...faults.flatMap((fault) => fault.ways).map(([from]) => (from === a.region.name ? arrow(a, b, tone) : arrow(b, a, tone))),
    ],
    label: svg("text", { class: "trip", x, y: y + 4 }, trip),
  };
}

/** @type {(spot: Spot, ...texts: Element[]) => Element} */
const disc = ({ region, tone, own, x, y, r }, ...texts) =>
  svg("g", { class: tone }, svg("title", {}, region.name), svg("circle", { class: own ? "region own" : "region", cx: x, cy: y, r }), ...texts);

/** @type {(spot: Spot) => Element} */
function namedDisc(spot) {
  const { region, x, y } = spot;
  return disc(spot,
    svg("text", { class: "name", x, y: y - 9 }, region.name),
    svg("text", { class: "toned", x, y: y + 7 }, span(region.staleness_ms)),
    svg("text", { x, y: y + 22 }, `${region.voters_up}/${region.voters} up`));
}

/** @type {(spot: Spot, i: number) => Element} */
const numberedDisc = (spot, i) => disc(spot, svg("text", { class: "name", x: spot.x, y: spot.y + 5 }, String(i + 1)));

/** @type {(spot: Spot, i: number) => (Node | string)[]} */
const row = ({ region, tone, own }, i) => [
  html("span", { class: `dot ${tone}` }, String(i + 1)), region.name,
  own ? "here" : isLost(region) ? "none" : (region.slow ?? region).round_trip_ms.toFixed(0),
  span(region.staleness_ms), `${region.voters_up}/${region.voters}`,
];

/** @type {(status: Status, looks: Look[], room: number) => {map: Element[], faults: Element[]}} */
export function regionMap(status, looks, room) {
  const views = holdViews([...looks, status].flatMap(({ region, regions }) => (regions ? [[region, { from: region, regions }]] : [])));
  const faults = settled(byLink(holdFaults(faultsIn(views))));
  const named = status.regions.length <= FEW && status.regions.every((region) => ruler.measureText(region.name).width <= SHORT_NAME_PX);
  const width = Math.min(room, named ? MAX_WIDTH : 0.75 * MAX_WIDTH);
  const spots = onRing(status, width, named ? NAMED_RADIUS : NUMBERED_RADIUS);
  const height = Math.max(...spots.map((spot) => spot.y + spot.r)) + 2;
  // Links between opposite regions cross in the middle.
  const labelAt = (/** @type {number} */ apart) => (2 * apart === spots.length ? 0.35 : 0.5);
  const links = spots.flatMap((a, i) => spots.slice(0, i).map((b, j) => link(a, b, views, faults.get(pair(a.region.name, b.region.name)) ?? [], labelAt(i - j))))
    .sort((a, b) => Number(a.faulty) - Number(b.faulty));
  const map = svg("svg", { class: named ? "" : "numbered", viewBox: `0 0 ${width} ${height}`, height, role: "img", "aria-label": "Regions and their links" },
    ...links.flatMap(({ drawing }) => drawing),
    ...(named ? links.map(({ label }) => label) : []),
    ...spots.map(named ? namedDisc : numberedDisc));
  return { map: named ? [map] : [map, table(["", "Region", "Trip", "In step", "Up"], spots.map(row))], faults: inWords(faults) };
}
