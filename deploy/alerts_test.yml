# promtool test rules deploy/alerts_test.yml
# Each operator here has one thing wrong with it, or only seems to.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'ark_operator_state{instance="waiting", state="recovering"}', values: 1x20}
      - {series: 'ark_operator_catch_up_bytes_total{instance="waiting"}', values: 0x20}
      - {series: 'ark_operator_state{instance="fetching", state="recovering"}', values: 1x20}
      - {series: 'ark_operator_catch_up_bytes_total{instance="fetching"}', values: 0+1000x20}
      - {series: 'ark_operator_awaits{instance="booted", what="vouch"}', values: 1x20}
      - {series: 'ark_operator_awaits{instance="booted", what="true-end"}', values: 0x20}
      - {series: 'ark_operator_awaits{instance="newcomer", what="true-end"}', values: 1x20}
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
      - {series: 'ark_operator_refused_total{instance="flooded"}', values: 0+6000x20}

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

      - {series: 'ark_operator_views_total{instance="slow-network"}', values: 0+1x20}
      - {series: 'ark_operator_views_total{instance="four-liars"}', values: 0x12 4x8}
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
