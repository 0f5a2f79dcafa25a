# Prometheus alert rules. They expect every node's debug_address in the scrape job "classroom".
# docs/operations.md says what to do about each.
groups:
  - name: classroom
    rules:
      - alert: ClassroomViewersLate
        expr: sum(classroom_audience_on_time_count) / sum(classroom_audience_viewer_count) < 0.9 and sum(classroom_audience_viewer_count) >= 20
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the viewers hear the teacher on time"
      - alert: ClassroomRelayViewersLate
        expr: classroom_audience_on_time_count / classroom_audience_viewer_count < 0.8 and classroom_audience_viewer_count >= 50
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the viewers of {{ $labels.instance }} are on time"
      - alert: ClassroomTooFewRelays
        expr: max by (region) (classroom_capacity_planned_worker_count) > max by (region) (classroom_capacity_worker_count)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Region {{ $labels.region }} needs {{ $value }} relay workers for its present and coming classes"
      - alert: ClassroomTURNNearlyFull
        expr: classroom_turn_allocation_count / classroom_turn_max_allocation_count > 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of the TURN allocations that it accepts"
      - alert: ClassroomMembersUnconfirmed
        expr: max(classroom_config_membership_unconfirmed_seconds) > 0
        labels: {severity: warning}
        annotations:
          summary: "The directory was rolled back, so revocations of nodes and join tokens may be lost"
      - alert: ClassroomRelayCutOff
        expr: classroom_audience_orphaned_class_count > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no path to the cores of {{ $value }} classes"
      - alert: ClassroomNoQuorum
        # Every group is on at least three nodes, so one isolated node does not fire this. Nor do two of five. A group that no scraped
        # node leads does, unless a single failed scrape explains it.
        expr: >
          (sum(classroom_floor_led_group_count) < max(classroom_floor_cluster_group_count)
            and (count(classroom_floor_leaderless_group_count > 0) or count(up{job="classroom"} == 0) >= 2))
          or (count(classroom_floor_leaderless_group_count > 0) >= 2
            unless sum(classroom_floor_led_group_count) >= max(classroom_floor_cluster_group_count))
          or (count(classroom_floor_group_count) == 1 and count(classroom_floor_leaderless_group_count > 0))
          or absent(classroom_floor_group_count)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Floor control has no quorum, so promotions are refused and strokes wait
      - alert: ClassroomReplicaUnavailable
        expr: classroom_floor_unavailable_group_count + classroom_floor_leaderless_group_count > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits for its peers, is cut off, or has a full disk"
      - alert: ClassroomFloorFull
        expr: classroom_floor_capacity_memory_full + classroom_floor_capacity_disk_full > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is out of memory or disk space, so new classes and slides may be refused"
      - alert: ClassroomNodeDown
        expr: >
          up{job="classroom"} == 0
          unless ignoring (node) (last_over_time(classroom_node_info[7d]) and on (node) classroom_node_drained)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: ClassroomGatewaySeesNoRelay
        expr: classroom_gateway_live_relay_count == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no load report from any relay"
      - alert: ClassroomRelayShedsVideo
        expr: classroom_relay_shed_level > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of CPU or bandwidth, and lowers video to keep audio"
      - alert: ClassroomStudentsWait
        expr: classroom_relay_waiting_count > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no CPU time for more students, even without video. Add relays"
      - alert: ClassroomEventLoopLags
        expr: histogram_quantile(0.99, rate(classroom_transport_lag_seconds_bucket[2m])) > 0.02
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Timers on {{ $labels.instance }} run {{ $value | humanizeDuration }} late"
      - alert: ClassroomKernelDropsPackets
        expr: rate(classroom_kernel_udp_receive_drops_total[2m]) + rate(classroom_kernel_udp_send_drops_total[2m]) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The socket buffers or the egress queue of {{ $labels.instance }} overflow"
      - alert: ClassroomReloadFailed
        expr: classroom_config_last_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not reload, and runs with its previous configuration"
      - alert: ClassroomCertificateExpires
        expr: classroom_config_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: ClassroomClassNotRecorded
        expr: max(classroom_recording_interrupted) > 0
        labels: {severity: page}
        annotations:
          summary: "Classes that are not being recorded: {{ $value }}. classroom status names them"
