# Mending records before they are signed

## The problem

Zone-file syntax gives many slips a lawful meaning. `www CNAME pages.example.net` is a host under the name, `TXT v=DMARC1; p=reject` is `v=DMARC1` and a comment, and a file with lone CRs is one comment.
A trial with files as editors and providers write them showed each of these saved with exit code 0. `--file` warned of some. `--import` warned of none, because it wrote each record anew before the check saw it.

Reading the library's parser showed one more. It takes any word of the letters s, m, h, d and w for a TTL of 0, so an indented ` www A 192.0.2.2` became an address of the host before it.

## The options

| Option | Why not, or why |
|---|---|
| More warnings | The record is still wrong, and scripts do not read them. |
| Read stored data more kindly | A signed record would change its meaning, and gateways of two releases would disagree. |
| Refuse every slip | It is safe, but `ark add shop blog CNAME pages.example.net` is in the manual, and has only one sensible reading. |
| **Rewrite the text before it is signed, and refuse where there are two readings** | Chosen. What is stored is plain zone-file text, and the diff shows it. |

`Mend` changes single words, so layout, comments and line numbers stay. An import runs the same code with the provider's domain as the origin, which replaced its own two special cases for final dots.

## Where the lines are drawn

- A target gets its dot if it ends in a top-level domain and the data has no such host. A host does not, since `www.eu` and `api.dev` are usual subdomains. It is refused only if it ends in com, net, org, ark or a suffix such as co.uk,
  or if all hosts share one domain. So a lone `www.example.de A …` among other hosts is still saved as a subdomain, with a warning.
- Route 53's escapes are octal. No program escapes a letter or digit, so `\052`, which would be "4", gives itself away. `\040` does not, and is octal only in a file that names Route 53's servers.
- A record of weight 0 is left out with a note, since the provider did not serve it. Routing by place has no equal here, so it stops the import.
- A server in an unclaimed name needs a lookup, which shows that name to the operators. The record would show it to everybody a moment later. If the registry cannot be reached the command warns and goes on, because drafts are written offline.

## A wrong first try

`Parse` at first learned to read `$ORIGIN .` and any escape. Running the released parser beside it on 62,380 hostile inputs found one where a line that used to be left out, `\x NS x`, came into force and hid a served record.
A stored BIND dump would do the same with the old provider's NS records. So those forms stay invalid in stored data, and `Mend` rewrites them. After that no input lost a record. Three kinds of line that used to be left out
are served, since they have no other spelling: escaped labels, types and digests that the library lacks, and an IPv4-mapped `ipv6hint`. One of those can still displace a later CNAME of the same host.

## Against BIND

Some 100 lines, with the examples of RFC 3597 and 9460, went through `named-compilezone` 9.18 and through `Mend`. That found short groups in NID and L64, quotes in GPOS and X25, the order of CSYNC's types, and NULL in an import.
Fuzzing `Mend` for "a second pass changes nothing" found three faults in the taking of text back from a comment.

## Cost

These are whole runs of `ark genesis enrol`, as medians of three, on a shared machine where an empty run takes 15 ms. "Before" is the last release, and its slowest figure is from one run.

| Input | `--file`, before | after | `--import`, before | after |
|---|---|---|---|---|
| 1 record | 16 ms | 16 ms | 16 ms | 16 ms |
| 100 records | 17 ms | 19 ms | 21 ms | 23 ms |
| 50,000 records, refused | 18 ms | 38 ms | 30 ms | 39 ms |
| `$GENERATE 1-16000`, refused | 15 ms | 16 ms | 1,094 ms | 15 ms |

Of eight hostile files of up to 1 MiB, seven took at most 0.72 s. The eighth, with 40,000 SVCB parameters in one record, took over 8 s, since each got a warning that quoted the whole record. That rewrite changes no meaning, so it lost its warning, and the file takes 0.2 s.
