// The JSON of /status and /live, as far as the page reads it. Times are Unix milliseconds.

/**
 * A Status has regions only once the relay has started and is in a roster.
 *
 * @typedef {{name: string, fresh: boolean, staleness_ms: ?number, round_trip_ms: number, detoured: boolean, voters: number, voters_up: number, slow?: Slowness, loss?: {share: number}}} Region
 * @typedef {{round_trip_ms: number, way?: "out" | "back" | "both", detail: string}} Slowness
 * @typedef {{writable: boolean, fills: boolean, lasts_seconds: ?number}} Disk
 * @typedef {{check: string, subject?: string, detail: string, stops?: string[], fix: string}} Problem
 * @typedef {{
 *   name: string, network: string, region: string, voter: boolean, ready: boolean, problems: Problem[],
 *   staleness_ms: ?number, regions: Region[], beacon_nodes: {connected: boolean}[], repair_pending: number,
 *   disk: Disk, recent?: {disk_write_ms: number}, validators: number,
 * }} Status
 *
 * @typedef {{slot: number, parent: string, abandoned?: number, steps: [time: number, ether: number][], builder: string}} Climb
 * @typedef {{relay: string, region: string, slot: number, block: string, problem: string, regions: ?Region[]}} Look
 * @typedef {{asked: number, answered: number, agreed: boolean, age_ms: number}} Round
 * @typedef {{slot: number, block: string, builder: string, ether: number, value_inferred?: boolean, num_tx: number, outcome: string, unpublished?: boolean}} Winner
 * @typedef {{
 *   now: number, genesis: number, slot_ms: number, closed: number,
 *   climbs: Climb[], looks?: Look[], rounds?: Round[], winners?: Winner[],
 * }} Scene
 */

export {};
