# A time in `Europe/Zurich` was refused in the container

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** It was not run in the image. The refusal's own example is a time in that zone.

**The cause.** `ark` took the zones from the system, and the image has none. The tests had their own.

**The fix.** The zones are built in, which Go's manual puts at about 450 KB. The system's still go first.

**The test.** `TestTheTimeZonesAreBuiltIn`. It checks only the import, since a test can always find the zones of its Go installation.
