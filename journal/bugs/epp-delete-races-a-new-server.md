# A domain could get a name server in another that was being deleted over EPP.

**It is fixed.** It was found by a tester, a model.

**How it showed.** One session deleted `provider.ark` while another gave `user.ark` a server in it. Both got 1000, and a stranger who claimed the first answered for the second.

**The cause.** The update looked the server's name up, and later refused only a delete that was still unfinished. It missed one that had begun and ended in between.

**The fix.** The store keeps each name's last delete. A write reads that before its lookups, and is refused if it differs when the write is stored.

**The test.** `TestNoDomainGetsAServerInOneThatIsDeletedDuringItsUpdate`.
