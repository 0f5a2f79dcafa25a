# Every key of a scenario file. Only classes and their viewers are required. The values are the defaults, which are
# the reference workload, except in lines marked as examples.
#
# Times count from the teachers' join. 2s..5s is a uniform distribution, and a single duration is a constant. Shares
# are from 0 to 1. An unknown key or a bad value is an error that names its line.
seed: 1
suite: {seeds: 75, viewers: 264}   # example: what --suite runs
duration: 40s

cluster:
  regions: [west, east]      # nodes, teachers and viewers take the regions in turn
  round_trip: 20ms..70ms     # drawn for each pair of regions
  round_trips: [{between: [west, east], time: 40ms}]   # example
  floors: 3
  shards: 2                  # Raft groups for the classes, each on up to five floor nodes
  cores: 2
  relays_per_region: 4       # two of them are a class's hubs
  relays: {west: 3}          # example: replaces relays_per_region
  gateways_per_region: 1
  recorders: 0               # If positive, every class is recorded, and T26 is evaluated.
  machines_per_region: 0     # a region's nodes take the machines in turn; 0 gives each its own
  node_cpus: {relay: 1}      # example: confines each real process of a role to that many of the servers' CPUs
  workers_per_relay: 1
  cpus: 0                    # CPUs for all servers together, at most half of those available; 0 shares all
  cpu_quota: {relay: 0.5}    # example: CPUs for each node of a role, as a cgroup's quota, which needs root. It is simulated too
  relay_slowdown: 0          # simulator only: relays' work takes that many times its real CPU time

links: {clean: 6, fair: 1, poor: 1, bad: 1}   # relative shares of the viewers; teachers are clean
link_classes:                # example: further names for links, who and checks
  audio-only: {base: bad, down: {cap: 150000}}   # base supplies the other parameters and the limits; default clean
# Example. After each interval until end (default: throughout), each student of a reference link class gets another loss and cap
# of that class. Such links mix independent loss with bursts, reorder and duplicate packets, and have 50 to 100% of the cap upward.
link_variation: {interval: 20s..100s, end: 30s}
# Example. A bottleneck is one queue for many students: the line in front of some link classes, whose students then share an IP
# address, or what one node sends to all clients. Its cap, in IP bit/s, is cap plus cap_per_student for each student behind it.
# T27 applies from 8 s after at. On real processes, a scenario with bottlenecks needs a single generator process.
bottlenecks:
  - {name: school, links: [audio-only], at: 10s, duration: 20s, cap_per_student: 250000, up_cap_per_student: 50000, queue: 100ms}
  - {name: egress, node: relay-1, at: 10s, cap: 1000000000, queue: 20ms, policer: true}
  # With includes_nodes: true, which only the simulator supports, a node's cap also covers its media to other nodes.
clocks: {max_offset: 10s, max_drift_ppm: 100}

classes:
  - name: physics            # example
    viewers: 100             # example
    region: west             # example: the teacher's
    viewer_regions: [west]   # example: by default all
    small_screen_share: 0.5  # these ask for the middle layer at most
    data_saver_share: 0      # these ask for audio and the board only
    media:
      audio: {bitrate: 32000, low_bitrate: 12000, min_sentence: 1s, max_sentence: 5s, min_pause: 200ms, max_pause: 1s}
      teacher_video:         # student_video has the same keys, with one layer of 100000 bit/s
        layers:
          - {bitrate: 150000, frame_rate: 15}
          - {bitrate: 450000, frame_rate: 30}
          - {bitrate: 1200000, frame_rate: 30}
        keyframe_interval: 2s
        keyframe_ratio: 6
        temporal_layer_count: 2
      strokes: {rate: 10, min_point_count: 4, max_point_count: 24}
    stroke_bursts: [{at: 18s, count: 30}]              # example
    talk: {max_voices: 3, turn: 3s}                    # the teacher and the newest speakers, then others in turn
    start: 0s                                          # the teacher's join; earlier viewers wait
    end: 0s                                            # if positive, everyone leaves, and a real gateway ends the class
    slide_interval: 0s                                 # between page turns; on real processes each page has a slide of 150 KB
    joins: [{at: 1s, over: 5s, share: 1}]              # waves, with relative shares
    leaves: [{at: 25s, over: 10s, share: 0.05}]        # example
    storms:                  # example: hands go down after hold; 0s keeps them up
      - {at: 20s, over: 2s, share: 0.4, hold: 6s, taps: 3, tap_interval: 50ms..300ms, withdraw_share: 0.1, withdraw_after: 0s..500ms}
    quizzes:                 # example: late students answer at the reveal, half of them with the revealed option
      - {at: 20s, duration: 7s, answers: {at: 21s, over: 5s, share: 0.9}, second_tap_share: 0.05, second_tap_after: 0s..500ms, late_share: 0.01}
    hand_audits: [35s]       # example: further readings of the whole queue
    stage:
      start: 8s
      interval: 4s           # mean time between invitations; 0s leaves only the bursts
      stay: 6s..10s
      accept_delay: 200ms..800ms
      leave_share: 0.25      # these leave before the teacher demotes them
      toggle_share: 0        # these are demoted after toggle_stay and invited again at once
      toggle_stay: 100ms..500ms
      bursts: [{at: 9s, count: 7}]                     # example: concurrent, and sent even without a free slot
    # A student raises a hand 1.5 s before each invitation, and the teacher invites the first in the queue. These
    # volunteers come from every link class, wide and narrow. If the queue cannot be read for 750 ms, the teacher invites
    # the planned student. One second after a storm, the whole queue is compared with the acknowledged hands. T9 and T10
    # audit every session's stage and board, so a late wave of joins adds fresh joiners to that audit.

    # who selects by role (teacher, volunteers or the other viewers; by default all students) and links, and draws
    # share of the matches, at least one. Each client starts between at and at + over.
    #
    # both, up and down take these keys. Without duration a change lasts, and overlapping ones apply in this order.
    #   delay                       mean one-way delay, without queueing
    #   jitter                      smooth variation from -jitter/2 to +jitter, which never reorders
    #   loss                        independent loss
    #   burst_loss, burst_duration  the share of time that loses everything, and the mean burst (80ms)
    #   reorder, duplicate          the shares of packets that are held 15 ms longer, and that arrive twice
    #   cap, queue, policer         IP bit/s, the time in which a full drop-tail queue drains, and a token bucket in its place
    #   mtu, outage                 drop larger packets, and drop all
    #   trace                       the path of a recorded capacity, which replaces cap (docs/testing.md, "Recorded links")
    # competing_flows (down) and competing_uploads put bulk transfers with Reno's window on the same link.
    link_changes:            # example
      - {at: 10s, over: 1s, duration: 8s, who: {links: [clean], share: 0.2}, down: {cap: 400000, queue: 2s}}

    # The actions of clients:
    #   address_change       every connection moves to a new socket, after an outage of duration
    #   pause                the device and its link stop for duration; frames due meanwhile are not expected
    #   leave, silent_leave  the session ends, with or without closing its connections
    #   rejoin, restart      the same two, and a new session after duration, in region if that is set
    #   second_device        a new session; the old one stays connected, stops acting and is no longer evaluated
    #   forbidden_requests   a student draws, invites, demotes, and reads and clears the hands; T9 fails if any is accepted
    #   forbidden_media      for duration, a student sends audio under the other slots; T9 fails if anyone plays it
    interruptions:           # example
      - {at: 12s, over: 5s, action: restart, duration: 1s..3s, who: {role: viewers, share: 0.1}}

# Faults come from outside, so the servers have no code for them. Let a scenario run 11 s past its last one.
#
# action, its further keys, and its effect on real processes:
#   kill                           SIGSTOP until the run ends, so that no reset or ICMP error reaches the peers
#   pause       duration           SIGSTOP, then SIGCONT
#   restart     duration, disk     SIGKILL, then a new process
#   drain       duration           SIGTERM, and a new process duration after the exit
#   add                            starts a relay, core or gateway that is configured but was down
#   partition   duration, peers (a target; by default all other nodes), direction (both, outbound, inbound),
#               cut (nodes, clients, all), client_regions (simulated only)
#                                  all traffic between nodes then passes the proxy; clients cuts UDP, not the join request
#   impair      duration, peers, direction, link (the keys of link_changes)
#                                  the same; control traffic gets delay and loss, but no cap
#                                  with cut: all or clients, a link of only loss applies to the node's clients too
#   slow_disk   duration, latency  strace delays each sync
#   full_disk   duration           floor data is on a tmpfs, which shrinks to its content; needs root
#   slow_cpu    duration, share    a cgroup's quota takes that share of cpu_quota, or else of one CPU for each worker; needs root
#   stall       duration, stall, period
#                                  SIGSTOP for stall (a time or a range) in every period, at another phase on each node
#   clock_step  step               simulated only; a forward step moves both clocks, and a backward one the wall clock
#
# disk, for floor nodes:
#   power_loss                     loses unsynced writes, but only in the simulator
#   torn_tail, corrupt, wiped      cuts the write-ahead log's end, overwrites the manifest, deletes the store
#   restored                       replaces the store by a copy taken copy_age before at
#
# Keys of any fault:
#   repeat, interval  flapping: that many times on the same nodes
#   stagger           one target after another, as in a rolling restart
#   after             waits from at until a request (invite, accept, demote, stroke, raise_hand) of any class, or of class,
#                     reaches phase (sent, acknowledged), and then for delay; within bounds the wait
#   check             one of T11 to T15. By default T11 for a shard's leader, T12 for its majority, T13 for a relay, T14 for
#                     several nodes with a relay, and T15 for a hub, a core, a gateway or any drain
#   optional          skips the fault if it has no target or trigger, which otherwise fails the run
#   simulated_only    real runs skip the fault, and list it as skipped
#
# A target is chosen when the fault fires, among the running nodes that no other fault holds. A partition,
# impair, slow_cpu or stall of names, or with select: all, may overlap others. The last two excuse nothing.
#   name, names    as in relay-3; each role's nodes are numbered from 1, and take the regions in turn
#   role, region   gateway, floor, core, relay or recorder, and a region's name
#   class          the class that the next keys refer to, by default the first; floor nodes must be replicas of its shard
#   tier           hub, edge, primary_core or second_core, as placed when the class was created
#   serves         nodes from which the teacher, speakers or viewers get the teacher's audio
#   select, count  random (the default), all, busiest (by viewers for relays, else by CPU time), gained_most (viewers since
#                  the last relay fault), leader (then the shard's other replicas) or follower
#   viewer_share   in place of count: takes relays until they serve that share of the viewers
#   standbys       also or only: the other relays to which the chosen relays' viewers are connected
#   whole_machine  adds the nodes on the same machines
#
# The report's cohorts for the 10 s after a fault:
#   affected    clients that got the teacher's audio from a node that was hit
#   cold        those of them without a connection to another node, when several were hit
#   bystanders  all others
#   no quorum   the whole class, until a majority of its shard is back
faults:                      # example
  - {at: 20s, action: kill, target: {role: relay, region: west, select: busiest}}
  - {at: 25s, after: {request: stroke, phase: sent, delay: 20ms}, action: restart, disk: wiped, duration: 2s,
     target: {role: floor, select: leader}}
random_faults:               # example: drawn from the seed; one without a target is skipped
  start: 5s
  end: 10s
  gap: 1s..3s                # from the end of the previous fault, or with overlap: true from its start
  choices: [{action: pause, duration: 200ms..2s, target: {role: core}}]

checks:                      # example
  enforce:                   # everything else is only reported
    - {target: safety}       # every safety row that has samples, also without this line
    - {target: T16, links: [clean, fair, poor, bad], metrics: [join_p99]}
  enforce_by_class: false    # true also lets each class fail by itself
  limits: {join_p99: 1500, join_p99/clean: 1000, teacher_video_frozen/bad: 8}   # the deadlines of single frames are fixed
  optional: [hand_queue_errors]                           # metrics that the scenario does not exercise
  min_promotions: 3
  min_demotions: 3
  surges:                    # the intervals of T20. Classes that `classes` does not list are bystanders; by default it lists all
    - {name: joins, at: 1s, until: 10s, overload: false}   # true adds T21, and `until` is then when the load has fallen
    # With overload: true, served_from: TIME makes every viewer's audio count from then on, also that of those who are told to wait.
  storms: false              # true enforces T22 until the first fault, on real processes
