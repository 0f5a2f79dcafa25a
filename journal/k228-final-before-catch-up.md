# K228: A recording is final while returned recorders catch up

An independent, model-run test of [K202](k202-final-recordings.md)'s fix stopped both recorders, ended the class, and started them 75 s later. The manifest was final at 16 s, with marked gaps, and then grew to 40 s.

A recording without its end becomes final after 70 s, but a recorder captures a class for 15 minutes after its end, and its summaries do not say so.

It is open, and no fix was tried. A longer timeout would delay recordings that can never get their end, and would miss the audio that follows the end's event. A recorder's reply should say that it captures the class, or has not decided yet.

`TestFinalRecordingDoesNotGrowWhenRecordersCatchUp` is expected to fail. It adds the late objects itself, so a fix must give it a recorder that is capturing.
