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
            exp_annotations: {summary: "Floor control has no quorum, so promotions are refused and strokes wait"}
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
            exp_annotations: {summary: "Floor control has no quorum, so promotions are refused and strokes wait"}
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
  - name: no floor node at all is a lost quorum
    interval: 1m
    input_series:
      - {series: 'classroom_floor_group_count{instance="a"}', values: 5 5 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: ClassroomNoQuorum, exp_alerts: []}
      - eval_time: 3m
        alertname: ClassroomNoQuorum
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Floor control has no quorum, so promotions are refused and strokes wait"}
  - name: two isolated floor nodes of five leave a quorum
    interval: 1m
    input_series:
      - {series: 'classroom_floor_group_count{instance="a"}', values: 5x5}
      - {series: 'classroom_floor_group_count{instance="b"}', values: 5x5}
      - {series: 'classroom_floor_leaderless_group_count{instance="a"}', values: 5x5}
      - {series: 'classroom_floor_leaderless_group_count{instance="b"}', values: 5x5}
      - {series: 'classroom_floor_led_group_count{instance="c"}', values: 5x5}
      - {series: 'classroom_floor_cluster_group_count{instance="c"}', values: 5x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: ClassroomNoQuorum, exp_alerts: []}
  - name: a spread shard with one replica or none has no quorum, unlike one whose leader is only not scraped
    interval: 1m
    input_series:
      - {series: 'classroom_floor_group_count{instance="a"}', values: 2x9}
      - {series: 'classroom_floor_group_count{instance="b"}', values: 2x9}
      - {series: 'classroom_floor_led_group_count{instance="a"}', values: 2x9}
      - {series: 'classroom_floor_cluster_group_count{instance="a"}', values: 3x9}
      - {series: 'classroom_floor_leaderless_group_count{instance="c"}', values: 0x2 1x2 stale}
      - {series: 'up{job="classroom",instance="c"}', values: 1x5 0x3}
      - {series: 'up{job="classroom",instance="d"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 2m, alertname: ClassroomNoQuorum, exp_alerts: []}
      - eval_time: 5m
        alertname: ClassroomNoQuorum
        exp_alerts: &no_quorum
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Floor control has no quorum, so promotions are refused and strokes wait"}
      - {eval_time: 9m, alertname: ClassroomNoQuorum, exp_alerts: *no_quorum}
  - name: a drain hides no outage at the same loopback address of another machine
    interval: 1m
    input_series:
      - {series: 'up{job="classroom",instance="127.0.0.1:7011",machine="m1"}', values: 1 0x5}
      - {series: 'up{job="classroom",instance="127.0.0.1:7011",machine="m2"}', values: 1 0x5}
      - {series: 'classroom_node_info{job="classroom",instance="127.0.0.1:7011",machine="m1",node="relay-1"}', values: 1 stale}
      - {series: 'classroom_node_info{job="classroom",instance="127.0.0.1:7011",machine="m2",node="relay-2"}', values: 1 stale}
      - {series: 'classroom_node_drained{job="classroom",instance="127.0.0.1:7003",machine="m1",node="relay-1"}', values: 1x6}
    alert_rule_test:
      - eval_time: 4m
        alertname: ClassroomNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: classroom, instance: "127.0.0.1:7011", machine: m2}
            exp_annotations: {summary: "127.0.0.1:7011 does not answer"}
  - name: two gateways raise one alert for the classes that are not being recorded
    interval: 1m
    input_series:
      - {series: 'classroom_recording_interrupted{instance="a"}', values: 0x2}
      - {series: 'classroom_recording_interrupted{instance="b"}', values: 2x2}
      - {series: 'classroom_recording_interrupted{instance="c"}', values: 2x2}
    alert_rule_test:
      - eval_time: 1m
        alertname: ClassroomClassNotRecorded
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Classes that are not being recorded: 2. classroom status names them"}
  - name: a lasting lack of relays and an unconfirmed restore raise one alert each
    interval: 1m
    input_series:
      - {series: 'classroom_capacity_planned_worker_count{instance="a",region="north"}', values: 20x40}
      - {series: 'classroom_capacity_worker_count{instance="a",region="north"}', values: 6x40}
      - {series: 'classroom_capacity_planned_worker_count{instance="a",region="south"}', values: 20x40}
      - {series: 'classroom_capacity_worker_count{instance="a",region="south"}', values: 6x10 20x30}
      - {series: 'classroom_config_membership_unconfirmed_seconds{instance="a"}', values: 1800000000x40}
      - {series: 'classroom_config_membership_unconfirmed_seconds{instance="b"}', values: 1800000000x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: ClassroomTooFewRelays
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: Region north needs 20 relay workers for its present and coming classes}
      - eval_time: 35m
        alertname: ClassroomMembersUnconfirmed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The directory was rolled back, so revocations of nodes and join tokens may be lost"}
