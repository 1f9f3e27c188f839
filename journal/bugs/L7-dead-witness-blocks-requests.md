# L7: A request that goes to a dead machine blocks every other

**Found by** a tester of this round, from a lead of the tester of credit.

**How it showed.** One of three machines was killed. Up to 6 of 12 honest downloaders were never called in twenty intervals, and their seeders got nothing.

**Cause.** An audit without reports was kept for at least 11 minutes, and a member has one audit at a time.

**Fix.** From level 7 an audit ends at its time if its witness never came, or once that was given up.

**Cost.** A report that comes later still backs bytes and proves pieces, but gives no trial.

**Tests.** `TestAWitnessThatNeverComesKeepsNoOtherFromItsMember`.
