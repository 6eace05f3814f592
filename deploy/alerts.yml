# Prometheus rules for operators (scraped as the job ark-operator) and mirrors (ark-mirror).
# Checkpoints are made only when there are writes, so one that stands still is no cause for alarm.
groups:
  - name: ark-operator
    rules:
      - alert: ArkOperatorDown
        expr: up{job="ark-operator"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down, and is one of the 4 faults that the registry can bear."
          action: Read its log. If the disk failed, see "A lost or damaged disk" in docs/operating.md.

      - alert: ArkOperatorNotLive
        expr: ark_operator_state{state=~"starting|recovering"} == 1 unless ignoring (state) rate(ark_operator_catch_up_bytes_total[2m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.state }}, and fetching nothing."
          action: It is waiting for the other operators. Run "ark status", and check the network both ways.

      - alert: ArkWritesStalled
        expr: ark_operator_open_slots > 0 and sum without (round) (increase(ark_operator_decided_total[2m])) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has writes waiting, and decides none."
          action: Fewer than 9 operators can reach each other, or this one is cut off. Run "ark status".

      - alert: ArkCheckpointsStalled
        expr: changes(ark_operator_checkpoint[5m]) == 0 and sum without (round) (increase(ark_operator_decided_total[3m] offset 1m)) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} decides writes, but stores no checkpoint."
          action: Compare its checkpoint with the others' in "ark status", and read its log.

      - alert: ArkOldRosterOpen
        expr: ark_operator_oldest_open_roster < ark_operator_roster_version
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not closed an old roster, so a retired key may still count there."
          action: Fewer than 9 operators have settled the writes from before the change. Run "ark status".

      - alert: ArkOperatorLied
        expr: ark_operator_convicted > 0
        labels: {severity: page}
        annotations:
          summary: "There is evidence against {{ $value }} operators."
          action: Run "ark evidence --out FILE", send it to the other parties, and replace those keys.

      - alert: ArkLittleMargin
        expr: ark_operator_present <= 10 and ignoring (state) ark_operator_state{state="live"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Only {{ $value }} operators are prompt and honest, and 9 are needed."
          action: Put off any maintenance, and get in touch with those that "ark status" shows down.

      - alert: ArkLinkDown
        expr: ark_operator_link_up == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach seat {{ $labels.seat }}."
          action: Its log says why. "ark status --links" shows whether the others can.

      - alert: ArkOperatorLostMemory
        expr: ark_operator_recoveries_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} started on an empty or old disk."
          action: If that was not planned, find out why. The disk may not honour fsync.

      - alert: ArkOperatorRetired
        expr: ark_operator_state{state="retired"} == 1
        labels: {severity: ticket}
        annotations:
          summary: "The seat of {{ $labels.instance }} has gone to another key."
          action: Once its successor is live, stop it and destroy its keys.

      - alert: ArkOperatorRefusing
        expr: rate(ark_operator_refused_total[5m]) > 1 + 0.1 * sum without (round) (rate(ark_operator_decided_total[5m]))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses many writes."
          action: It is overloaded or being flooded. Check its CPU and disk, and [limits] in its configuration.

      - alert: ArkSeatCongested
        expr: avg_over_time(ark_operator_congested[5m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The peers are late with the bundles of {{ $labels.instance }}, so it refuses claims."
          action: If no other seat is congested, check this one's link. See "Why a write waits" in docs/operating.md.

      # A lane is barred for only a minute, so the alert is kept up for long enough to be seen.
      - alert: ArkLaneBarred
        expr: max_over_time(ark_operator_lane_barred[30m]) == 1
        labels: {severity: ticket}
        annotations:
          summary: "Seat {{ $labels.seat }} has passed an invalid record to {{ $labels.instance }}, which no honest operator does."
          action: Tell that party and the others. If it cannot explain it, replace its key.

  - name: ark-mirror
    rules:
      - alert: ArkMirrorDown
        expr: up{job="ark-mirror"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down. Its clients move to other mirrors."
          action: Read its log. Its data may be deleted, and will be fetched again.

      - alert: ArkMirrorCutOff
        expr: ark_mirror_operators_connected < 9
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} operators, too few to prove a lookup fresh."
          action: Run "ark status" from that machine.
