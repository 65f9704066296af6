# A relay's own pause was blamed on the builder

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** A builder posted a bid in two writes 120 ms apart, and the relay was stopped between them for 2.3 s. The whole body was in its socket when it woke, and it answered 408 `upload_timed_out`.

**Cause.** The 2 s for an upload was a plain timeout, which raced the read on waking.

**Fix.** The limit is counted in steps of 200 ms, and a step that takes twice that is left out (`limitUpload` in `ingest/validation`). Streams and whole bodies share it.

**Test.** `TestAPauseIsNotChargedToAnUpload`.

**Failed attempts.** None.

**Cost.** A slow upload gets longer on a relay that keeps stalling. The server's 15 s for a whole request still counts a pause, by when the bid's slot is normally over.
