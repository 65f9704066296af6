# Of two revocations made at once, one could bring back a gateway that the other had revoked

**Found by** a model, in the code.

**Cause.** Each drew a random number above the last, and only the higher counted. Both were confirmed, though it might keep a gateway that the lower had revoked.

**Fix.** The next number follows from the last and the builder's key, so rivals get the same. Relays already keep only what both keep. The client then reads the result, and fails if a gateway was not kept.
A client of v0.6.0 still draws its number. A relay cannot tell, since a revocation does not name the one before.

**Test.** `TestARevocationThatWasMadeAtTheSameTimeBringsNoGatewayBack`.

**Cost.** One more request for `gateway revoke --keep`.
