// Takes a Gloas or Heze slot from preferences to envelope, with every root hashed by Lodestar's newest types.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import {
  DOMAIN_BEACON_BUILDER,
  DOMAIN_BEACON_PROPOSER,
  DOMAIN_BUILDER_REQUEST_AUTH,
  DOMAIN_PROPOSER_PREFERENCES,
} from "@lodestar/params";
import { ssz } from "newest-lodestar-types";
import { byClient, byHand } from "./requests.js";
import { builderDomain, bytes, publicKey, sign, verify } from "./signing.js";

/**
 * @typedef {object} Duty
 * @property {"gloas" | "heze"} fork
 * @property {string} requestsHash that went into the block hash
 * @property {number} slot
 * @property {number} startsAt Unix milliseconds
 * @property {number} proposerIndex
 * @property {string} secretKey
 * @property {string} parentHash
 * @property {string} parentRoot
 * @property {string} url by which the proposer knows the builder
 * @property {string} builderKey
 * @property {number} payment in gwei, that the bid should promise
 * @property {string} beaconNode that will have the envelope
 * @property {unknown} preferences that the chain gossiped for the slot, in JSON
 */

/** @typedef {typeof ssz.heze} Types */

/**
 * @param {import("@lodestar/api/builder").ApiClient} relay
 * @param {string} address of the relay
 * @param {import("@lodestar/config").BeaconConfig} config
 * @param {{requestWireFormat: "ssz" | "json"}} init
 * @param {Duty} duty
 */
export async function takeBid(relay, address, config, init, duty) {
  const { slot, secretKey, proposerIndex } = duty;
  const types = /** @type {Types} */ (ssz[duty.fork]);
  const builderAPI = duty.fork === "gloas" ? byClient(relay, init) : byHand(address, duty.fork, init);
  const proposerPubkey = publicKey(secretKey);
  const parentRoot = bytes(duty.parentRoot);
  const auth = { data: new TextEncoder().encode(duty.url), slot };
  const authDomain = builderDomain(config, DOMAIN_BUILDER_REQUEST_AUTH);
  const authClaim = { objectRoot: types.BuilderRequestAuth.hashTreeRoot(auth), domain: authDomain };
  const requestAuth = { message: auth, signature: sign(authClaim, secretKey) };

  const request = { preferences: { maxExecutionPayment: 10n ** 9n }, auth: requestAuth };
  assert.equal(await builderAPI.prefer(proposerPubkey, request), 202);

  const timing = { dateMilliseconds: Date.now(), timeoutMs: 500 };
  const question = { slot, parentHash: bytes(duty.parentHash), parentRoot, proposerPubkey, requestAuth, ...timing };
  const bid = await builderAPI.getBid(question);
  assert.deepEqual([Number(bid.message.value), Number(bid.message.executionPayment)], [0, duty.payment]);

  const block = { ...types.BeaconBlock.defaultValue(), slot, proposerIndex, parentRoot, body: bodyWith(types, bid) };
  const root = types.BeaconBlock.hashTreeRoot(block);
  const signature = sign({ objectRoot: root, domain: config.getDomain(slot, DOMAIN_BEACON_PROPOSER) }, secretKey);
  await sleep(Math.max(duty.startsAt - Date.now(), 0));
  assert.equal(await builderAPI.publish({ message: block, signature }), 202);

  const envelope = types.SignedExecutionPayloadEnvelope.deserialize(await awaitEnvelope(duty.beaconNode, root));
  assert.equal(requestsHash(types, envelope.message.executionRequests), duty.requestsHash);
  const requestsRoot = types.ExecutionRequests.hashTreeRoot(envelope.message.executionRequests);
  assert.ok(ssz.Root.equals(requestsRoot, bid.message.executionRequestsRoot), "the requests differ from the bid's");
  assert.ok(ssz.Root.equals(envelope.message.payload.blockHash, bid.message.blockHash), "the payload is not the bid's");

  const preferences = types.SignedProposerPreferences.fromJson(duty.preferences);
  const builder = { key: bytes(duty.builderKey), purpose: DOMAIN_BEACON_BUILDER };
  const proposer = { key: proposerPubkey, purpose: DOMAIN_PROPOSER_PREFERENCES };
  for (const [name, { objectRoot, signature, key, purpose }] of Object.entries({
    bid: { ...bid, ...builder, objectRoot: types.ExecutionPayloadBid.hashTreeRoot(bid.message) },
    envelope: { ...envelope, ...builder, objectRoot: types.ExecutionPayloadEnvelope.hashTreeRoot(envelope.message) },
    preferences: { ...preferences, ...proposer, objectRoot: types.ProposerPreferences.hashTreeRoot(preferences.message) },
  })) {
    const claim = { objectRoot, domain: config.getDomain(slot, purpose) };
    assert.ok(verify(claim, signature, key), `the ${name}'s signature is invalid`);
  }
}

/**
 * One of everything, since an empty list would hide a wrong type of item.
 * @param {Types} types
 * @param {import("newest-lodestar-types").gloas.SignedExecutionPayloadBid} signedExecutionPayloadBid
 */
function bodyWith(types, signedExecutionPayloadBid) {
  const indexed = { ...types.AttesterSlashing.defaultValue().attestation1, attestingIndices: [1, 2, 3, 4, 5] };
  const aggregationBits = types.AggregationBits.deserialize(Uint8Array.of(0b0101, 1));
  return {
    ...types.BeaconBlockBody.defaultValue(),
    signedExecutionPayloadBid,
    proposerSlashings: [ssz.phase0.ProposerSlashing.defaultValue()],
    attesterSlashings: [{ attestation1: indexed, attestation2: indexed }],
    attestations: [{ ...types.Attestation.defaultValue(), aggregationBits }],
    voluntaryExits: [ssz.phase0.SignedVoluntaryExit.defaultValue()],
    blsToExecutionChanges: [ssz.capella.SignedBLSToExecutionChange.defaultValue()],
    payloadAttestations: [types.PayloadAttestation.defaultValue()],
    parentExecutionRequests: {
      deposits: [ssz.electra.DepositRequest.defaultValue()],
      withdrawals: [ssz.electra.WithdrawalRequest.defaultValue()],
      consolidations: [ssz.electra.ConsolidationRequest.defaultValue()],
      builderDeposits: [types.BuilderDepositRequest.defaultValue()],
      builderExits: [types.BuilderExitRequest.defaultValue()],
      // Gloas's type ignores these.
      validatorPqRegistrations: [{ ...ssz.heze.ValidatorPQRegistrationRequest.defaultValue(), sweepThreshold: 300 }],
      builderPqRegistrations: [ssz.heze.BuilderPQRegistrationRequest.defaultValue()],
    },
  };
}

/**
 * EIP-7685's hash. A list's type is its place in the container.
 * @param {Types} types
 * @param {Record<string, any>} requests
 */
function requestsHash(types, requests) {
  const all = createHash("sha256");
  Object.entries(types.ExecutionRequests.fields).forEach(([name, list], type) => {
    const data = list.serialize(requests[name]);
    if (data.length > 0) all.update(createHash("sha256").update(Uint8Array.of(type)).update(data).digest());
  });
  return `0x${all.digest("hex")}`;
}

/**
 * Another region's node may have been the first to get it.
 * @param {string} beaconNode
 * @param {Uint8Array} root
 */
async function awaitEnvelope(beaconNode, root) {
  const url = `${beaconNode}/eth/v1/beacon/execution_payload_envelopes/0x${Buffer.from(root).toString("hex")}`;
  for (const deadline = Date.now() + 2000; Date.now() < deadline; await sleep(50)) {
    const response = await fetch(url);
    const body = new Uint8Array(await response.arrayBuffer());
    if (response.ok) return body;
  }
  assert.fail("the beacon node has no envelope");
}
