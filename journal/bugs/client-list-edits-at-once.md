# Edits of Gazelle's client list at once lost all but one

**Found by** the tester of the site's changes, from reading.

**How it showed.** Of eight calls at once, some clients stayed refused until the calls were two minutes old.

**Cause.** Each call read the tracker's list and wrote it back.

**Fix.** Such calls take turns, under a row lock that all bridges share. While the database is away, each bridge orders only its own.

**Test.** `TestEditsOfGazellesClientListAtOnceAllCount`.
