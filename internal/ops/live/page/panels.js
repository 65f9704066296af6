// The figures and tables.

import { ether, html, note, shortHash, slotLink, span, svg, table } from "./dom.js";
/** @import {Disk, Look, Problem, Round, Status, Winner} from "./types.js" */

/** @type {(text: string) => (Node | string)[]} */
const withCode = (text) => text.split(/`([^`]*)`/).map((words, i) => (i % 2 ? html("code", {}, words) : words));

/** @type {(all: Problem[]) => Element[]} */
export const problems = (all) =>
  all.map((problem) =>
    html("li", { class: problem.stops ? "bad" : "warn" },
      html("strong", {}, problem.check), ...withCode(` ${problem.detail}. `),
      ["slot_missed", "proposer_failed"].includes(problem.check) ? slotLink(Number(problem.subject), "The whole story") : html("small", {}, ...withCode(problem.fix))));

/** @type {(label: string, value: string, tone?: string) => Element} */
const vital = (label, value, tone = "") => html("div", {}, html("dt", {}, label), html("dd", { class: tone }, value));

/** @type {(label: string, states: boolean[], needed: number) => Element} */
function share(label, states, needed) {
  const up = states.filter(Boolean).length;
  return vital(label, `${up} of ${states.length}`, up < needed ? "bad" : up < states.length ? "warn" : "");
}

/** @type {(disk: Disk, filling: boolean) => Element} */
function diskLife({ writable, fills, lasts_seconds: lasts }, filling) {
  if (!writable) return vital("Disk", "refusing", "bad");
  if (!fills || lasts === null) return vital("Disk", "not filling");
  return vital("Disk lasts", span(lasts * 1000), filling ? "warn" : "");
}

/** @type {(status: Status) => Element[]} */
export const vitals = (status) => [
  share("Regions fresh", status.regions.map((region) => region.fresh), status.regions.length / 2 + 0.5),
  vital("Behind most regions by", span(status.staleness_ms)),
  share("Beacon nodes", status.beacon_nodes.map((node) => node.connected), 1),
  vital("Validators", status.validators.toLocaleString("en")),
  vital("Awaiting repair", String(status.repair_pending)),
  vital("Last disk write", span(status.recent?.disk_write_ms ?? null), status.problems.some((problem) => problem.check === "disk_slow") ? "warn" : ""),
  diskLife(status.disk, status.problems.some((problem) => problem.check === "disk_filling")),
];

/** @type {(round: Round) => string} */
const toneOf = (round) => (!round.agreed || 2 * round.answered <= round.asked ? "bad" : round.answered < round.asked ? "warn" : "good");

/** @type {(look: Look) => Node[]} */
const answerRow = (look) => [
  html("span", { class: `dot ${look.problem ? "warn" : look.slot ? "good" : ""}` }, look.relay),
  look.block ? shortHash(look.block) : note(look.problem || (look.slot ? "no bid" : "nothing to ask")),
];

const ROUNDS_SHOWN_MS = 30_000;

/**
 * Each round stands at its own time, so that a spell without any shows as a gap.
 * @type {(rounds: Round[]) => Element}
 */
const timeline = (rounds) =>
  svg("svg", { class: "rounds", viewBox: `0 0 ${ROUNDS_SHOWN_MS} 1`, preserveAspectRatio: "none", "aria-hidden": "true" },
    ...rounds.map((round) => svg("rect", { class: toneOf(round), x: ROUNDS_SHOWN_MS - round.age_ms - 300, width: 300, height: 1 })));

/** @type {(looks: Look[], rounds: Round[]) => Element[]} */
export function agreement(looks, rounds) {
  const differed = rounds.filter((round) => !round.agreed).length;
  const whole = rounds.filter((round) => toneOf(round) === "good").length;
  const short = rounds.length - whole - differed;
  const period = `in the last ${span(ROUNDS_SHOWN_MS)}`;
  const summary = [`All named the same winner in ${whole} of ${rounds.length} rounds ${period}.`];
  if (short > 0) summary.push(`In ${short}, some relays named none.`);
  if (differed > 0) summary.push(`In ${differed}, they differed.`);
  const slot = looks.at(0)?.slot;
  return [
    rounds.length ? html("p", {}, summary.join(" ")) : note(`Nothing was compared ${period}`),
    timeline(rounds),
    table(["Relay", slot ? `Best bid for slot ${slot}` : "Best bid"], looks.map(answerRow)),
  ];
}

/** @type {(row: Winner) => Element} */
function outcome({ outcome }) {
  if (outcome === "delivered" || outcome === "missed") return html("span", { class: `dot ${outcome === "missed" ? "bad" : "good"}` }, outcome);
  return html("span", {}, "published");
}

/** @type {(rows: Winner[]) => Element[]} */
export function winners(rows) {
  if (rows.length === 0) return [note("No block has been published yet")];
  const list = table(["Slot", "Value", "Builder", "Outcome", "Transactions", "Block"],
    rows.map((row) => [
      slotLink(row.slot), row.block && (row.value_inferred ? "probably " : "") + ether(row.ether), row.builder, outcome(row),
      row.unpublished ? "" : String(row.num_tx), row.block && shortHash(row.block),
    ]));
  return [list, note("Published means that no relay knows yet, or still knows, whether the chain kept the block")];
}
