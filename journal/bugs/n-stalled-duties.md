# A stalled beacon node still said who proposes

**Found by** a tester of the clients and connectors (a model), from an earlier tester's lead. It is a sibling of [C9](c9-old-duties.md).

**How it showed.** A relay's only node lost its peers, and the relay's status called it stalled. Yet `GET validators` there named the wrong proposer and fee recipient for a slot of the
next epoch, and in Gloas the true proposer's preferences got a final `wrong_proposer`. So did the registration of a validator that was deposited after the stall.

**Cause.** A node's duties counted whenever it called itself in sync, which a node without peers does. So the relay never borrowed its peers' list.

**Fix.** Duties count only if the node gave them while it was followed and had a recent head or auction, and they are read again as soon as it is followed. A stalled node's word that a key is unknown is not believed.

**Tests.** `TestAStalledNodeDoesNotSayWhoProposes` and `TestAStalledNodeDoesNotSayThatAKeyIsNoValidators` fail without it. The tester's three cases and their controls pass on running relays.

**Failed attempts.** Reading the next epoch again at each connection doubled that costly request at a start. It is now not made until the node is followed.
The first fix went by the stream's silence alone. A second tester (a model) showed that one dropped stream, or a restart, then had the node believed for another 15 s.

**Cost.** None measured. A stall takes two slots to notice. A node that has lost its peers but goes on announcing auctions looks like a run of missed slots, and is believed.
