# `ark browse` passed a download that was cut on as whole

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A site ended its TCP stream with no end of TLS, as anybody on the path can. `openssl s_client` reported an unexpected end directly, and nothing through the proxy. That matters for a reply with no length.

**The cause.** Go's TLS takes an end between two records for an orderly one, and the proxy then sent an orderly end of its own.

**The fix.** The proxy notes whether the stream ended first, and then ends its own in the same way.

**The test.** `TestADownloadThatIsCutDoesNotSeemWhole` in internal/gateway/browse.
