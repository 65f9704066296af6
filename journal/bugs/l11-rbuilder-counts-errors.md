# L11: rbuilder counts each stored bid as an error

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** By rbuilder's source, it warns of every answer whose `message` it does not know. It goes on bidding.

**Cause.** The gateway sends `stored` in the form of a refusal.

**Fix.** rbuilder takes `{}` for success, but that has no `reason`. It also takes a 202 that has no `message` and quotes the text of `outbid`. So `stored` has a `note` that does.
`replaced` and `not_needed` had that text as their message, until [C7](c7-false-outbid.md) was fixed. Answers over TCP are as they were.

**Cost.** A program that requires `message`, or searches the whole body for that text, must read `reason`. The end-to-end helper that required a message now requires that `stored` has none.

**Test.** `TestRbuilderTakesNoReplacementForAnError` fails without the fix.
