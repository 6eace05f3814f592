# The image had no version, and no temporary directory

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** Every image said "(devel)", so `ark status` could not show who had upgraded. `ark audit` and `ark zone` failed in it with "stat /tmp: no such file or directory".

**The cause.** The Containerfile set a variable that does not exist, which the linker passes over in silence. And an image from scratch has no `/tmp`.

**The fix.** It sets `internal/buildinfo.version`, and `TMPDIR=/data`. It also has a directory `/keep`, for an operator's [second volume](../../docs/operator-files.md#the-rollback-guard). It costs nothing.

**The tests.** `TestTheImageKnowsItsVersion` builds with the file's own flags, and `TestTheImageHasATemporaryDirectory` reads the file. Both fail on the old one.

**An independent attempt to break it** ran operators as the image's user, and found nothing. It had no way to build the image either. By reading, an operator that is upgraded in a container cannot make its keep beside `/data`, so the guide now says to name one first.

**What is left.** No image has been built.
