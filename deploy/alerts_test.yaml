# Run with: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: one isolated floor node is a warning, and two are a lost quorum
    interval: 1m
    input_series:
      - {series: 'classroom_floor_group_count{instance="a"}', values: 5x10}
      - {series: 'classroom_floor_group_count{instance="b"}', values: 5x10}
      - {series: 'classroom_floor_leaderless_group_count{instance="a"}', values: 5x10}
      - {series: 'classroom_floor_leaderless_group_count{instance="b"}', values: 0x4 5x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: ClassroomNoQuorum, exp_alerts: []}
      - eval_time: 7m
        alertname: ClassroomNoQuorum
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Floor control has no quorum, so promotions and strokes fail"}
  - name: the last floor node has no quorum
    interval: 1m
    input_series:
      - {series: 'classroom_floor_group_count{instance="a"}', values: 5x5}
      - {series: 'classroom_floor_leaderless_group_count{instance="a"}', values: 5x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: ClassroomNoQuorum
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Floor control has no quorum, so promotions and strokes fail"}
  - name: late viewers page, and an empty cluster does not
    interval: 1m
    input_series:
      - {series: 'classroom_audience_viewer_count{instance="a"}', values: 0x4 1000x5}
      - {series: 'classroom_audience_on_time_count{instance="a"}', values: 0x4 850x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: ClassroomViewersLate, exp_alerts: []}
      - eval_time: 7m
        alertname: ClassroomViewersLate
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Only 85% of the viewers hear the teacher on time}
