# The simulated witness took an earned refusal for a failure

**Found by** a sweep of 5,000 seeds of the fault simulator at 0bbb7bc, in which seeds 3460 and 3749 failed on progress.

**How it showed.** "A good request was refused: this machine keeps owing reports".

**Cause.** The test was wrong. Its witnesses lose reports on purpose, and a lost last report is owed until the deadline, which is several windows. In both runs one host had left 16 windows of one torrent
without reports, and such a host is refused new stays by design. The workload allowed no refusal at all.

**Fix.** The simulated witness drops a refused event, as the real one does, and ends that session. The run still fails unless the recorded windows show that the host had left 16 of that torrent without reports by then.
Runs without a refusal are unchanged, draw for draw.

**Cost.** None.

**Test.** With this change on 0bbb7bc both seeds meet the refusal and pass. Later commits have moved them. `TestAWitnessThatKeepsOwingReportsIsRefused` in `internal/faultsim` forces the refusal.
