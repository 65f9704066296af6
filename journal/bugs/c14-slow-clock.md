# C14: with one voter down, one slow clock made the other two refuse

**Found by** a tester of the chain's leads (a model).

**How it showed.** Of three voters one was down, one had a slow clock, and one restarted. The two then kept different network times, and refused dated header requests
until the third came back.

**Cause.** Each settled the tie between two clocks by its own earlier choice, or at a start by its node's slot, which can be behind.

**Fix.** A tie goes to the network time of one voter, which both ends choose alike: the first in the roster of those that have seen an untied median, or else of all.

**Tests.** `TestAVoterThatRestartsSettlesATieAsTheOtherHas` and `TestTwoVotersThatStartApartComeToOneTime`.

**Failed attempts.** Going by the longer uptime was judged on paper: two voters that start together could each take the other for the elder.

**Cost.** If both start with their clocks apart they agree, but perhaps on the wrong one.
