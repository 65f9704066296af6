# Signed terms yield only to their signer

**Problem.** A tester (a model) played a co-op and a pool. One member issued itself a token for the pool's validators, and switched off a filter that they had signed. It could also have replaced the list with one address. Nothing was logged.

## Tokens

Only the chosen option was built.

| Option | Outcome |
|---|---|
| A token may tighten signed terms | Trusting only the member's own builder is tighter, and is the harm. Two lists of builders may also share none, which reads as "everyone" |
| Signed terms in a record of their own | A second order of changes, and a migration that cannot tell which of an old folder's terms were signed |
| The stamp bars tokens | Chosen. It is on a quorum before any relay has the terms, and v0.6.1 already wrote it |

The signed container has no spare field, and old signers must keep working. So terms that ask for nothing are the way back to a token. The cost is that "no terms" cannot be protected by a signature.

A check at the start of the token's request is not enough. `TestATokenThatRacesASignatureDoesNotUndoIt` slides one request past the other. Each side now writes and then reads the other's record.
Two details matter there. A token's reservation must show under a signature's of the same millisecond, if its record would win. It ended in a byte for that, and [now has its value](bugs/tied-repeat.md). And a change with a wrong date used to overwrite the stamp, which would have lifted the bar. It now only reserves one.

A signature that got 503 may bar tokens without having set its terms. Letting the token through would let the failed change undo a confirmed one.

## Terms of v0.6.0

That release stored the same record for a token's terms and for signed ones. At first only those of a validator that had never had a token counted as signed.
A tester (a model) signed a filter on v0.6.0 for one whose token had been revoked, changed over, and turned the filter off with a new token.

| Option | Outcome |
|---|---|
| Ask such validators to sign again | Those that do not read the changelog stay open to every member |
| All such terms bar every token | A pool that only ever used its token would have to sign for each validator |
| They bar every token but the one in force at the change-over | Chosen. A pool pays only if its token is replaced before it has next set its terms |

The holder of that one token can still change terms that were signed, as it could at v0.6.0. Signing again, or revoking the token, ends that.

## The list

| Option | Outcome |
|---|---|
| Most members approve each list | Members could still weaken a signed filter |
| Only the edition at signing | The filter would miss every new address |
| Every edition since signing | No bound on its size, and one member's mistake would stay until every validator signed again |
| The edition at signing, and the newest | Chosen. It is never weaker than what was signed for |

An address that is added after the signing can be removed again. The signature does not cover the edition, so a list that is replaced just before the terms arrive is the one that they keep. `disallow?pubkey=` shows it.
A replay keeps the stamp's edition, or a member could replace the list and then replay the terms. Filters from v0.6.1 and before name no edition, and keep the last that those releases set.

## The trace

A log line at the member's own relay proves nothing to the others. So the command is a record, stored before its change. It is logged as information, since warnings are thinned to five in a row, and a member could have used those up first.
