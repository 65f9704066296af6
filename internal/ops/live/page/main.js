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

/** The header's states. */
const STATES = {
  silent: ["The relay does not answer", "bad"],
  unready: ["Not ready", "bad"],
  warned: ["Ready, with warnings", "warn"],
  ready: ["Ready", "good"],
};

/** @type {(all: [string, Problem][]) => Problem[]} */
const holdProblems = holder();

/**
 * The header sums up the lists below it, which hold what has lately been wrong. Only the sending end of a one-way cut has it as a problem.
 * @type {() => string[]}
 */
function stateOfLists() {
  if (part("problems").querySelector("li.bad")) return STATES.unready;
  return part("problems").children.length + part("links").children.length > 0 ? STATES.warned : STATES.ready;
}

/** @type {(now: string[]) => void} */
function showState(now) {
  const [text, tone] = now;
  const state = part("state");
  // A screen reader announces each change.
  if (state.textContent !== text) state.textContent = text;
  state.className = tone;
  document.body.classList.toggle("silent", now === STATES.silent);
}

/** @type {(status: Status) => void} */
function drawHeader(status) {
  document.title = `${status.name} · Tollgate`;
  part("identity").textContent = `${status.name} · ${status.voter ? "voter" : "follower"} in ${status.region} · ${status.network}`;
  const lately = holdProblems(status.problems.map((problem) => [`${problem.check} ${problem.subject}`, problem]));
  draw("problems", problems(lately.sort((a, b) => Number(!a.stops) - Number(!b.stops))));
  showState(stateOfLists());
}

/** @type {(status: Status, scene: Scene) => void} */
function drawPanels(status, scene) {
  const looks = scene.looks ?? [];
  const { map, faults } = regionMap(status, looks, part("map").clientWidth);
  draw("links", faults);
  showState(stateOfLists());
  draw("vitals", vitals(status));
  draw("auction", currentAuction(scene, part("auction").clientWidth));
  draw("past", pastAuctions(scene));
  draw("map", map);
  draw("winners", winners(scene.winners ?? []));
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
