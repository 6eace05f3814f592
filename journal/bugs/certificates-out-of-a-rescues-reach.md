# The certificates of `ark bulk`, `ark epp` and `ark updates` could not be handed to a rescue

**It is fixed.** A model found it by reading the code.

**How it showed.** A plan takes certificates as files. The first two commands pack theirs into a database, and the third threw them away, so `ark renew` could not put its writes back either.

**The fix.** `ark rescue certificates` copies a home's into a directory, which `ark rescue plan --certificate` takes. `ark updates` stores each certificate before it answers, [as the EPP gateway does](epp-keeps-no-certificate.md) and at the same cost.

**The tests.** `TestAHomesPackedCertificatesCanBeHandedIn`, in internal/cli/govern, and `TestAnUpdateIsConfirmedOnlyOnceItsCertificateIsKept`, in internal/gateway/updates.
