# A relay that slept through a move of seats named another winner

**How it showed.** Simulator seed 8108698 broke `P5-agreed` at 03c9755b. A relay woke from a pause of 15 s, and answered a request of 330 ms earlier as of now.

**Cause.** A date that is over 150 ms old is taken for a wrong clock, unless the relay knows that it was held up. Each roster's node keeps that knowledge for itself.
The seats had moved during the pause, so the request went to a node that had only just been made. On Linux the socket's own record of a request's arrival should hide this. The simulator has no such record.

**Fix.** For its first 400 ms a node takes no old date for a wrong clock. A proposer whose clock is far behind can then be refused in that time.
`TestARelayThatSleptThroughAMoveNamesTheSameWinner` failed before, and the seed passes with this change alone.

This rule has since been replaced: [every date binds](../every-date-binds.md).
