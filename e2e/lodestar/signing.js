import { DOMAIN_APPLICATION_BUILDER } from "@lodestar/params";
import { ssz } from "@lodestar/types";
import { bls12_381 as bls } from "@noble/curves/bls12-381";

const suite = { DST: "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_" };

export const publicKey = bls.getPublicKey;

/**
 * @typedef {object} Claim
 * @property {Uint8Array} objectRoot
 * @property {Uint8Array} domain
 */

/**
 * @param {Claim} claim
 * @param {string} secretKey
 */
export function sign(claim, secretKey) {
  return bls.sign(ssz.phase0.SigningData.hashTreeRoot(claim), secretKey, suite);
}

/**
 * @param {Claim} claim
 * @param {Uint8Array} signature
 * @param {Uint8Array} key
 */
export function verify(claim, signature, key) {
  return bls.verify(signature, ssz.phase0.SigningData.hashTreeRoot(claim), key, suite);
}

/** @param {string} hex */
export function bytes(hex) {
  return Uint8Array.from(Buffer.from(hex.slice(2), "hex"));
}

/** @param {import("@lodestar/config").ChainConfig} config */
export function builderDomain(config, purpose = DOMAIN_APPLICATION_BUILDER) {
  const forkData = { currentVersion: config.GENESIS_FORK_VERSION, genesisValidatorsRoot: new Uint8Array(32) };
  return Uint8Array.of(...purpose, ...ssz.phase0.ForkData.hashTreeRoot(forkData).subarray(0, 28));
}
