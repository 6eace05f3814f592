# Bugs

A review of d98578b by a language model reproduced 86 bugs, and more were found while those were being fixed. Each page says how its bug showed, what caused it, how it is fixed, what that cost, and what is left.
**Every bug is fixed, except those under [Open](#open).** Some fixes leave a [limit](../../docs/security.md) behind. The worst come first in each part.

## Open

[The known issues](../../README.md#known-issues) list these.

## Closed since 344c211f

These are in the order of their names.

| | |
|---|---|
| [alias-pin-leaves-other-ports-to-a-stranger](alias-pin-leaves-other-ports-to-a-stranger.md) | A pinned alias took a stranger's key on another port |
| [archive-cannot-relieve-a-full-disk](archive-cannot-relieve-a-full-disk.md) | An archive took nothing from a disk that had no room for a base |
| [archive-small-faults](archive-small-faults.md) | Four small faults of the archive |
| [bills-pass-as-fresh-when-old](bills-pass-as-fresh-when-old.md) | A mirror could prove an old version of the bills fresh |
| [bulk-check-skips-pins](bulk-check-skips-pins.md) | A row that could not be pinned passed the check, and the other rows were written |
| [bulk-job-stuck-after-a-rescue](bulk-job-stuck-after-a-rescue.md) | A job asked for `ark renew` for good, once its lost row had been given up |
| [bulk-row-saved-but-not-written](bulk-row-saved-but-not-written.md) | A row that a job had done before was called saved, though the name had other data |
| [cache-denies-a-name-that-always-existed](cache-denies-a-name-that-always-existed.md) | The DNS gateway's cache denied a host that was always served |
| [challenge-passes-an-old-proof](challenge-passes-an-old-proof.md) | An old dated proof passed as the answer to a challenge |
| [changed-editor-told-saved](changed-editor-told-saved.md) | `ark edit --job` said "Saved" for an editor script that had been rewritten |
| [claim-or-set-writes-twice](claim-or-set-writes-twice.md) | A program that claims a name or else sets it wrote twice with one id |
| [copied-key-lists-no-names](copied-key-lists-no-names.md) | A key that was copied without its .pub file listed no names |
| [crash-leaves-versions-undated](crash-leaves-versions-undated.md) | After a crash of all operators, the last versions had no date |
| [csv-statement-hides-its-age](csv-statement-hides-its-age.md) | A statement's rows claimed a whole month, and had only a part of it |
| [dead-first-resolver-cuts-all-links](dead-first-resolver-cuts-all-links.md) | A dead first resolver cut a machine off from the registry |
| [dead-shard-stops-protect](dead-shard-stops-protect.md) | A shard that was down stopped the protection of a name in another |
| [dedication-still-gets-lost](dedication-still-gets-lost.md) | A manager still forgot whose it was |
| [draft-before-the-amendment](draft-before-the-amendment.md) | A drafted claim of a released name was refused until the roster is amended |
| [draw-for-a-released-name-leaves-no-proof](draw-for-a-released-name-leaves-no-proof.md) | The losers of a draw for a released name were shown no lot |
| [draw-winners-never-told](draw-winners-never-told.md) | A client with many large claims in one draw was told of few |
| [empty-value-removes-the-whole-set](empty-value-removes-the-whole-set.md) | An unset variable made `ark remove` erase every TXT record |
| [epp-backup-from-before-the-upgrade-stops-a-start](epp-backup-from-before-the-upgrade-stops-a-start.md) | An EPP backup from before the second directory stopped a start |
| [epp-damage-replaces-the-good-copy](epp-damage-replaces-the-good-copy.md) | A damaged EPP store replaced its sound copy |
| [epp-delete-ends-a-new-delegation](epp-delete-ends-a-new-delegation.md) | An EPP delete ended a delegation that had just been saved |
| [epp-drops-a-trusted-certificate](epp-drops-a-trusted-certificate.md) | The EPP gateway ignored a TRUSTED CERTIFICATE |
| [epp-keeps-a-server-of-one-label](epp-keeps-a-server-of-one-label.md) | EPP could not remove a name server of one label |
| [epp-refused-info-sets-a-code](epp-refused-info-sets-a-code.md) | A refused EPP info set a transfer code |
| [epp-transfer-ends-a-managers-delegation](epp-transfer-ends-a-managers-delegation.md) | An EPP transfer ended a delegation into the manager's name |
| [export-mixes-shards-of-different-ages](export-mixes-shards-of-different-ages.md) | An export left out a name whose manager's shard had been read earlier |
| [extra-pages-crash-a-prover](extra-pages-crash-a-prover.md) | A mirror crashed a prover with more true pages than it had asked for |
| [forged-grant-hides-a-wipe](forged-grant-hides-a-wipe.md) | A forged grant made a wiped disk pass for an intact one |
| [forgotten-claim-taken-for-new](forgotten-claim-taken-for-new.md) | A Go client that had forgotten an unsettled claim took its retry for a new claim |
| [full-draw-exhausts-memory](full-draw-exhausts-memory.md) | A full draw had every operator killed for lack of memory, again at each start |
| [gateway-guesses-a-released-name](gateway-guesses-a-released-name.md) | A gateway or a seat could guess the released name in a sealed claim |
| [gateway-misses-a-halted-shard](gateway-misses-a-halted-shard.md) | A gateway handed nothing in to a shard that halted alone |
| [guest-window-asks-the-network](guest-window-asks-the-network.md) | Chromium's first guest window asked the network for .ark names |
| [hand-in-skips-the-newest-after-a-reboot](hand-in-skips-the-newest-after-a-reboot.md) | After an operator had rebooted, a large home handed in its old certificates and not its last |
| [handed-in-certificate-is-not-stored](handed-in-certificate-is-not-stored.md) | A halted operator acknowledged certificates that it had only in memory |
| [healthy-shard-crowds-out-the-hand-in](healthy-shard-crowds-out-the-hand-in.md) | Writes to a healthy shard pushed a broken shard's certificates out of the hand-in |
| [heartbeat-misses-a-saved-transfer](heartbeat-misses-a-saved-transfer.md) | A watch said that all was well, after a theft that it had not read |
| [held-release-hands-customers-to-a-stranger](held-release-hands-customers-to-a-stranger.md) | A manager's release was held back while a stranger's claim went out |
| [hidden-pin-told-done](hidden-pin-told-done.md) | A pin that was hidden was called done |
| [hung-archive-hides-all-metrics](hung-archive-hides-all-metrics.md) | A hung archive kept every scrape from being answered |
| [hung-up-messages-fill-the-memory](hung-up-messages-fill-the-memory.md) | A liar could fill an operator's memory with the messages of closed connections |
| [idle-job-undoes-a-later-change](idle-job-undoes-a-later-change.md) | The retry of a job that had had nothing to do undid a later change |
| [idle-row-undoes-a-change-in-format-1](idle-row-undoes-a-change-in-format-1.md) | A row that had found nothing to do in format 1 undid a later change |
| [install-misses-a-sandboxed-browser](install-misses-a-sandboxed-browser.md) | `ark browse --install` did not see a browser that ran in a sandbox |
| [install-overrides-a-system-wide-proxy](install-overrides-a-system-wide-proxy.md) | `ark browse --install` took other sites off a proxy that the machine had set |
| [install-says-set-up-under-a-policy](install-says-set-up-under-a-policy.md) | `ark browse --install` said "Set up" of a browser that a policy overruled |
| [job-gives-up-behind-its-lookups](job-gives-up-behind-its-lookups.md) | On a slow link, a job gave up behind its own lookups |
| [job-repeated-with-another-key](job-repeated-with-another-key.md) | A job that was retried with the owner's other key handed the name over again |
| [job-stops-at-257-versions](job-stops-at-257-versions.md) | Every new `--job` word was refused once a name had 258 versions |
| [js-request-written-twice](js-request-written-twice.md) | A JavaScript program that read the name before each attempt wrote twice with one `request` |
| [lapsed-delegation-still-hides-a-wildcard](lapsed-delegation-still-hides-a-wildcard.md) | At the DNS gateway a lapsed delegation still hid a wildcard |
| [lapsed-server-stops-a-recovery](lapsed-server-stops-a-recovery.md) | A lapsed name server stopped a recovery |
| [large-home-hands-in-at-random](large-home-hands-in-at-random.md) | A large home handed in whichever certificates it could read in four seconds |
| [large-rival-reports-depose-a-leader](large-rival-reports-depose-a-leader.md) | A liar could depose a leader with large rivals of its reports |
| [late-archive-fills-the-data-disk](late-archive-fills-the-data-disk.md) | An archive that was named after a start from a base stayed empty, and the data disk filled |
| [leader-fills-its-peers-memory](leader-fills-its-peers-memory.md) | A lying leader could fill every operator's memory with unsigned blocks |
| [liars-backdate-the-ledger](liars-backdate-the-ledger.md) | Four liars backdated the ledger while three operators were down |
| [library-request-repeated-across-a-change-of-keys](library-request-repeated-across-a-change-of-keys.md) | A library's request was written again after the name's keys or data had changed |
| [like-misses-a-word-beside-r-or-n](like-misses-a-word-beside-r-or-n.md) | `--like solar` missed solarnews |
| [list-key-misses-a-saved-transfer](list-key-misses-a-saved-transfer.md) | A complete list of a key's names lacked a saved transfer |
| [long-report-blocks-all-alerts](long-report-blocks-all-alerts.md) | A stranger's long look-alike stopped every alert |
| [lookup-hides-a-new-managers-theft](lookup-hides-a-new-managers-theft.md) | A lookup kept a watch from reporting a new manager's theft |
| [lost-segment-hangs-a-start](lost-segment-hangs-a-start.md) | One lost file of pages made a start take hours |
| [manager-pins-an-owners-host](manager-pins-an-owners-host.md) | A manager chose the key of an owner's host |
| [memory-drift](memory-drift.md) | Memory grew by 140 bytes a name, where the guide planned on 20 |
| [mended-twice-loses-the-other-watch](mended-twice-loses-the-other-watch.md) | A second edit of one watch discarded the reports that waited in another |
| [move-out-fails-on-a-full-disk](move-out-fails-on-a-full-disk.md) | An operator could not be moved off a full disk |
| [next-write-takes-a-lost-version](next-write-takes-a-lost-version.md) | The next write took the version of one that a rescue had lost |
| [old-certificates-fill-the-halt](old-certificates-fill-the-halt.md) | Owners' old certificates filled a halted operator, which then dropped the one that mattered |
| [old-job-repeated-after-upgrade](old-job-repeated-after-upgrade.md) | A bulk job from before the upgrade was carried out again after it |
| [old-process-signs-stale-answers](old-process-signs-stale-answers.md) | A replaced operator that ran on made a stale answer pass as fresh |
| [one-failure-shortens-a-report](one-failure-shortens-a-report.md) | A watch's command that failed once got only the short form of a report |
| [one-liar-deposes-every-leader](one-liar-deposes-every-leader.md) | One liar could depose every leader with the birth of an old life |
| [one-liar-withholds-a-copy-for-ever](one-liar-withholds-a-copy-for-ever.md) | One liar could stop a shard by being asked for a copy again and again |
| [one-witness-spoils-the-checkpoint](one-witness-spoils-the-checkpoint.md) | One witness made the mirror's checkpoint unreadable |
| [page-copy-gives-the-manager-a-key](page-copy-gives-the-manager-a-key.md) | The page's copy of a manager's records gave the manager a key for the owner's host |
| [page-dismissal-takes-the-site-down](page-dismissal-takes-the-site-down.md) | Dismissing the manager took the site down, with no word of that |
| [page-drops-the-typed-setup](page-drops-the-typed-setup.md) | A setup that was typed and not filled in was dropped |
| [page-gives-the-manager-away](page-gives-the-manager-away.md) | The review of a manager's transfer did not say whose records went with it |
| [page-judges-hosts-against-the-manager](page-judges-hosts-against-the-manager.md) | Hosts in a manager were judged against the manager's own name |
| [page-protects-beside-a-lost-key](page-protects-beside-a-lost-key.md) | The page said “Protected” while a lost key still published records |
| [page-protects-the-manager](page-protects-the-manager.md) | The page urged protecting a manager, whose own manager reached nobody |
| [page-saves-edits-that-are-hidden](page-saves-edits-that-are-hidden.md) | Everyday edits were “Saved”, and DNS kept the old records |
| [page-small-faults](page-small-faults.md) | Seven small faults of the page |
| [pin-ends-a-managed-delegation](pin-ends-a-managed-delegation.md) | A pin ended a manager's delegation |
| [pin-next-drops-the-key-in-use](pin-next-drops-the-key-in-use.md) | `ark pin --next` hid the key in use |
| [pin-takes-the-authoritys-key](pin-takes-the-authoritys-key.md) | `ark pin` published an authority's key as the server's |
| [pins-behind-an-alias-count-as-none](pins-behind-an-alias-count-as-none.md) | Pins that could not be proven counted as none |
| [protect-cannot-be-finished](protect-cannot-be-finished.md) | An interrupted `ark protect` could not be finished |
| [read-certificate-is-not-handed-in](read-certificate-is-not-handed-in.md) | A busy gateway did not hand in the version that its write followed |
| [ready-while-far-behind](ready-while-far-behind.md) | An operator was ready all through its download |
| [reclaim-saved-called-lost](reclaim-saved-called-lost.md) | Go's `Reclaim` saved its record, and called it lost |
| [recovered-manager-is-not-judged](recovered-manager-is-not-judged.md) | After a recovery, the new manager's edits were not judged |
| [recovery-hides-a-thiefs-records](recovery-hides-a-thiefs-records.md) | Recovery did not show a thief's records |
| [recovery-keeps-a-thiefs-manager](recovery-keeps-a-thiefs-manager.md) | Recovery kept a manager that a thief had moved |
| [relay-kit-under-a-strict-umask](relay-kit-under-a-strict-umask.md) | A relay could not read its kit if root's umask was strict |
| [relays-refuse-a-saved-write](relays-refuse-a-saved-write.md) | Stolen relays had a saved transfer called refused |
| [remove-misses-the-other-half](remove-misses-the-other-half.md) | `ark remove` had nothing to do while a protected name served the record |
| [repeated-claim-undoes-a-release](repeated-claim-undoes-a-release.md) | A claim that was run again took back a released name |
| [repeated-nonce-loses-a-write-in-a-rescue](repeated-nonce-loses-a-write-in-a-rescue.md) | A liar that signed twice with one nonce made a rescue drop a certified write |
| [repeated-nonce-pins-every-log](repeated-nonce-pins-every-log.md) | A liar that signed with one nonce kept every write-ahead log from being trimmed |
| [requests-to-rejoin-stop-a-slow-operator](requests-to-rejoin-stop-a-slow-operator.md) | Liars' requests to rejoin could stop an operator whose disk was slow |
| [rescue-overfills-the-data-disks](rescue-overfills-the-data-disks.md) | After a rescue, operators with archives filled their data disks with the history |
| [rescued-version-hides-earlier-dates](rescued-version-hides-earlier-dates.md) | One undated version hid the dates of those before it |
| [restore-in-place-is-not-recognised](restore-in-place-is-not-recognised.md) | A backup that was copied over the existing files passed for the original |
| [restored-operator-vouches-for-an-old-zone](restored-operator-vouches-for-an-old-zone.md) | An operator with an old disk completed the quorum for an old zone |
| [retry-says-nothing-changed](retry-says-nothing-changed.md) | The retry of a saved request said that nothing had changed |
| [revert-erases-an-unseen-change](revert-erases-an-unseen-change.md) | `ark revert` erased a change that its home had never seen |
| [rushes-got-room](rushes-got-room.md) | With lanes of 4,000,000 bytes a second, a landrush is slow beside a distant operator or after a pause |
| [sale-gives-a-wildcards-host-to-the-manager](sale-gives-a-wildcards-host-to-the-manager.md) | A sale gave the manager a key through the owner's wildcard alias |
| [second-mended-watch-loses-its-reports](second-mended-watch-loses-its-reports.md) | Of two watches that were mended in turn, the second lost its waiting reports |
| [servers-looked-up-in-turn](servers-looked-up-in-turn.md) | The names of a delegation's servers were looked up one after another |
| [set-drops-the-managers-dedication](set-drops-the-managers-dedication.md) | `ark set` made a manager forget whose it was |
| [short-pages-hold-up-served](short-pages-hold-up-served.md) | Lying mirrors fed readers a manager's history one version at a time |
| [slow-archive-stops-checkpoints](slow-archive-stops-checkpoints.md) | A slow rename in the archive stopped an operator's checkpoints |
| [stale-lookup-denies-a-saved-name](stale-lookup-denies-a-saved-name.md) | A stale lookup called a saved name unclaimed |
| [stale-lookup-refused-between-keys](stale-lookup-refused-between-keys.md) | A stale lookup was refused just after a change of key |
| [stale-memo-gives-a-stranger-a-key](stale-memo-gives-a-stranger-a-key.md) | A manager's old memo gave a stranger a key |
| [stranger-passes-for-the-managed-name](stranger-passes-for-the-managed-name.md) | A stranger had a name's edits judged as another's |
| [stray-copy-costs-the-log](stray-copy-costs-the-log.md) | A copy beside the write-ahead log made an operator lose its memory |
| [stray-copy-is-deleted](stray-copy-is-deleted.md) | A server deleted an administrator's file whose name began like one of its own |
| [surplus-receipts-lose-a-write-in-a-rescue](surplus-receipts-lose-a-write-in-a-rescue.md) | A liar's surplus receipts made a rescue drop a certified write |
| [undated-slices-lose-their-hashes](undated-slices-lose-their-hashes.md) | A large checkpoint without a date was written with other pages than were certified |
| [unserved-checkpoint-passes-for-a-second-history](unserved-checkpoint-passes-for-a-second-history.md) | A download that stalled passed for a registry that had gone back |
| [update-of-a-lapsed-server-told-saved](update-of-a-lapsed-server-told-saved.md) | A new line for a lapsed name server was called saved |
| [watch-loses-its-place](watch-loses-its-place.md) | To mend a watch's command discarded the alerts that were waiting |
| [watch-misses-a-servers-manager](watch-misses-a-servers-manager.md) | A watch missed the manager of a name server's name |
| [write-given-up-in-a-change-of-roster](write-given-up-in-a-change-of-roster.md) | A write was given up while the roster changed |
| [writes-end-the-porter](writes-end-the-porter.md) | Copies of a claim could end the connections of all of a porter's clients |
| [zone-keeps-no-memory](zone-keeps-no-memory.md) | An export did not notice a second history |

## Closed since 691265f4

These are in the order of their names.

| | |
|---|---|
| [abandoned-job-ends-the-checks](abandoned-job-ends-the-checks.md) | After a killed job, later jobs no longer checked its names before they wrote |
| [absent-seat-bills-a-repeat](absent-seat-bills-a-repeat.md) | A seat that was away at a claim's verdict billed it although another seat had |
| [absent-seat-bills-again](absent-seat-bills-again.md) | A seat that missed a claim's verdict could still bill a repeat |
| [agent-key-twice-saved](agent-key-twice-saved.md) | With a key in an agent, two machines that raced with one change were both told "Saved" |
| [alias-hides-a-ds-record](alias-hides-a-ds-record.md) | With `--upstream`, a DS query through an owner's alias denied a DS record that the ledger has |
| [announced-one-at-a-time](announced-one-at-a-time.md) | A mirror stayed on a forged branch if its operators announced the true one a change at a time |
| [anyone-takes-a-rescue-marker](anyone-takes-a-rescue-marker.md) | A stranger could take a rescue's marker, and have its records served |
| [apply-trusts-a-restored-backup](apply-trusts-a-restored-backup.md) | `ark rescue apply` let a restored backup vote again |
| [appoint-saved-exits-as-lost](appoint-saved-exits-as-lost.md) | A saved `ark appoint --from` exited with 3 when it was repeated after the manager had written |
| [batches-exhaust-a-mirror](batches-exhaust-a-mirror.md) | A few small batches of lookups took gigabytes of a mirror's memory |
| [bill-loses-use](bill-loses-use.md) | An operator that caught up by a checkpoint did not bill all the claims that were under way |
| [billed-twice](billed-twice.md) | A claim that was handed in again after the operator's restart was billed again |
| [blank-frame-taken-for-torn](blank-frame-taken-for-torn.md) | A synced frame that a power cut had blanked passed for a torn write |
| [booted-operator-loses-the-draw](booted-operator-loses-the-draw.md) | Four liars won a draw's names if one honest machine booted in its window and got no vouch |
| [bulk-drops-a-row-with-a-hash](bulk-drops-a-row-with-a-hash.md) | A bulk job left out, in silence, a row whose first cell began with "# " |
| [bulk-overruns-the-agent](bulk-overruns-the-agent.md) | With a key in an SSH agent, a bulk job had most of its rows refused |
| [burst-of-repairs](burst-of-repairs.md) | Under a small daily budget, liars could overdraw every honest seat's lane of updates |
| [called-off-move-loses-the-log](called-off-move-loses-the-log.md) | Calling off a move within a machine cost the operator its log |
| [catch-up-raises-the-epoch-alert](catch-up-raises-the-epoch-alert.md) | An operator that was catching up reported that the epoch could not end |
| [censored-name-misses-the-panel](censored-name-misses-the-panel.md) | A lookup of a censored name was now and then refused, if the honest operators were slow to reach |
| [certificates-out-of-a-rescues-reach](certificates-out-of-a-rescues-reach.md) | The certificates of `ark bulk`, `ark epp` and `ark updates` could not be handed to a rescue |
| [chain-stops-after-pauses](chain-stops-after-pauses.md) | A busy name's next update waited for the log, once five operators had been paused in turn |
| [change-rivals-a-left-out-write](change-rivals-a-left-out-write.md) | After a rescue, a command took the version of its own home's saved write |
| [claims-draft-open-to-all](claims-draft-open-to-all.md) | Every user of a machine could read the name in a claim's draft |
| [cleaned-notes-stop-the-registry](cleaned-notes-stop-the-registry.md) | A restart counted as a boot after `/dev/shm` had been cleaned |
| [client-keeps-a-withdrawn-time](client-keeps-a-withdrawn-time.md) | A long-lived client sent claims before the opening, after a change of roster had put the agreed time back |
| [clients-judge-names-differently](clients-judge-names-differently.md) | Go, JavaScript and Python differed on which typed names can be claimed |
| [clock-jump-stops-all-claims](clock-jump-stops-all-claims.md) | After seven clocks had been a day ahead, allowances did not grow for a day |
| [clock-step-hides-a-silent-server](clock-step-hides-a-silent-server.md) | After its clock was set back, a client took a silent server for one that had just spoken |
| [clock-step-makes-a-mirror-current](clock-step-makes-a-mirror-current.md) | After its clock had been set back, a mirror that was cut off called itself up to date |
| [clock-step-starves-a-source](clock-step-starves-a-source.md) | After a server's clock was set back, earlier sources waited behind any mob |
| [cold-key-name-is-never-watched](cold-key-name-is-never-watched.md) | `ark list` and `ark watch` left out a name whose key is kept on another machine |
| [container-has-no-time-zones](container-has-no-time-zones.md) | A time in `Europe/Zurich` was refused in the container |
| [contested-claim-stays-frozen](contested-claim-stays-frozen.md) | A free name whose claim a liar contests in a rescue can stay frozen for good |
| [corrected-back-row-called-saved](corrected-back-row-called-saved.md) | A bulk row that was corrected and then put back was called saved, and not written |
| [crash-bills-the-wrong-sponsor](crash-bills-the-wrong-sponsor.md) | After a catch-up, one sponsor could be billed for another's claim |
| [crash-leaves-claims-unbilled](crash-leaves-claims-unbilled.md) | A seat that was killed again and again never billed some claims that it had entered |
| [crossed-secondaries-never-resolve](crossed-secondaries-never-resolve.md) | Two names with a name server in each other got SERVFAIL |
| [cut-off-mirror-lists-as-whole](cut-off-mirror-lists-as-whole.md) | A mirror that was cut off gave an old list of a key's names as whole |
| [cut-off-operators-count-as-live](cut-off-operators-count-as-live.md) | Operators that could reach no quorum counted as live and ready |
| [damage-everywhere-stops](damage-everywhere-stops.md) | The registry stopped until a rescue if every operator lost both copies of its checkpoint |
| [damaged-first-log-wedges-init-and-run](damaged-first-log-wedges-init-and-run.md) | A log that was damaged before the first start stopped both `init` and `run` |
| [damaged-heeded-halts-again](damaged-heeded-halts-again.md) | A damaged file halted a rescued operator again |
| [damaged-key-opens-as-another](damaged-key-opens-as-another.md) | A key file with one wrong letter opened as another key |
| [dates-are-charged-too-little](dates-are-charged-too-little.md) | A request for dates cost a server more than its sender was charged |
| [deaf-relays-hold-a-claim](deaf-relays-hold-a-claim.md) | A claim was thought to have no outcome when the seats' relays cannot hear their operators |
| [dear-claim-waits-for-ever](dear-claim-waits-for-ever.md) | A claim that no seat could ever pay for was told to try again later |
| [deceived-reader-lingers](deceived-reader-lingers.md) | A client that retired keys served could believe them for minutes, although an honest seat was in reach |
| [default-keep-runs-a-shard-twice](default-keep-runs-a-shard-twice.md) | With the default keep, one machine could run a shard twice under one key |
| [default-lookups-collapse](default-lookups-collapse.md) | A Go program that made many lookups at once had most of them refused |
| [dname-stops-a-signing-knot](dname-stops-a-signing-knot.md) | One owner's DNAME froze a Knot secondary that signs the zone |
| [dns-limits-its-own-clients](dns-limits-its-own-clients.md) | `ark dns` hung up on a listed client's 129th connection |
| [dns-memory-adds-up](dns-memory-adds-up.md) | A DNS gateway's bounds on memory added up to more than it is told to have |
| [doh-large-answer-has-no-length](doh-large-answer-has-no-length.md) | `dig +https` got no answer that was over 4 kB |
| [draft-delegates-to-a-free-name](draft-delegates-to-a-free-name.md) | A draft could delegate to a name server in a name that anybody could claim |
| [draft-with-an-extension-is-not-pinned](draft-with-an-extension-is-not-pinned.md) | A Go program's draft got no pins if it had an extension of its own |
| [drafted-server-passes-to-a-stranger](drafted-server-passes-to-a-stranger.md) | A name server in a Go program's draft passed to a stranger |
| [draw-hides-the-need-for-a-vouch](draw-hides-the-need-for-a-vouch.md) | Nobody was asked for the vouch that a draw's window waited for |
| [draw-window-lengthened](draw-window-lengthened.md) | The test of a change of roster during draws had been given a longer window |
| [draws-move-a-debt-to-another-sponsor](draws-move-a-debt-to-another-sponsor.md) | A spell of draws gave a sponsor its spent quota back, out of an idle sponsor's |
| [dropped-sponsor-is-billed-as-public](dropped-sponsor-is-billed-as-public.md) | A sponsor that was dropped during a draw was billed as the public after a restart |
| [dynamic-update-waits-for-a-checkpoint](dynamic-update-waits-for-a-checkpoint.md) | A dynamic update waits for a checkpoint if another writer has just made two versions |
| [echo-of-retired-keys](echo-of-retired-keys.md) | After a draw, a claimant could be sent a certificate of retired keys |
| [edit-loses-a-ttl](edit-loses-a-ttl.md) | Removing a set's first line in an editor changed the TTL of the others |
| [edited-name-refused-on-a-slow-link](edited-name-refused-on-a-slow-link.md) | Over 256 kbit/s, `ark lookup` and `ark available` were refused for a name that had been edited |
| [elements-exhaust-the-epp-gateway](elements-exhaust-the-epp-gateway.md) | Frames full of empty elements took gigabytes of the EPP gateway |
| [entrust-rivals-a-left-out-write](entrust-rivals-a-left-out-write.md) | After a rescue, `ark entrust` took the version of its own home's saved write |
| [epp-agent-create-told-failed](epp-agent-create-told-failed.md) | A saved EPP create was reported as failed if the SSH agent had lost the key |
| [epp-any-signed-certificate](epp-any-signed-certificate.md) | The EPP gateway let in any certificate from an authority in `client.crt` |
| [epp-buries-its-write-to-a-plan](epp-buries-its-write-to-a-plan.md) | After a rescue, an EPP update ended the gateway's own write to a left-out plan |
| [epp-code-is-a-public-key](epp-code-is-a-public-key.md) | A transfer code that was long but not random could be guessed offline |
| [epp-contacts-only-on-one-disk](epp-contacts-only-on-one-disk.md) | An EPP gateway's lost disk lost its contacts and messages |
| [epp-copy-has-no-manifest](epp-copy-has-no-manifest.md) | After a kill during its start, an EPP gateway made a copy that did not open |
| [epp-dead-shard-stops-deletes](epp-dead-shard-stops-deletes.md) | While one shard was down, every EPP delete got 2400 |
| [epp-delete-after-a-cut-misses-a-server](epp-delete-after-a-cut-misses-a-server.md) | As an EPP gateway's network returned, a delete released a name in which another had its server |
| [epp-delete-beside-a-paused-shard](epp-delete-beside-a-paused-shard.md) | An EPP delete missed a name server in a shard that had stopped answering |
| [epp-delete-in-a-standstill](epp-delete-in-a-standstill.md) | While the log stood still, an EPP delete missed a name server that another program had set |
| [epp-delete-just-after-a-restore](epp-delete-just-after-a-restore.md) | Just after a restore, an EPP delete was judged by outdated name servers |
| [epp-delete-misses-a-bulk-name](epp-delete-misses-a-bulk-name.md) | An EPP delete released a name in which another of the registrar's had its server |
| [epp-delete-misses-a-new-update](epp-delete-misses-a-new-update.md) | An EPP delete released a name in which another had just got its server |
| [epp-delete-races-a-new-server](epp-delete-races-a-new-server.md) | A domain could get a name server in another that was being deleted over EPP |
| [epp-deletes-queue-their-waits](epp-deletes-queue-their-waits.md) | In an idle registry, several EPP deletes of one domain's hosts timed out behind each other |
| [epp-departs-from-its-rfcs](epp-departs-from-its-rfcs.md) | A domain that was deleted and created anew over EPP got its old `roid` |
| [epp-ds-change-ignored](epp-ds-change-ignored.md) | An EPP update with a DS record in `<secDNS:chg>` got 1000 and changed nothing |
| [epp-dual-stack-host-loses-its-receipt](epp-dual-stack-host-loses-its-receipt.md) | A resent EPP command on a host with IPv4 and IPv6 addresses was refused, or applied twice |
| [epp-failed-delete-is-sent-later](epp-failed-delete-is-sent-later.md) | An EPP `delete` that was told "nothing was changed" was sent by the next update |
| [epp-full-disk-stays-ready](epp-full-disk-stays-ready.md) | An EPP gateway with a full disk stayed ready, and saved nothing |
| [epp-hold-cannot-end](epp-hold-cannot-end.md) | EPP put a domain with an unusual DS record on hold, and refused to end the hold |
| [epp-hold-only-on-one-disk](epp-hold-only-on-one-disk.md) | An EPP gateway with an old or empty disk lost the name servers of a domain on hold |
| [epp-host-delete-just-after-a-restore](epp-host-delete-just-after-a-restore.md) | Just after a restore, EPP deleted the only name server of a newer domain |
| [epp-host-resend-refused](epp-host-resend-refused.md) | A saved EPP command on a host was refused when it was sent again |
| [epp-host-statuses-suspected](epp-host-statuses-suspected.md) | An EPP host lost its statuses when its domain came to the gateway, and showed the wrong one while it was being deleted |
| [epp-info-shows-a-strangers-name-as-ours](epp-info-shows-a-strangers-name-as-ours.md) | While an EPP create waited, `info` showed a stranger's name as the registrar's |
| [epp-infos-wait-for-each-other](epp-infos-wait-for-each-other.md) | Many simultaneous EPP queries of one name got 2304, though no write was waiting |
| [epp-keeps-no-certificate](epp-keeps-no-certificate.md) | An EPP write that a rescue froze could never be put back |
| [epp-leaving-a-plan-forgets-its-locks](epp-leaving-a-plan-forgets-its-locks.md) | When `ark set` took a domain off its plan, a lost EPP store dropped its lock |
| [epp-locks-vanish](epp-locks-vanish.md) | An EPP gateway with an old or empty disk deleted locked domains |
| [epp-lost-create-eats-the-quota](epp-lost-create-eats-the-quota.md) | An EPP create of a taken name never ended, and used up the sponsor's quota |
| [epp-lost-store-gets-hosts-wrong](epp-lost-store-gets-hosts-wrong.md) | After an EPP store was lost, a published host did not exist, and a deleted one was back |
| [epp-new-key-drops-a-transfer-lock](epp-new-key-drops-a-transfer-lock.md) | A change of key dropped `clientTransferProhibited` from a name that had a plan |
| [epp-new-key-drops-the-notes](epp-new-key-drops-the-notes.md) | After a registrar changed its key, a lost EPP store lost its locks and holds |
| [epp-new-key-frees-a-held-server](epp-new-key-frees-a-held-server.md) | After a registrar changed its key, an EPP delete released the name of a held domain's server |
| [epp-new-key-silences-poll](epp-new-key-silences-poll.md) | After a registrar changed its key, `poll` missed a release, and a domain's registrant could be deleted |
| [epp-new-store-mends-no-note](epp-new-store-mends-no-note.md) | After an EPP store was lost, `ark bulk set` unlocked a domain |
| [epp-note-rivals-a-saved-write](epp-note-rivals-a-saved-write.md) | After a rescue, a running EPP gateway took the versions of its own saved writes |
| [epp-note-rivals-another-homes-write](epp-note-rivals-another-homes-write.md) | After a rescue, an EPP gateway's note took the version of another home's write |
| [epp-one-shard-stops-checks](epp-one-shard-stops-checks.md) | One shard's outage stopped an EPP gateway's checks in all shards |
| [epp-other-key-erases-domains](epp-other-key-erases-domains.md) | An EPP gateway that was started with another key erased its domains |
| [epp-pending-create-given-up](epp-pending-create-given-up.md) | An EPP create in an outage got 1001, and was given up at once |
| [epp-pending-create-stops-poll](epp-pending-create-stops-poll.md) | A waiting EPP create whose name was taken stopped all messages about changes |
| [epp-plan-change-not-polled](epp-plan-change-not-polled.md) | EPP's `poll` did not tell of changes to a managed name's plan |
| [epp-poll-invents-a-customer](epp-poll-invents-a-customer.md) | EPP's `poll` said that a name had gone to a customer's key when it had not |
| [epp-refused-password-takes-effect](epp-refused-password-takes-effect.md) | A new EPP password that got 2400 took effect at the next restart |
| [epp-refuses-lxmls-encoding](epp-refuses-lxmls-encoding.md) | An EPP frame that declared the encoding `ASCII` or `utf8` got 2001 |
| [epp-released-name-billed-twice](epp-released-name-billed-twice.md) | An EPP create of a name that somebody else had released was billed twice |
| [epp-renewed-name-stays-released](epp-renewed-name-stays-released.md) | After a rescue, `poll` said that a name had been released, and never that it was back |
| [epp-resend-told-nothing-changed](epp-resend-told-nothing-changed.md) | A saved EPP command that was sent again in an outage was told that nothing had changed |
| [epp-resend-under-read-errors](epp-resend-under-read-errors.md) | An EPP gateway that could not read its store told a resent, saved command "nothing was changed" |
| [epp-restart-in-a-draw-bills-again](epp-restart-in-a-draw-bills-again.md) | A restart of the EPP gateway during a draw billed its creates again |
| [epp-restore-revives-a-deleted-domains-hold](epp-restore-revives-a-deleted-domains-hold.md) | A restored EPP gateway gave a new domain the hold, locks and name servers of a deleted one |
| [epp-returned-name-regains-its-hold](epp-returned-name-regains-its-hold.md) | A name that left a registrar and returned without a code regained its old hold |
| [epp-spare-key-removed](epp-spare-key-removed.md) | An EPP lock or a new transfer code silently removed a name's spare key |
| [epp-spins-on-a-full-disk](epp-spins-on-a-full-disk.md) | On a full disk, `ark epp` neither started nor ended, and flooded its log |
| [epp-unnamed-domains-hosts-missing](epp-unnamed-domains-hosts-missing.md) | EPP denied the hosts of a domain that no command had named |
| [epp-update-hides-a-managers-records](epp-update-hides-a-managers-records.md) | An EPP update could take a manager's records out of service |
| [epp-upgrade-wedges-a-domain](epp-upgrade-wedges-a-domain.md) | An EPP domain whose note did not fit refused every update, so its transfer code could not be withdrawn |
| [epp-waiting-creates-stop-all-writes](epp-waiting-creates-stop-all-writes.md) | EPP creates that waited for a quota could stop every other change |
| [epp-waits-for-each-removed-server](epp-waits-for-each-removed-server.md) | An EPP update waited for the feed once for each server that it removed |
| [epp-won-name-stays-pending](epp-won-name-stays-pending.md) | An EPP create that had won stayed pending until the quota had filled again |
| [export-drops-records](export-drops-records.md) | `ark zone` and its secondaries lacked rare records that gateways served, such as LOC |
| [failed-init-cannot-be-repeated](failed-init-cannot-be-repeated.md) | After an interrupted `init`, both `init` and `run` refused the directory |
| [failed-sync-forgotten](failed-sync-forgotten.md) | After a failed sync and a restart, a server relied on bytes that its disk had never stored |
| [firefox-cuts-waiting-requests](firefox-cuts-waiting-requests.md) | The page's test of a hanging mirror failed when the machine's network changed |
| [five-ends-at-once](five-ends-at-once.md) | Four liars could end five busy epochs at once in a day |
| [flipped-bit-changes-a-date](flipped-bit-changes-a-date.md) | One flipped bit in a ledger gave names a false date |
| [form-loses-a-default-ttl](form-loses-a-default-ttl.md) | Removing a set's first row in the page's form lost a TTL that came from `$TTL` |
| [freshz-true-without-proofs](freshz-true-without-proofs.md) | A mirror's /freshz passed while it could prove nothing |
| [from-crosses-a-rescue](from-crosses-a-rescue.md) | After a rescue, `--from N` could replace another version N than the one that was read in a different home |
| [frozen-certificate-lapses](frozen-certificate-lapses.md) | A write that a rescue had frozen could not come back once five of its signers' keys had been replaced |
| [frozen-for-good](frozen-for-good.md) | After a rescue, a name could be frozen for good |
| [frozen-update-lost](frozen-update-lost.md) | After a rescue, an old draft could take the place of a saved update |
| [full-disk-keeps-dns-down](full-disk-keeps-dns-down.md) | A DNS gateway that restarted on a full disk exited with 2, so its unit never started it again |
| [full-disk-spends-anothers-quota](full-disk-spends-anothers-quota.md) | When a disk filled, one sponsor's claims went unbilled and came out of another's quota |
| [full-disk-wedges-a-mirror](full-disk-wedges-a-mirror.md) | A mirror that was restarted on a full disk neither exited nor followed again |
| [full-keep-lets-claims-out-unbilled](full-keep-lets-claims-out-unbilled.md) | While a seat's keep was full, a new epoch sent out its sponsors' claims, and a restart lost their bill |
| [give-up-misses-a-read-version](give-up-misses-a-read-version.md) | After a rescue, `ark renew` put back a version that the guard and `--give-up` had not seen |
| [going-back-fails-on-the-keep](going-back-fails-on-the-keep.md) | The manual's way back to the last release gave up the data, and still did not start |
| [guard-lists-every-certificate](guard-lists-every-certificate.md) | Each write took time in proportion to its name's certificates in the home |
| [halt-costs-a-second-key-its-log](halt-costs-a-second-key-its-log.md) | Halting two keys that share a keep set the log of the newer aside |
| [halt-misses-an-absent-keep](halt-misses-an-absent-keep.md) | An operator that halts while its data and keep are unmounted can vote again after a reboot |
| [halt-misses-an-absent-volume](halt-misses-an-absent-volume.md) | An operator that had halted on an empty directory voted again once its volume was back |
| [handed-in-lookup-locks-a-name](handed-in-lookup-locks-a-name.md) | An owner who handed a rescue a saved lookup could lose the use of its name |
| [hangup-kills-a-server](hangup-kills-a-server.md) | SIGHUP ended every server |
| [hidden-include-outlives-a-transfer](hidden-include-outlives-a-transfer.md) | A losing registrar could hide a manager in a name that it gave up |
| [hung-disk-counts-as-live](hung-disk-counts-as-live.md) | An operator whose disk hung passed /readyz and counted as live |
| [hung-disk-stops-a-gateway](hung-disk-stops-a-gateway.md) | A disk that hung at a change of roster stopped a gateway's lookups |
| [import-misreads-octal](import-misreads-octal.md) | `ark import` could give a record to another host than the file meant |
| [import-misreads-windows-ttls](import-misreads-windows-ttls.md) | `--import` of a Windows DNS export gave records the wrong TTL |
| [increment-omits-included-records](increment-omits-included-records.md) | A secondary that changed primaries could lack a manager's records |
| [index-takes-the-ledgers-room](index-takes-the-ledgers-room.md) | A mirror's index of keys could take the room that its next checkpoint needed |
| [job-claim-refused-after-a-release](job-claim-refused-after-a-release.md) | A repeated `ark claim --job` was refused once its name server's name had been released |
| [job-ignores-raw](job-ignores-raw.md) | `ark set --raw --job` said "Saved" and left the mended text |
| [job-never-succeeds-after-a-rescue](job-never-succeeds-after-a-rescue.md) | After a rescue, a repeated job exited with 9 for good |
| [job-stalls-behind-a-down-shard](job-stalls-behind-a-down-shard.md) | With one shard down, a large job left rows of the other undone |
| [job-stays-retired-on-a-busy-name](job-stays-retired-on-a-busy-name.md) | After a rescue, a repeated job still exited with 9 if a row's name had over 16 later versions |
| [job-takes-two-pins-for-one](job-takes-two-pins-for-one.md) | `ark pin --job` said "Saved" and left the old key in force |
| [joined-files-claim-a-header](joined-files-claim-a-header.md) | A bulk job of two joined Excel files claimed the second file's header as a name |
| [joined-files-glue-a-header](joined-files-glue-a-header.md) | A bulk job of two joined files claimed the first one's last name with the second one's header attached |
| [js-bad-name-stays-unknown](js-bad-name-stays-unknown.md) | In JavaScript, a claim of some bad names never had an outcome |
| [js-forgets-a-roster-from-a-file](js-forgets-a-roster-from-a-file.md) | A JavaScript program forgot a change of roster that it had learnt from a file |
| [js-mirror-list-freezes-the-client](js-mirror-list-freezes-the-client.md) | One lying mirror could freeze a JavaScript program for minutes |
| [js-outcome-unknown-after-256-versions](js-outcome-unknown-after-256-versions.md) | JavaScript's updates stayed unknown for good once the name was over 256 versions further on |
| [js-reader-never-leaves-its-gateway](js-reader-never-leaves-its-gateway.md) | A JavaScript program that only read had no other mirror when its gateway died |
| [js-refuses-a-name-once-warm](js-refuses-a-name-once-warm.md) | After a long list, JavaScript refused names such as é.ark |
| [js-repeat-of-a-saved-claim-refused](js-repeat-of-a-saved-claim-refused.md) | In a closed registry, the repeat of a saved JavaScript claim was refused |
| [key-returns-within-a-minute](key-returns-within-a-minute.md) | A key that returned from a spare machine within a minute answered readers in its old epoch |
| [key-rotation-gives-up-a-frozen-write](key-rotation-gives-up-a-frozen-write.md) | Moving all of a key's names released a stake unasked, and lost a frozen write |
| [killed-move-in-loses-the-log](killed-move-in-loses-the-log.md) | A `move in` that was killed and run again cost the operator its log |
| [killed-rejoin-starts-again](killed-rejoin-starts-again.md) | An operator that was killed again and again as it rejoined could take a minute to return |
| [killed-turn-loses-the-other-log](killed-turn-loses-the-other-log.md) | When two keys took turns on one keep, a kill in the start of one cost the other its log |
| [knot-cannot-reread-an-alpn](knot-cannot-reread-an-alpn.md) | One owner's HTTPS record kept Knot from reading the zone file that it had written |
| [large-answer-never-comes](large-answer-never-comes.md) | `ark updates` gave no reply to a query whose answer was over 64 KiB |
| [large-job-fails-on-a-slow-link](large-job-fails-on-a-slow-link.md) | A large bulk job failed over a link of 1 Mbit/s |
| [large-set-stops-bind](large-set-stops-bind.md) | One owner's 17 short lines stopped BIND and a signing Knot from taking the zone |
| [late-bundle-billed-at-two-seats](late-bundle-billed-at-two-seats.md) | Two seats both billed a claim if the second lacked the first one's bundle |
| [late-copy-called-lost](late-copy-called-lost.md) | A copy of a saved draft was called lost if it lacked one of its signatures |
| [liar-fills-the-ledger](liar-fills-the-ledger.md) | Under rules that nobody had chosen, lying seats could fill the operators' disks unnoticed |
| [liars-end-epochs](liars-end-epochs.md) | Liars could end epochs again and again, and updates then waited for the leader |
| [liars-pass-their-lanes](liars-pass-their-lanes.md) | Liars could add nearly twice what their lanes carry |
| [libraries-never-store-a-roster-again](libraries-never-store-a-roster-again.md) | JavaScript and Python never stored a change of roster that they had heard on a full disk |
| [list-leaks-a-requested-name](list-leaks-a-requested-name.md) | `ark list` showed a server a free name that had been requested |
| [list-misses-a-moving-name](list-misses-a-moving-name.md) | A list of a key's names missed one that the key had just signed for |
| [local-copy-panics](local-copy-panics.md) | `ark dns --data` would panic on a damaged image whose page no peer could mend |
| [long-chain-on-a-slow-link](long-chain-on-a-slow-link.md) | A long chain of rosters on a slow link had lookups refused |
| [long-manager-history](long-manager-history.md) | A new gateway answered SERVFAIL for a while if a name's manager had written thousands of versions |
| [long-record-stops-nsd](long-record-stops-nsd.md) | An APL record of 65 prefixes, or an HTTPS record of 63 parameters, stopped NSD from taking the zone |
| [lookup-outlasts-five-seconds](lookup-outlasts-five-seconds.md) | A first lookup could take far longer than its five seconds |
| [lookup-shows-a-free-name](lookup-shows-a-free-name.md) | Go's plain lookup of a free name let a server guess the name and claim it first |
| [loser-shown-an-old-winner](loser-shown-an-old-winner.md) | A lying seat could tell a claimant "lost" of a name that had just been released |
| [manager-diverts-a-port](manager-diverts-a-port.md) | A manager's wildcard could answer for a port of an owner's host |
| [manager-overrides-the-owner](manager-overrides-the-owner.md) | A manager could add AAAA, HTTPS or CAA records at a host of the owner's, and so take its visitors |
| [many-types-stop-bind](many-types-stop-bind.md) | One owner's records made BIND refuse the whole zone |
| [memory-grows-for-ever](memory-grows-for-ever.md) | Operators and mirrors of a shard that was always written to gained 5 GB of memory a year |
| [misplaced-page-in-large-ledgers](misplaced-page-in-large-ledgers.md) | The registry stopped until a rescue if every large ledger had a page in another's place |
| [move-back-loses-the-log](move-back-loses-the-log.md) | Moving back from a place that never started cost the operator its log |
| [move-lets-init-run-again](move-lets-init-run-again.md) | After `move in` on a restored disk, `init` accepted a key that had run |
| [mute-operator-turns-ready-again](mute-operator-turns-ready-again.md) | A mute operator passed /readyz again for 5 s when its connections timed out |
| [mute-operators-count-as-live](mute-operators-count-as-live.md) | Operators that could reach no peer counted as live and ready |
| [newer-frames-under-an-older-line](newer-frames-under-an-older-line.md) | Just after an upgrade, the older program took the log for damaged |
| [next-version-in-a-standstill](next-version-in-a-standstill.md) | Liars could make a name's next update wait for the log |
| [no-alert-for-a-dns-gateway](no-alert-for-a-dns-gateway.md) | No alert fired for a DNS gateway that was down, or failed every query |
| [no-alert-for-an-empty-mirror](no-alert-for-an-empty-mirror.md) | No alert fired for a mirror that never stored a checkpoint |
| [no-read-between-keys](no-read-between-keys.md) | Even stale reads were refused in an outage that began just after a change of key |
| [no-recovery-on-few-cores](no-recovery-on-few-cores.md) | Operators that are short of processors may not recover from an outage while the load lasts |
| [old-block-passed-on](old-block-passed-on.md) | A lying leader could make honest operators hang up on each other |
| [old-draft-called-saved](old-draft-called-saved.md) | `ark submit` called an agent's drafted claim saved on the strength of an old one |
| [old-job-skips-a-row-corrected-back](old-job-skips-a-row-corrected-back.md) | In a job that release 691265f4 began, a row that was corrected back was called saved, and not written |
| [old-job-stays-retired](old-job-stays-retired.md) | After a rescue, a job that 691265f4 had finished exited with 9 for good |
| [old-release-in-a-rescue-is-convicted](old-release-in-a-rescue-is-convicted.md) | An operator that applied a rescue with the last release was convicted of lying when it upgraded |
| [old-signer-refuses-revision-2](old-signer-refuses-revision-2.md) | The manual did not say that offline machines need this release to sign revision 2 |
| [oldest-write-starves](oldest-write-starves.md) | Under load, a client's oldest claims could wait for over 20 s while its newer ones were served |
| [one-callers-limit-binds-the-gateway](one-callers-limit-binds-the-gateway.md) | A mirror whose `claims_per_source` is under 157 holds all its HTTP callers together to that limit |
| [one-liar-spends-the-rejoins](one-liar-spends-the-rejoins.md) | One liar could make every honest operator wait to rejoin |
| [one-rebuild-for-each-page](one-rebuild-for-each-page.md) | A server rebuilt its tree of names once for each damaged page |
| [one-slow-seat-fills-the-gateway](one-slow-seat-fills-the-gateway.md) | Claims that waited for one seat held up a gateway's claims for the others |
| [one-survey-freezes-after-a-key-change](one-survey-freezes-after-a-key-change.md) | Once a key has been replaced, one false survey can freeze a version until its owners release their stakes |
| [overlapping-runs-write-a-row-twice](overlapping-runs-write-a-row-twice.md) | Two overlapping runs of one bulk job wrote a row twice, over a later change |
| [overrun-lane-holds-a-claim](overrun-lane-holds-a-claim.md) | Liars who kept their lane over its meter could stop four honest seats from bundling a claim |
| [own-dialer-outlasts-an-outage](own-dialer-outlasts-an-outage.md) | A Go program with its own dialer was refused long after an outage |
| [pacer-is-by-name](pacer-is-by-name.md) | Many included names evaded the primary's pacing, and a hold could delay another owner's write |
| [page-crash-forgets-a-sent-transfer](page-crash-forgets-a-sent-transfer.md) | A browser that was killed forgot that a transfer had been sent |
| [page-dots-a-subdomain](page-dots-a-subdomain.md) | The page's form gave a final dot to a target under the name |
| [page-forgets-a-pending-edit](page-forgets-a-pending-edit.md) | The page forgot an edit or a transfer with no outcome when its tab closed |
| [page-form-changes-a-target](page-form-changes-a-target.md) | Editing a record's priority in the form changed its target |
| [page-form-fuses-strings](page-form-fuses-strings.md) | Editing a TXT record in the form joined its strings into one |
| [page-list-loses-names](page-list-loses-names.md) | The page's list lost names, and with them the only note of an unconfirmed claim |
| [page-lists-a-strangers-name-after-a-rescue](page-lists-a-strangers-name-after-a-rescue.md) | After a rescue, the page listed a stranger's name as the owner's |
| [page-locks-a-won-name](page-locks-a-won-name.md) | The page would not open a name that its key had won, while the allowances were empty |
| [page-misses-a-released-names-draw](page-misses-a-released-names-draw.md) | A claim of a released name from the page never entered its draw |
| [page-pasted-dkim-broken](page-pasted-dkim-broken.md) | A DKIM key that was pasted into the form was saved with its parentheses, quotes or backslashes |
| [page-says-delete-a-key-in-use](page-says-delete-a-key-in-use.md) | The page told an owner to delete a key that held a name |
| [page-sends-after-stop-waiting](page-sends-after-stop-waiting.md) | After *Stop waiting*, the page went on sending a transfer, and still said *Yours* |
| [page-stale-tab-told-saved](page-stale-tab-told-saved.md) | A stale tab said *Saved* of a change that had been made and undone elsewhere |
| [page-trusts-the-mirrors-mending](page-trusts-the-mirrors-mending.md) | A lying mirror could tell the page that a line is served when DNS would leave it out |
| [page-untrue-words](page-untrue-words.md) | The page said several small things that were not true, and left others unsaid |
| [page-withholds-a-certificate](page-withholds-a-certificate.md) | The page offered no certificate for a saved change, if the lookup after it failed |
| [paid-at-two-seats](paid-at-two-seats.md) | Two sponsoring seats could both bill one claim |
| [paired-mutations](paired-mutations.md) | Four mutations each removed two guards, so neither guard was shown to be needed |
| [passphrase-destroys-other-keys](passphrase-destroys-other-keys.md) | `ark passphrase` deleted all but the first key of a file |
| [passphrase-not-changed](passphrase-not-changed.md) | `ark passphrase` kept the old passphrase if `$ARK_PASSPHRASE_FILE` was set |
| [power-cut-and-wipe-hangs](power-cut-and-wipe-hangs.md) | The wide check sometimes waited in vain for an operator that had exited |
| [primary-never-mends-its-copy](primary-never-mends-its-copy.md) | One damaged page made every full transfer of `ark zone serve` fail |
| [probe-takes-no-new-field](probe-takes-no-new-field.md) | A field added to the probe stopped the registry in a rolling upgrade |
| [proxied-client-keeps-dead-links](proxied-client-keeps-dead-links.md) | A Go client behind a proxy could not write for minutes after its connections had gone dead |
| [python-ignores-relays](python-ignores-relays.md) | Python could not read a list from a registry that has relays and no mirrors |
| [python-waits-for-a-padding-mirror](python-waits-for-a-padding-mirror.md) | One lying mirror made every Python lookup take over half a minute |
| [python-waits-for-each-hung-server](python-waits-for-each-hung-server.md) | The Python client waited for hung servers one by one |
| [quota-raised-at-a-restart-takes-anothers](quota-raised-at-a-restart-takes-anothers.md) | A quota that was raised while the operator was stopped was filled from another sponsor's |
| [race-tests-outlast-their-limit](race-tests-outlast-their-limit.md) | The client's tests under the race detector outlasted their limit on few cores |
| [referee-misses-a-short-window](referee-misses-a-short-window.md) | The simulator's referee missed a window that was cut short after a change of roster |
| [refusal-takes-no-new-field](refusal-takes-no-new-field.md) | In a rolling upgrade, clients hung up on every seat that refused them anything |
| [rehearsal-hides-a-crash](rehearsal-hides-a-crash.md) | The rehearsal of an upgrade passed though the older program crashed once on the way back |
| [rejoin-beside-liars-stops-the-draws](rejoin-beside-liars-stops-the-draws.md) | A rejoin beside four liars stopped the draws |
| [rejoin-stalls-writes](rejoin-stalls-writes.md) | All writes paused for most of a second when a wiped operator returned |
| [released-name-leaks](released-name-leaks.md) | Asking whether a released name is available showed it to a server |
| [claim-shows-a-released-name](claim-shows-a-released-name.md) | Claiming a released name showed it to a server in time to claim it first |
| [released-name-misses-its-draw](released-name-misses-its-draw.md) | A plain claim of a released name always lost its draw to one with `--from` |
| [remove-skips-two-patterns](remove-skips-two-patterns.md) | `ark remove` of a host and a record removed neither, and exited with 0 |
| [renew-appoints-a-stranger](renew-appoints-a-stranger.md) | After a rescue, `ark renew` put back an appointment whose manager's name a stranger had claimed |
| [renew-calls-a-restorable-write-lost](renew-calls-a-restorable-write-lost.md) | `ark renew` said to remove a certificate when only the version before it was missing |
| [renew-cannot-restore-a-sponsors-claim](renew-cannot-restore-a-sponsors-claim.md) | `ark renew` could not put back a sponsor's claim if the public had no quota |
| [renew-delegates-to-a-free-name](renew-delegates-to-a-free-name.md) | After a rescue, `ark renew` delegated a name to a server in a free name |
| [renew-holds-back-a-second-claim](renew-holds-back-a-second-claim.md) | After a rescue, `ark renew` held back the claim of a released name for its server's name, and a stranger took it |
| [renew-includes-a-lost-plan](renew-includes-a-lost-plan.md) | After a rescue, `ark renew` left an entrusted name with no records, for any stranger to manage |
| [renew-releases-a-claimed-name](renew-releases-a-claimed-name.md) | After a rescue that left out a release, `ark claim` exited with 0, and `ark renew` then freed the name |
| [renew-trusts-a-name-that-a-stranger-took](renew-trusts-a-name-that-a-stranger-took.md) | After a rescue, `ark renew` put back a reference to a name that a stranger had claimed meanwhile |
| [renew-undoes-a-later-change](renew-undoes-a-later-change.md) | After a rescue, `ark renew` undid a later change that had needed no record |
| [renew-waits-for-a-released-server](renew-waits-for-a-released-server.md) | After a rescue, `ark renew` refused a saved sale, since an earlier delegation's server was in a released name |
| [renew-waits-in-a-ring](renew-waits-in-a-ring.md) | After a rescue, `ark renew` never put back two claims that had their name servers in each other |
| [repeat-says-nothing-changed](repeat-says-nothing-changed.md) | A repeated command with `--from` exited with 6 although an earlier run had saved its change |
| [repeated-claim-billed-again](repeated-claim-billed-again.md) | A list of claims that was run again was billed again |
| [request-overtakes-the-news](request-overtakes-the-news.md) | A new connection's first answer could come ahead of the server's changes of roster |
| [rescue-bills-a-carried-claim-twice](rescue-bills-a-carried-claim-twice.md) | A claim that a rescue keeps is billed twice if its client had no answer and sends it again |
| [rescue-bills-a-witnessed-draw-twice](rescue-bills-a-witnessed-draw-twice.md) | A rescue during a draw billed claims twice if they were under way when their seat died |
| [rescue-counts-a-stale-survey](rescue-counts-a-stale-survey.md) | A plan counts a survey from a halt that was called off |
| [rescue-in-a-draw-bills-twice](rescue-in-a-draw-bills-twice.md) | A rescue during a draw dropped the waiting claims and kept their price |
| [rescue-leaves-claims-unbilled](rescue-leaves-claims-unbilled.md) | Claims that were drawn while their seat was away went unbilled after a rescue |
| [rescue-loses-unlisted](rescue-loses-unlisted.md) | A saved write whose nine signers are all gone is lost in a rescue, unless its certificate is handed in |
| [rescue-refills-a-quota-from-anothers](rescue-refills-a-quota-from-anothers.md) | After a rescue, a spent quota was refilled out of another's |
| [rescue-refills-allowances](rescue-refills-allowances.md) | A rescue refilled every seat's allowance |
| [rescue-reopens-the-draws](rescue-reopens-the-draws.md) | After a rescue, a registry whose draws were over held another window |
| [rescue-rivals-a-change](rescue-rivals-a-change.md) | A rescue undid a change of roster that was certified as the disks were lost |
| [rescue-sign-warns-too-late](rescue-sign-warns-too-late.md) | `ark rescue sign` told of a change of roster only once other keys were bound to the plan |
| [restart-sends-a-held-bundle](restart-sends-a-held-bundle.md) | A seat that was killed while it held a sponsor's claims back sent them after its restart, and never billed them |
| [restart-spends-anothers-quota](restart-spends-anothers-quota.md) | A restart of an operator took one sponsor's claims out of another's quota |
| [restarted-claim-billed-twice](restarted-claim-billed-twice.md) | A sponsor's claim that was run again during a draw could be billed twice |
| [restored-use-is-overwritten](restored-use-is-overwritten.md) | A backup of today's `use-*` file, put back under a running operator, was written over at the next claim |
| [resumed-job-calls-saved-rows-errors](resumed-job-calls-saved-rows-errors.md) | A job that was resumed on a full disk reported saved transfers as errors |
| [resumed-job-says-nothing-changed](resumed-job-says-nothing-changed.md) | A resumed bulk job exited with 6, though an earlier run had saved rows |
| [retry-with-a-server-says-nothing-written](retry-with-a-server-says-nothing-written.md) | A retry said "nothing was written" of its own saved change, if its name server's name had been released |
| [revert-delegates-to-a-free-name](revert-delegates-to-a-free-name.md) | `ark revert` delegated a name to a server in a name that had no owner |
| [revision-excuses-bad-names](revision-excuses-bad-names.md) | Under revision 2 of the rules, `ark audit` passed a name that the rules forbid |
| [revoked-key-as-in-its-file](revoked-key-as-in-its-file.md) | An operator did not start if revoked_relays had a key as its .pub file has it |
| [revoked-relay-does-not-know](revoked-relay-does-not-know.md) | A revoked relay logged nothing, and went on offering to take writes |
| [revoked-relay-still-counts](revoked-relay-still-counts.md) | Other operators treated a revoked relay as its seat's own until its warrant expired |
| [rivals-in-a-standstill](rivals-in-a-standstill.md) | A name with rival updates could not be read while the log stood still |
| [root-misses-the-note](root-misses-the-note.md) | A rescue that root applied on new disks waited for vouches |
| [root-takes-a-replaced-file](root-takes-a-replaced-file.md) | `ark passphrase` run by root left the key unreadable to its owner |
| [roster-submit-fails-on-a-far-link](roster-submit-fails-on-a-far-link.md) | From a far machine, a change of roster was refused for want of live operators |
| [rot-unseen](rot-unseen.md) | Nothing checked unread pages between starts |
| [rotten-page-hash-convicts](rotten-page-hash-convicts.md) | A blank sector in a temporary file could get an honest operator convicted |
| [saved-claim-called-lost-on-retry](saved-claim-called-lost-on-retry.md) | With a key in an agent, a saved claim exited with 3 if the name changed before the command ended |
| [saved-write-exits-as-usage](saved-write-exits-as-usage.md) | A saved write exited with 2, or with a bare error, if the home failed afterwards |
| [second-move-in-loses-the-log](second-move-in-loses-the-log.md) | After an interrupted copy was moved in on a new machine, the whole copy lost its log |
| [second-rescue-drops-a-restored-name](second-rescue-drops-a-restored-name.md) | A second rescue lost what was saved after a restored write, though its pages were sound |
| [second-rescue-needed](second-rescue-needed.md) | A plan was refused for a false certificate without naming the survey that had it |
| [second-rescue-restores-the-older-write](second-rescue-restores-the-older-write.md) | After a second rescue, `ark renew` put back a write that it had called given up |
| [second-rescue-revives-an-ended-write](second-rescue-revives-an-ended-write.md) | After a second rescue, `ark renew` put back a write that the first had ended, and so ended later ones |
| [second-rescue-revives-old-debts](second-rescue-revives-old-debts.md) | A second rescue emptied allowances that had filled again |
| [short-history-refused-for-good](short-history-refused-for-good.md) | A short history was refused for good while a client read others' long ones |
| [sign-overwrites-a-changed-draft](sign-overwrites-a-changed-draft.md) | `ark sign` overwrote a draft that had changed while it was shown |
| [signing-bind-misses-an-edition](signing-bind-misses-an-edition.md) | A BIND that signs the zone can stay one edition behind until the next |
| [simulated-connections-count-as-files](simulated-connections-count-as-files.md) | Simulated tests failed at random on a machine with many cores |
| [small-headers-exhaust-a-mirror](small-headers-exhaust-a-mirror.md) | Unfinished HTTP requests with many short header lines took a mirror to 2.5 GB |
| [small-mobs](small-mobs.md) | A few dozen addresses could make an operator refuse everybody's histories |
| [small-mobs-stop-gateways](small-mobs-stop-gateways.md) | A few callers of a gateway could have everybody else's claims refused |
| [sound-disk-called-restored](sound-disk-called-restored.md) | A clock that was set back, or a new key that started early, made a sound directory count as lost |
| [spare-without-a-network-does-not-wait](spare-without-a-network-does-not-wait.md) | A spare machine whose network came up late ran beside the first |
| [sponsor-shares-the-queue](sponsor-shares-the-queue.md) | A mob delays a sponsor's claims, and a stranger at its address its new connections |
| [stakeless-claim-stays-frozen](stakeless-claim-stays-frozen.md) | A free name that a rescue by 691265f4 froze stays frozen without a certificate |
| [stakeless-slot-stays-frozen](stakeless-slot-stays-frozen.md) | A version that a rescue by 691265f4 froze stays frozen if it has no certificate |
| [stalled-transfers-never-end](stalled-transfers-never-end.md) | Transfers that nobody read shut a secondary out |
| [statement-needs-the-keys-variable](statement-needs-the-keys-variable.md) | `ark operator statement` failed unless `$CREDENTIALS_DIRECTORY` was set |
| [status-calls-a-holder-mute](status-calls-a-holder-mute.md) | `ark status` and an alert said that a wiped operator in a draw answers no lookups, though it does |
| [status-misses-an-outgoing-operator](status-misses-an-outgoing-operator.md) | `ark status` did not say that an outgoing operator awaited a vouch, while its shard stood still |
| [steady-reader](steady-reader.md) | The test of the steady reader failed now and then, and its eased form missed a regression |
| [stop-waits-for-the-log](stop-waits-for-the-log.md) | A server whose log nobody read seemed not to end on SIGTERM |
| [stranded-operators](stranded-operators.md) | A lying leader could stop the log for 9.6 s by stranding two operators |
| [submit-enacts-the-dropped-draft](submit-enacts-the-dropped-draft.md) | Submitting one change of roster could enact another |
| [survey-moves-a-true-basis](survey-moves-a-true-basis.md) | The simulator's referee took a true basis in a liar's survey for a forgery |
| [suspended-job-wedges-a-tight-home](suspended-job-wedges-a-tight-home.md) | Ctrl-Z in a job made its home unreadable, if the disk had no room for a copy of the database |
| [third-boot-calls-for-a-person](third-boot-calls-for-a-person.md) | An operator that only waited its turn to rejoin called for a vouch |
| [transfer-keeps-the-manager](transfer-keeps-the-manager.md) | After `ark transfer`, the seller's manager still wrote the buyer's records |
| [transfers-exhaust-a-primary](transfers-exhaust-a-primary.md) | Transfers that nobody read took gigabytes of the zone's primary, and kept it from stopping |
| [tsv-with-quotes-refused](tsv-with-quotes-refused.md) | `ark bulk` refused a tab-separated file that had a TXT record in quotes |
| [twenty-ends](twenty-ends.md) | A liar that kept asking to rejoin ended an epoch every 60 checkpoints, for ever |
| [two-jobs-told-saved](two-jobs-told-saved.md) | A killed job and a command with the same `--from` were both told "saved" |
| [uneven-slowness-floods-the-panel](uneven-slowness-floods-the-panel.md) | Honest servers that were slow, and answered out of order, got two to three times the lookups |
| [unread-after-a-restart](unread-after-a-restart.md) | After one reboot, liars could keep a name from being read for some seconds |
| [unread-certificate-loses-its-write](unread-certificate-loses-its-write.md) | After a rescue, a command that could not read a left-out write's certificate took its version |
| [unread-request-told-saved](unread-request-told-saved.md) | After a failed read of the home, two requests were told that they had saved one record |
| [unsent-release-is-sent-later](unsent-release-is-sent-later.md) | `ark submit` said that nothing was sent, and the next command sent it |
| [unsent-tab-bills-a-repeat](unsent-tab-bills-a-repeat.md) | A seat that was killed with a bundle stored but unsent billed claims that another seat had billed |
| [unshown-data-counts-as-seen](unshown-data-counts-as-seen.md) | `ark set` erased data that `ark bulk lookup` had not shown |
| [untagged-claims-unbilled](untagged-claims-unbilled.md) | A lying seat could keep its claims off every statement |
| [unwarranted-relay-stays-ready](unwarranted-relay-stays-ready.md) | A relay whose seat's key has been replaced stays ready |
| [update-log-loosened](update-log-loosened.md) | The log did not name the type of a record that made an update unreadable |
| [update-replayed](update-replayed.md) | A dynamic update that saved nothing could be replayed at a second server |
| [updates-and-claims-rival-left-out-writes](updates-and-claims-rival-left-out-writes.md) | After a rescue, a repeated claim took the version of its own home's saved write |
| [updates-buries-a-write-behind-a-gap](updates-buries-a-write-behind-a-gap.md) | After a rescue, `ark updates` lost its own saved update if the version before it came from another home |
| [updates-hide-a-change-from-watch](updates-hide-a-change-from-watch.md) | In the home of `ark updates`, `ark watch` was silent about a change made elsewhere |
| [updates-leaves-a-gap-in-its-own-home](updates-leaves-a-gap-in-its-own-home.md) | One dynamic update that was saved after its timeout kept `ark renew` from putting back all the later ones |
| [updates-refused-in-a-stall](updates-refused-in-a-stall.md) | Updates were refused long after a needed operator had been slow for a moment |
| [upgrade-drops-a-managed-hold](upgrade-drops-a-managed-hold.md) | The upgrade of an EPP store dropped the hold of a domain that has a plan |
| [upgrade-in-a-draw-convicts](upgrade-in-a-draw-convicts.md) | An upgrade from release 691265f4 during draws could stop checkpoints, and convict honest operators |
| [upgrade-raises-a-false-alert](upgrade-raises-a-false-alert.md) | A rolling restart raised `ArkLeadersChanging` |
| [upgrade-rehearsal-always-fails](upgrade-rehearsal-always-fails.md) | The manual's rehearsal of the upgrade from 691265f4 said that three promises were broken |
| [upgrade-spends-an-idle-quota](upgrade-spends-an-idle-quota.md) | Upgrading a seat while claims were under way could bill them twice, or spend an idle sponsor's quota |
| [upstream-denies-the-alias](upstream-denies-the-alias.md) | An answer through an alias into .ark came with the root's proof that there is no .ark |
| [upstream-ignores-max-ttl](upstream-ignores-max-ttl.md) | With `--upstream`, an answer could carry a week's TTL |
| [urge-stops-a-half-upgraded-log](urge-stops-a-half-upgraded-log.md) | A rejoin could stop all writes while just nine operators had upgraded |
| [verifiers-differ](verifiers-differ.md) | Go was said to refuse saved lookups that JavaScript and Python accept |
| [vouch-takes-a-lost-disk](vouch-takes-a-lost-disk.md) | `ark operator vouch` reported success for an emptied or copied directory |
| [waiting-claim-misses-a-released-server](waiting-claim-misses-a-released-server.md) | A claim that had waited could delegate to a server in a name that anybody could claim |
| [watch-misses-a-manager](watch-misses-a-manager.md) | `ark watch` was silent while a thief took a name's manager |
| [watch-misses-a-theft](watch-misses-a-theft.md) | `ark watch` said nothing of a theft if the home had only added records to the name |
| [watch-skips-a-dismissed-manager](watch-skips-a-dismissed-manager.md) | `ark watch` did not report what a manager had done, if it had been dismissed since the last look |
| [watches-end-the-porter](watches-end-the-porter.md) | A few watchers could end the connections of all of a porter's clients |
| [wide-check-failing-plans](wide-check-failing-plans.md) | Plans of the wide check broke timed promises on crowded cores |
| [wide-judge-excuses](wide-judge-excuses.md) | The wide check's judge had been taught to excuse three things |
| [windows-keys-unguarded](windows-keys-unguarded.md) | On Windows, `ark` did not check who may read a key, and a new key might not outlast a power cut |
| [wipes-in-a-window-stop-the-shard](wipes-in-a-window-stop-the-shard.md) | Disks that were replaced in turn within one draw's window could stop the shard for good |
| [wipes-in-an-adjourned-window](wipes-in-an-adjourned-window.md) | Disks that were replaced in turn within one adjourned window could stop the shard for good |
| [won-name-locked-by-the-allowance](won-name-locked-by-the-allowance.md) | The winner of an interrupted claim could not change the name while allowances were empty |
| [retry-saved-for-a-stranger](retry-saved-for-a-stranger.md) | Go's `Claim` succeeded for a stranger's name, after an earlier call had had no outcome |
| [rescue-lacks-the-next-roster](rescue-lacks-the-next-roster.md) | No rescue could be planned from a roster's last checkpoint, if the change was lost |
| [watch-forgets-where-it-began](watch-forgets-where-it-began.md) | `ark watch --exec` missed a theft if it was restarted before its first report was delivered |
| [proxy-completes-a-cut-download](proxy-completes-a-cut-download.md) | `ark browse` passed a download that was cut on as whole |
| [install-turns-a-later-proxy-off](install-turns-a-later-proxy-off.md) | After `ark browse --install`, Firefox dropped a proxy that the user had set since |
| [audit-alarm-for-a-locked-copy](audit-alarm-for-a-locked-copy.md) | `ark audit --follow` exited with 8 if it could not open its own copy |
| [failing-witness-hides-a-fork](failing-witness-hides-a-fork.md) | A mirror did not log another history at a witness that was failing already |
| [damaged-archive-stops-a-start](damaged-archive-stops-a-start.md) | An operator with a damaged archive could stop soon after a start |
| [base-offered-without-the-history](base-offered-without-the-history.md) | An operator that had lost a file of its archive still vouched for the history |

## Lost writes and wrong answers

| | |
|---|---|
| [seated-but-misled](seated-but-misled.md) | Nine keys that were all still seated gave a name two certificates |
| [second-end-on-a-bad-page](second-end-on-a-bad-page.md) | One retired key and one rotten page gave a name two certificates |
| [laggards-ledger](laggards-ledger.md) | Five seated signers passed for proof that a checkpoint is true |
| [js-name-unchecked](js-name-unchecked.md) | A lying gateway could prove to the JavaScript client that a misspelt name was free |
| [newcomers-log](newcomers-log.md) | A rescue counted a newcomer among the five logs, and went back to an old checkpoint |
| [two-logs](two-logs.md) | One retired key had four honest operators contradict themselves, and give up their memory |
| [revived-mark](revived-mark.md) | Four liars could get two certificates for one slot |
| [old-disks](old-disks.md) | An old disk voted and answered before it had caught up |
| [five-old-disks](five-old-disks.md) | Five restored disks forked the registry |
| [idle-start](idle-start.md) | A start that wrote nothing excused a frame that went blank |
| [last-frame-of-a-term](last-frame-of-a-term.md) | An endorsement was trimmed too soon, and a stale record passed for fresh |
| [outgoing-operator](outgoing-operator.md) | An honest outgoing operator helped liars to pass off a stale record |
| [key-seated-again](key-seated-again.md) | A key that got its seat back spoke for what its stand-in had endorsed |
| [signing-after-a-failure](signing-after-a-failure.md) | After a failed read, an honest operator signed a false list of winners |
| [peers-disk](peers-disk.md) | An operator on a copy of a peer's directory voted at once |
| [second-process](second-process.md) | Following the guide made one key run twice |
| [rescue-symlink](rescue-symlink.md) | A liar's copy of a ledger overwrote the planner's files |
| [mirror-rescue](mirror-rescue.md) | A rescue was planned from checkpoint 0, and said that it gave up nothing |
| [rescue-unsurveyed-change](rescue-unsurveyed-change.md) | A rescue gave up a saved change of roster that a survivor could prove |
| [rescue-outgoing-survey](rescue-outgoing-survey.md) | A rescue refused the survey of an outgoing operator |
| [survey-from-before-a-rescue](survey-from-before-a-rescue.md) | A second rescue brought back what the first had given up, and could lose a later write for it |
| [handed-in-and-ignored](handed-in-and-ignored.md) | A rescue ignored saved lookups, and certificates that did not verify, in silence |
| [primary-empty-zone](primary-empty-zone.md) | One operator's checkpoint 0 made an empty zone, and a clean audit |
| [empty-disk-answers](empty-disk-answers.md) | A server with an empty disk said that no name had ever been claimed |
| [old-mirror-answers](old-mirror-answers.md) | A server on an old disk answered before it had caught up |
| [newer-unicode](newer-unicode.md) | Older tables of Unicode denied names that exist |
| [retry-applied-twice](retry-applied-twice.md) | A retry applied a change twice, and erased another write |
| [page-false-refusal](page-false-refusal.md) | The page said "Nothing was written" of a transfer that was then certified |
| [shared-called-yours](shared-called-yours.md) | A name that a stranger could take alone was called yours |
| [repeated-claim-exit](repeated-claim-exit.md) | A repeated claim that was saved exited with "nothing was changed" |
| [refusal-not-durable](refusal-not-durable.md) | A power cut could bring back a write that was reported as unwritten |
| [page-rewrites-bytes](page-rewrites-bytes.md) | An edit in the page changed lines that were not touched |
| [page](page.md) | The page called imported histories forged, and could be made to forget changes of roster |
| [status-after-power-cut](status-after-power-cut.md) | The first call after a power cut failed at every operator |
| [status-between-keys](status-between-keys.md) | `ark status` called live operators unreachable during a change of key |

## Retired keys

These need keys that have left the roster and are in the attacker's hands.

| | |
|---|---|
| [five-seated-signers](five-seated-signers.md) | Retired keys and one lost disk made every operator take a forged ledger |
| [deceived-in-turn](deceived-in-turn.md) | What wiped operators signed, one after another, added up to a certificate for a theft |
| [forged-grant](forged-grant.md) | Retired keys could forge the grant by which an operator rejoins |
| [grafted-rescue](grafted-rescue.md) | A forged rescue fitted into the true chain of rosters |
| [forged-zone](forged-zone.md) | A zone was made from a ledger that retired keys had forged |
| [rival-change](rival-change.md) | One message pinned a new reader to an old roster for good |
| [forged-mirror](forged-mirror.md) | A mirror kept a ledger that retired keys had forged |
| [sealed-for-an-old-roster](sealed-for-an-old-roster.md) | A new client sealed its claim for a roster that had been replaced |
| [killed-gateway-forgets-roster](killed-gateway-forgets-roster.md) | A gateway that was killed forgot the changes of roster |
| [framed](framed.md) | An honest operator was convicted after losing its disk |

## Halts, freezes and lock-outs

| | |
|---|---|
| [lost-complaint](lost-complaint.md) | With no liar, a dead leader was never replaced |
| [snapshot-bait](snapshot-bait.md) | Four liars could halt all claims with one repeated message |
| [runaway-log](runaway-log.md) | While one operator was down, liars could fill every other's disk and memory |
| [long-log](long-log.md) | After a long time without checkpoints, the registry stayed halted |
| [shunning](shunning.md) | Four liars within their lanes made claims slower without bound |
| [all-keys-changed](all-keys-changed.md) | Once every operator had a new key, the genesis file led nowhere |
| [mob-starves-catch-up](mob-starves-catch-up.md) | A mob that asked for pages kept an operator from coming back |
| [unicode-slip](unicode-slip.md) | A typo in a change of rules stopped every operator for good |
| [unicode-crash-loop](unicode-crash-loop.md) | After a change of Unicode, an operator with an older disk exited at every start |
| [stranded-shard](stranded-shard.md) | Changes of roster could stop a shard for good |
| [eight-replacements](eight-replacements.md) | An operator that was away through eight replacements waited for ever |
| [stalled-races](stalled-races.md) | Four near liars kept a client from every honest seat |
| [refusing-in-turn](refusing-in-turn.md) | Mirrors kept one name unreadable by refusing it in turn |
| [history-withheld](history-withheld.md) | Three mirrors kept a history unreadable |
| [lonely-relays](lonely-relays.md) | Relays that could prove nothing kept a client from the operators |
| [short-deadline](short-deadline.md) | Bad servers kept a reader from the honest operators |
| [stale-between-keys](stale-between-keys.md) | Nothing could be read in an outage that followed a change of key |
| [dead-links](dead-links.md) | A partition went on for half a minute after it had healed |
| [unreadable-sector](unreadable-sector.md) | One unreadable sector stopped every start |
| [rot-in-every-ledger](rot-in-every-ledger.md) | One bad byte in each ledger ended the registry |
| [full-disk-after-damage](full-disk-after-damage.md) | Repair needed room for a second ledger |
| [interrupted-rejoin](interrupted-rejoin.md) | An operator that was killed as it rejoined waited for up to a minute |
| [pending-blocks-name](pending-blocks-name.md) | One pending record blocked every later write to a name |
| [moved-seat-counted](moved-seat-counted.md) | A change was accepted that left too few operators |
| [no-restart-after-panic](no-restart-after-panic.md) | systemd would not restart a service that had panicked |
| [log-gone](log-gone.md) | A server died when the reader of its log went away |
| [one-shard-twice](one-shard-twice.md) | A copied file ran one shard twice, and another not at all |
| [blind-mirror](blind-mirror.md) | A mirror that could prove nothing said that it was ready |
| [container](container.md) | The image had no version, and no temporary directory |
| [dead-fork-pins-the-log](dead-fork-pins-the-log.md) | Votes for an abandoned chain kept the write-ahead log from being trimmed |

## Leaks and exhaustion

| | |
|---|---|
| [saved-guesses](saved-guesses.md) | One lying seat could try a whole dictionary on a sealed claim |
| [list-leaks-claim](list-leaks-claim.md) | `ark list` gave away the name of a claim that had no place yet |
| [history-walk](history-walk.md) | One address could take ten cores of every operator with requests for history |
| [unencodable-version](unencodable-version.md) | One URL closed all of a gateway's connections |
| [unread-replies](unread-replies.md) | Replies that nobody read took a gigabyte of a mirror |
| [history-reflection](history-reflection.md) | One request to a gateway drew 85 MB from the operators |
| [gateway-forgeries](gateway-forgeries.md) | One stranger's forgeries shut a gateway out of every seat |
| [leader-report-rate](leader-report-rate.md) | A lying leader could make each operator hold 400 MiB |
| [signature-flood](signature-flood.md) | One liar could spend six cores of every operator on signatures |
| [invented-prefixes](invented-prefixes.md) | Made-up hashes kept a mirror from showing updated names |
| [costly-zone-data](costly-zone-data.md) | Four kilobytes of zone data took 70 ms to parse |
| [watch-burst](watch-burst.md) | A stranger could stop an operator's loop for 300 ms at will |
| [descriptors](descriptors.md) | A mirror's two listeners took all of its files |
| [local-proxy](local-proxy.md) | Behind a proxy on its own machine, a mirror limited no HTTP caller |
| [warrant-url](warrant-url.md) | A lying seat could aim owners' browsers at any address |
| [page-forged-warrants](page-forged-warrants.md) | One liar froze the page for half a minute |

## Collapse

| | |
|---|---|
| [starved-operator](starved-operator.md) | One operator that was short of processor stopped all claims |
| [slow-link](slow-link.md) | One slow link deposed honest leaders, and an overload was slow to clear |
| [inherited-patience](inherited-patience.md) | Four bad leaders could stop claims for 45 s |
| [updates-in-a-standstill](updates-in-a-standstill.md) | Updates stopped 9 s after the log did |

## Found while fixing

Some of these were faults of a first fix, and were never in d98578b.

| | |
|---|---|
| [same-version-as-a-rescue](same-version-as-a-rescue.md) | What a rescue gave up still verified, if a lost change had had its version |
| [handover-to-a-rescue](handover-to-a-rescue.md) | An operator took part under a rescue's roster from a checkpoint of before it |
| [log-lost-while-running](log-lost-while-running.md) | An operator resumed from a log that had lost its end |
| [other-shards-log](other-shards-log.md) | An operator took another shard's write-ahead log for its own memory |
| [rescue-forged-chain](rescue-forged-chain.md) | Retired keys could deceive a rescue's plan |
| [survey-emptied](survey-emptied.md) | One damaged frame emptied a survey |
| [judged-too-soon](judged-too-soon.md) | The Go client kept what retired keys had told it |
| [claim-on-an-old-release](claim-on-an-old-release.md) | A claim could be called saved on a release that retired keys had shown |
| [fork-after-a-rescue](fork-after-a-rescue.md) | The Go client kept to a forged branch that began just after a rescue |
| [cached-across-a-fork](cached-across-a-fork.md) | A DNS gateway answered from its cache after it had seen a fork |
| [stale-from-relays-only](stale-from-relays-only.md) | A stale lookup never asked an operator that had relays |
| [stale-cut-short](stale-cut-short.md) | One liar could cut a stale lookup short |
| [watch-across-rescue](watch-across-rescue.md) | `ark watch` was silent across a rescue |
| [old-requests](old-requests.md) | Liars could use old requests to rejoin to take five operators' memory |
| [endless-epochs](endless-epochs.md) | Four liars could stop all writes by ending one epoch after another |
| [baited-out-of-every-epoch](baited-out-of-every-epoch.md) | Four liars could stop all claims by keeping one operator out of every epoch |
| [sector-in-every-ledger](sector-in-every-ledger.md) | A bad sector in each ledger ended the registry |
| [page-in-another-place](page-in-another-place.md) | A page in another's place, in every ledger, was not mended |
| [apply-over-itself](apply-over-itself.md) | `ark rescue apply` gave up its own pages, and then blamed the copy |
| [late-replies-counted](late-replies-counted.md) | Late replies to one download counted for the next |
| [slips-in-a-roster](slips-in-a-roster.md) | Other slips in a change of roster could stop the registry |
| [apply-halts-again](apply-halts-again.md) | A wrong `--ledger` left an operator halted, and `apply` then refused it |
| [siege](siege.md) | The siege, on one machine |
| [feigned-promptness](feigned-promptness.md) | Liars could feign a quick network, and so stall a slow one |
| [deceived-above-a-rescue](deceived-above-a-rescue.md) | An operator that was deceived above a rescue did not return |
| [outgoing-never-retires](outgoing-never-retires.md) | An outgoing operator could wait for ever to be told that it was done |
| [retired-at-the-wrong-time](retired-at-the-wrong-time.md) | An operator could come out of retirement, or stay in it while it was needed |
| [wrong-operator-replaced](wrong-operator-replaced.md) | `--replace` could pick another operator than the one that was named |
| [forged-claims](forged-claims.md) | Eight forgers kept an honest claim from any outcome |
| [shed-for-good](shed-for-good.md) | Four liars and one full seat had every write shed |
| [mob-on-a-narrow-window](mob-on-a-narrow-window.md) | A small mob could shut the desks while their windows were narrow |
| [start-clears-6-gib](start-clears-6-gib.md) | A start could touch 6 GiB of memory |
| [recap-floods-the-leader](recap-floods-the-leader.md) | A leader that reconnected was sent the whole backlog by everyone |
| [dns-unlimited](dns-unlimited.md) | A DNS gateway had no limit for a source that showed its address |
| [shared-dns-budget](shared-dns-budget.md) | One network could spend the DNS budget that all strangers share |
| [gateway-places](gateway-places.md) | A few callers could hold all of a gateway's places, or draw a whole history |
| [large-replies](large-replies.md) | Large records and pages cost no more than small ones |
| [private-glue](private-glue.md) | An owner could aim the resolver at its own network |
| [python-old-version](python-old-version.md) | The Python verifier could talk to no server |
| [status-asks-once](status-asks-once.md) | One stall made a healthy registry look dead |
| [repeated-add-lost](repeated-add-lost.md) | A repeated `ark add` whose record had lost was not made again |
| [halted-again](halted-again.md) | After a repeated halt, `apply` and `run` each pointed to the other |
| [at-after-sleep](at-after-sleep.md) | `ark claim --at` was late by as long as the machine was suspended |
| [at-clock-set-back](at-clock-set-back.md) | `ark claim --at` gave up before the stroke if the clock was set back |
| [operator-name-taken](operator-name-taken.md) | `ark roster propose` accepted a newcomer with another seat's name |
| [fat-stick](fat-stick.md) | No new file could be written to a FAT stick |
| [untrue-lines](untrue-lines.md) | Lines of the operator's guide were untrue |
| [test-page-by-chance](test-page-by-chance.md) | `TestPage` could fail by chance |

## Found in later rounds

Most of these came of [attacks on the fixes](../attacks-on-the-fixes.md), and some were faults of a cure.

| | |
|---|---|
| [past-the-keep](past-the-keep.md) | Four old directories that the machine could have recognised, and did not |
| [other-registrys-log](other-registrys-log.md) | An operator took another registry's write-ahead log for its own memory |
| [refusing-after-a-failure](refusing-after-a-failure.md) | After a failed read, an honest operator refused for good a claim that had won |
| [forgery-counts-as-seen](forgery-counts-as-seen.md) | A version that retired keys had made up went on counting as seen |
| [recall-refused](recall-refused.md) | The HTTP API could call a saved update refused |
| [claim-on-retired-keys](claim-on-retired-keys.md) | The JavaScript client could call a claim saved on a certificate that it knew to be retired |
| [cached-across-a-suspension](cached-across-a-suspension.md) | A DNS gateway answered from its cache after the machine had slept |
| [framed-on-a-forged-chain](framed-on-a-forged-chain.md) | What an operator signed on a forged chain of rosters convicted it on the true one |
| [framed-with-its-own-vote](framed-with-its-own-vote.md) | An honest operator was convicted with the help of its own vote |
| [twin-of-a-rescue](twin-of-a-rescue.md) | A twin of a true rescue got an honest operator convicted |
| [padded-change](padded-change.md) | Retired keys could pad a true change of roster, for good |
| [checkpoint-in-every-ledger](checkpoint-in-every-ledger.md) | One bad byte in each operator's checkpoint stopped the registry until a rescue |
| [five-snapshots](five-snapshots.md) | Five machines that went back to snapshots at once forked the registry |
| [scorning-liars](scorning-liars.md) | A rush collapsed for good beside liars who marked nothing good |
| [trickled-pages](trickled-pages.md) | Liars could dole out the whole ledger to an operator that was catching up |
| [one-bait-after-another](one-bait-after-another.md) | Liars could keep an operator behind with one bait after another |
| [slow-servers-in-turn](slow-servers-in-turn.md) | Four liars could take turns to keep one page, for up to 80 s |
| [earlier-servers-counted](earlier-servers-counted.md) | A bait could hold an operator for 20 s, and not 10 |
| [newer-than-the-pulses](newer-than-the-pulses.md) | A newcomer could take every checkpoint for bait |
| [displaced-claims](displaced-claims.md) | A mob could keep every larger claim out, and one liar could let a mob keep out any |
| [lulled-in-a-standstill](lulled-in-a-standstill.md) | Liars could hold up a chosen update for as long as the log stood still |
| [pinned-by-a-release](pinned-by-a-release.md) | One liar could make the write-ahead logs of others grow without end |
| [resuming-for-ever](resuming-for-ever.md) | An operator that only ever resumed never trimmed its write-ahead log |
| [endless-confession](endless-confession.md) | A liar could keep every operator busy with evidence against itself |
| [uncharged-answers](uncharged-answers.md) | A DNS answer that was too large to send cost its asker nothing |
| [compressed-answers](compressed-answers.md) | Long names made a DNS answer costly, and compression made it cheap |
| [unread-dns-replies](unread-dns-replies.md) | Replies that nobody read could take gigabytes of a DNS gateway |
| [oversized-buffers](oversized-buffers.md) | A small DNS reply that waited to be read held a large buffer |
| [stream-of-false-changes](stream-of-false-changes.md) | One server could take a core of every Go client that was connected to it |
| [withheld-outcomes](withheld-outcomes.md) | One seat could make each of a client's writes take two seconds |
| [dialling-for-a-proof](dialling-for-a-proof.md) | New clients that waited for a proof of the roster made those proofs slower |
| [other-command-called-saved](other-command-called-saved.md) | A new command was taken for a repetition, and called saved |
| [rescue-past-unreadable-checkpoints](rescue-past-unreadable-checkpoints.md) | A rescue silently gave up writes that every operator still had |
| [updates-lost-disk](updates-lost-disk.md) | `ark updates` on an empty or old disk applied an update twice |
| [comment-lost-with-a-ttl](comment-lost-with-a-ttl.md) | A dynamic update dropped the comment on another record's line |
| [retired-too-soon](retired-too-soon.md) | The runbook's change of key could halt a shard |
| [edit-applied-twice](edit-applied-twice.md) | A scripted `ark edit` that was run again made its change twice |
| [going-back](going-back.md) | Going back to d98578b could stop the registry, then or at the next upgrade |
| [hanging-up-on-the-truth](hanging-up-on-the-truth.md) | An operator with a rival change hung up on the peers that could correct it |
| [apply-crash-called-restore](apply-crash-called-restore.md) | A crash in `ark rescue apply` was taken for a restore |
| [prepared-called-restored](prepared-called-restored.md) | A directory that was prepared for a new key was called a restored copy, and a handover halted the shard |
| [starting-called-restored](starting-called-restored.md) | `ark operator vouch` called the directory of a starting operator a restored copy |
| [serial-reused](serial-reused.md) | Two zones had one serial, and a secondary stayed wrong |
| [claim-repeated](claim-repeated.md) | A repeated claim took back a released name, or was called lost |
| [capital-sharp-s](capital-sharp-s.md) | The page and the command took one spelling for two names |
| [partial-zone-file](partial-zone-file.md) | A killed `ark zone --out` left part of a zone |
| [watch-skipped-versions](watch-skipped-versions.md) | `ark watch` never went back for the versions that it had skipped |
| [forged-under-a-rival](forged-under-a-rival.md) | An operator that was deceived under a rival change never returned |
| [failure-taken-for-a-stop](failure-taken-for-a-stop.md) | A server that failed could exit as if it had been told to stop |
| [shortened-wait](shortened-wait.md) | Shortening the wait to rejoin made it longer |
| [second-import](second-import.md) | A second import silently took the place of the first |
| [apply-under-another-change](apply-under-another-change.md) | `ark rescue apply` called an operator's rosters those of another registry |
| [audit-ignores-rosters](audit-ignores-rosters.md) | `ark audit` could not audit a directory of a later roster while the registry was down |
| [two-ends](two-ends.md) | An outgoing key could end its epoch a second time, and the new roster then certify a theft |
| [lone-rival](lone-rival.md) | One retired key could pin a reader to a rival of the newest change of roster |
| [framed-laggards](framed-laggards.md) | One retired key could get operators convicted that had only been cut off |
| [misled-laggards](misled-laggards.md) | Four operators that one retired key had misled did not return |
| [dropped-replacement](dropped-replacement.md) | Operators that had certified a replacement which was signed and dropped stayed out. What is left takes five faulty keys |
| [leader-with-one-darling](leader-with-one-darling.md) | A leader that served only one honest operator stayed, and delayed claims by more than 250 ms |
| [leaving-a-rival](leaving-a-rival.md) | An operator that gave up a rival roster could lose its memory, or stay out. What is left takes five faulty keys |
| [trimmed-between-leaps](trimmed-between-leaps.md) | A log that lost its end after two leaps passed for a whole memory |
| [statement-hid-new-fields](statement-hid-new-fields.md) | An optional field in a statement broke the rehearsal of a rolling upgrade |
| [one-block-for-each-recap](one-block-for-each-recap.md) | An operator that had fallen behind drew one block for each recap |
| [shorter-checkpoint](shorter-checkpoint.md) | A deceived operator stopped when it was shown a later checkpoint with fewer pages |
| [repeated-leaps](repeated-leaps.md) | A deceived operator stored the same false pages again and again |
| [asked-once](asked-once.md) | Four liars could stop a shard for good with one bundle |
| [fifth-holder](fifth-holder.md) | Around a change of key, laggards took the only checkpoint that there was for bait |
| [saved-claim-called-lost](saved-claim-called-lost.md) | A paused claim that was saved exited with the code for "lost" |
| [challenge-replayed](challenge-replayed.md) | A lookup with a challenge called a replayed answer fresh |
| [import-origin-twice](import-origin-twice.md) | An import applied an `$ORIGIN` with no final dot twice |
| [old-peers](old-peers.md) | An operator that was waiting to vote kept the old keys for its peers after a rescue |
| [unstamped-backups](unstamped-backups.md) | Backups from before the first start of this build could fork the registry |
| [salvage-stops-at-a-header](salvage-stops-at-a-header.md) | A rescue lost the writes beyond one bad bit in a page's length |
| [empty-rosters](empty-rosters.md) | One bad bit in a file of no rosters stopped an operator at every start |
| [false-tree](false-tree.md) | A forged checkpoint with a false tree of names stopped a deceived operator |
| [nine-empty-disks](nine-empty-disks.md) | Nine operators with empty disks vouched that no name had ever been claimed |
| [old-copy-in-a-rescue](old-copy-in-a-rescue.md) | A ledger from before an earlier rescue made a plan give up a saved claim |
| [retired-with-a-seat](retired-with-a-seat.md) | A retired operator whose key was given another seat stayed retired |
| [slow-disk-never-returns](slow-disk-never-returns.md) | A wiped operator with a very slow disk never asked to be let back in |
| [history-on-a-slow-link](history-on-a-slow-link.md) | Over a slow link a history could never be read, nor a released name claimed |
| [saved-into-a-closed-pipe](saved-into-a-closed-pipe.md) | After `ark add \| head -1`, the same command said "Saved" and wrote nothing |
| [repeated-or-new](repeated-or-new.md) | A client could not always tell a repeated write from a new one |
| [repeated-from](repeated-from.md) | A saved change with `--from` was called lost when it was run again |
| [orphan-repeated](orphan-repeated.md) | A write that followed one which a rescue gave up had an unknown outcome for ever |
| [audit-warning-not-in-json](audit-warning-not-in-json.md) | `ark audit --json` left out that its rosters might be forged |
| [made-up-theft](made-up-theft.md) | One liar could have a rescue's plan list any slot as it would a theft |
| [unreadable-update](unreadable-update.md) | A dynamic update that could not be read was answered as a query, and not logged |
| [stale-rival-pulse](stale-rival-pulse.md) | A laggard that left a rival roster lost its memory to a pulse in its queue |
| [js-saved-called-lost](js-saved-called-lost.md) | The JavaScript library called a write lost that it had saved |
| [same-number-end](same-number-end.md) | A second end with the number of the true one got four honest operators convicted |
| [drafted-twin](drafted-twin.md) | `ark submit` called a claim saved on the strength of an old one |
| [page-forgets-the-unknown](page-forgets-the-unknown.md) | The page forgot two writes whose outcome was not known |
| [add-passed-over](add-passed-over.md) | `ark add` passed over a TTL, and a part of a text, in silence |
| [never-shown](never-shown.md) | Misled laggards whose numbers looked ordinary were never shown the truth |
| [import-later-origin](import-later-origin.md) | An import took a later `$ORIGIN` for the domain of the whole file |
| [page-resend-undoes-release](page-resend-undoes-release.md) | The page's "Send it again" undid a release |
| [root-replaces-a-lock](root-replaces-a-lock.md) | A command that ran as root could replace a directory that another had locked |
| [whole-chain-announced](whole-chain-announced.md) | A client announced a change of roster with the whole chain |
| [there-and-back](there-and-back.md) | An operator that was led to a rival roster and back forgot its votes |
| [js-claim-called-refused](js-claim-called-refused.md) | A JavaScript claim that had left could be called refused |
| [old-pulse](old-pulse.md) | Two new fields kept this build from taking turns with the one before |
| [rotten-forgery](rotten-forgery.md) | A misled operator with a damaged ledger did not return |
| [silent-gathering](silent-gathering.md) | An operator that waited for its peers at a handover logged nothing |
| [python-not-ready](python-not-ready.md) | The Python verifier gave up on servers that were not yet ready |
| [crash-in-a-handover](crash-in-a-handover.md) | One crash kept an outgoing key from retiring, while the shard waited for its successor |
| [handover-under-a-rival](handover-under-a-rival.md) | A handover that was signed under a rival roster kept four operators out for good |
| [python-addresses](python-addresses.md) | One bad address crashed the Python verifier, and it did not follow operators that had moved |
| [held-updates-unbounded](held-updates-unbounded.md) | One narrow secret made `ark updates` take gigabytes |
| [home-roster-goes-back](home-roster-goes-back.md) | A paused command took its home back to an older roster |
| [slow-claim](slow-claim.md) | A slow claim undid a release, or was called lost |
| [root-locks-owner-out](root-locks-owner-out.md) | A gateway that ran as root locked a home's owner out |
| [note-gone-before-told](note-gone-before-told.md) | A command that was killed as it told of its earlier run let the next make the change again |
| [tabs-roster-goes-back](tabs-roster-goes-back.md) | One tab of the page could erase the roster that another had stored |
| [apply-under-two-changes](apply-under-two-changes.md) | `ark rescue apply` gave no way out to an operator under two changes that were given up |
| [random-plan](random-plan.md) | The same files gave different plans of a rescue, and a liar's page could outrank a true one |
| [laggards-in-a-rescue](laggards-in-a-rescue.md) | A rescue gave a saved name to a thief, unlisted, on the word of a retired key and misled laggards |
| [moved-too-soon](moved-too-soon.md) | A change of address halted the registry with nine honest operators up |
| [resumed-update-overtaken](resumed-update-overtaken.md) | A resumed update said "Saved", and not that others had written since |
| [another-log-in-place](another-log-in-place.md) | A backup that was copied into the log of an empty start could fork the registry |
| [pointer-bomb](pointer-bomb.md) | A stranger's compression pointers took gigabytes on every DNS port |
| [costly-replies](costly-replies.md) | One reply from an owner's server cost the resolver 14 s of processor, or hundreds of megabytes |
| [replies-add-up](replies-add-up.md) | Replies that were each within their bounds took the resolver to gigabytes |
| [honest-replies-altered](honest-replies-altered.md) | The resolver dropped backslashes from URI and CAA records, and refused a few honest answers |
| [early-update-copied](early-update-copied.md) | An update that was refused as far too early was applied when somebody sent a copy |
| [edited-claim-called-lost](edited-claim-called-lost.md) | A saved claim exited with 3 when it was run again after an edit from the same home |
| [records-served-altered](records-served-altered.md) | Three rare kinds of record were saved, and served otherwise than they were written |
| [upgrade-called-off](upgrade-called-off.md) | An upgrade that was called off stopped the registry at the next one |
| [import-over-pages](import-over-pages.md) | An import overwrote pages that had lost their checkpoint |
| [empty-called-up-to-date](empty-called-up-to-date.md) | `ark status` called operators without ledgers up to date |
| [pages-cut-while-open](pages-cut-while-open.md) | A server exited when its file of pages was cut short while it ran |
| [spoiled-opening](spoiled-opening.md) | Stray bytes in the file `opening` kept an operator from starting |
| [one-owner-fills-the-wants](one-owner-fills-the-wants.md) | One owner could keep a mirror from showing names that had just been updated |
| [ttl-not-served](ttl-not-served.md) | `ark add` saved a TTL that was not served |
| [pending-forgotten-on-a-full-disk](pending-forgotten-on-a-full-disk.md) | On a full disk a command forgot another's pending write, which was then made twice |
| [given-up-write-hidden](given-up-write-hidden.md) | After a rescue the owner's commands hid a write that was given up, or called it saved |
| [new-epoch-is-no-sign](new-epoch-is-no-sign.md) | The runbook had an outgoing key stopped too soon, which halted the shard |
| [draft-saved-after-a-rescue](draft-saved-after-a-rescue.md) | `ark submit` called a claim saved that it knew a rescue to have given up |
| [chain-too-long-to-send](chain-too-long-to-send.md) | A chain of over 4,096 changes of roster could not be sent |
| [told-by-nobody](told-by-nobody.md) | An operator whose peers had all moved was told of it by nobody |
| [genesis-mirrors-ignored](genesis-mirrors-ignored.md) | Audits, zones and mirrors ignored the mirrors of the genesis file |
| [python-asks-once](python-asks-once.md) | The Python verifier stopped at 4,096 changes of roster |
| [race-detector-crash](race-detector-crash.md) | The race detector crashed by chance in tests on a simulated clock |
| [led-back](led-back.md) | One retired key led four operators back into an epoch that they had left, and they gave up their memory |
| [unsigned-header](unsigned-header.md) | An operator gave up its memory for a header that nobody had signed |
| [evidence-behind-relays](evidence-behind-relays.md) | `ark evidence` did not get past a silent relay, and took liars' word that there was none |
| [chain-from-every-server](chain-from-every-server.md) | After many changes of roster a client on a slow link could do nothing |
| [late-signature](late-signature.md) | A saved draft was called lost once a further holder had signed it |
| [from-zero](from-zero.md) | `--from 0` switched the check of the version off |
| [edited-in-place](edited-in-place.md) | The Go client called an edit done that was made in the record itself |
| [semicolon-in-caa](semicolon-in-caa.md) | A semicolon cut a CAA record short without a warning |
| [ttl-lost-with-first-line](ttl-lost-with-first-line.md) | Removing a set's first record changed the TTL of the rest |
| [chain-with-every-reply](chain-with-every-reply.md) | The JavaScript client fetched every change of roster with every reply |
| [emoji-never-refused](emoji-never-refused.md) | A JavaScript claim of an emoji name never had an outcome |
| [outgoing-not-halted](outgoing-not-halted.md) | A rescue counted a newcomer as halted while the old roster went on saving writes |
| [largest-numbers](largest-numbers.md) | Retired keys stopped an operator with a number that could not be encoded |
| [late-calls](late-calls.md) | In a process that was short of processors, calls ended seconds after their deadline |
| [twin-of-the-first-change](twin-of-the-first-change.md) | One liar could make every plan of a rescue panic |
| [restart-with-a-certificate](restart-with-a-certificate.md) | A liar's copy of the ledger kept a rescued registry from starting |
| [block-out-of-order](block-out-of-order.md) | A forged block whose reports were out of order crashed an operator |
| [plan-of-an-earlier-halt](plan-of-an-earlier-halt.md) | The plan of a rescue that was called off could be signed later, and lost every write since |
| [rescue-on-a-new-machine](rescue-on-a-new-machine.md) | After a rescue on a new machine the operator could not reach its data directory |

## Found while protocol 4 was being built

These came of [an attack on its new rules](../attack-on-restarts-and-the-race.md).

| | |
|---|---|
| [withdrawn-code-from-a-backup](withdrawn-code-from-a-backup.md) | A restored EPP gateway published a withdrawn transfer code |
| [redeemed-name-keeps-its-manager](redeemed-name-keeps-its-manager.md) | A registrar still decided what a redeemed name resolved to |
| [watch-from-an-unread-home](watch-from-an-unread-home.md) | `ark watch` passed over changes if its home could not be read |
| [go-program-forgets-rosters](go-program-forgets-rosters.md) | A Go program trusted retired keys again after a restart |
| [repeated-xml-declaration](repeated-xml-declaration.md) | A small EPP frame could fill the gateway's memory |
| [epp-against-its-rfcs](epp-against-its-rfcs.md) | Some replies of the EPP gateway were not those of the RFCs |
| [suspended-bulk-command](suspended-bulk-command.md) | A suspended bulk command held up the other commands of its home |
| [seats-behind-in-turn](seats-behind-in-turn.md) | An edit gave up while the operators restarted in turn |
| [name-asked-twice](name-asked-twice.md) | After a short outage, an HTTP lookup could come with a proof that did not verify |
| [recaps-spent-on-connecting](recaps-spent-on-connecting.md) | A restarted operator was two seconds behind, and held up its clients' outcomes |
| [behind-after-a-restart](behind-after-a-restart.md) | A restarted operator took claims before it could give their outcomes |
| [unsigned-log](unsigned-log.md) | A disk from before a key's first start voted again, with nobody's word |
| [key-returns](key-returns.md) | A key that came back to its first machine voted beside its own votes |
| [gate-forgotten](gate-forgotten.md) | A restart could forget the gate, in a shard whose reports had had no clock |
| [liars-window](liars-window.md) | Liars could have the window of a draw to themselves while one honest operator was away |
| [misdealt-window](misdealt-window.md) | Misdealt envelopes held up a draw |
| [lured-and-paid-again](lured-and-paid-again.md) | A liar could make several seats pay for one claim |
| [lookup-holds-a-core](lookup-holds-a-core.md) | A damaged image could stop an operator's fold for good |
| [update-behind-a-draw](update-behind-a-draw.md) | A client's claims for a draw could hold up its updates |
| [stalled-change](stalled-change.md) | Liars could keep a replaced roster's checkpoints recent, so that newcomers sealed for it |
| [own-grant-forgotten](own-grant-forgotten.md) | Liars could make a restart look like a spare machine, so that the registry waited for a person |
| [epochs-end-in-a-rush](epochs-end-in-a-rush.md) | Liars who end epochs have much of a landrush refused |
| [killed-twice-while-rejoining](killed-twice-while-rejoining.md) | Beside four liars, an operator that is killed twice while it rejoins may need a person |
| [rigged-race](rigged-race.md) | A lying leader stayed in office while it added over a second to every claim |
| [old-envelope-refused](old-envelope-refused.md) | A liar's envelope could stop the fold after the upgrade |
| [false-column-in-a-draw](false-column-in-a-draw.md) | One false column of shares could hold up a whole draw |
| [own-spoilt-bundle](own-spoilt-bundle.md) | After a restart, a seat relied on its own bundle of a spoilt copy |
| [mended-peer-disbelieved](mended-peer-disbelieved.md) | One false share barred an operator's shares until the epoch ended |
| [lanes-full-of-small-bundles](lanes-full-of-small-bundles.md) | An operator that had paused never caught up with a busy seat's updates |
| [feigned-standstill](feigned-standstill.md) | Beside a slow link, liars can have an honest leader deposed |
| [old-vouch-in-a-spares-life](old-vouch-in-a-spares-life.md) | An old vouch, or a shared boot, let an operator vote in a spare's life |
| [check-ignores-the-archive](check-ignores-the-archive.md) | `ark operator check` called a configuration good whose archive would stop the start |
| [statement-keeps-a-lost-sheet](statement-keeps-a-lost-sheet.md) | An operator that stayed out of a rescue billed claims that the rescue had lost |
| [two-processes-in-one-life](two-processes-in-one-life.md) | A new directory took up the life of a spare with the same key |
