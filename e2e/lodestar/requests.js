// Two ways to make a proposer's three requests. Lodestar's published builder client predates today's Heze.
import assert from "node:assert/strict";
import { ssz } from "newest-lodestar-types";

/** @import { gloas, heze } from "newest-lodestar-types" */
/** @import { ApiClient } from "@lodestar/api/builder" */

/**
 * @typedef {{requestWireFormat: "ssz" | "json"}} Init
 *
 * @typedef {object} BuilderAPI
 * @property {(proposer: Uint8Array, request: gloas.BuilderPreferencesRequest) => Promise<number>} prefer
 * @property {(question: Parameters<ApiClient["getExecutionPayloadBid"]>[0]) => Promise<gloas.SignedExecutionPayloadBid>} getBid
 * @property {(block: heze.SignedBeaconBlock) => Promise<number>} publish
 */

/**
 * @param {ApiClient} relay
 * @param {Init} init
 * @returns {BuilderAPI}
 */
export function byClient(relay, init) {
  return {
    prefer: async (proposerPubkey, request) => (await relay.submitBuilderPreferences({ proposerPubkey, request }, init)).status,
    publish: async (/** @type {any} */ data) => (await relay.submitSignedBeaconBlock({ signedBlock: { data } }, init)).status,
    async getBid(question) {
      const response = await relay.getExecutionPayloadBid(question, init);
      const bid = response.value();
      assert.ok(bid, "there is no bid");
      assert.equal(response.wireFormat(), init.requestWireFormat);
      assert.equal(response.meta().version, "gloas");
      return /** @type {any} */ (bid);
    },
  };
}

/**
 * @param {string} address
 * @param {"heze"} fork
 * @param {Init} init
 * @returns {BuilderAPI}
 */
export function byHand(address, fork, init) {
  const types = ssz[fork];
  const isSSZ = init.requestWireFormat === "ssz";
  const mediaType = isSSZ ? "application/octet-stream" : "application/json";
  const hex = (/** @type {Uint8Array} */ data) => `0x${Buffer.from(data).toString("hex")}`;

  /**
   * @template T
   * @param {string} path
   * @param {{serialize(value: T): Uint8Array, toJson(value: T): unknown}} type
   * @param {T} value
   * @param {Record<string, string>} [more] headers
   */
  function post(path, type, value, more) {
    return fetch(`${address}/eth/v1/builder/${path}`, {
      method: "POST",
      headers: { "Content-Type": mediaType, Accept: mediaType, "Eth-Consensus-Version": fork, ...more },
      body: isSSZ ? Buffer.from(type.serialize(value)) : JSON.stringify(type.toJson(value)),
    });
  }

  return {
    prefer: async (key, request) => (await post(`builder_preferences/${hex(key)}`, types.BuilderPreferencesRequest, request)).status,
    publish: async (block) => (await post("beacon_blocks", types.SignedBeaconBlock, block)).status,
    async getBid(q) {
      const path = `execution_payload_bid/${q.slot}/${[q.parentHash, q.parentRoot, q.proposerPubkey].map(hex).join("/")}`;
      const timing = { "Date-Milliseconds": `${q.dateMilliseconds}`, "X-Timeout-Ms": `${q.timeoutMs}` };
      const response = await post(path, types.SignedBuilderRequestAuth, q.requestAuth, timing);
      assert.equal(response.status, 200);
      assert.equal(response.headers.get("Content-Type"), mediaType);
      assert.equal(response.headers.get("Eth-Consensus-Version"), fork);
      if (isSSZ) return types.SignedExecutionPayloadBid.deserialize(new Uint8Array(await response.arrayBuffer()));
      const { version, data } = /** @type {{version: string, data: unknown}} */ (await response.json());
      assert.equal(version, fork);
      return types.SignedExecutionPayloadBid.fromJson(data);
    },
  };
}
