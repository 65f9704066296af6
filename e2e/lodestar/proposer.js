// Does one Job, given as JSON on standard input, and fails if the relay's answers are wrong.
import assert from "node:assert/strict";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { getClient } from "@lodestar/api/builder";
import { chainConfigFromJson, createBeaconConfig } from "@lodestar/config";
import { DOMAIN_BEACON_PROPOSER } from "@lodestar/params";
import { ssz } from "@lodestar/types";
import { takeBid } from "./gloas.js";
import { builderDomain, bytes, publicKey, sign, verify } from "./signing.js";

/** @import { electra, ExecutionPayloadAndBlobsBundle } from "@lodestar/types" */

/**
 * @typedef {object} Job
 * @property {string} relay
 * @property {"ssz" | "json"} format
 * @property {Record<string, string>} spec
 * @property {string} validatorsRoot
 * @property {Validator[]} [register]
 * @property {Duty} [propose]
 * @property {import("./gloas.js").Duty} [takeBid]
 *
 * @typedef {{secretKey: string, feeRecipient: string, gasLimit: number}} Validator
 *
 * @typedef {object} Duty
 * @property {number} slot
 * @property {number} startsAt Unix milliseconds
 * @property {number} proposerIndex
 * @property {string} secretKey
 * @property {string} parentHash
 * @property {string} parentRoot
 * @property {string} relayKey
 * @property {1 | 2} version of the blinded blocks endpoint
 */

const job = /** @type {Job} */ (await json(process.stdin));
const config = createBeaconConfig(chainConfigFromJson(job.spec), bytes(job.validatorsRoot));
const globalInit = { requestWireFormat: job.format, responseWireFormat: job.format, retries: 3 };
const relay = getClient({ baseUrl: job.relay, globalInit }, { config });

(await relay.status()).assertOk();
if (job.register) await register(job.register);
if (job.propose) await propose(job.propose);
if (job.takeBid) await takeBid(relay, job.relay, config, globalInit, job.takeBid);

/** @param {Validator[]} validators */
async function register(validators) {
  const timestamp = Math.floor(Date.now() / 1000);
  const registrations = validators.map(({ secretKey, feeRecipient, gasLimit }) => {
    const message = { feeRecipient: bytes(feeRecipient), gasLimit, timestamp, pubkey: publicKey(secretKey) };
    const objectRoot = ssz.bellatrix.ValidatorRegistrationV1.hashTreeRoot(message);
    return { message, signature: sign({ objectRoot, domain: builderDomain(config) }, secretKey) };
  });
  (await relay.registerValidator({ registrations }, globalInit)).assertOk();
}

/** @param {Duty} duty */
async function propose(duty) {
  const bid = await getBid(duty);
  const signedBlindedBlock = { data: signBlock(duty, bid) };
  await sleep(Math.max(duty.startsAt - Date.now(), 0));
  if (duty.version === 2) {
    assert.equal((await relay.submitBlindedBlockV2({ signedBlindedBlock })).status, 202);
    return;
  }
  const response = await relay.submitBlindedBlock({ signedBlindedBlock });
  checkEnvelope(response, duty);
  checkPayload(/** @type {ExecutionPayloadAndBlobsBundle} */ (response.value()), bid);
}

/** @param {Duty} duty */
async function getBid(duty) {
  const { slot, parentHash, secretKey, relayKey } = duty;
  const response = await relay.getHeader({ slot, parentHash: bytes(parentHash), proposerPubkey: publicKey(secretKey) });
  checkEnvelope(response, duty);
  const { message, signature } = /** @type {electra.SignedBuilderBid} */ (response.value());
  const claim = { objectRoot: ssz.electra.BuilderBid.hashTreeRoot(message), domain: builderDomain(config) };
  assert.ok(verify(claim, signature, bytes(relayKey)), "the header is not signed by the relay");
  return message;
}

/**
 * @param {Awaited<ReturnType<typeof relay.getHeader | typeof relay.submitBlindedBlock>>} response
 * @param {Duty} duty
 */
function checkEnvelope(response, duty) {
  response.assertOk();
  assert.equal(response.status, 200);
  assert.equal(response.wireFormat(), job.format);
  assert.equal(response.meta().version, config.getForkName(duty.slot));
}

/**
 * Fulu's blinded block has the shape of Electra's.
 * @param {Duty} duty
 * @param {electra.BuilderBid} bid
 */
function signBlock({ slot, proposerIndex, parentRoot, secretKey }, { header, blobKzgCommitments, executionRequests }) {
  const Block = ssz.electra.BlindedBeaconBlock;
  const empty = Block.defaultValue();
  const body = { ...empty.body, executionPayloadHeader: header, blobKzgCommitments, executionRequests };
  const message = { ...empty, slot, proposerIndex, parentRoot: bytes(parentRoot), body };
  const claim = { objectRoot: Block.hashTreeRoot(message), domain: config.getDomain(slot, DOMAIN_BEACON_PROPOSER) };
  return { message, signature: sign(claim, secretKey) };
}

/**
 * @param {ExecutionPayloadAndBlobsBundle} payload
 * @param {electra.BuilderBid} bid
 */
function checkPayload({ executionPayload, blobsBundle }, bid) {
  const { ExecutionPayload, ExecutionPayloadHeader, BlobKzgCommitments } = ssz.deneb;
  assert.deepEqual(ExecutionPayload.hashTreeRoot(executionPayload), ExecutionPayloadHeader.hashTreeRoot(bid.header));
  assert.ok(BlobKzgCommitments.equals(blobsBundle.commitments, bid.blobKzgCommitments), "the commitments differ");
  assert.equal(blobsBundle.blobs.length, bid.blobKzgCommitments.length);
}
