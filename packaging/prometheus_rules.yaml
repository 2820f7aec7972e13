# Example alert rules for a job named ras that scrapes every controller; see docs/reference/api.md.
groups:
  - name: ras
    rules:
      - alert: RasNotArmed
        expr: (max(ras_armed) or vector(0)) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: No controller is armed; substations use their local defaults.}
      - alert: RasNoLeader
        expr: max(ras_leader) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: No controller leads; no table or setting can be committed.}
      - alert: RasControllerDown
        expr: up{job="ras"} == 0 or ras_caught_up == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or recovering."}
      - alert: RasImportAboveSafeLimit
        expr: max((ras_import_megawatts - ras_safe_import_limit_megawatts) and on (instance) ras_caught_up == 1) > 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "The import is {{ $value }} MW above the safe limit."}
      - alert: RasShortfall
        expr: max(ras_shortfall_contingencies and on (instance) ras_caught_up == 1) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} contingencies have too little armed load."}
      - alert: RasNodesNotCurrent
        expr: min by (role, state) (ras_nodes{state!~"current|retired|ems_only"} and on (instance) ras_caught_up == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} {{ $labels.role }} nodes are {{ $labels.state }}."}
      - alert: RasAuthenticationFailures
        expr: rate(ras_dropped_datagrams_total{cause=~"bad_authenticator|unknown_key|unauthorized"}[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} drops datagrams: {{ $labels.cause }}."}
      - alert: RasAlarmUnacknowledged
        expr: max by (name) (ras_alarms{acknowledged="false"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The alarm {{ $labels.name }} is unacknowledged."}
      - alert: RasOperationMissedTargets
        expr: >
          max((ras_last_event_untripped_targets > 0 or ras_last_event_latency_seconds > 0.1)
          and time() - ras_last_event_timestamp_seconds < 3600)
        for: 10s
        labels: {severity: critical}
        annotations: {summary: The latest episode had a late or missing trip.}
