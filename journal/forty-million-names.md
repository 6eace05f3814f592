# Forty million names on the third core

The target of 40 million names had run only on an earlier core. This was one check by hand, for crashes, hangs and memory. It says nothing of speed or of load: **all its processes shared two cores** of a busy machine, over loopback, and the files fitted in the page cache.

The registry had 4 operators and one shard. Each name had one signed claim with 14 bytes of data, so a ledger was 5.6 GB in 21,327 pages. The import was made by a build from earlier on the same day than the rest.

| Step | What happened | Peak resident memory |
|---|---|---|
| `ark genesis import`, fed by a pipe from the signer | 14 minutes | 7.3 GiB |
| All four start at once | live after 4 min 36 s; a claim was saved, and an imported name was looked up | 4.0 GiB each |
| One is wiped, killed with SIGKILL at 2.6 GB of its download, and started again | live 83 s after the kill, and another claim was saved | 4.0 GiB, and 4.9 GiB in those that served it |
| It is stopped, one byte of its fourth page is spoiled, and it is started | live after 58 s. It set 262,123 bytes aside, and its pages were then the same as a peer's | 4.0 GiB |
| `ark audit` of its directory | sound, with 40,000,002 names and as many signatures, after 8 minutes | 7.4 GiB |

Nothing crashed or hung, and no operator logged an error. Not run at this size: 13 operators, mirrors and gateways, a rescue, and any load.
