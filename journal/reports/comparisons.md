# Three comparisons, every run

All ran on a quiet 32-vCPU virtual machine (AMD EPYC, family 25, model 1), a fresh one for each comparison, holding the operators
and the load, with `wan.json` and fsync on. The two sides took turns, three times, with no warm-up. The phases are **shorter** than
`landrush.json`'s and the preload is smaller. In every run every operation completed, and there was no violation.
Latencies are p50 / p99 / max in ms; phases count from 1.

## Ours against an ordered log

Commit f8aaa12; discussed in [the journal](../ordered-log.md). Writes only, at the full rate: 484,000 in 24 s.

    jq '.preload_names=50000 | .liars=[] | .phases[] |= (.seconds=8 | .lookups_per_s=0)' workloads/landrush.json > w.json
    jq '.faults=[{at_s:0, do:"kill", operators:[1,4,7,10]}]' w.json > silent.json
    (cd experiments/cometbft && go build -o ../../rival .)
    ./rival bench w.json --wan wan.json --gossip 1s [--silent 1,4,7,10]
    arklab bench w.json --wan wan.json --history-share 0.05    # or silent.json

The log's settings were chosen first, by one run each of 20,000 fresh claims/s for 6 s, in this order: its defaults 1117 / 1634
(p50 / p99), `--big-buffers` 815 / 2141, `--gossip 1s` 604 / 843.

| None faulty | Ours 1 | Ours 2 | Ours 3 | Log 1 | Log 2 | Log 3 |
|---|---|---|---|---|---|---|
| Phase 1, uncontested | 283 / 346 / 363 | 285 / 346 / 362 | 283 / 346 / 360 | 483 / 685 / 772 | 489 / 707 / 815 | 492 / 711 / 825 |
| Phase 1, won | 326 / 383 / 393 | 328 / 381 / 396 | 324 / 379 / 386 | 412 / 584 / 653 | 426 / 634 / 660 | 431 / 618 / 661 |
| Phase 1, lost | 328 / 377 / 393 | 330 / 379 / 396 | 328 / 377 / 397 | 414 / 585 / 672 | 428 / 625 / 689 | 432 / 624 / 690 |
| Phase 1, update | 283 / 348 / 358 | 285 / 348 / 358 | 283 / 346 / 356 | 482 / 684 / 764 | 488 / 699 / 779 | 490 / 704 / 802 |
| Phase 2, uncontested | 311 / 375 / 406 | 315 / 383 / 429 | 307 / 373 / 408 | 681 / 1373 / 1537 | 637 / 1073 / 1183 | 611 / 867 / 972 |
| Phase 3, uncontested | 303 / 369 / 412 | 307 / 373 / 410 | 301 / 365 / 385 | 676 / 1092 / 1191 | 619 / 1055 / 1190 | 577 / 914 / 1071 |
| Phase 3, won | 410 / 500 / 537 | 414 / 510 / 587 | 406 / 492 / 530 | 640 / 1043 / 1171 | 589 / 1025 / 1170 | 546 / 876 / 999 |
| Phase 3, lost | 412 / 496 / 533 | 418 / 506 / 586 | 410 / 487 / 528 | 647 / 1058 / 1174 | 596 / 1031 / 1171 | 551 / 884 / 1013 |

| 1, 4, 7 and 10 silent | Ours 1 | Ours 2 | Ours 3 | Log 1 | Log 2 | Log 3 |
|---|---|---|---|---|---|---|
| Phase 1, uncontested | 369 / 393 / 408 | 369 / 391 / 408 | 369 / 393 / 412 | 696 / 1163 / 1287 | 701 / 1180 / 1315 | 695 / 1158 / 1275 |
| Phase 1, won | 473 / 659 / 771 | 469 / 672 / 839 | 469 / 672 / 837 | 604 / 1028 / 1063 | 613 / 1023 / 1080 | 596 / 1035 / 1060 |
| Phase 1, lost | 471 / 672 / 799 | 469 / 688 / 843 | 471 / 680 / 837 | 646 / 1078 / 1138 | 653 / 1078 / 1151 | 639 / 1091 / 1145 |
| Phase 1, update | 369 / 393 / 437 | 369 / 391 / 441 | 369 / 393 / 429 | 700 / 1165 / 1266 | 707 / 1204 / 1296 | 699 / 1163 / 1250 |
| Phase 2, uncontested | 393 / 424 / 450 | 395 / 426 / 448 | 393 / 420 / 441 | 845 / 1368 / 1525 | 893 / 1418 / 1590 | 830 / 1378 / 1543 |
| Phase 3, uncontested | 387 / 416 / 435 | 387 / 418 / 441 | 385 / 416 / 439 | 836 / 1310 / 1421 | 814 / 1346 / 1502 | 805 / 1293 / 1416 |
| Phase 3, won | 557 / 627 / 662 | 561 / 631 / 671 | 553 / 627 / 671 | 793 / 1267 / 1347 | 768 / 1306 / 1438 | 762 / 1244 / 1339 |
| Phase 3, lost | 569 / 631 / 681 | 573 / 635 / 690 | 565 / 631 / 690 | 814 / 1280 / 1409 | 791 / 1321 / 1456 | 786 / 1264 / 1365 |

| Cost of runs 1, 2, 3 | Ours | Log | Ours, 4 silent | Log, 4 silent |
|---|---|---|---|---|
| Operators' CPU s | 397, 417, 385 | 340, 326, 307 | 239, 232, 226 | 199, 207, 187 |
| Relay's CPU s | | 53, 59, 56 | | 37, 38, 35 |
| Load's CPU s | 62, 65, 60 | 18, 20, 19 | 51, 49, 48 | 16, 16, 15 |
| GB over loopback, start to finish | 11.17, 11.18, 11.16 | 12.89, 13.42, 13.01 | 6.63, 6.64, 6.64 | 8.45, 8.24, 7.85 |
| GB in the phases, between operators | 6.94, 6.95, 6.94 | not counted | 3.24, 3.25, 3.25 | not counted |
| GB in the phases, with clients | 3.55, 3.56, 3.56 | not counted | 2.46, 2.46, 2.46 | not counted |
| Largest operator, MiB | 1005, 1004, 1004 | 985, 961, 970 | 1004, 1022, 1039 | 1026, 1034, 973 |
| Our slots decided in round 1, of 311,067; none later | 22,167, 23,313, 21,731 | | 26,809, 26,863, 26,792 | |
| Blocks, and those that took a second round | | 73, 76, 79; none | | 48, 48, 49; 15 each |

Our processes delay their own links, where the log has a relay. So its bytes cross loopback **twice**, and our CPU includes its
relay's work. Loopback also carries the log's preload, and our final lookup of every name.

## The panel against the original rule

Commit 194d939, with and without [the patch](../../experiments/no-panel). Each run went through the five kinds of liar in turn.
The virtual machine was short of real CPU during run 1 of both sides (its CPUs waited 555 s without the panel and 620 s with it) and
run 2 without the panel (134 s); in the others they waited about 1 s.

    jq '.preload_names=50000 | del(.phases[1]) | .phases[] |= (.seconds=6 | .lookups_per_s=0)' workloads/landrush.json > w.json
    arklab bench w.json --wan wan.json --scale 0.3 [--liar none | --liar 1=slow --liar 4=slow --liar 7=slow --liar 10=slow]

Phase 1 has only 90 races, so its p99 is the slowest race; phase 3 has 6,000.

| Liars | Panel | Run | Phase 1, won | Phase 1, lost | Phase 3, won | Phase 3, lost | Slots by deciding round, from 0 | Won by liars | Operators' CPU s |
|---|---|---|---|---|---|---|---|---|---|
| the workload's | no | 1 | 377 / 2168 / 2168 | 381 / 2097 / 2195 | 688 / 1335 / 2809 | 700 / 1343 / 2803 | 28000, 4951, 473, 391, 145, 27, 3 | 1 | 166 |
| the workload's | no | 2 | 358 / 2114 / 2114 | 360 / 2081 / 2139 | 627 / 1204 / 2728 | 639 / 1196 / 2758 | 27940, 4981, 488, 397, 151, 30, 3 | 4 | 163 |
| the workload's | no | 3 | 358 / 2038 / 2038 | 360 / 2015 / 2063 | 618 / 1204 / 2265 | 627 / 1212 / 2283 | 27923, 4934, 535, 390, 169, 33, 6 | 0 | 153 |
| the workload's | yes | 1 | 377 / 572 / 572 | 377 / 528 / 621 | 508 / 717 / 1914 | 516 / 725 / 1855 | 27980, 5975, 32, 0, 3 | 0 | 145 |
| the workload's | yes | 2 | 367 / 556 / 556 | 362 / 520 / 604 | 442 / 518 / 783 | 453 / 524 / 814 | 27940, 6037, 13 | 0 | 131 |
| the workload's | yes | 3 | 362 / 529 / 529 | 360 / 512 / 574 | 442 / 498 / 1688 | 449 / 514 / 1105 | 27940, 6027, 23 | 0 | 129 |
| `withhold` | no | 1 | 446 / 3562 / 3562 | 440 / 3572 / 3649 | 733 / 905 / 1942 | 745 / 909 / 1998 | 27926, 6037, 22, 3, 0, 1 | 0 | 140 |
| `withhold` | no | 2 | 426 / 3485 / 3485 | 422 / 3506 / 3567 | 705 / 791 / 1894 | 721 / 791 / 1949 | 27902, 6062, 19, 6, 0, 1 | 0 | 138 |
| `withhold` | no | 3 | 432 / 3491 / 3491 | 426 / 3506 / 3579 | 700 / 799 / 1870 | 717 / 799 / 1907 | 27907, 6040, 36, 6, 0, 1 | 0 | 119 |
| `withhold` | yes | 1 | 434 / 831 / 831 | 430 / 815 / 868 | 561 / 688 / 784 | 573 / 692 / 799 | 27921, 6069 | 0 | 141 |
| `withhold` | yes | 2 | 422 / 689 / 689 | 420 / 676 / 743 | 510 / 590 / 600 | 524 / 586 / 603 | 27907, 6083 | 0 | 122 |
| `withhold` | yes | 3 | 422 / 671 / 671 | 420 / 672 / 726 | 518 / 590 / 603 | 532 / 586 / 599 | 27908, 6082 | 0 | 119 |
| `equivocate` | no | 1 | 346 / 1510 / 1510 | 346 / 1466 / 1510 | 399 / 975 / 5161 | 403 / 979 / 5201 | 28772, 5029, 14, 123, 40, 9, 2, 1 | 6 | 161 |
| `equivocate` | no | 2 | 328 / 1436 / 1436 | 328 / 1401 / 1436 | 360 / 733 / 2786 | 365 / 758 / 2803 | 28606, 5265, 0, 83, 25, 9, 1, 1 | 8 | 163 |
| `equivocate` | no | 3 | 328 / 1422 / 1422 | 334 / 1384 / 1423 | 358 / 725 / 3573 | 362 / 725 / 3583 | 28566, 5301, 1, 81, 33, 4, 4 | 4 | 146 |
| `equivocate` | yes | 1 | 360 / 397 / 397 | 360 / 403 / 420 | 428 / 528 / 627 | 436 / 532 / 627 | 28703, 5287 | 0 | 153 |
| `equivocate` | yes | 2 | 344 / 379 / 379 | 348 / 379 / 381 | 399 / 446 / 466 | 408 / 449 / 469 | 28526, 5464 | 0 | 139 |
| `equivocate` | yes | 3 | 344 / 372 / 372 | 348 / 379 / 388 | 403 / 449 / 468 | 412 / 451 / 475 | 28524, 5466 | 0 | 139 |
| `slow` | no | 1 | 385 / 519 / 519 | 389 / 522 / 542 | 514 / 1081 / 1226 | 516 / 1081 / 1240 | 28552, 5330, 108 | 0 | 152 |
| `slow` | no | 2 | 385 / 520 / 520 | 389 / 518 / 526 | 489 / 860 / 1343 | 492 / 897 / 1353 | 28558, 5357, 74, 1 | 0 | 149 |
| `slow` | no | 3 | 381 / 503 / 503 | 383 / 506 / 519 | 485 / 1028 / 1152 | 487 / 1032 / 1158 | 28545, 5343, 102 | 0 | 136 |
| `slow` | yes | 1 | 391 / 554 / 554 | 397 / 532 / 557 | 528 / 635 / 1730 | 528 / 639 / 1721 | 28261, 5699, 29, 0, 1 | 0 | 149 |
| `slow` | yes | 2 | 379 / 508 / 508 | 385 / 512 / 535 | 504 / 758 / 2891 | 506 / 766 / 2862 | 28193, 5668, 112, 8, 6, 3 | 0 | 132 |
| `slow` | yes | 3 | 381 / 732 / 732 | 385 / 733 / 790 | 481 / 545 / 1325 | 483 / 557 / 1329 | 28161, 5799, 26, 4 | 0 | 131 |
| none | no | 1 | 283 / 328 / 328 | 285 / 328 / 331 | 369 / 457 / 516 | 373 / 457 / 521 | 28651, 5339 | 0 | 142 |
| none | no | 2 | 287 / 330 / 330 | 287 / 330 / 333 | 358 / 434 / 454 | 360 / 436 / 455 | 28617, 5373 | 0 | 147 |
| none | no | 3 | 285 / 329 / 329 | 283 / 328 / 329 | 354 / 434 / 457 | 358 / 432 / 450 | 28592, 5398 | 0 | 137 |
| none | yes | 1 | 289 / 335 / 335 | 291 / 332 / 335 | 362 / 442 / 496 | 365 / 444 / 501 | 28680, 5310 | 0 | 150 |
| none | yes | 2 | 285 / 329 / 329 | 283 / 328 / 330 | 356 / 434 / 451 | 358 / 430 / 450 | 28539, 5451 | 0 | 131 |
| none | yes | 3 | 285 / 322 / 322 | 283 / 324 / 328 | 352 / 430 / 450 | 354 / 432 / 448 | 28586, 5404 | 0 | 134 |

## Killing or pausing four operators at peak

Commit d3422e2, no liars. Each second 10,000 fresh claims, 10,000 contested ones (3 to a name) and 100,000 lookups, for 24 s;
operators 0, 3, 6 and 9 stop at 8 s.

    jq '.preload_names=200000 | .liars=[] | .phases=[.phases[2] | .seconds=24]
        | .faults=[{at_s:8, do:"kill", operators:[0,3,6,9]}]' workloads/landrush.json > w.json    # or "pause"
    arklab bench w.json --wan wan.json --history-share 0.05

| Run | Lookup | Uncontested | Won | Lost | Worst p99 of the two seconds around the fault: lookup, contested | Cores: operators, load |
|---|---|---|---|---|---|---|
| Kill 1 | 277 / 412 / 686 | 377 / 420 / 497 | 524 / 631 / 1093 | 533 / 631 / 1105 | 565, 848 | 16.6, 4.0 |
| Kill 2 | 274 / 410 / 618 | 373 / 414 / 460 | 520 / 811 / 3618 | 528 / 832 / 3640 | 518, 1057 | 15.9, 3.8 |
| Kill 3 | 274 / 412 / 623 | 373 / 414 / 443 | 520 / 619 / 3238 | 528 / 619 / 3219 | 516, 963 | 15.6, 3.8 |
| Pause 1 | 274 / 416 / 759 | 375 / 418 / 484 | 522 / 635 / 3039 | 533 / 643 / 3038 | 717, 999 | 16.5, 4.0 |
| Pause 2 | 274 / 414 / 742 | 371 / 414 / 468 | 518 / 631 / 3092 | 528 / 635 / 3110 | 700, 1040 | 15.8, 3.8 |
| Pause 3 | 274 / 414 / 759 | 373 / 416 / 453 | 522 / 623 / 3211 | 533 / 627 / 3208 | 721, 979 | 16.0, 3.9 |

Claims keep their limits (2 s contested, 600 ms uncontested). **Lookups miss theirs, 400 ms, by 10 to 16 ms**: each second's p99
is 272 to 305 before the fault, and 399 to 422 from 9 s to 21 s. In five of the six runs between 3 and 11
races went to round 4 or beyond, and the slowest took over 3 s.
