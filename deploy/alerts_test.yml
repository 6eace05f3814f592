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

      - {series: 'ark_operator_open_slots{instance="cut-off"}', values: 3x20}
      - {series: 'ark_operator_decided_total{instance="cut-off", round="0"}', values: 7x20}
      - {series: 'ark_operator_open_slots{instance="idle"}', values: 0x20}
      - {series: 'ark_operator_decided_total{instance="idle", round="0"}', values: 7x20}
      - {series: 'ark_operator_checkpoint{instance="idle"}', values: 7x20}
      - {series: 'ark_operator_open_slots{instance="stuck"}', values: 3x20}
      - {series: 'ark_operator_decided_total{instance="stuck", round="0"}', values: 0+60x20}
      - {series: 'ark_operator_checkpoint{instance="stuck"}', values: 7x20}

      - {series: 'ark_operator_state{instance="lonely", state="live"}', values: 1x20}
      - {series: 'ark_operator_present{instance="lonely"}', values: 9x20}
      - {series: 'ark_operator_decided_total{instance="flooded", round="0"}', values: 0+60x20}
      - {series: 'ark_operator_refused_total{instance="flooded"}', values: 0+6000x20}

      - {series: 'ark_operator_roster_version{instance="changing"}', values: 2x20}
      - {series: 'ark_operator_oldest_open_roster{instance="changing"}', values: 1x20}
      - {series: 'ark_operator_roster_version{instance="idle"}', values: 2x20}
      - {series: 'ark_operator_oldest_open_roster{instance="idle"}', values: 2x20}

      - {series: 'ark_operator_congested{instance="slow-link"}', values: 0x5 1x15}
      - {series: 'ark_operator_congested{instance="peaky"}', values: 0x17 1 0 1}
      - {series: 'ark_operator_lane_barred{instance="lied-to", seat="3"}', values: 0x5 1 0x14}
      - {series: 'ark_operator_lane_barred{instance="idle", seat="3"}', values: 0x20}
      - {series: 'ark_operator_link_up{instance="firewalled", seat="3"}', values: 0x20}
      - {series: 'ark_operator_link_up{instance="idle", seat="3"}', values: 1x17 0x3}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ArkOldRosterOpen", instance="changing"}', value: 1}
          - {labels: '{alertname="ArkOperatorNotLive", instance="waiting"}', value: 1}
          - {labels: '{alertname="ArkWritesStalled", instance="cut-off"}', value: 1}
          - {labels: '{alertname="ArkCheckpointsStalled", instance="stuck"}', value: 1}
          - {labels: '{alertname="ArkLittleMargin", instance="lonely"}', value: 1}
          - {labels: '{alertname="ArkOperatorRefusing", instance="flooded"}', value: 1}
          - {labels: '{alertname="ArkSeatCongested", instance="slow-link"}', value: 1}
          - {labels: '{alertname="ArkLaneBarred", instance="lied-to"}', value: 1}
          - {labels: '{alertname="ArkLinkDown", instance="firewalled"}', value: 1}
