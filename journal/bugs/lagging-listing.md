# An archive whose listing lags was filled again without end

**Found by** a tester (a model), from public reports about S3 services other than Amazon's: 10,744 uploads for 39 volumes.

**Cause.** The filler knows its archive by the newest volume. It looked for that in a listing straight after the upload, took its absence for an emptied archive, and started over with no pause.

**Fix.** It reads a byte of the volume before it calls it gone, and only "not found" counts. Reads may lag too, and after a restart only a hash of the name is known. So it also looks again after 2 s, and twice as late after each new start, up to a minute. Retention waits meanwhile.

With listings that never caught up, a minute of `TestAnArchiveThatShowsObjectsLateIsFilledOnce` made 5,475 uploads of 8 volumes. It now makes 8.

On five relays with a mock bucket that lists 6 s late, v0.6.1 made 191 uploads of 15 volumes in nine slots. Now there are 25 of 25.
