# A full interface between nodes

## Problem

A rehearsal of the peak evening put 24 cores on four machines, whose network carries a few hundred Mbit/s. They needed about 450 each. From the second minute on, every
relay shed all video with its workers busy, and one with 162 viewers held 2,706 connections and had repaired four million chunks (measured). The run's own control connection broke too.

Links between nodes were not paced, and repaired whatever they lost. `scenarios/core-egress.yaml` shows the same in the simulator. One link with 2 Mbit/s of video sent 14 Mbit/s
within half a second. Its hub then moved to the other core, which began with two seconds of cached frames and overflowed in turn.

## Options

Simulated on one seed: one class in four regions, whose first core sends 17 Mbit/s. All three cores are capped for 22 of 46 s. Each cell has the load that the busiest core offered,
relative to its cap, and the share of the whole run in which the teacher's video was frozen. The teacher's audio stayed above 99.9% in all of them.

| Design | 10 Mbit/s, queue of 100 ms | 5 Mbit/s, 100 ms | 5 Mbit/s, 500 ms | 2.5 Mbit/s, 20 ms |
|---|---|---|---|---|
| Before | 6.5; 28% | 20; 51% | 8.0; 51% | 59; 52% |
| Each link drops a layer when its video is late, and retries with a backoff | 2.0; 9.6% | 2.6; 27% | Crashed | 14; 47% |
| That, with a limit on a link's parity | 1.5; 19% | 2.7; 43% | Crashed | Crashed |
| The parity limit, and the viewers' groups (`Sharing`) for the nodes too | 0.73; 8.4% | 1.1; 66% | 0.95; 54% | 1.5; 67% |
| The parity limit, and one budget from the delivered rate | 0.77; 1.3% | 1.0; 63% | 0.98; 66% | 1.5; 74% |
| That, with at least 600 kbit/s for each link | 0.80; 0.6% | 1.5; 9.6% | 0.97; 13% | 3.0; 36% |
| That, without marking the heartbeats while layers are shed | 0.79; 1.3% | 1.1; 10% | 0.99; 9.3% | 2.7; 25% |
| That, after two marked periods instead of one | 0.78; 1.9% | 1.6; 17% | 0.95; 9.0% | 2.7; 29% |
| **That, started by a lack of parity instead of late video (chosen)** | **0.86; 1.9%** | **1.5; 16%** | **1.0; 17%** | **2.8; 32%** |

`journal/experiments/node-layer-steps.patch` has the second and third rows. Their crash is an index beyond the last step.

- **Control by each link failed** because hubs change their parent twice a second in such loss, and every new subscription started with all layers.
- **The viewers' groups** need hundreds of members, and double their level in 10 s. They stayed at their floor long after the cap had gone.
- **Wrong guess:** that the budget's downward spiral came from false marks. The queue was really full. The six students on stage also take their video from the core, and they used whatever the
  links between nodes gave up. A link serves a whole region, so it now keeps enough for the lowest layers, and the people's own congestion control yields.
- **Marking the heartbeats** made hubs dial further parents, each of which sends audio: 18 links instead of 10.
- The second marked period costs 250 ms of reaction. Without it, the end of any short outage would look like congestion and cost the upper layers for about ten seconds (by reasoning).
- **Late video was the wrong trigger,** as an independent test showed. With a parity limit of half of the video, random loss of 20% made video late too, and the best layer was served for 19% of the time
  instead of 98%. A loss of 40% for two seconds gave 73%, and 150 ms more delay 44% instead of 77%. The limit is now 1.2, which repairs any supported loss, so only congestion exhausts it. Those figures are now 97, 96 and 73%.

## On real processes

The same class, with a firewall rule that polices each core's datagrams at 10 Mbit/s with a burst of 100 ms. The versions ran alternately on four CPUs of a shared machine, with generators on time.
All of the teacher's audio was on time in every run. These runs still had the trigger of late video.

| Seed | `35f0f1e9`: offered; frozen | Now |
|---|---|---|
| 71 | 12.0; 15.2% | 0.94; 1.1% |
| 72 | 9.7; 16.6% | 1.05; 2.3% |
| 73 | 11.6; 13.6% | 0.98; 0.4% |

The rehearsal on 35 machines was repeated once with that version, on hosts that took 1.7 CPUs of a machine at the median. It finished, and the five machines that were compared still received 670 to 1,300 Mbit/s
at the end, against 140 to 350 before. It still failed: 99.6% of the teacher's audio was on time on clean links, 13% of the video was frozen, and `overdue_events` was about 18,700. Of the missed audio, 95% coincided with
stalls of the students' own machines. Relays held 2,400 to 3,200 connections for about 1,000 viewers, because each had all 40 classes in both workers.

## What remains

- Below about a third of the demand, the floor exceeds the interface, and the core still offers up to 2.7 times its cap.
- A link that is too narrow by itself, while the sender's other links are fine, gets no bound. It has the parity limit, and its child [looks for another parent](impaired-parents.md).
- Random loss of 10% or more that follows a real congestion keeps the bound until it ends.
- The search for a parent still makes every dialed candidate send audio.
