# A voter that is cut off keeps the wrong time that most clocks had (open, with no test)

**Found by** seed 750000000670 at 43ab6972, which failed `right-time`.

**How it showed.** Ten of twelve voters' clocks went back by 2 s, and C8, whose own clock was right, followed them. From 4.4 s nothing that it sent arrived. The clocks were then mended. At 9.4 s its network time was still 2 s slow.

**Cause.** A voter that hears no quorum [keeps the last network time](../../docs/dev/membership.md#clocks), on purpose. C8 got its peers' pulls, but no answer to its own, so it had no new sample. The check expects every relay to be right 4.5 s after the clocks are, "whatever its links do". The two rules disagree.

**Effect.** None on an answer. Such a voter has heard no quorum, so it refuses.

**Age.** The rule is older than 2175d33c, and [earlier sweeps](../last-seeds.md) had two failures like this one.

**Why it stays.** To the voter this looks the same as its own clock being 2 s fast while it is cut off, where keeping the time is right. So the relay was not changed, and neither was the check.
