# The class of 250,000 on many machines

## Questions

1. Does T22 hold with real relays, media, and hosts that withhold CPU time? `make bench-floor` has none of those.
2. Where does the time go at full size, after the new flow control, congestion control and overload controller?
3. Do light viewers still agree with full ones at 400,000?

One machine of 32 CPUs carries about 9,000 viewers, so only many machines can answer these. A rehearsal on 16 machines checks the commands first.
