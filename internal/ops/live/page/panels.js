// The figures and tables.

import { ether, html, note, shortHash, span, table } from "./dom.js";
/** @import {Disk, Look, Round, Status, Winner} from "./types.js" */

const WEEK_SECONDS = 7 * 86_400;

/** @type {(label: string, value: string, tone?: string) => Element} */
const vital = (label, value, tone = "") => html("div", {}, html("dt", {}, label), html("dd", { class: tone }, value));

/** @type {(label: string, states: boolean[], needed: number) => Element} */
function share(label, states, needed) {
  const up = states.filter(Boolean).length;
  return vital(label, `${up} of ${states.length}`, up < needed ? "bad" : up < states.length ? "warn" : "");
}

/** @type {(disk: Disk) => Element} */
function diskLife({ writable, lasts_seconds: lasts }) {
  if (!writable) return vital("Disk", "refusing", "bad");
  if (lasts === null) return vital("Disk", "not filling");
  return vital("Disk lasts", span(lasts * 1000), lasts < WEEK_SECONDS ? "warn" : "");
}

/** @type {(status: Status) => Element[]} */
export const vitals = (status) => [
  share("Regions fresh", status.regions.map((region) => region.fresh), status.regions.length / 2 + 0.5),
  vital("Behind most regions by", span(status.staleness_ms), status.ready ? "" : "bad"),
  share("Beacon nodes", status.beacon_nodes.map((node) => node.connected), 1),
  vital("Validators", status.validators.toLocaleString("en")),
  vital("Awaiting repair", String(status.repair_pending)),
  diskLife(status.disk),
];

/** @type {(round: Round) => string} */
const toneOf = (round) => (!round.agreed ? "bad" : round.answered < round.asked ? "warn" : "good");

/** @type {(look: Look) => Node[]} */
const answerRow = (look) => [
  html("span", { class: look.problem ? "dot warn" : "dot good" }, look.relay),
  look.block ? shortHash(look.block) : note(look.problem || "no bid"),
];

/** @type {(looks: Look[], rounds: Round[]) => Element[]} */
export function agreement(looks, rounds) {
  const compared = rounds.filter((round) => round.answered > 1);
  const agreed = compared.filter((round) => round.agreed).length;
  return [
    compared.length ? html("p", {}, `The same winner in ${agreed} of the last ${compared.length} rounds`) : note("Nothing to compare yet"),
    html("div", { class: "rounds" }, ...rounds.map((round) => html("i", { class: toneOf(round) }))),
    table(["Relay", rounds.length ? `Winner of slot ${rounds.at(-1)?.slot}` : "Winner"], looks.map(answerRow)),
  ];
}

/** @type {(rows: Winner[]) => Element} */
export function winners(rows) {
  if (rows.length === 0) return note("No block has been delivered yet");
  return table(["Slot", "Value", "Builder", "Transactions", "Block"],
    rows.map((row) => [String(row.slot), ether(row.ether), row.builder, String(row.num_tx), shortHash(row.block)]));
}
