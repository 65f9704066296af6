# A relay that woke from a long pause threw away its node's waiting reorg

**Found by** a tester of the core (a model).

**How it showed.** A relay was paused for three slots, in which its own node saw a reorg. For 255 ms after it woke it served the abandoned parent, on its peers' word.

**Cause.** The watchdog for a silent stream ran through the pause, and closed the stream with its events unread. The stream of Gloas preferences had the same watchdog.

**Fix.** The watchdog first waits until what has arrived is handled, and closes the stream only if it is still silent.

**Tests.** `TestAStreamIsNotCalledSilentWhileItsEventsLieUnread`.

**Failed attempts.** None.

**Cost.** None.
