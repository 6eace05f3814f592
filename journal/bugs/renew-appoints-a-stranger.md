# After a rescue, `ark renew` put back an appointment whose manager's name a stranger had claimed

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out a manager's claim and an `ark appoint` from another home. After the stranger's claim, `ark renew` exited with 0, and the name served the stranger's records.

**The cause.** [The check](renew-includes-a-lost-plan.md) needs the certificate of the manager's version, and `ark appoint` kept none.

**The fix.** It keeps the certificate that it has just read. With that, `ark renew` can also put the manager's version back.

**The cost.** One more file in the home. A line that was typed by hand, or appointed by 691265f4, has no such certificate.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. An appointment [names its manager's tenure](../references.md), so it serves nothing of a stranger's: `TestALostWriteThatIsSubmittedAgainAppointsNoStranger` in internal/cli/own.
