# K241: systemd deleted a crashed core's stamps

A model-run review of `deploy/` found this by reading. The unit of enrolled nodes had `DynamicUser=yes`, which by `systemd.exec(5)` implies `RemoveIPC`. So systemd
deletes the node's files in `/dev/shm` when the unit stops. A core that held an epoch could then not [seal it after a crash](k136-speakers-without-a-quorum.md),
and without a quorum its speakers stayed silent.

The unit now has a static user for each role, and names the restrictions that `DynamicUser` implied. The cost is one `useradd` on each machine.
Floor nodes were not affected: their unit has a static system user, whom logind's `RemoveIPC` spares too. A core's clock file is in its state directory.

`TestNoUnitLosesItsSharedMemoryAtARestart` checks the units' text, and fails for the earlier one. Neither unit was run under systemd for this.
