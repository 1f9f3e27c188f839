# Damage to the log's last frame passed for a torn write

**Found by** the developer who mended logs that were cut short.

**How it showed.** A byte changed in the last frame, and the log opened without it. After a reboot, a vouch or `salvage` then lost an acknowledged write.

**Cause.** Only a later frame showed that a frame was synced. With one sync nothing else can: a crash in the write of a frame that was never acknowledged can leave the same bytes as any damage.

**Fix.** After each frame's sync, its counter is written to the file `watermark` and synced, and only then does the write count. A log that ends below its watermark is damaged.
The file has two slots, which are written in turn. If one is spoilt, the log must reach one frame past the other, so a torn slot is harmless, and damage to both a slot and the last frame still shows.
A start makes the file anew, so it covers a frame that was synced and never acknowledged. The last release ignores it, and a log without it is read as before.
It also shows every log that was cut short, so it replaces [the extent file](F03-log-cut-short.md).

An earlier fix stays. The same write puts the frame's parity behind it, and any one sector of the last frame is restored from that.

| option | verdict |
| --- | --- |
| An empty frame once the log is idle | A power cut under load still ends on a frame with data. |
| Find the changed byte by the frame's own CRC | Of torn frames of 64 KiB, 1 in 260 would pass by chance. |
| Parity | Kept. It needs no sync, and left damage to two sectors silent. |
| A mark in the frame's own sync | It can reach the disk before the frame. A power cut of all nodes would then pass for damage to all logs. Not built. |
| A copy of the frame further on in the segment | One sync, but a lost end of the file takes both. Not built. |
| Acknowledge a frame once the next is synced | It waits for two syncs as well, and one spoilt page takes both frames. Not built. |
| Rename the extent file after each frame | Each write would wait for the file system's journal. Not built. |
| **A second sync, of a watermark** | Chosen. |

**A wrong guess.** The parity at first began right behind the frame, and a tester spoilt the one sector that held both. It starts a sector of its own. A sector can also hold the end of the
frame before, so the parity of a later frame counts as proof of damage, as that frame would.

**Cost.** Every acknowledgement waits for two syncs. In three runs of `BenchmarkWrite/700` on a shared machine, a write's median went from 0.31 to 0.33 ms to 0.63 to 0.69.
`96d2b6b` and `feece27` then took turns three times on an idle machine, with `benchmarks/run.sh cluster --rate 20000,60000 --warm-up 20s --duration 10s`. No total was wrong. A slower disk would pay more.

| rate | build | p50, ms | p99, ms | CPU each, µs |
| --- | --- | --- | --- | --- |
| 20,000/s | one sync | 7.7, 7.5, 7.6 | 14.9, 15.0, 14.7 | 207, 173, 190 |
| | two | 7.8, 7.8, 7.8 | 14.9, 14.3, 14.1 | 176, 179, 177 |
| 60,000/s | one sync | 9.2, 8.9, 9.0 | 17.2, 16.7, 16.1 | 109, 102, 102 |
| | two | 9.6, 9.1, 9.0 | 18.2, 17.1, 17.1 | 116, 107, 105 |
Its CPU time went from 117 to 135 µs to 230 to 273, and it wrote a third more. Writes that queue meanwhile share the next frame, so a busy node writes fewer and larger ones.
Damage to the watermark's earlier slot alone counts as damage to the log. A tester found that the error then blamed the log, so it names the watermark, and the manual says how to salvage such a disk. The parity makes each write longer by 544 to 1,024 bytes and 0.8%.

**Tests.** `TestWideDamageToTheEndOfTheLogIsReported` and `TestAFrameAboveTheWatermarkIsCoveredOnceOpened` in `internal/cluster/wal` fail without the watermark.
`TestATornWatermarkLosesNothing` and `TestPowerLossAtAnyMoment` show that a crash never passes for damage. `TestDamageToASectorOfTheLastFrameLosesNothing` and `TestNoSpoiltSectorSilentlyShortensTheLog` cover the parity.
