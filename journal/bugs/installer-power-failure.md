# A power failure after an installation left empty files

**Found by** an independent, model-run test of the operator's tools. On ext4, the power failed 5 or 20 s after `install.sh`. The program, the cluster file and every key had 0 bytes.

**Cause.** `install` unlinks a file, writes a new one, and syncs nothing.

**Fix.** The script syncs a copy, renames it, and syncs the directory. Each file is whole, but a failure during the script can leave some old and some new: run it again.

**Cost.** One sync for each file.

**Test.** `TestInstallerReplacesEachFileDurably` checks the order of the commands, with stubs. The original case, which discards a loop volume's unsynced writes, passes.
