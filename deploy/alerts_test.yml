# promtool test rules deploy/alerts_test.yml
# Each operator here has one thing wrong with it, or only seems to.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'ark_operator_disk_free_bytes{instance="filling", dir="data"}', values: 1000000000000-60000000x30}
      - {series: 'ark_operator_disk_free_bytes{instance="roomy", dir="data"}', values: 1000000000000-30000000x30}
      - {series: 'ark_operator_disk_free_bytes{instance="full", dir="archive"}', values: 4000000000x30}
      - {series: 'ark_operator_history_missing_bytes{instance="newcomer"}', values: 9000000-1000x30}
      - {series: 'ark_operator_history_missing_bytes{instance="roomy"}', values: 9000000x10 0x19}
      - {series: 'ark_operator_archive_silent_seconds{instance="hung"}', values: 0+60x30}
      - {series: 'ark_operator_archive_silent_seconds{instance="roomy"}', values: 4x30}
      - {series: 'ark_operator_opening{instance="stuck"}', values: 1x30}
      - {series: 'ark_operator_opening{instance="roomy"}', values: 1 0x29}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ArkDiskFilling", instance="filling"}', value: 1}
          - {labels: '{alertname="ArkDiskFilling", instance="full"}', value: 1}
          - {labels: '{alertname="ArkHistoryMissing", instance="newcomer"}', value: 1}
          - {labels: '{alertname="ArkArchiveHung", instance="hung"}', value: 1}
          - {labels: '{alertname="ArkOperatorDown", instance="stuck"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'ark_operator_lane_bytes_total{instance="any", seat="3"}', values: 0+60000000x10}
      - {series: 'ark_operator_lane_bytes_total{instance="any", seat="4"}', values: 0+600000x10}
      - {series: 'ark_operator_budget_left_ratio{instance="any", seat="5", kind="update"}', values: 0.4x10}
      - {series: 'ark_operator_budget_left_ratio{instance="any", seat="6", kind="claim"}', values: 0.9x10}
    promql_expr_test:
      - expr: count by (alertname, seat) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ArkSeatFillingLedger", seat="3"}', value: 1}
          - {labels: '{alertname="ArkBudgetScarce", seat="5"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'ark_operator_state{instance="waiting", state="recovering"}', values: 1x20}
      - {series: 'ark_operator_catch_up_bytes_total{instance="waiting"}', values: 0x20}
      - {series: 'ark_operator_state{instance="fetching", state="recovering"}', values: 1x20}
      - {series: 'ark_operator_catch_up_bytes_total{instance="fetching"}', values: 0+1000x20}
      - {series: 'ark_operator_awaits{instance="booted", what="vouch"}', values: 1x20}
      - {series: 'ark_operator_awaits{instance="booted", what="true-end"}', values: 0x20}
      - {series: 'ark_operator_awaits{instance="newcomer", what="true-end"}', values: 1x20}
      - {series: 'ark_operator_awaits{instance="outdated", what="upgrade"}', values: 1x20}
      - {series: 'ark_operator_awaits{instance="rejoined", what="vouch"}', values: 1x12 0x7}

      - {series: 'ark_operator_waiting_writes{instance="cut-off"}', values: 3x20}
      - {series: 'ark_operator_due_total{instance="cut-off"}', values: 7x20}
      - {series: 'ark_operator_state{instance="idle", state="live"}', values: 1x20}
      - {series: 'ark_operator_waiting_writes{instance="idle"}', values: 0x20}
      - {series: 'ark_operator_due_total{instance="idle"}', values: 7x20}
      - {series: 'ark_operator_checkpoint{instance="idle"}', values: 0+60x20}
      - {series: 'ark_operator_state{instance="stuck", state="live"}', values: 1x20}
      - {series: 'ark_operator_waiting_writes{instance="stuck"}', values: 3x20}
      - {series: 'ark_operator_due_total{instance="stuck"}', values: 0+60x20}
      - {series: 'ark_operator_checkpoint{instance="stuck"}', values: 7x20}
      - {series: 'ark_operator_checkpoint{instance="fetching"}', values: 7x20}

      - {series: 'ark_operator_state{instance="lonely", state="live"}', values: 1x20}
      - {series: 'ark_operator_present{instance="lonely"}', values: 9x20}
      - {series: 'ark_operator_bundled_total{instance="flooded"}', values: 0+60x20}
      - {series: 'ark_operator_refusals_total{instance="flooded", why="overloaded"}', values: 0+6000x20}
      - {series: 'ark_operator_bundled_total{instance="rationed"}', values: 0+60x20}
      - {series: 'ark_operator_refusals_total{instance="rationed", why="no-allowance"}', values: 0+6000x20}

      - {series: 'ark_operator_roster_version{instance="changing"}', values: 2x20}
      - {series: 'ark_operator_epoch_roster_version{instance="changing"}', values: 1x20}
      - {series: 'ark_operator_roster_version{instance="idle"}', values: 2x20}
      - {series: 'ark_operator_epoch_roster_version{instance="idle"}', values: 2x20}
      - {series: 'ark_operator_epoch_closing{instance="closing"}', values: 1x20}
      - {series: 'ark_operator_epoch_closing{instance="idle"}', values: 0x18 1 1}
      - {series: 'ark_operator_memory_lost{instance="wiped"}', values: 0x18 1 1}
      - {series: 'ark_operator_state{instance="needed", state="live"}', values: 1x20}
      - {series: 'ark_operator_unproven{instance="needed"}', values: 1x20}
      - {series: 'ark_operator_unproven{instance="fetching"}', values: 1x20}
      - {series: 'ark_operator_unproven{instance="idle"}', values: 0x18 1 1}
      - {series: 'ark_operator_unproven{instance="rejoined"}', values: 1x12 0x7}
      - {series: 'ark_operator_resumptions_total{instance="rejoined"}', values: 0+5x12 60x7}
      - {series: 'ark_operator_unproven{instance="small"}', values: 0x20}

      - {series: 'ark_operator_views_ended_total{instance="slow-network", why="late"}', values: 0+1x20}
      - {series: 'ark_operator_views_ended_total{instance="four-liars", why="late"}', values: 0x12 4x8}
      - {series: 'ark_operator_views_ended_total{instance="upgraded", why="leaving"}', values: 0+1x20}
      - {series: 'ark_operator_resumptions_total{instance="small"}', values: 0+1x20}
      - {series: 'ark_operator_resumptions_total{instance="restarted"}', values: 0x12 1x8}
      - {series: 'ark_operator_lane_waiting_bytes{instance="swamped", seat="3"}', values: 0x5 5000000x15}
      - {series: 'ark_operator_lane_waiting_bytes{instance="peaky", seat="3"}', values: 0x17 5000000 0 5000000}
      - {series: 'ark_operator_link_up{instance="firewalled", seat="3"}', values: 0x20}
      - {series: 'ark_operator_link_up{instance="idle", seat="3"}', values: 1x17 0x3}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ArkEpochNotEnding", instance="changing"}', value: 1}
          - {labels: '{alertname="ArkEpochNotEnding", instance="closing"}', value: 1}
          - {labels: '{alertname="ArkOperatorLostMemory", instance="wiped"}', value: 1}
          - {labels: '{alertname="ArkLeadersChanging", instance="slow-network"}', value: 1}
          - {labels: '{alertname="ArkOperatorNotLive", instance="waiting"}', value: 1}
          - {labels: '{alertname="ArkOperatorNotGranted", instance="needed"}', value: 1}
          - {labels: '{alertname="ArkWritesStalled", instance="cut-off"}', value: 1}
          - {labels: '{alertname="ArkCheckpointsStalled", instance="stuck"}', value: 1}
          - {labels: '{alertname="ArkLittleMargin", instance="lonely"}', value: 1}
          - {labels: '{alertname="ArkOperatorRefusing", instance="flooded"}', value: 1}
          - {labels: '{alertname="ArkOperatorFallingBehind", instance="small"}', value: 1}
          - {labels: '{alertname="ArkLaneBackedUp", instance="swamped"}', value: 1}
          - {labels: '{alertname="ArkLinkDown", instance="firewalled"}', value: 1}
          - {labels: '{alertname="ArkOperatorAwaitsVouch", instance="booted"}', value: 1}
          - {labels: '{alertname="ArkOperatorAwaitsTrueEnd", instance="newcomer"}', value: 1}
          - {labels: '{alertname="ArkOperatorAwaitsUpgrade", instance="outdated"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'ark_operator_write_seconds_bucket{instance="slow", kind="claim", le="3"}', values: 0x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="slow", kind="claim", le="5"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="slow", kind="claim", le="+Inf"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_count{instance="slow", kind="claim"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="quick", kind="claim", le="0.5"}', values: 0x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="quick", kind="claim", le="1"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="quick", kind="claim", le="+Inf"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_count{instance="quick", kind="claim"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="drawing", kind="claim", le="8"}', values: 0x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="drawing", kind="claim", le="12"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="drawing", kind="claim", le="+Inf"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_count{instance="drawing", kind="claim"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="drawing", kind="update", le="3"}', values: 0x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="drawing", kind="update", le="5"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_bucket{instance="drawing", kind="update", le="+Inf"}', values: 0+600x40}
      - {series: 'ark_operator_write_seconds_count{instance="drawing", kind="update"}', values: 0+600x40}
      - {series: 'ark_operator_phase{instance="drawing", phase="drawing"}', values: 1x40}
      - {series: 'ark_operator_phase{instance="slow", phase="drawing"}', values: 0x40}

      - {series: 'ark_operator_fsync_seconds_bucket{instance="slow", file="log", le="0.032"}', values: 0x40}
      - {series: 'ark_operator_fsync_seconds_bucket{instance="slow", file="log", le="0.064"}', values: 0+600x40}
      - {series: 'ark_operator_fsync_seconds_bucket{instance="slow", file="log", le="+Inf"}', values: 0+600x40}
      - {series: 'ark_operator_fsync_seconds_bucket{instance="quick", file="log", le="0.001"}', values: 0x40}
      - {series: 'ark_operator_fsync_seconds_bucket{instance="quick", file="log", le="0.002"}', values: 0+600x40}
      - {series: 'ark_operator_fsync_seconds_bucket{instance="quick", file="log", le="+Inf"}', values: 0+600x40}

      - {series: 'ark_operator_own_clock_offset_seconds{instance="fast"}', values: 60x40}
      - {series: 'ark_operator_checkpoint{instance="fast"}', values: 0+12x40}
      - {series: 'ark_operator_own_clock_offset_seconds{instance="late"}', values: -60x40}
      - {series: 'ark_operator_checkpoint{instance="late"}', values: 0+12x40}
      - {series: 'ark_operator_own_clock_offset_seconds{instance="quick"}', values: 5x40}
      - {series: 'ark_operator_checkpoint{instance="quick"}', values: 0+12x40}
      - {series: 'ark_operator_own_clock_offset_seconds{instance="stalled"}', values: 0+60x40}
      - {series: 'ark_operator_checkpoint{instance="stalled"}', values: 7x40}
      - {series: 'ark_operator_clock_offset_seconds{instance="peer", seat="1"}', values: -90x40}
      - {series: 'ark_operator_link_up{instance="peer", seat="1"}', values: 1x40}
      - {series: 'ark_operator_clock_offset_seconds{instance="peer", seat="2"}', values: 0-60x40}
      - {series: 'ark_operator_link_up{instance="peer", seat="2"}', values: 0x40}
      - {series: 'ark_operator_clock_offset_seconds{instance="peer", seat="3"}', values: 1x40}
      - {series: 'ark_operator_link_up{instance="peer", seat="3"}', values: 1x40}

      - {series: 'ark_operator_sponsors_list_rejected{instance="typo"}', values: 1x40}
      - {series: 'ark_operator_sponsors_use_unstored{instance="full"}', values: 1x40}
      - {series: 'ark_operator_allowance_per_day{instance="oversold"}', values: 100x40}
      - {series: 'ark_operator_sponsor_quota_per_day{instance="oversold", sponsor="public"}', values: 40x40}
      - {series: 'ark_operator_sponsor_quota_per_day{instance="oversold", sponsor="acme"}', values: 70x40}
      - {series: 'ark_operator_allowance_per_day{instance="quick"}', values: 100x40}
      - {series: 'ark_operator_sponsor_quota_per_day{instance="quick", sponsor="public"}', values: 40x40}
      - {series: 'ark_operator_sponsor_quota_per_day{instance="quick", sponsor="acme"}', values: 60x40}
      - {series: 'ark_operator_sponsor_refused_total{instance="rush", sponsor="public"}', values: 0+900x40}
      - {series: 'ark_operator_sponsor_refused_total{instance="rush", sponsor="acme"}', values: 0+5x40}
      - {series: 'ark_tls_certificate_trouble{instance="unrenewed"}', values: 1x40}
      - {series: 'ark_tls_certificate_trouble{instance="renewing"}', values: 0x38 1x1}
    promql_expr_test:
      - expr: count by (alertname, instance, kind, seat, sponsor) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="ArkWritesSlow", instance="slow", kind="claim"}', value: 1}
          - {labels: '{alertname="ArkWritesSlow", instance="drawing", kind="update"}', value: 1}
          - {labels: '{alertname="ArkFsyncSlow", instance="slow"}', value: 1}
          - {labels: '{alertname="ArkClockOff", instance="fast"}', value: 1}
          - {labels: '{alertname="ArkClockOff", instance="late"}', value: 1}
          - {labels: '{alertname="ArkPeerClockOff", instance="peer", seat="1"}', value: 1}
          - {labels: '{alertname="ArkLinkDown", instance="peer", seat="2"}', value: 1}
          - {labels: '{alertname="ArkSponsorListRejected", instance="typo"}', value: 1}
          - {labels: '{alertname="ArkSponsorUseUnstored", instance="full"}', value: 1}
          - {labels: '{alertname="ArkQuotasOversold", instance="oversold"}', value: 1}
          - {labels: '{alertname="ArkTLSCertificate", instance="unrenewed"}', value: 1}
          - {labels: '{alertname="ArkSponsorOutOfQuota", instance="rush", sponsor="acme"}', value: 1}
