# One overload controller

## Problem

At four times the viewers that it could give video, a relay of `35f0f1e9` served 530 listeners where audio for 2,560 would have fitted. Two relays at 80% of their capacity
that lost 60% of their CPU time gave 71% of the audio (`slow-machines.yaml`, measured). Seven signals and 52 constants shed video step by step, while clients
began to search within 400 ms. A viewer without video still cost a third of one with it, and a waiting one almost as much.
