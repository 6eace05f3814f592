# A Go program's draft got no pins if it had an extension of its own

**It is fixed.** It came with the pins, and was never released. Two testers, both models, found it separately.

**How it showed.** On real processes, a program gave a draft the data `@ NS ns.new.ark.` and an extension with tag 7. It then called `Complete` and `Save`, or `SignAndSave`. The write was saved, but no gateway or library served the name server. Without the extension, all of them did.

**The cause.** The client took any change of the extensions to mean that the caller had listed the pins itself. A program outside this module has no call for that, and [a server with no pin](drafted-server-passes-to-a-stranger.md) is not served if its name was claimed in format 2.

**The fix.** The client leaves the pins alone only if the draft lists new ones. So a draft that replaces all the extensions also gets the name's pins back.

**The test.** `TestADraftWithAnExtensionOfItsOwnIsPinnedToo`, in package records.
