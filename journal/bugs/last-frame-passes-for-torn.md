# Damage to the log's last frame passed for a torn write

**Found by** the developer who mended logs that were cut short.

**How it showed.** A byte changed in the last frame, and the log opened without it. After a reboot, a vouch or `salvage` then lost an acknowledged write.

**Cause.** Only a later frame shows that a frame was synced.

**Fix.** The same write puts the frame's parity behind it, and the next frame overwrites that. Any one sector of the last frame is restored from it. The last release takes it for unused space.

| option | verdict |
| --- | --- |
| A second sync with a commit mark | Tells all damage from a tear, and doubles the wait of every announce. |
| An empty frame once the log is idle | A power cut under load still ends on a frame with data. |
| Find the changed byte by the frame's own CRC | Of torn frames of 64 KiB, 1 in 260 would pass by chance. |
| **Parity** | Chosen. It need not tell damage from a tear, since restoring a torn frame is harmless. |

**A wrong guess.** The parity at first began right behind the frame, and a tester spoilt the one sector that held both. It starts a sector of its own. A sector can also hold the end of the
frame before, so the parity of a later frame counts as proof of damage, as that frame would.

**What is left.** Damage to two sectors, or to the frame and its parity, is dropped as a tear. With one sync nothing can tell: a crash in the write of a frame that was never acknowledged can leave those same bytes.
The restart marker or the peers show it, and only a vouch or `salvage` after a reboot does not. `TestKnownBugWideDamageToTheLastFramePassesForATornWrite` shows it.

**A second sync was run, and works.** After each frame's sync we wrote its counter to one of two pages of another file, and synced that. A log that ends before its mark is damaged, and the known bug's test then passes.
In three runs of `BenchmarkWrite/700` a write's median went from 0.36 to 0.42 ms to 0.76 to 0.80, its CPU time doubled, and it wrote a third more. Every acknowledgement waits for that.
It was not merged, so this is a fix that is known and not made. It came too late for the fault tests of full, slow and failing disks, which a second file and sync would all change.

**Cost.** Each write is longer by 544 to 1,024 bytes and 0.8%, and passes over its bytes twice more. It needs no more syncs.

**Test.** `TestDamageToASectorOfTheLastFrameLosesNothing` and `TestNoSpoiltSectorSilentlyShortensTheLog` in `internal/cluster/wal`.
