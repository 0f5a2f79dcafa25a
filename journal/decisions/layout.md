# The tree's boundaries, and the manual

The product held code that only tests and the load generator used, `fanout` had four jobs, and the docs had 36,000 words, of which a reader needed half.

## Splitting fanout

`Buffer` and `Feed` needed only one constant from the server, so they moved to `fanout/feed` unchanged. The server read their fields in about twenty
places, which became eleven methods. The browser's module now imports no server package, and a test says so.

## Prefetching for the load generator

The participant, the player and the stream each listed their hot fields for the generator ([its gain](load-generator.md)), and had to follow every
change of those structs. Measured with `classroom-bench run scenarios/relay-load.yaml`, three rounds in turn, on 8 CPUs of a busy machine:

| The participant's memory is | The generator's CPU seconds | Median |
|---|---|---|
| Listed by the product | 28.9, 30.9, 31.8 | 30.9 |
| Not prefetched | 31.1, 32.9, 35.5 | 32.9 |
| Found by reflection, every 128 batches (`harness/hotmemory`) | 31.9, 30.9, 31.0 | 31.0 |

The spread is as large as the differences. Reflection keeps the median and needs nothing from the product, so it stays.

## What else left the product

- The simulated disk could not simply move, because the replica's own tests use it and it implemented the replica's interface. `Disk` joined
  `Network` and `Mesh` in `link`, and the simulator's kernel implements all three.
- `Endpoint.Detach` had no caller but its tests, and cost every posted task a branch. `MatchesCertificate` tested a copy of the real check.
- `deadcode` found the functions but hardly any method, because templates and reflection keep exported methods reachable. Counting each method
  name's uses outside tests found the rest.
- These stay, because they need a private field: `Endpoint.Rebind`, `Loop.TakeMaxLag`, the listeners' `GetAddress`, `HandListing.IsAwaiting` and
  `DecodePrompts`. `Directory.ReadAttendance` is nine lines that tests of three packages share.

## Scripts and clusters that were not merged

These judgements come from reading. No merged version was built.

| Scripted people | Runs on | Why it is separate |
|---|---|---|
| `harness/actor` | The state machine, from a seeded plan | It is already the one script of the simulator, the swarm and the load generator |
| `classtest`'s person | The state machine | It has no script. Each test steps it and asserts in between, which a plan cannot express |
| `dev/demo` | The blocking Go client | It ships, so it cannot import the harness |
| `selftest`, `soak` | The same | Both already publish through `demo.PublishMedia` |

What `demo` and `soak` still repeat is two loops of about 15 lines. The demo tolerates every refusal and gives turns by time. The soak fails on a refused
stroke, draws 150 points and gives turns by count. One version would need five options, which is more code than it removes.

The three simulated clusters share the kernel and now its disk. What remains alike is three constructor calls. `sim` derives nodes from a plan and the
real placement, `classtest` fixes node IDs and parents so that a test can cut one link, and the replica's has no media nodes and wraps the mesh to lose
single messages. Building the last two from plans would lengthen every test. A search for repeated runs of six lines found, among its 30
largest pairs, lists of imports, constants and fields, and the like event handlers of core and relay, but nothing in these files.

## The manual

- Tables that transcribed constants had gone stale: the protocol lacked four events, five requests, a release reason, the lifecycle in a snapshot
  and partial frames, and contradicted the guarantees on unknown bans. The limits gave 60 s for a request, which is paced instead. The pages now
  state rules and name the file with the constants. A test checks those names, the links and the length.
- The protocol uses one line of `name:type` fields in place of a table for each chunk: 5,900 words became 3,500 with more content.
- The scenario reference is `scenarios/reference.yaml`, so a test parses it.
- Figures that nobody repeated are in [their own entry](../measurements/figures-5bdbaf3.md).

A model that had read the old pages but none of the source found, from the new ones alone, where a layer is chosen, a ban is enforced and a stroke is
stamped. It stumbled over how an epoch is named, an event's second stamp, the word "head" and where a mute acts. The pages now say those.

### Running the manual's commands

They ran at `c1b5006` and `55c6c5a`, with the deployment's five machines as network namespaces on one busy host.

| Commands | Result |
|---|---|
| Every `classroom` command of the pages, `make run`, `dist` and `install`, the Go module, `curl`, ffmpeg, `prepare`, `share` and `merge` | Succeeded |
| The swarm, the deeper searches, `make bench-browser ARGS=clean` | Passed |
| `run` and `sim` of `lesson.yaml`, and the example scenario | Ran, and reported missed targets |
| `make bench-clean` for 90 s, and `FullClasses` with 2 classes in place of 40 | Passed |
| `soak` for 60 s in place of an hour | Ran, and reported that the floor nodes' heap grew from 11 to 15 MiB. Its 1,801 strokes stay below the log's first compaction |
| `install.sh`, `systemctl` and the container image | Not run: they change the host, or need systemd |
