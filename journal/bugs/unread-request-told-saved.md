# After a failed read of the home, two requests were told that they had saved one record.

**It is fixed.** It was found by a model that read the code.

**How it showed.** A request died before it reported its record. A second one made the same change while the first one's file could not be read, and both got `saved`.

**The cause.** `markTold` passed over a file that it could not read, so the first request never learnt that another had been told.

**The fix.** The second request ends with an unknown outcome and the file's error, and can be run again.

**Since then** [a record carries its request's id](../request-ids.md), so no request reads another's file to know whose it is. `TestARecordThatWasSignedForAWordIsToldSavedOnlyToThatWord` in internal/owner shows that, and that an unreadable entry gives an unknown outcome.
