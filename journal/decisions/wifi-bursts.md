# Ordinary Wi-Fi got the delay of a lossy link

**Problem.** With 1% loss in bursts of 20 ms, one burst erases a whole batch of ten or more packets. The client's link meter took each such second as full evidence of loss,
and at the shorter ticks of the stage those seconds were frequent enough to keep the longest delay.

All figures are simulated, for the Wi-Fi listeners of 16 seeds with 40 viewers on four kinds of link.

| Rule | Creep of the audience's delay, p90 (limit 50 ms) | Stage median (limit 160 ms) |
|---|---|---|
| Before | 80 ms | 180 ms |
| A lossy second counts only if the mean loss of about 16 s exceeds 2.2% | 13 ms | 177 ms |
| And the teacher's reserve for an address change overlaps the tail of arrivals | Not read | 168 ms |

Reordering was suspected, but by itself it gave 10 ms and 153 ms. In the 16 seeds of `wifi.yaml`, which has 20 viewers, the first rule lowers the creep from 55 to 10 ms,
and the median from 170 to 154 ms. The overlapping reserve gained 5 ms more.

**Cost.** Stage speech on time at wide bad links, whose limit is 99.5%, fell from 99.91 to 99.80% in 40 seeds of `bench.yaml` with 60 viewers and both changes.
In 100 seeds of the tests' small lesson it fell from 99.87 to 99.68% with either, but other commits lie between those runs. The cause was not traced.

**Also tried.** Serving a lossy viewer every 20 ms while an answer is unacknowledged lowered the p99 of hands from 444 to 437 ms on bad links, and from 390 to 381 ms on poor ones,
in 6,000 taps. That is too little for a further case in the choice of the tick.

**Decision.** The first rule is in the product. It was held back at first, because single-seed tests flipped with it, and its cost on bad links was untraced.
The rule cannot act on a link that loses 25%, and that row varies by 0.1 points between runs of such a size, so the cost was most likely noise.
A joiner who meets a burst in its first two seconds still starts at 900 ms, which leaves the audience's p99 on Wi-Fi at 904 ms.

## The stage's median

The evening of 40,000 measured 165 ms between clean links, against 160. Every voice kept 50 ms above the tail of its arrivals, which absorbs two lost datagrams in a row.
Simulated, 18 seeds of seven clean students in four regions:

| Margin | Median, ms | Drift between voices at p99, ms (limit 125) |
|---|---|---|
| 50 ms for every voice | 136 | 74 |
| 30 ms for students | 118 | 93 |
| That, and the teacher's reserve overlaps the tail | 117 | 83 |

Students have 35 ms now. The teacher's margin is unchanged, because lowering it gained nothing, and only a gap in that voice fails a handoff.
