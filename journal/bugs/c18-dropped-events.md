# C18: events that followed a notice of dropped events were thrown away

**Found by** a tester (a model), from Lighthouse's source.

**Cause.** The relay ended the stream at the notice, to make a gap of it. Lighthouse sends its newest events just after the notice, and repeats none on a new stream.

**Fix.** The notice is a gap in a stream that stays open. The relay asks for the head again and reads on. An answer to an earlier request for the head no longer counts.

**Tests.** `TestTheEventsThatFollowANoticeOfDroppedOnesAreTaken` and `TestAReorgInDroppedEventsIsFound`.
