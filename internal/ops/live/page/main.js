// Polls the relay and draws what it says.

import { currentAuction, pastAuctions } from "./climbs.js";
import { draw, part } from "./dom.js";
import { holder } from "./held.js";
import { agreement, problems, vitals, winners } from "./panels.js";
import { regionMap } from "./regions.js";
/** @import {Problem, Scene, Status} from "./types.js" */

const POLL_MS = 200;
const TIMEOUT_MS = 2000;

/** @type {(path: string) => Promise<any>} */
async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** The header's states, gravest first. It shows the gravest that has lately held, but an answer ends silence at once. */
const STATES = {
  silent: ["The relay does not answer", "bad"],
  unready: ["Not ready", "bad"],
  warned: ["Ready, with warnings", "warn"],
  ready: ["Ready", "good"],
};

/** @type {(all: [string, string[]][]) => string[][]} */
const holdStates = holder();
/** @type {(all: [string, Problem][]) => Problem[]} */
const holdProblems = holder();

/** @type {(now: string[]) => void} */
function showState(now) {
  const lately = holdStates([[now[0], now]]).filter((state) => state === now || state !== STATES.silent);
  const [text, tone] = Object.values(STATES).find((state) => lately.includes(state)) ?? now;
  const state = part("state");
  // A screen reader announces each change.
  if (state.textContent !== text) state.textContent = text;
  state.className = tone;
  document.body.classList.toggle("silent", lately.includes(STATES.silent));
}

/** @type {(status: Status) => void} */
function drawHeader(status) {
  document.title = `${status.name} · Tollgate`;
  part("identity").textContent = `${status.name} · ${status.voter ? "voter" : "follower"} in ${status.region} · ${status.network}`;
  showState(!status.ready ? STATES.unready : status.problems.length > 0 ? STATES.warned : STATES.ready);
  const lately = holdProblems(status.problems.map((problem) => [`${problem.check} ${problem.subject}`, problem]));
  draw("problems", problems(lately.sort((a, b) => Number(!a.stops) - Number(!b.stops))));
}

/** @type {(status: Status, scene: Scene) => void} */
function drawPanels(status, scene) {
  const looks = scene.looks ?? [];
  const { map, faults } = regionMap(status, looks, part("map").clientWidth);
  draw("links", faults);
  // Only the sending end of a one-way cut lists it as a problem.
  if (faults.length > 0) showState(STATES.warned);
  draw("vitals", vitals(status));
  draw("auction", currentAuction(scene, part("auction").clientWidth));
  draw("past", pastAuctions(scene));
  draw("map", map);
  draw("winners", [winners(scene.winners ?? [])]);
  draw("agreement", agreement(looks, scene.rounds ?? []));
}

async function refresh() {
  /** @type {Status} */
  const status = await get("status");
  drawHeader(status);
  // A relay whose disk has stalled can still say how it is.
  const scene = status.regions && await get("live").catch(console.warn);
  if (scene) drawPanels(status, scene);
  document.body.classList.toggle("lost", !scene);
}

async function poll() {
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    console.warn(error);
    showState(STATES.silent);
  }
  setTimeout(poll, POLL_MS);
}

poll();
