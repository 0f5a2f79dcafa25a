# Which calls of the client do work

**Problem.** A viewer of the reference mix gets about 300 calls of `Advance` a second. Each ran the whole player, and each after a datagram also ranked
the parents. Those two took 37% of the load generator's CPU time. Every play timer also started a batch, so a viewer's state was loaded 29 times a second.

**Decision.** `Config.CoalescesFrames`, which only the generator's batched viewers set, does three things.

- While the teacher plays at the audience's lead, that voice's next frame is the deadline of the events and of every slot at the lead. Those are up to 20 ms late,
  and the checker sees that lateness. A slot whose voice waits or trails, a frame that arrives at an empty queue, and the stage keep exact times.
- While the primary delivers and no request is pending, only a chunk other than a frame updates the routes. From 40 ms before the relay can count as late, they are
  updated every 20 ms as before, so a failover starts no later.
- The client says when it can next send. The batcher runs timers that only play together with that call or the next datagram, still with their exact times.

[generator-cost.md](generator-cost.md) has the gains.

**Why browsers do not set it.** Video at 30 frames/s would be shown at intervals of 40, 40 and 20 ms. The second part alone changes no output, and was
tried for every client. It moved three simulator tests and one class test across their limits, none by a cause of its own that was found. One row
(`late-join-large-page.yaml`, speaker audio) was 99.36% without it and 99.34% with it over 16 seeds.
