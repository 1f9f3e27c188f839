# N221: charged bytes were billed again after a restart

**Found by** the tester of real clients, on real processes.

**How it showed.** A client took 16 MiB from a web seed, restarted, and took 16 from a seeder. Staff charged those, the client then reported them, and it was billed 32.

**Cause.** The fix of N150 laid a charge on what earlier runs had left unreported first, which here was the web seed's.

**Fix.** An order notes what the current run has fetched and not reported. That run's reports are set against the charge up to this amount.

**Test.** `TestAChargeAfterARestartIsNotBilledAgain`.

**Cost.** If two runs both hid bytes and staff charged only a part, the rest becomes a case again.
