# `ark bulk` refused a tab-separated file that had a TXT record in quotes

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A cell with `@ TXT "v=spf1 -all"`, as awk or a database writes it, was said to have a quotation mark out of place.

**The cause.** The rules of CSV were applied whatever the separator.

**The fix.** Between tabs, a quotation mark that does not begin a cell is text. Only that one line is read leniently, so an unclosed quotation is still reported.

**The test.** `TestQuotationMarksWithinACellAreTextIfTabsSeparateTheCells` in internal/cli/bulk.
