# The fixed cost of a class

**Problem.** In a tenth of the evening, cores and floor nodes took 28% of the servers' time, and had gained nothing on the release. `experiments/many-classes.yaml` has the same
density on one machine. There the floor nodes took more than the cores. `perf` charged them 28% for task switches, 16% for the runtime's monitor thread, 16% for
threads that looked for work and 13% for syncs, but only 20% for Raft and the state machines. So the cost follows the number of rounds and of thread wake-ups.

| Change | What it saves | Cost |
|---|---|---|
| A stroke's stamp leaves with the next proposal | A log entry, five syncs and twelve messages for most strokes | While a teacher writes, the answer is up to 150 ms later. Viewers see no difference |
| An append replaces the tick's heartbeat | Eight messages for most appends | A follower whose disk becomes slow is silent for up to two ticks |
| One scheduler processor below half of a CPU | The threads that find no work. Before, that held only on a machine of two CPUs | A storm has one processor for up to 200 ms |
| A send to a node cancels its scheduled visit | A third of those visits, which sent nothing (simulated) | |
| A map from a parent's connection to its class | A search through all classes for each datagram | |

**What failed.** The first rule let each class report stamps once in 150 ms. That delayed a single stroke after a promotion, which `TestStormDelaysNobodyElse` refuses.
Now stamps wait only while strokes overlap in flight, as in Nagle's algorithm.

## Results

Measured with `experiments/measure-cpu.py`, in millicores. The changes were not measured one by one.

| | Floor | Cores | Relays | All |
|---|---|---|---|---|
| `many-classes.yaml`, six seeds side by side: `278ff43` | 872 | 652 | 963 | 2,514 |
| `4cb7b10` | 549 | 665 | 786 | 2,031 |
| `bench-clean.yaml --viewers 120`, three alternating pairs: `278ff43` | 181 | 199 | 198 | 589 |
| `1913037` | 166 | 201 | 162 | 542 |

The second cluster has two CPUs, so its floor nodes had one processor before, and few of its strokes overlap.

**Cores have gained nothing.** A core wakes 500 times a second, and its profile is flat: sends 22%, task switches 14%, the control connections and their threads 20%. Each remaining option
costs the stage or failover some time, and none was built: a wake interval of 4 ms, batches of 40 ms to a hub's second parent, lazy acknowledgements between cores, and fewer probes of floor control.
