# T3: relays that had not joined confirmed writes that the network never got

**Found by** the tester of rosters (a model), on running relays of 5c96102.

**How it showed.** Four new relays started with a roster that the members had not installed. One answered 200 to a registration and confirmed a block, and no member ever had either.

**Cause.** The tables went by the first roster that listed the relay, whether or not it was in force.

**Fix.** The tables go by the newest roster that is sure to take over, and refuse every write and read while the relay knows of none. When the voters change, each compares its copy with enough of the old ones before it counts, or for 2 s if they are out of reach.

**Test.** `TestAProposedRosterIsNoQuorum`, `TestNewVotersCountOnlyWithWhatTheOldOnesConfirmed` and `TestSeededFaults`.

**Failed attempts.** Going by the oldest roster in hand left [a gap in each takeover](n-tables-in-a-takeover.md).

**Cost.** A new relay answers 503 until it has heard from a member. Look-ups wait for about one round trip when the voters change.
