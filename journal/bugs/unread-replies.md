# Replies that nobody read took a gigabyte of a mirror

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** 500 connections from one address, which asked for a page of history or for advice and read nothing, took a mirror from 33 MiB to as much as 1,273.

**The cause.** The HTTP server ignored `buffer_bytes`. Each handler encoded its whole reply, and then waited to write it.

**The fix.** Bodies above 16 KiB count against `buffer_bytes`. When that is full, the source that holds most loses its oldest connection. A reply is also charged by its size.

**Tests.** `TestRepliesThatNobodyReadsStayWithinTheBuffers` and `TestCallersThatFillTheBuffersMakeWayForOthers`.

**The cost.** HTTP has that budget to itself, so a mirror may hold twice `buffer_bytes`.

**Tried against it.** The first cure refused whoever found no room, so twelve addresses could deny the page's script to everyone. The same fault was looked for in DNS over TCP, where replies are now [charged by size](dns-unlimited.md).

**A second reader** took the bound away, and `TestRepliesThatNobodyReadsStayWithinTheBuffers` failed with 60 MiB held where 16 are allowed.

**A later attack** found that charging by size did not bound [DNS replies](unread-dns-replies.md).

**What is left.** A reply is encoded before it is counted. A mob of a few hundred addresses can make a slow reader of a megabyte the largest holder.
